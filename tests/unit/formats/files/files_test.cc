#include "formats/files/files.h"

#include <gmock/gmock.h>
#include <grp.h>
#include <sys/stat.h>

#include "tests/support/temporary_directory.h"

namespace pomona {
namespace {

namespace fs = std::filesystem;
using testing::AllOf;
using testing::HasSubstr;

class Files : public testing::Test {
 protected:
  TemporaryDirectory directory;
  fs::path plain_path = directory.get_path() / "file.txt";
  fs::path compressed_path = directory.get_path() / "file.txt.gz";
};

TEST_F(Files, CompressesOnlyAPathThatEndsInGz) {
  const std::string content(200'000, 'x');
  ASSERT_TRUE(write_file(plain_path, content));
  ASSERT_TRUE(write_file(compressed_path, content));
  EXPECT_EQ(file_size(plain_path), content.size());
  EXPECT_LT(file_size(compressed_path), content.size() / 10);
  EXPECT_EQ(read_file(plain_path), content);
  EXPECT_EQ(read_file(compressed_path), content);
}

TEST_F(Files, AppliesTheUmask) {
  const mode_t original_mask = umask(077);
  const auto result = write_file(plain_path, "content");
  umask(original_mask);
  ASSERT_TRUE(result);
  EXPECT_EQ(status(plain_path).permissions(), fs::perms::owner_read | fs::perms::owner_write);
}

TEST_F(Files, RefusesATruncatedGzipFile) {
  ASSERT_TRUE(write_file(compressed_path, std::string(200'000, 'x')));
  resize_file(compressed_path, file_size(compressed_path) / 2);
  EXPECT_THAT(read_file(compressed_path).error(),
              AllOf(HasSubstr("file.txt.gz"), HasSubstr("unexpected end")));
}

TEST_F(Files, RefusesContentPastTheLimit) {
  ASSERT_TRUE(write_file(plain_path, ""));
  resize_file(plain_path, kMaxInputFileBytes + 1);
  EXPECT_THAT(read_file(plain_path).error(), HasSubstr("limit of 256 MiB"));
}

TEST_F(Files, NamesThePathAndTheCause) {
  EXPECT_THAT(read_file(plain_path).error(), HasSubstr("file.txt: No such file"));
  EXPECT_THAT(read_file(directory.get_path()).error(), HasSubstr("Is a directory"));
  EXPECT_THAT(write_file(plain_path / "child", "").error(), HasSubstr("child: No such file"));
}

TEST_F(Files, ReplacesAFileWithAnOwnerOnlyOneAndLeavesNoOther) {
  ASSERT_TRUE(write_file(plain_path, "old"));
  ASSERT_TRUE(write_file(plain_path, "new", FileAccess::kOwnerOnly));
  EXPECT_EQ(read_file(plain_path).value(), "new");
  EXPECT_EQ(status(plain_path).permissions(), fs::perms::owner_read | fs::perms::owner_write);
  EXPECT_EQ(std::distance(fs::directory_iterator(directory.get_path()), {}), 1);
}

TEST_F(Files, ReplacementKeepsTheModeOfASharedFile) {
  const fs::perms mode = fs::perms::owner_read | fs::perms::owner_write | fs::perms::group_write;
  ASSERT_TRUE(write_file(plain_path, "old content"));
  permissions(plain_path, mode);
  ASSERT_TRUE(write_file(plain_path, "new"));
  EXPECT_EQ(status(plain_path).permissions(), mode);
}

TEST_F(Files, ReplacementByAGroupMemberKeepsTheGroup) {
  constexpr uid_t kMemberId = 65533;
  constexpr gid_t kGroupId = 65534;
  ASSERT_TRUE(write_file(plain_path, "old content"));
  if (chown(plain_path.c_str(), 0, kGroupId) != 0) {
    GTEST_SKIP() << "changing the owner needs root";
  }
  permissions(directory.get_path(), fs::perms::all);
  const auto replace_as_member = [&] {
    return chdir(directory.get_path().c_str()) == 0 && setgroups(1, &kGroupId) == 0 &&
           setuid(kMemberId) == 0 && write_file(plain_path.filename(), "new");
  };
  EXPECT_EXIT(_exit(replace_as_member() ? 0 : 1), testing::ExitedWithCode(0), "");
  struct stat replaced{};
  ASSERT_EQ(stat(plain_path.c_str(), &replaced), 0);
  EXPECT_EQ(replaced.st_gid, kGroupId);
}

TEST_F(Files, WritesThroughASymbolicLink) {
  const fs::path link_path = directory.get_path() / "link";
  ASSERT_TRUE(write_file(plain_path, "old content"));
  create_symlink(plain_path, link_path);
  ASSERT_TRUE(write_file(link_path, "new"));
  EXPECT_TRUE(is_symlink(link_path));
  EXPECT_EQ(read_file(plain_path).value(), "new");
}

}  // namespace
}  // namespace pomona
