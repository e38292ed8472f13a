#include "formats/config/refused_reload.h"

#include <gmock/gmock.h>

#include "formats/files/files.h"
#include "tests/support/temporary_directory.h"

namespace pomona {
namespace {

TEST(RefusedReload, AcceptedReloadReusesTheBlocksOfTheSpareRecord) {
  const TemporaryDirectory directory;
  const std::filesystem::path spare = directory.get_path() / "refused-reload.spare";
  const std::filesystem::path original = directory.get_path() / "original";
  RouterConfig config;
  ASSERT_TRUE(store_refused_reload(directory.get_path(), config, std::nullopt));
  create_hard_link(spare, original);
  const std::uintmax_t size = file_size(spare);
  for (const bool is_activated : {false, true}) {
    ASSERT_TRUE(!is_activated || activate_spare_record(directory.get_path()));
    config.settings.name += "renamed";
    ASSERT_TRUE(store_refused_reload(directory.get_path(), config, std::nullopt));
    EXPECT_TRUE(equivalent(spare, original));
    EXPECT_EQ(file_size(spare), size);
    EXPECT_THAT(read_file(spare).value(), testing::HasSubstr(config.settings.name));
    EXPECT_FALSE(exists(directory.get_path() / kRefusedReloadFileName));
  }
}

// Release 0.2.1 records an empty list where the file has none.
TEST(RefusedReload, RecordWithAnEmptyListOfReplicasStillRefusesItsFile) {
  const RefusedReload record{.refusal = {.refused = RouterConfig{.settings = {.name = "a"}}}};
  EXPECT_TRUE(record.refuses_settings({.name = "a", .is_replica_list_missing = true}));
  EXPECT_FALSE(record.refuses_settings({.name = "a", .replicas = {"b"}}));
}

}  // namespace
}  // namespace pomona
