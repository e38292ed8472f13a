// Seeded random schedules of frames, syncs and faults, checked against a model of the committed state.
// POMONA_LOG_FIRST_SEED and POMONA_LOG_SEED_COUNT select the seeds.
#include <fmt/core.h>
#include <gtest/gtest.h>

#include <functional>
#include <set>

#include "log_cluster.h"

namespace pomona {
namespace {

constexpr int kStepCount = 5000;
constexpr std::uint64_t kDefaultSeedCount = 500;

// kExtended adds stalled disks, clocks that are hours ahead, changes of a pending replica change, and
// recoveries that can reach every replica.
enum class FaultSet : std::uint8_t { kBasic, kExtended };

class FaultExploration {
 public:
  FaultExploration(std::uint64_t seed, FaultSet fault_set)
      : random_(seed),
        clock_unit_(fault_set == FaultSet::kBasic ? Duration(std::chrono::milliseconds(1))
                                                  : std::chrono::hours(1)),
        // Without a clock, epochs come from the promises alone, which is the harder case.
        has_wall_clock_(seed % 3 == 0),
        cluster_(choose_replicas(seed)),
        max_lost_disk_count_(std::min<std::size_t>(2, cluster_.get_replicas().size())) {
    if (fault_set == FaultSet::kExtended) {
      actions_.insert(actions_.end(), extended_actions_.begin(), extended_actions_.end());
    }
    // Each seed has its own mix of faults, and its own slow nodes.
    for (const Action& action : actions_) {
      action_weights_.push_back(action.weight *
                                (action.is_fault ? std::array{0, 1, 1, 4}[draw_below(4)] : 1));
    }
    shuffle_node_speeds();
  }

  void run_steps() {
    std::discrete_distribution<std::size_t> action_distribution(action_weights_.begin(),
                                                                action_weights_.end());
    for (int step = 0; step < kStepCount && !testing::Test::HasFailure(); ++step) {
      const std::string& name = LogCluster::get_node_names()[node_distribution_(random_)];
      actions_[action_distribution(random_)].perform(name);
      check_owner();
    }
  }

  // Once the faults end, the log must commit again and fill every replica.
  void check_convergence() {
    end_faults();
    cluster_.run_until_idle();
    if (!cluster_.get_owner().is_ready() && count_empty_disks() > max_lost_disk_count_) {
      cluster_.recover_owner();
    }
    check_owner();
    ASSERT_FALSE(cluster_.get_owner().find_write_error()) << cluster_.get_owner().find_write_error()->message;
    append_update();
    cluster_.run_until_idle();
    check_owner();
    EXPECT_TRUE(uncommitted_updates_.empty());
    for (const ReplicaView& replica : cluster_.get_owner_status().replicas) {
      EXPECT_TRUE(replica.is_caught_up) << replica.name;
    }
    for (const std::string& replica : cluster_.get_replicas()) {
      EXPECT_EQ(cluster_.load_stored_copy(replica).entries, committed_entries_) << "on replica " << replica;
    }
    check_alarms();
  }

  [[nodiscard]] std::uint64_t get_commit_count() const { return commit_count_; }

 private:
  struct Action {
    int weight;
    bool is_fault;
    std::function<void(const std::string&)> perform;
  };

  static Names choose_replicas(std::uint64_t seed) {
    Names replicas = {"a", "b", "c"};
    replicas.resize(std::min<std::size_t>(3, seed % 16));
    return replicas;
  }

  std::size_t draw_below(std::size_t limit) { return random_() % limit; }

  void shuffle_node_speeds() {
    std::vector<double> weights;
    for (const std::string& name : LogCluster::get_node_names()) {
      const bool is_member = name == kOwner || std::ranges::count(cluster_.get_replicas(), name) > 0;
      weights.push_back(!is_member || draw_below(4) == 0 ? 1 : 20);
    }
    node_distribution_ = {weights.begin(), weights.end()};
  }

  void start_if_down(const std::string& name) {
    LogNode& node = cluster_.get_node(name);
    if (node.log == nullptr) {
      node.wall_time = UnixTime(clock_unit_ * static_cast<int>(has_wall_clock_ ? draw_below(100) : 0));
      cluster_.start_node(name);
    }
  }

