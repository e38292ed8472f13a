// Restores of backups over a simulated network, which may be interrupted at any step.
#include <gtest/gtest-spi.h>

#include "cli/tunnel/backup_paths.h"
#include "random_network.h"

namespace pomona {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

struct Interruption : std::exception {};

class SteppedTarget : public SimulatedTarget {
 public:
  SteppedTarget(CheckedSimulator& network, unsigned seed, std::function<void()> handle_step)
      : SimulatedTarget(network, seed), handle_step_(std::move(handle_step)) {}

 private:
  void begin_step() override { handle_step_(); }

  std::function<void()> handle_step_;
};

class BackupRestores : public Scenario {
 protected:
  void export_backup() {
    wait_for_convergence();
    rows_ = SimulatedTarget(get_network(), 0).export_backup(options_);
  }

  // Returns nullopt if `handle_step` has interrupted the restore. Expects what every restore promises.
  std::optional<ChangeResults> restore_backup(
      const std::function<void()>& handle_step = [] {}, unsigned seed = 0) {
    wait_for_convergence();
    SteppedTarget target(get_network(), seed, handle_step);
    const NetworkState network = target.read_state();
    std::map<std::string, std::size_t> down_counts;
    for (const auto& [name, tunnel] : network.tunnels) {
      if (tunnel.is_up && options_.paths.contains(name)) {
        down_counts[name.head_end + "/" + name.name] = count_outages(name.head_end + "/" + name.name);
      }
    }
    const ChangePlan plan = plan_rows(rows_, network, options_);
    ChangeJob job{plan, network, options_};
    RouterErrors unanswered;
    std::optional<ChangeResults> results;
    try {
      results = submit_changes(target, job, unanswered);
      is_complete_ = results->row_errors.empty() && results->deletion_errors.empty() &&
                     results->standby_reasons.empty() && results->off_path_tunnels.empty() &&
                     list_lost_rows(plan, options_, *results).empty();
    } catch (const Interruption&) {
      is_complete_ = false;
    }
    if (is_complete_) {
      expect_backup_state();
    }
    run_for(kHoldDownTime);
    wait_for_convergence();
    swap_count_ = 0;
    for (const auto& [name, count] : down_counts) {
      const std::size_t outage_count = count_outages(name) - count;
      const bool is_up = get_tunnel(name).is_up;
      EXPECT_TRUE(is_up && outage_count <= (options_.returns_to_paths ? 1 : 0))
          << name << " had " << outage_count << " outages, and is " << (is_up ? "up" : "down");
      swap_count_ += outage_count;
    }
    return results;
  }

  std::size_t count_outages(const std::string& name) {
    std::size_t count = 0;
    TunnelState previous = TunnelState::kDown;
    for (const TunnelEvent& event : get_events(name)) {
      count +=
          std::exchange(previous, event.state) == TunnelState::kUp && event.state != TunnelState::kUp ? 1 : 0;
    }
    return count;
  }

  void expect_backup_state() {
    for (const TunnelRequest& row : rows_) {
      const TunnelView tunnel = get_tunnel(row.head_end + "/" + row.name);
      EXPECT_FALSE(needs_new_lsp(tunnel.spec, row.spec)) << row.name;
      EXPECT_TRUE(tunnel.is_up || !options_.paths.contains({row.head_end, row.name})) << row.name;
      EXPECT_TRUE(!tunnel.standby_path.empty() || !options_.standby_paths.contains({row.head_end, row.name}))
          << row.name;
    }
  }

  // Creates the tunnel anew on `path`. Without one it searches, and may be saved as down.
  void place_tunnel(const std::string& name, const TunnelSpec& spec, const LinkNames& path) {
    std::ignore = delete_tunnel("a/" + name);
    ASSERT_TRUE(run_command("a", PutTunnel{.name = name, .spec = spec, .restore = RestoreOptions{path}}));
  }

  // "voice" and "video" hold each other's links, and "waiting" would take either.
  void start_swapped_network() {
    start_network({{"ad"}, {"ad2"}});
    place_tunnel("voice", large_spec_, {"ad"});
    place_tunnel("video", large_spec_, {"ad2"});
    export_backup();
    ASSERT_TRUE(delete_tunnel("a/video"));
    place_tunnel("voice", large_spec_, {"ad2"});
    place_tunnel("video", large_spec_, {"ad"});
    place_tunnel("waiting", large_spec_, {});
    options_.returns_to_paths = true;
  }

