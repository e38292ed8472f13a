#include "daemon/outages/outage_replicator.h"

#include <gmock/gmock.h>

#include <fstream>
#include <random>

#include "daemon/outages/outage_copy_host.h"
#include "daemon/outages/outage_reader.h"
#include "daemon/outages/outage_store.h"
#include "tests/support/temporary_directory.h"

namespace pomona {
namespace {

using namespace std::chrono_literals;
namespace fs = std::filesystem;

// The owner "a" with the replicas b, c and d, on real files and in virtual time.
class OutageReplication : public testing::Test {
 protected:
  static inline const std::vector<std::string> kReplicas{"b", "c", "d"};

  OutageReplication() {
    for (const std::string& name : kReplicas) {
      create_directory(directory.get_path() / name);
      hosts_.try_emplace(name, directory.get_path() / name,
                         make_channel([this, name](const std::string& /*owner*/, const std::string& frame) {
                           replicator->handle_frame(name, frame, now.monotonic);
                         }));
    }
    start_owner(kReplicas);
    start_session();
    run_for(2s);
  }

  fs::path get_own_path() const { return directory.get_path() / "a" / kOutageFileName; }
  fs::path get_copy_path(const std::string& replica) const {
    return get_outage_copy_path(directory.get_path() / replica, "a");
  }

  void stop_owner() {
    steps_.clear();
    store_.reset();
  }

  void start_owner(const std::vector<std::string>& connected_replicas) {
    create_directory(get_own_path().parent_path());
    store_.emplace(get_own_path().parent_path(), 1);
    replicator.emplace(
        get_own_path(), make_channel([this](const std::string& replica, const std::string& frame) {
          sent_bytes += frame.size();
          hosts_.at(replica).handle_frame("a", frame);
        }),
        [this](std::string_view event, const std::string& /*message*/) { events.emplace_back(event); },
        generation, 0);
    replicator->set_replicas(kReplicas);
    for (const std::string& name : connected_replicas) {
      replicator->handle_session_opened(name, /*hosts_outages=*/true);
    }
  }

  void lose_disk(const std::vector<std::string>& connected_replicas) {
    stop_owner();
    remove_all(get_own_path().parent_path());
    start_owner(connected_replicas);
  }

  // Returns what the session still waits for after a minute.
  std::optional<std::string> start_session() {
    for (const TimePoint end = now.monotonic + 1min; replicator->advance_comparison(now.monotonic);
         run_for(kStep)) {
      if (now.monotonic >= end) {
        return replicator->advance_comparison(now.monotonic);
      }
    }
    store_->expect_file(replicator->take_compared_file().value());
    write_pass({.session = OutageSession{.start = now.wall, .saved_periods = saved_periods},
                .periods = {{TunnelPeriodUpdate::Kind::kLoaded, "t"}}});
    return std::nullopt;
  }

  void write_pass(OutageBatch batch) {
    batch.now = now;
    batch.recorded_until = now.monotonic;
    const auto result = store_->write_batch(batch, limits);
    EXPECT_TRUE(result) << result.error().message;
    if (std::optional<OutageCommit> commit = store_->take_commit()) {
      replicator->handle_commit(std::move(*commit));
    }
  }

  void write_outages(std::size_t count) {
    OutageBatch batch;
    while (batch.outages.size() < count) {
      batch.outages.push_back({.number = ++last_number_,
                               .name = "t",
                               .start = now.wall - 1ms,
                               .end = now.wall,
                               .message = std::string(100, 'x'),
                               .is_settled = true});
    }
    write_pass(std::move(batch));
  }

  void run_for(Duration duration) {
    for (const TimePoint end = now.monotonic + duration; now.monotonic < end;
         now = {now.monotonic + kStep, now.wall + kStep}) {
      for (replicator->run_due_work(now.monotonic); !steps_.empty();
           replicator->run_due_work(now.monotonic)) {
        const std::function<void()> step = std::move(steps_.front());
        steps_.pop_front();
        step();
      }
    }
  }

  OutageSource get_source() const { return {get_own_path().parent_path(), "a", now.wall, limits.max_age}; }
  std::size_t count_outages() const { return read_outages(get_source(), {}).value().outages.size(); }