  // Completes one round trip, so that a schedule makes progress between its faults.
  void run_exchange(const std::string& name) {
    while (cluster_.deliver_to_replica(name)) {
    }
    while (cluster_.sync_oldest_write(name)) {
    }
    while (cluster_.deliver_to_owner(name)) {
    }
  }

  void crash_node(const std::string& name) {
    LogNode& node = cluster_.get_node(name);
    // Some writes reach the disk without being reported.
    for (std::size_t index = 0; index < node.unsynced_writes.size() && draw_below(2) == 0; ++index) {
      apply_storage_write(node.disk, node.unsynced_writes[index]);
    }
    cluster_.crash_node(name);
  }

  // A replica that has never received a state is no lost disk to this model, but the owner cannot know that.
  std::size_t count_empty_disks() {
    const auto is_empty = [&](const std::string& name) {
      return !cluster_.load_stored_copy(name).header.has_state();
    };
    return (is_empty(kOwner) ? 1 : 0) + std::ranges::count_if(cluster_.get_replicas(), is_empty);
  }

  [[nodiscard]] bool may_lose_disk(const std::string& name) const {
    return lost_disks_.contains(name) || lost_disks_.size() < max_lost_disk_count_;
  }

  // Marks the disk of `name` as lost, unless that would exceed the documented limit.
  bool try_mark_lost(const std::string& name) {
    if (name != kOwner && std::ranges::count(cluster_.get_replicas(), name) == 0) {
      return true;
    }
    if (!may_lose_disk(name)) {
      return false;
    }
    lost_disks_.insert(name);
    return true;
  }

  void lose_disk(const std::string& name) {
    if (try_mark_lost(name)) {
      cluster_.crash_node(name);
      const std::vector<StoredState>& snapshots = snapshots_[name];
      const std::size_t index = draw_below(snapshots.size() + 1);
      StoredState old_disk = index < snapshots.size() ? snapshots[index] : StoredState();
      StoredState& disk = cluster_.get_node(name).disk;
      if (draw_below(3) == 0) {
        // A stale page: only the header, or only the entries, are old.
        const char* table = draw_below(2) == 0 ? "log_state" : "log/owner";
        disk[table] = old_disk[table];
      } else {
        disk = std::move(old_disk);
      }
    }
  }

  // A replaced replica counts as a lost disk until its successor has caught up.
  void replace_replica(const std::string& name) {
    Names replicas = cluster_.get_replicas();
    const auto replaced = std::ranges::find(replicas, name);
    const std::string& successor = LogCluster::get_node_names()[1 + draw_below(5)];
    if (replicas.size() < 2 || replaced == replicas.end() || std::ranges::count(replicas, successor) > 0 ||
        has_unfinished_replacement_ || !try_mark_lost(name)) {
      return;
    }
    replaced_name_ = std::exchange(*replaced, successor);
    if (cluster_.get_node(kOwner).log == nullptr) {
      cluster_.edit_configuration(replicas);
    } else if (!cluster_.is_running(kOwner) || cluster_.reconfigure_owner(replicas)) {
      return;
    }
    lost_disks_.erase(name);
    lost_disks_.insert(successor);
    has_unfinished_replacement_ = true;
    successor_name_ = successor;
    shuffle_node_speeds();
  }

  // Withdraws an unfinished replacement. The successor may already hold entries, so it stays a lost disk.
  void revert_replacement() {
    Names replicas = cluster_.get_replicas();
    std::ranges::replace(replicas, successor_name_, replaced_name_);
    if (has_unfinished_replacement_ && cluster_.is_running(kOwner) && may_lose_disk(successor_name_) &&
        !cluster_.reconfigure_owner(replicas)) {
      lost_disks_.erase(successor_name_);
      lost_disks_.insert(replaced_name_);
      std::swap(successor_name_, replaced_name_);
    }
  }

  // The replicas start only just before the recovery, which must therefore lose nothing.
  void recover_with_all_replicas() {
    if (cluster_.is_running(kOwner) && !cluster_.get_owner().is_ready()) {
      end_faults();
      cluster_.recover_owner();
    }
  }

  void end_faults() {
    for (const std::string& name : LogCluster::get_node_names()) {
      LogNode& node = cluster_.get_node(name);
      node.is_paused = node.is_disk_failing = node.is_disk_stalled = false;
      start_if_down(name);
    }
  }