  const TunnelSpec large_spec_{.tail_end = "d", .bandwidth_mbps = 600};
  const TunnelSpec protected_spec_{
      .tail_end = "d", .bandwidth_mbps = 600, .protection = Protection::kStandby};
  std::vector<TunnelRequest> rows_;
  ChangeOptions options_;
  bool is_complete_ = false;  // The last restore would have exited with 0.
  std::size_t swap_count_ = 0;
};

TEST_F(BackupRestores, SwapGivesNoBandwidthToADownTunnel) {
  start_swapped_network();
  restore_backup();
  EXPECT_TRUE(is_complete_);
  EXPECT_THAT(get_path("a/voice"), ElementsAre("ad"));
}

TEST_F(BackupRestores, SwapEndsAfterAnotherClientsWrite) {
  start_swapped_network();
  TunnelSpec spec = large_spec_;
  spec.customer = "acme";
  restore_backup([&] {
    if (const TunnelView tunnel = get_tunnel("a/voice"); !tunnel.is_up && tunnel.spec != spec) {
      ASSERT_TRUE(put_tunnel("a/voice", spec));
    }
  });
  EXPECT_TRUE(is_complete_);
  EXPECT_THAT(get_path("a/voice"), ElementsAre("ad"));
  EXPECT_EQ(get_tunnel("a/voice").spec.customer, "acme");
}

// The row of "resized" needs the first swap, and the second swap needs its present link.
TEST_F(BackupRestores, RefusedRowBetweenTwoSwapsBlocksNeither) {
  start_network({{"ad"}, {"ad2", 600}, {"ad3"}, {"ad4", 600}});
  const auto place = [this](const std::string& name, Mbps bandwidth_mbps, const std::string& link) {
    place_tunnel(name, {.tail_end = "d", .bandwidth_mbps = bandwidth_mbps}, {link});
  };
  place("first", 450, "ad");
  place("resized", 550, "ad");
  place("second", 600, "ad2");
  place("third", 600, "ad3");
  place("fourth", 500, "ad4");
  export_backup();
  for (const TunnelRequest& row : rows_) {
    ASSERT_TRUE(delete_tunnel("a/" + row.name));
  }
  place("second", 600, "ad");
  place("first", 450, "ad2");
  place("resized", 450, "ad3");
  place("fourth", 500, "ad3");
  place("third", 600, "ad4");
  options_.returns_to_paths = true;
  restore_backup();
  EXPECT_TRUE(is_complete_);
  EXPECT_EQ(swap_count_, 4);
}

TEST_F(BackupRestores, TunnelWhoseIncreaseIsRefusedSwapsFirst) {
  start_network({{"ad"}, {"ad2", 600}});
  place_tunnel("resized", {.tail_end = "d", .bandwidth_mbps = 900}, {"ad"});
  place_tunnel("other", large_spec_, {"ad2"});
  export_backup();
  ASSERT_TRUE(delete_tunnel("a/other"));
  place_tunnel("resized", {.tail_end = "d", .bandwidth_mbps = 500}, {"ad2"});
  place_tunnel("other", large_spec_, {"ad"});
  options_.returns_to_paths = true;
  restore_backup();
  EXPECT_TRUE(is_complete_);
}

// An expected failure: see journal/bugs/return_to_paths_cannot_swap_tunnel_with_refused_row.md.
TEST_F(BackupRestores, StillCannotSwapATunnelWhoseRowChangesAConstraint) {
  start_network({{"ad"}, {"ad2", 600}});
  place_tunnel("changed", {.tail_end = "d", .bandwidth_mbps = 900, .constraints = {.max_hops = 2}}, {"ad"});
  place_tunnel("other", large_spec_, {"ad2"});
  export_backup();
  ASSERT_TRUE(delete_tunnel("a/other"));
  place_tunnel("changed", {.tail_end = "d", .bandwidth_mbps = 500}, {"ad2"});
  place_tunnel("other", large_spec_, {"ad"});
  options_.returns_to_paths = true;
  restore_backup();
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_complete_), "is_complete_");
}

class InterruptedSwaps : public BackupRestores, public testing::WithParamInterface<int> {};

TEST_P(InterruptedSwaps, EndWithBothTunnelsUp) {
  start_swapped_network();
  int step_count = GetParam();
  EXPECT_FALSE(restore_backup([&] {
    if (step_count-- == 0) {
      throw Interruption();
    }
  }));
}

INSTANTIATE_TEST_SUITE_P(Steps, InterruptedSwaps, testing::Range(0, 6));

