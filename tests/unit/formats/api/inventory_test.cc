#include "formats/api/inventory.h"

#include <gmock/gmock.h>
#include <unistd.h>

#include <fstream>

namespace pomona {
namespace {

using testing::HasSubstr;
using testing::Not;

class InventoryFile : public testing::Test {
 protected:
  void TearDown() override { std::filesystem::remove(path); }

  std::string get_read_error(const std::string& text) {
    std::ofstream(path) << text;
    return read_inventory(path).error();
  }

  std::filesystem::path path = testing::TempDir() + "inventory-" + std::to_string(::getpid()) + ".json";
};

TEST_F(InventoryFile, IsPrivateAndResolvesTheCaFile) {
  ASSERT_TRUE(
      write_inventory(path, {.token = "secret", .ca_file = "ca.pem", .routers = {{"a", "http://x", 12}}}));
  EXPECT_EQ(std::filesystem::status(path).permissions(), std::filesystem::perms(0600));
  const Inventory inventory = read_inventory(path).value();
  EXPECT_EQ(inventory.routers.at(0).pid, 12);
  EXPECT_EQ(inventory.ca_file, path.parent_path() / "ca.pem");
}

TEST_F(InventoryFile, ErrorsNameTheCauseButNeverTheToken) {
  EXPECT_THAT(get_read_error(R"({"routers": [{"name": "a"}]})"),
              HasSubstr("routers[0].api: the field is required"));
  EXPECT_THAT(get_read_error(R"({"routers": [{"name": "a", "api": ""}, {"name": "a", "api": ""}]})"),
              HasSubstr("twice"));
  EXPECT_THAT(get_read_error(R"({"token": "secret)"), Not(HasSubstr("secret")));
}

}  // namespace
}  // namespace pomona