  void append_update() {
    if (!cluster_.is_running(kOwner) || !cluster_.get_owner().is_ready()) {
      return;
    }
    LogUpdate update{.key = fmt::format("key-{}", draw_below(8))};
    if (draw_below(4) != 0) {
      update.value = std::to_string(random_());
    }
    update.index = cluster_.append_entry(update.key, update.value);
    ASSERT_GT(update.index, uncommitted_updates_.empty() ? commit_index_ : uncommitted_updates_.back().index);
    uncommitted_updates_.push_back(std::move(update));
  }

  // A ready owner shows the committed state plus a prefix of the updates whose outcome was unknown.
  void check_owner() {
    const RequestLog* owner = cluster_.get_node(kOwner).log.get();
    const bool was_ready = std::exchange(is_owner_ready_, owner != nullptr && owner->is_ready());
    if (!is_owner_ready_) {
      return;
    }
    ASSERT_GE(owner->get_commit_index(), commit_index_) << "a committed entry was undone";
    for (; commit_index_ < owner->get_commit_index(); ++commit_count_) {
      ASSERT_FALSE(uncommitted_updates_.empty()) << "a discarded entry returned";
      commit_index_ = uncommitted_updates_.front().index;
      apply_update(committed_entries_, uncommitted_updates_.front());
      uncommitted_updates_.pop_front();
    }
    ASSERT_EQ(owner->get_entries(), committed_entries_);
    if (!was_ready) {
      uncommitted_updates_.clear();
    }
    record_repairs();
  }

  void record_repairs() {
    lost_disks_.erase(kOwner);
    std::size_t caught_up_count = 0;
    for (const ReplicaView& replica : cluster_.get_owner_status().replicas) {
      if (replica.is_caught_up && cluster_.get_connection(replica.name).is_replica_end_open) {
        lost_disks_.erase(replica.name);
        ++caught_up_count;
      }
    }
    if (caught_up_count == cluster_.get_replicas().size()) {
      has_unfinished_replacement_ = false;
    }
  }

  void check_alarms() {
    const std::set<std::string> expected_codes = {
        "log_catch_up_blocked", "log_copy_corrupt",     "log_copy_repaired", "log_recovery_forced",
        "replica_unavailable",  "replica_unresponsive", "storage_failed"};
    for (const std::string& name : LogCluster::get_node_names()) {
      for (const AlarmEvent& alarm : cluster_.get_node(name).alarms) {
        EXPECT_TRUE(expected_codes.contains(alarm.code)) << name << ": " << alarm.message;
      }
    }
  }

  std::vector<Action> actions_ = {
      {300, false, [this](const auto& name) { cluster_.deliver_to_replica(name); }},
      {300, false, [this](const auto& name) { cluster_.deliver_to_owner(name); }},
      {300, false, [this](const auto& name) { cluster_.sync_oldest_write(name); }},
      {300, false, [this](const auto& name) { run_exchange(name); }},
      {100, false, [this](const auto& name) { cluster_.connect_replica(name); }},
      {60, false, [this](const auto& name) { start_if_down(name); }},
      {30, false, [this](const auto& /*name*/) { append_update(); }},
      {10, false, [this](const auto& name) { snapshots_[name].push_back(cluster_.get_node(name).disk); }},
      {20, false, [this](const auto& name) { cluster_.get_node(name).is_paused = false; }},
      {20, false, [this](const auto& name) { cluster_.get_node(name).is_disk_failing = false; }},
      {30, false, [this](const auto& name) { cluster_.deliver_replica_set_notice(name); }},
      {3, false, [this](const auto& /*name*/) { shuffle_node_speeds(); }},
      {4, true, [this](const auto& name) { crash_node(name); }},
      {3, true, [this](const auto& /*name*/) { crash_node(kOwner); }},
      {4, true, [this](const auto& name) { lose_disk(name); }},
      {2, true, [this](const auto& /*name*/) { lose_disk(kOwner); }},
      {5, true, [this](const auto& name) { cluster_.drop_connection(name); }},
      {3, true, [this](const auto& name) { cluster_.get_node(name).is_paused = true; }},
      {2, true, [this](const auto& name) { cluster_.get_node(name).is_disk_failing = true; }},
      {3, true, [this](const auto& name) { replace_replica(name); }},
      {2, true, [this](const auto& /*name*/) { cluster_.advance_time(std::chrono::seconds(2)); }},
  };
  const std::vector<Action> extended_actions_ = {
      {20, false, [this](const auto& name) { cluster_.get_node(name).is_disk_stalled = false; }},
      {20, false, [this](const auto& /*name*/) { cluster_.advance_time(std::chrono::milliseconds(500)); }},
      {3, true, [this](const auto& name) { cluster_.get_node(name).is_disk_stalled = true; }},
      {6, true, [this](const auto& name) { replace_replica(name); }},
      {2, true, [this](const auto& /*name*/) { revert_replacement(); }},
      {1, true, [this](const auto& /*name*/) { recover_with_all_replicas(); }},
  };