  static std::vector<std::string> read_all_rows(const fs::path& path) {
    SqliteConnection connection(path);
    std::vector<std::string> values;
    for (SqliteStatement tables = connection.prepare_statement(
             "SELECT name, (SELECT group_concat('quote(' || name || ')', ' || '','' || ') "
             "FROM pragma_table_info(t.name)) FROM sqlite_schema AS t "
             "WHERE type = 'table' AND name != 'sqlite_sequence' ORDER BY name");
         tables.read_next_row();) {
      const std::string sql = "SELECT " + std::string(tables.get_bytes(1)) + " FROM " +
                              std::string(tables.get_bytes(0)) + " ORDER BY 1";
      for (SqliteStatement rows = connection.prepare_statement(sql.c_str()); rows.read_next_row();) {
        values.emplace_back(rows.get_bytes(0));
      }
    }
    return values;
  }

  void expect_equal_copies() const {
    for (const std::string& name : kReplicas) {
      EXPECT_TRUE(read_all_rows(get_copy_path(name)) == read_all_rows(get_own_path())) << name;
    }
  }

  TemporaryDirectory directory;
  Instant now{TimePoint(1000s), UnixTime(1'800'000'000s)};
  OutageLimits limits;
  std::optional<OutageReplicator> replicator;
  std::vector<std::string> events;
  std::vector<SavedPeriod> saved_periods;
  std::uint64_t generation = 0;
  std::size_t sent_bytes = 0;

 private:
  static constexpr Duration kStep = 100ms;

  OutageChannel make_channel(
      const std::function<void(const std::string&, const std::string&)>& deliver_frame) {
    return {[this, deliver_frame](const std::string& peer, const std::string& frame) {
              steps_.emplace_back([=] { deliver_frame(peer, frame); });
            },
            [this](const OutageJob& job) { steps_.emplace_back([this, job] { job(is_canceled_)(); }); }};
  }

  std::map<std::string, OutageCopyHost> hosts_;
  std::optional<OutageStore> store_;
  std::deque<std::function<void()>> steps_;
  std::atomic<bool> is_canceled_ = false;
  std::uint64_t last_number_ = 0;
};

TEST_F(OutageReplication, PatchesKeepTheCopiesEqualThroughRestartsClockStepsAndEvictions) {
  limits.max_bytes = 400'000;
  std::mt19937 random(1);  // NOLINT(cert-msc32-c, cert-msc51-cpp)
  for (int round = 0; round < 120; ++round) {
    write_outages(random() % 60);
    now.wall += std::array<Duration, 6>{-1h, 2h}[random() % 6];
    write_pass({.unverified_periods = {{"t", RouterId{1}, now.wall - 1s, UnixTime::max()}},
                .neighbors = {std::to_string(random() % 3)}});
    if (random() % 3 != 0) {
      continue;  // So one patch has several transactions.
    }
    sent_bytes = 0;
    run_for(9s);
    expect_equal_copies();
    EXPECT_LT(sent_bytes, 2 * limits.max_bytes);  // Three whole files would exceed it.
    if (random() % 4 == 0) {
      stop_owner();
      start_owner(kReplicas);
      start_session();
      sent_bytes = 0;
      run_for(2s);
      EXPECT_LT(sent_bytes, 10'000);
    }
  }
  EXPECT_THAT(events, testing::IsEmpty());
}

TEST_F(OutageReplication, EmptyDiskGetsTheLatestCopyAndOnlyItsLastSecondsAreUnknown) {
  const UnixTime start = now.wall;
  write_outages(3000);
  run_for(2s);
  replicator->handle_session_closed("b");
  write_outages(1);
  for (int count = 0; count < 100; ++count) {
    run_for(3s);
    write_pass({});
  }
  run_for(2s);
  lose_disk({"b", "c"});
  EXPECT_EQ(start_session(), std::nullopt);
  EXPECT_EQ(count_outages(), 3001);
  EXPECT_LE(read_availability(get_source(), {.from = start}).value().tunnels.at(0).unknown_time, 36s);
  replicator->handle_session_opened("d", /*hosts_outages=*/true);
  run_for(2s);
  expect_equal_copies();
}

TEST_F(OutageReplication, OldDiskGetsTheLaterCopyAlthoughItsReplicasLeaveBeforeAndAfterTheirAnswers) {
  const fs::path old_disk = directory.get_path() / "old";
  stop_owner();
  copy(get_own_path().parent_path(), old_disk);
  start_owner(kReplicas);
  start_session();
  write_outages(2);
  run_for(2s);
  stop_owner();
  copy(old_disk, get_own_path().parent_path(),
       fs::copy_options::overwrite_existing | fs::copy_options::recursive);
  start_owner({"b", "c"});
  for (int attempt = 0; attempt < 2; ++attempt) {
    replicator->handle_session_closed("b");
    replicator->handle_session_closed("c");
    EXPECT_NE(start_session(), std::nullopt);
    replicator->handle_session_opened("b", /*hosts_outages=*/true);
    replicator->handle_session_opened("c", /*hosts_outages=*/true);
    run_for(1s);
  }
  EXPECT_EQ(start_session(), std::nullopt);
  EXPECT_EQ(count_outages(), 2);
  EXPECT_THAT(events, testing::ElementsAre("outages_fetched"));
}

TEST_F(OutageReplication, EmptyDiskWaitsForAQuorumAndAnIntactOneDoesNot) {
  write_outages(1);
  run_for(2s);
  stop_owner();
  start_owner({});
  EXPECT_EQ(start_session(), std::nullopt);
  fs::remove(get_copy_path("b"));
  lose_disk({"b"});
  EXPECT_EQ(start_session(), "waiting for replicas c, d");
  replicator->handle_session_opened("d", /*hosts_outages=*/true);
  EXPECT_EQ(start_session(), std::nullopt);
  EXPECT_EQ(count_outages(), 1);
}

TEST_F(OutageReplication, FetchAfterAnUpgradeKeepsTheTimes) {
  write_outages(1);
  stop_owner();
  SqliteConnection(get_own_path())
      .execute_script("UPDATE clock SET (transaction_count, id, wall_offset) = (0, 0, 0)");
  start_owner(kReplicas);
  start_session();
  const ChangeTime change_time{now.wall, /*clock_id=*/1, now.monotonic};
  const UnixTime start = read_outages(get_source(), {}).value().outages.at(0).start;
  run_for(20s);
  write_outages(1);
  run_for(2s);
  lose_disk(kReplicas);
  saved_periods = {{.name = "t", .time = change_time}};
  start_session();
  EXPECT_EQ(read_outages(get_source(), {}).value().outages.at(1).start, start);
}

TEST_F(OutageReplication, NewGenerationStartsEmptyAndKeepsTheCopiesOfTheOldOne) {
  write_outages(1);
  run_for(2s);
  for (const std::uint64_t next_generation : {1, 0}) {
    generation = next_generation;
    lose_disk(kReplicas);
    start_session();
    run_for(2s);
    EXPECT_EQ(count_outages(), 1 - generation);
  }
}

TEST_F(OutageReplication, SteadyChangesShareFewPatches) {
  std::size_t patch_count = 0;
  for (int count = 0; count < 80; ++count) {
    sent_bytes = 0;
    write_outages(1);
    run_for(1s);
    patch_count += sent_bytes > 0 ? 1 : 0;
  }
  EXPECT_LE(patch_count, 14);
  run_for(8s);
  expect_equal_copies();
}

TEST_F(OutageReplication, CorruptCopyIsSkippedAndRefilled) {
  write_outages(500);
  run_for(2s);
  std::fstream(get_copy_path("b")).seekp(static_cast<std::streamoff>(file_size(get_copy_path("b")) - 4096))
      << std::string(4096, '\xff') << std::flush;
  lose_disk(kReplicas);
  EXPECT_EQ(start_session(), std::nullopt);
  EXPECT_EQ(count_outages(), 500);
  EXPECT_THAT(events, testing::ElementsAre("outage_copy_failed", "outages_fetched"));
  run_for(2s);
  expect_equal_copies();
}

TEST_F(OutageReplication, ReplicaGetsTheWholeFileAfterALargeTransactionOrTheLossOfItsCopy) {
  write_outages(30'000);
  run_for(5s);
  fs::remove(get_copy_path("c"));
  write_outages(1);
  run_for(5s);
  expect_equal_copies();
  EXPECT_FALSE(replicator->lacks_copy("c"));

  fs::remove(get_copy_path("c"));
  create_directories(get_copy_path("c") += ".partial/obstacle");
  write_outages(1);
  run_for(2s);
  EXPECT_TRUE(replicator->lacks_copy("c"));
}

TEST_F(OutageReplication, ReplicaOfAnEarlierReleaseGetsNoFrame) {
  lose_disk({});
  for (const std::string& name : kReplicas) {
    replicator->handle_session_opened(name, /*hosts_outages=*/false);
  }
  sent_bytes = 0;
  EXPECT_EQ(start_session(), std::nullopt);
  run_for(2s);
  EXPECT_EQ(sent_bytes, 0);
}

}  // namespace
}  // namespace pomona