TEST_F(BackupRestores, SlowReadsCauseNoSwap) {
  start_network({{"ad"}, {"ad2"}});
  place_tunnel("t", large_spec_, {"ad"});
  export_backup();
  place_tunnel("t", large_spec_, {"ad2"});
  options_.returns_to_paths = true;
  restore_backup([&] { run_for(3s); });
  EXPECT_TRUE(is_complete_);
  EXPECT_EQ(swap_count_, 0);
}

TEST_F(BackupRestores, TunnelThatANodeDiversePartnerBlocksIsNotSwapped) {
  start_network({{"ab"}, {"bd"}, {"ab2"}, {"bd2"}, {"ac"}, {"cd"}});
  place_tunnel("primary", large_spec_, {"ab", "bd"});
  export_backup();
  place_tunnel("primary", large_spec_, {"ac", "cd"});
  TunnelSpec partner = large_spec_;
  partner.constraints = {.diverse_from = "primary", .diversity = Diversity::kNode};
  place_tunnel("secondary", partner, {"ab2", "bd2"});
  options_.returns_to_paths = true;
  EXPECT_THAT(restore_backup()->off_path_tunnels, ElementsAre(TunnelName{"a", "primary"}));
  EXPECT_EQ(swap_count_, 0);
}

TEST_F(BackupRestores, WorkingTunnelWhoseRowNoLongerFitsIsKept) {
  start_network({{"ad"}});
  add_tunnel("a/t", large_spec_);
  export_backup();
  ASSERT_TRUE(resize_tunnel("a/t", 100));
  add_tunnel("a/new", large_spec_);
  EXPECT_THAT(restore_backup()->row_errors.at(0).message, HasSubstr("kept as it is"));
  EXPECT_EQ(get_tunnel("a/t").spec.bandwidth_mbps, 100);
}

TEST_F(BackupRestores, RowPreemptsANewTunnelButNoWorkingOne) {
  start_network({{"ad"}, {"ad2"}});
  TunnelSpec gold = large_spec_;
  gold.priority = 0;
  place_tunnel("gold", gold, {"ad"});
  place_tunnel("low", large_spec_, {"ad2"});
  export_backup();
  ASSERT_TRUE(delete_tunnel("a/gold"));
  cut_link("ad");
  EXPECT_THAT(restore_backup()->row_errors.at(0).message, HasSubstr("would preempt a/low"));

  ASSERT_TRUE(delete_tunnel("a/low"));
  add_tunnel("a/new", large_spec_);
  restore_backup();
  EXPECT_TRUE(get_tunnel("a/gold").is_up);
}

// "gold" loses "ad" after the backup, and only "blocker" keeps it from preempting "low" on "bd".
class BlockedPreemptions : public BackupRestores {
 protected:
  BlockedPreemptions() {
    start_network({{"ad"}, {"ab"}, {"bd"}});
    add_tunnel("a/gold", {.tail_end = "d", .bandwidth_mbps = 600, .priority = 1});
    add_tunnel("b/low", large_spec_);
  }

  void add_blocker(Mbps bandwidth_mbps) {
    add_tunnel("a/blocker", {.tail_end = "b", .bandwidth_mbps = bandwidth_mbps, .priority = 0});
  }
};

TEST_F(BlockedPreemptions, DeletionOfTheBlockerIsRefused) {
  export_backup();
  add_blocker(600);
  add_tunnel("a/harmless", {.tail_end = "b", .bandwidth_mbps = 10});
  cut_link("ad");
  options_.prunes = true;
  const auto errors = restore_backup()->deletion_errors;
  EXPECT_EQ(errors.size(), 1);
  EXPECT_THAT(errors.at({"a", "blocker"}).message, HasSubstr("would let a down tunnel preempt b/low"));
}

TEST_F(BlockedPreemptions, DecreaseOfTheBlockerIsRefused) {
  add_blocker(100);
  export_backup();
  ASSERT_TRUE(resize_tunnel("a/blocker", 600));
  cut_link("ad");
  const auto errors = restore_backup()->row_errors;
  ASSERT_EQ(errors.size(), 1);
  EXPECT_THAT(errors.begin()->second.message, HasSubstr("would let a down tunnel preempt b/low"));
}