  std::mt19937_64 random_;
  Duration clock_unit_;
  bool has_wall_clock_;
  LogCluster cluster_;
  std::vector<int> action_weights_;
  std::discrete_distribution<std::size_t> node_distribution_;
  std::map<std::string, std::vector<StoredState>> snapshots_;
  std::size_t max_lost_disk_count_;
  std::set<std::string> lost_disks_;
  bool has_unfinished_replacement_ = false;
  std::string replaced_name_;
  std::string successor_name_;

  bool is_owner_ready_ = false;
  LogEntries committed_entries_;
  std::uint64_t commit_index_ = 0;
  std::uint64_t commit_count_ = 0;
  std::deque<LogUpdate> uncommitted_updates_;
};

std::uint64_t read_environment_number(const char* name, std::uint64_t default_value) {
  const char* text = std::getenv(name);
  return text == nullptr ? default_value : std::stoull(text);
}

// `run_seed` returns how many entries it has committed.
void explore_seeds(const std::function<std::uint64_t(std::uint64_t)>& run_seed) {
  const std::uint64_t first_seed = read_environment_number("POMONA_LOG_FIRST_SEED", 0);
  const std::uint64_t seed_count = read_environment_number("POMONA_LOG_SEED_COUNT", kDefaultSeedCount);
  std::uint64_t commit_count = 0;
  for (std::uint64_t seed = first_seed; seed < first_seed + seed_count && !testing::Test::HasFailure();
       ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    commit_count += run_seed(seed);
  }
  // Schedules that rarely commit would check nothing.
  if (seed_count >= kDefaultSeedCount) {
    EXPECT_GE(commit_count, 5 * seed_count);
  }
  testing::Test::RecordProperty("commit_count", std::to_string(commit_count));
}

std::uint64_t run_fault_schedule(FaultSet fault_set, std::uint64_t seed) {
  FaultExploration exploration(seed, fault_set);
  exploration.run_steps();
  const std::uint64_t commit_count = exploration.get_commit_count();
  if (!testing::Test::HasFailure()) {
    exploration.check_convergence();
  }
  return commit_count;
}

// Two processes of the owner, each on its own disk, take the replica sessions from each other.
std::uint64_t run_two_process_schedule(std::uint64_t seed) {
  std::mt19937_64 random(seed);
  LogCluster cluster;
  LogNode other_process;
  cluster.swap_owner_process(other_process);
  cluster.start_node(kOwner);
  LogEntries committed_entries;
  for (int step = 0; step < kStepCount; ++step) {
    const std::string& name = LogCluster::get_node_names()[random() % 4];
    if (const std::uint64_t choice = random() % 100; choice < 2) {
      cluster.swap_owner_process(other_process);
    } else if (choice < 4 && cluster.get_owner().is_ready()) {
      cluster.restart_node(kOwner);
    } else if (choice < 14 && !cluster.get_owner().find_write_error()) {
      cluster.append_entry(std::to_string(step), "value");
    } else if (choice < 60) {
      cluster.connect_replica(name);
      cluster.deliver_to_replica(name);
    } else {
      cluster.sync_oldest_write(name);
      cluster.deliver_to_owner(name);
    }
    if (const RequestLog& owner = cluster.get_owner(); owner.is_ready()) {
      committed_entries.insert(owner.get_entries().begin(), owner.get_entries().end());
    }
  }
  cluster.restart_node(kOwner);
  cluster.run_until_idle();
  EXPECT_FALSE(cluster.get_owner().find_write_error()) << cluster.get_owner().find_write_error()->message;
  for (const auto& [key, entry] : committed_entries) {
    EXPECT_TRUE(cluster.get_owner().get_entries().contains(key)) << "lost the committed key " << key;
  }
  return committed_entries.size();
}

// Whole operator procedures in a random order, while replicas are cut off and miss their removal.
class ProcedureExploration {
 public:
  explicit ProcedureExploration(std::uint64_t seed) : random_(seed) { cluster_.run_until_idle(); }

