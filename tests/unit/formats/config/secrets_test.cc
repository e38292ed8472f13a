#include "formats/config/secrets.h"

#include <gmock/gmock.h>

namespace pomona {
namespace {

using testing::AllOf;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::Not;

class SecretFile : public testing::Test {
 protected:
  void TearDown() override { std::filesystem::remove(file); }

  tl::expected<std::vector<std::string>, std::string> write_and_read(const std::vector<std::string>& lines) {
    return write_secret_file(lines, file).and_then([&] { return read_secret_file(file); });
  }

  std::filesystem::path file = std::filesystem::path(testing::TempDir()) / generate_secret();
};

TEST(Secret, IsGuessableIfItIsShortOrRegular) {
  for (const char* value : {"passwordpassword", "passwordpasswordpasswordpassword", "Winter2027!backbone",
                            "key-0123456789abcdef", "abcdefghijklmnopqrstuvwxyz0123456789"}) {
    EXPECT_TRUE(is_guessable_secret(value)) << value;
  }
  for (const char* value : {"5d0f3b9ac47e12d688b1f09c7a3e64d2", "q3Zr8+LmW0xT/a9KdYe2Bg=="}) {
    EXPECT_FALSE(is_guessable_secret(value)) << value;
  }
}

TEST_F(SecretFile, ListsSeveralValuesInOrder) {
  EXPECT_THAT(write_and_read({"\xEF\xBB\xBF# new", " 0123456789abcdef \r", "", "fedcba9876543210"}).value(),
              ElementsAre("0123456789abcdef", "fedcba9876543210"));
}

TEST_F(SecretFile, ListsAtMost10000Values) {
  std::vector<std::string> lines(10'000, "0123456789abcdef");
  EXPECT_TRUE(write_and_read(lines));
  lines.push_back(lines.front());
  EXPECT_THAT(write_and_read(lines).error(), HasSubstr(":10001: the file lists more than 10000 secrets"));
}

TEST_F(SecretFile, NameFollowsAValueAndItsHash) {
  ASSERT_TRUE(write_and_read({"0123456789abcdef\tname=ops@example.com\r", "fedcba9876543210"}));
  ASSERT_TRUE(copy_token_hashes(file, file));
  SecretNames names;

  EXPECT_EQ(read_secret_file(file, &names).value().size(), 2);
  EXPECT_EQ(names, (SecretNames{{hash_token("0123456789abcdef"), "ops@example.com"}}));
}

TEST_F(SecretFile, RefusesAnyOtherSuffixAndTwoNames) {
  for (const char* suffix : {" ops", " name=", " name=two words"}) {
    EXPECT_THAT(write_and_read({std::string("0123456789abcdef") + suffix}).error(), HasSubstr(":1: "))
        << suffix;
  }
  EXPECT_THAT(write_and_read({"0123456789abcdef name=a", "0123456789abcdef name=b"}).error(),
              HasSubstr("another name"));
}

TEST_F(SecretFile, RefusesAModeWiderThan0600) {
  ASSERT_TRUE(write_and_read({generate_secret()}));
  std::filesystem::permissions(file, std::filesystem::perms::group_read, std::filesystem::perm_options::add);
  EXPECT_THAT(read_secret_file(file).error(), HasSubstr("mode 0640 is wider than 0600"));
}

TEST_F(SecretFile, NamesTheLineOfAShortValueButNotTheValue) {
  EXPECT_THAT(write_and_read({"", "hunter2"}).error(), AllOf(HasSubstr(":2: "), Not(HasSubstr("hunter2"))));
}

TEST_F(SecretFile, RefusesAMissingOrEmptyFile) {
  EXPECT_THAT(read_secret_file(file).error(), HasSubstr("No such file"));
  EXPECT_THAT(write_and_read({"# none"}).error(), HasSubstr("lists no secret"));
}

TEST_F(SecretFile, RefusesATokenWithBothRoles) {
  ASSERT_TRUE(write_and_read({generate_secret()}));
  const RouterConfig config{.api = {.admin_token_file = file, .read_only_token_file = file}};
  EXPECT_THAT(read_secrets(config).error(), HasSubstr("also listed as an admin token"));
}

TEST(HashToken, IsTheSha256OfTheToken) {
  // The test vector of FIPS 180-2, appendix B.1.
  EXPECT_EQ(hash_token("abc"), "sha256:ba7816bf8f01cfea414140de5dae2223b00361a396177a9cb410ff61f20015ad");
}

}  // namespace
}  // namespace pomona