TEST_F(BackupRestores, VictimOfARowCannotCountOnTheOldPathOfThatRow) {
  start_network({{"ad"}, {"ab", 600}, {"bd"}, {"ac", 650}, {"cd"}});
  place_tunnel("row", {.tail_end = "d", .bandwidth_mbps = 500, .priority = 3}, {"ab", "bd"});
  place_tunnel("victim", {.tail_end = "d", .bandwidth_mbps = 500, .priority = 5}, {"ad"});
  place_tunnel("working", {.tail_end = "d", .bandwidth_mbps = 600, .priority = 6}, {"ac", "cd"});
  export_backup();
  std::erase_if(options_.paths, [](const auto& entry) { return entry.first.name != "working"; });
  for (TunnelRequest& row : rows_) {
    row.spec.bandwidth_mbps += row.name == "row" ? 200 : 0;
  }

  const auto errors = restore_backup()->row_errors;
  ASSERT_EQ(errors.size(), 1);
  EXPECT_THAT(errors.begin()->second.message, HasSubstr("would preempt a/working"));
}

TEST_F(BackupRestores, StandbyGetsItsBandwidthBack) {
  start_network(make_diamond());
  add_tunnel("a/bank", protected_spec_);
  place_tunnel("bulk", large_spec_, {});
  export_backup();
  ASSERT_TRUE(resize_tunnel("a/bank", 300));
  restore_backup();
  EXPECT_TRUE(is_complete_);
}

TEST_F(BackupRestores, MissingStandbyIsReported) {
  start_network(make_diamond());
  add_tunnel("a/bank", protected_spec_);
  export_backup();
  ASSERT_TRUE(delete_tunnel("a/bank"));
  cut_link("ac");
  EXPECT_TRUE(restore_backup()->standby_reasons.contains(0));
}

TEST_F(BackupRestores, StandbyOffItsPathMakesRoom) {
  start_network({{"ad"}, {"ad2", 600, 20}, {.name = "ad3", .metric = 20, .admin_groups = {"video"}}});
  TunnelSpec video = large_spec_;
  video.constraints.include_admin_groups = {"video"};
  add_tunnel("a/video", video);
  add_tunnel("a/bank", protected_spec_);
  export_backup();
  ASSERT_TRUE(delete_tunnel("a/video"));
  ASSERT_TRUE(run_command(
      "a", PutTunnel{.name = "bank",
                     .spec = protected_spec_,
                     .restore = RestoreOptions{.moves_unchanged = true, .standby_path = LinkNames{"ad3"}}}));
  run_for(1s);
  ASSERT_THAT(get_tunnel("a/bank").standby_path, ElementsAre("ad3"));
  restore_backup();
  EXPECT_TRUE(is_complete_);
}

TEST_F(BackupRestores, StandbyThatTheBackupLacksMakesRoom) {
  start_network(make_diamond());
  add_tunnel("a/video", {.tail_end = "c", .bandwidth_mbps = 600, .constraints = {.max_hops = 1}});
  place_tunnel("bank", protected_spec_, {"ab", "bd"});
  export_backup();
  ASSERT_TRUE(delete_tunnel("a/video"));
  restore_backup();
  EXPECT_TRUE(is_complete_);
  EXPECT_THAT(get_tunnel("a/bank").standby_path, IsEmpty());
}

TEST_F(BackupRestores, ReturnToPathsUndoesASwitchover) {
  start_network(make_diamond());
  add_tunnel("a/bank", protected_spec_);
  export_backup();
  ASSERT_TRUE(run_command("a", SwitchTunnel{"bank"}));
  options_.returns_to_paths = true;
  restore_backup();
  EXPECT_TRUE(is_complete_);
  EXPECT_EQ(swap_count_, 0);
  EXPECT_THAT(get_path("a/bank"), ElementsAre("ab", "bd"));
}

struct RestoreTotals {
  std::size_t complete_count = 0;
  std::size_t interrupted_count = 0;
  std::size_t swapped_tunnel_count = 0;
};

class RandomRestoreTrial : public RandomNetwork<BackupRestores> {
 public:
  explicit RandomRestoreTrial(unsigned seed) : RandomNetwork(seed, /*scale=*/1) {}

  void run_trial(RestoreTotals& totals) {
    const std::vector<ScenarioLink> links = draw_links();
    start_network(links);
    add_tunnels(10 + draw_number(20));
    export_backup();
    options_.prunes = draw_chance(2);
    options_.returns_to_paths = draw_chance(2);
    if (draw_chance(2)) {
      change_network();
    }
    shuffle_paths();
    if (draw_chance(4)) {
      cut_link(links.back().name);
    }
    if (seed_ % 5 == 1) {
      set_drain({DrainKind::kLink, links[1].name}, true);
    }
    std::uint32_t step_count = draw_number(50);
    const auto handle_step = [&] {
      if (step_count-- == 0) {
        throw Interruption();
      }
    };
    if (!restore_backup(handle_step, seed_)) {
      ++totals.interrupted_count;
      totals.swapped_tunnel_count += swap_count_;
      restore_backup([] {}, seed_);
    }
    totals.complete_count += is_complete_ ? 1 : 0;
    totals.swapped_tunnel_count += swap_count_;
  }