  // Returns how many entries it has committed.
  std::uint64_t run_procedures() {
    constexpr int kProcedureCount = 30;
    for (int step = 0; step < kProcedureCount && !testing::Test::HasFailure(); ++step) {
      if (const std::uint64_t choice = random_() % 16; choice < 4) {
        cut_off_router(draw_router());
      } else if (choice < 6) {
        reconnect_routers();
      } else if (choice < 14) {
        change_replicas();
      } else if (choice < 15) {
        recover_without_quorum();
      } else {
        restart_on_any_disk(cluster_.load_stored_copy(kOwner).header.replicas);
      }
      cluster_.run_until_idle();
      commit_entry(std::to_string(step));
    }
    restart_with_former_replicas();
    return committed_entries_.size();
  }

 private:
  const std::string& draw_router() { return LogCluster::get_node_names()[1 + random_() % 5]; }

  void cut_off_router(const std::string& name) {
    cluster_.drop_connection(name);
    cluster_.get_node(name).is_paused = true;
  }

  void reconnect_routers() {
    for (const std::string& name : LogCluster::get_node_names()) {
      cluster_.get_node(name).is_paused = false;
    }
  }

  // Prefers to replace a replica that is cut off.
  void change_replicas() {
    Names replicas = cluster_.get_replicas();
    std::ranges::shuffle(replicas, random_);
    *std::ranges::max_element(replicas, {}, [&](const std::string& name) {
      return cluster_.get_node(name).is_paused;
    }) = draw_router();
    cluster_.reconfigure_owner(replicas);
  }

  void commit_entry(const std::string& key) {
    if (!cluster_.get_owner().find_write_error()) {
      cluster_.append_entry(key, "value");
      cluster_.run_until_idle();
      committed_entries_.emplace(key, cluster_.get_owner().get_entries().at(key));
    }
  }

  void recover_without_quorum() {
    const Names replicas = cluster_.load_stored_copy(kOwner).header.replicas;
    for (const std::string& name : LogCluster::get_node_names()) {
      cut_off_router(name);
    }
    cluster_.restart_node(kOwner);
    cluster_.recover_owner();
    restart_on_any_disk(replicas);
  }

  // Keeps the present disk for later starts.
  void restart_on_any_disk(const Names& replicas) {
    kept_disks_.push_back(cluster_.get_node(kOwner).disk);
    cluster_.edit_configuration(replicas);
    cluster_.restart_node_on_disk(kOwner, kept_disks_[random_() % kept_disks_.size()]);
    reconnect_routers();
    cluster_.run_until_idle();
    if (cluster_.get_owner().is_ready()) {
      EXPECT_EQ(cluster_.get_owner().get_entries(), committed_entries_);
    }
  }

  // The configuration keeps only one replica that has every entry.
  void restart_with_former_replicas() {
    std::set<std::string> replicas = {std::ranges::max(
        cluster_.load_stored_copy(kOwner).header.replicas, {},
        [&](const std::string& name) { return cluster_.load_stored_copy(name).header.position; })};
    while (replicas.size() < 3) {
      replicas.insert(draw_router());
    }
    restart_on_any_disk({replicas.begin(), replicas.end()});
  }

  std::mt19937_64 random_;
  LogCluster cluster_;
  std::vector<StoredState> kept_disks_ = {StoredState()};
  LogEntries committed_entries_;
};

TEST(RequestLogExplorationTest, RecoveriesReplicaChangesAndKeptDisksUndoNoCommittedEntry) {
  explore_seeds([](std::uint64_t seed) { return ProcedureExploration(seed).run_procedures(); });
}

TEST(RequestLogExplorationTest, NoCommittedEntryIsEverUndone) {
  explore_seeds(std::bind_front(run_fault_schedule, FaultSet::kBasic));
}

TEST(RequestLogExplorationTest, StallsWrongClocksAndRecoveriesUndoNoCommittedEntry) {
  explore_seeds(std::bind_front(run_fault_schedule, FaultSet::kExtended));
}

TEST(RequestLogExplorationTest, TwoProcessesOfTheOwnerUndoNoCommittedEntry) {
  explore_seeds(run_two_process_schedule);
}

}  // namespace
}  // namespace pomona
