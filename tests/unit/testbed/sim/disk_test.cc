#include "testbed/sim/disk.h"

#include <gmock/gmock.h>

#include <set>

namespace pomona {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::IsEmpty;

class DiskTest : public testing::Test {
 protected:
  // Each write stores its sequence number in the same row.
  void submit_write(std::uint64_t sequence) {
    disk.submit_write({sequence, {{.table = "table", .key = "key", .value = std::to_string(sequence)}}});
  }

  void run_for(Duration duration) {
    environment.scheduler.run_until(environment.scheduler.get_time() + duration, [] { return false; });
  }

  [[nodiscard]] std::string get_durable_value() const {
    return disk.get_durable_state().empty() ? "absent" : disk.get_durable_state().at("table").at("key");
  }

  Environment environment{SimulatorOptions{}};
  std::vector<std::uint64_t> synced_sequences;
  int failure_count = 0;
  SimulatedDisk disk{environment,
                     {.on_synced = [this](std::uint64_t sequence) { synced_sequences.push_back(sequence); },
                      .on_failed = [this] { ++failure_count; }}};
};

TEST_F(DiskTest, WritesThatArriveDuringATransactionShareTheNext) {
  for (const std::uint64_t sequence : {1, 2, 3}) {
    submit_write(sequence);
  }
  EXPECT_EQ(get_durable_value(), "absent");

  run_for(10ms);

  EXPECT_THAT(synced_sequences, ElementsAre(1, 3));
  EXPECT_EQ(get_durable_value(), "3");
}

TEST_F(DiskTest, CrashKeepsAnyPrefixOfTheUnsyncedWritesAndReportsNone) {
  std::set<std::string> values;
  for (int crash = 0; crash < 50; ++crash) {
    ASSERT_TRUE(disk.select_content(DiskChoice::kEmpty));
    submit_write(1);
    submit_write(2);
    disk.discard_unsynced_writes();
    run_for(10ms);
    values.insert(get_durable_value());
  }

  EXPECT_THAT(values, ElementsAre("1", "2", "absent"));
  EXPECT_THAT(synced_sequences, IsEmpty());
}

TEST_F(DiskTest, FailedWriteIsRetriedUntilTheDiskRecovers) {
  disk.set_health(DiskHealth::kFailing);
  submit_write(1);
  run_for(1s);
  EXPECT_GT(failure_count, 1);
  EXPECT_EQ(get_durable_value(), "absent");

  disk.set_health(DiskHealth::kHealthy);
  run_for(1s);
  EXPECT_THAT(synced_sequences, ElementsAre(1));
}

TEST_F(DiskTest, RollsBackOnlyToASavedSnapshot) {
  EXPECT_FALSE(disk.select_content(DiskChoice::kSnapshot));
  submit_write(1);
  run_for(10ms);
  disk.save_snapshot();
  submit_write(2);
  run_for(10ms);

  ASSERT_TRUE(disk.select_content(DiskChoice::kSnapshot));

  EXPECT_EQ(get_durable_value(), "1");
}

}  // namespace
}  // namespace pomona