 private:
  // Creates some tunnels anew, in another order.
  void shuffle_paths() {
    std::vector<TunnelView> tunnels = SimulatedTarget(get_network(), 0).read_network().tunnels;
    std::ranges::shuffle(tunnels, random_);
    tunnels.resize(draw_number(tunnels.size() + 1));
    for (const TunnelView& tunnel : tunnels) {
      ASSERT_TRUE(delete_tunnel(tunnel.head_end + "/" + tunnel.name));
    }
    run_for(2s);
    for (const TunnelView& tunnel : tunnels) {
      std::ignore = run_command(
          tunnel.head_end, PutTunnel{.name = tunnel.name, .spec = tunnel.spec, .restore = RestoreOptions()});
    }
  }
};

// An expected failure: see the open cases in journal/restore-releases.md.
TEST(KnownSeedRestores, StillLetAHeldTunnelOrASecondWritePreempt) {
  testing::TestPartResultArray failures;
  {
    const testing::ScopedFakeTestPartResultReporter reporter(&failures);
    RestoreTotals totals;
    for (const unsigned seed : {19'740'703U, 19'800'732U, 19'807'411U}) {
      RandomRestoreTrial(seed).run_trial(totals);
    }
  }
  ASSERT_GT(failures.size(), 0);
  for (int index = 0; index < failures.size(); ++index) {
    EXPECT_THAT(failures.GetTestPartResult(index).message(), HasSubstr("outages, and is"));
  }
}

TEST(KnownSeedRestores, LetNoRowTakeTheFreePathOfAHeldTunnel) {
  RestoreTotals totals;
  for (const unsigned seed : {19'730'352U, 19'730'420U, 19'740'850U}) {
    RandomRestoreTrial(seed).run_trial(totals);
  }
}

TEST(KnownSeedRestores, WriteTheRowsWithFreePathsBeforeThoseThatPreempt) {
  RestoreTotals totals;
  for (const unsigned seed : {19'731'388U, 19'732'162U}) {
    RandomRestoreTrial(seed).run_trial(totals);
  }
}

TEST(KnownSeedRestores, ForeseeRacesOfRestorationsWithMovesAndStandbys) {
  RestoreTotals totals;
  for (const unsigned seed : {19'732'896U, 19'733'891U, 19'735'476U}) {
    RandomRestoreTrial(seed).run_trial(totals);
  }
}

TEST(KnownSeedRestores, ForeseeAStandbyThatRacesWithASecondWrite) {
  RestoreTotals totals;
  RandomRestoreTrial(19'721'169).run_trial(totals);
  EXPECT_EQ(totals.swapped_tunnel_count, 0);
}

TEST(KnownSeedRestores, LetNoHeldTunnelPreemptAfterAnInterruption) {
  RestoreTotals totals;
  RandomRestoreTrial(19'708'005).run_trial(totals);
  EXPECT_EQ(totals.swapped_tunnel_count, 0);
}

TEST(KnownSeedRestores, ForeseeMovesOffDrains) {
  RestoreTotals totals;
  for (const unsigned seed : {19'707'186U, 19'708'151U}) {
    RandomRestoreTrial(seed).run_trial(totals);
  }
  EXPECT_EQ(totals.swapped_tunnel_count, 0);
}

using RandomRestores = testing::TestWithParam<unsigned>;

// POMONA_FIRST_SEED and POMONA_SEED_COUNT select other seeds.
TEST_P(RandomRestores, TakeNoWorkingTunnelDown) {
  const unsigned seed_count = read_setting("POMONA_SEED_COUNT", 80) / 4;
  const unsigned first_seed =
      read_setting("POMONA_FIRST_SEED", kFirstProtectedSeed) + (GetParam() * seed_count);
  RestoreTotals totals;
  for (unsigned seed = first_seed; seed < first_seed + seed_count; ++seed) {
    SCOPED_TRACE("seed " + std::to_string(seed));
    RandomRestoreTrial(seed).run_trial(totals);
  }
  std::cout << totals.complete_count << " of " << seed_count << " complete, " << totals.interrupted_count
            << " interrupted, " << totals.swapped_tunnel_count << " tunnels swapped\n";
  EXPECT_GT(totals.complete_count, seed_count / 3);
}

INSTANTIATE_TEST_SUITE_P(Quarters, RandomRestores, testing::Range(0U, 4U));

}  // namespace
}  // namespace pomona
