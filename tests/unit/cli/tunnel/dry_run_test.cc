// Each dry run is compared with the real run, which changes a simulated network.
#include "cli/tunnel/dry_run.h"

#include <gtest/gtest-spi.h>

#include "random_network.h"

namespace pomona {
namespace {

using testing::ElementsAre;

std::string get_verdict(const ChangeResults& results, std::size_t row_index) {
  return results.row_errors.contains(row_index)        ? "refused"
         : results.down_reasons.contains(row_index)    ? "down"
         : results.standby_reasons.contains(row_index) ? "without standby"
                                                       : "ok";
}

std::string describe_failure(const ChangeResults& results, std::size_t row_index) {
  if (results.row_errors.contains(row_index)) {
    return "It was refused: " + results.row_errors.at(row_index).message;
  }
  return results.down_reasons.contains(row_index) ? "It is down: " + results.down_reasons.at(row_index)
                                                  : "It is ok.";
}

struct Comparison {
  std::vector<std::string> verdicts;  // Of the dry run, by row. An uncertain one ends with "?".
  std::size_t submitted_count = 0;
  std::size_t uncertain_count = 0;
  std::size_t certain_failure_count = 0;
  std::size_t different_count = 0;
};

class DryRuns : public Scenario {
 protected:
  // Runs the dry run and then the real run, and expects equal verdicts for the certain rows.
  Comparison compare_runs(const std::vector<TunnelRequest>& requests, const ChangeOptions& options = {},
                          unsigned seed = 0) {
    wait_for_convergence();
    SimulatedTarget target(get_network(), seed);
    const ReportedNetwork reported = target.read_network();
    const NetworkState network = target.read_state();
    const ChangePlan plan = plan_rows(requests, network, options);
    ChangeJob job{plan, network, options};
    RouterErrors unanswered;
    const ChangeResults predicted = predict_changes(job, reported, {}, unanswered);
    const ChangeResults actual = submit_changes(target, job, unanswered);

    Comparison comparison{.uncertain_count = predicted.uncertain_rows.size()};
    for (std::size_t index = 0; index < requests.size(); ++index) {
      const std::string verdict = get_verdict(predicted, index);
      const bool is_uncertain = predicted.uncertain_rows.contains(index);
      EXPECT_TRUE(is_uncertain || verdict == get_verdict(actual, index))
          << requests[index].name << " was predicted to be " << verdict << ". "
          << describe_failure(actual, index);
      comparison.verdicts.push_back(verdict + (is_uncertain ? "?" : ""));
      comparison.submitted_count += needs_path(requests[index], network) ? 1 : 0;
      comparison.certain_failure_count += !is_uncertain && verdict != "ok" ? 1 : 0;
      comparison.different_count += verdict != get_verdict(actual, index) ? 1 : 0;
    }
    return comparison;
  }

  std::vector<TunnelView> read_tunnels() { return SimulatedTarget(get_network(), 0).read_network().tunnels; }

  std::vector<TunnelRequest> export_backup(ChangeOptions& options) {
    wait_for_convergence();
    return SimulatedTarget(get_network(), 0).export_backup(options);
  }
};

TEST_F(DryRuns, DownTunnelOfAnotherHeadEndGetsFreedBandwidthBeforeANewRow) {
  start_network({{"ab"}, {.name = "ac", .delay = 30ms}, {"bc"}});
  add_tunnel("a/old", {.tail_end = "b", .bandwidth_mbps = 600});
  const TunnelSpec waiting{.tail_end = "b", .bandwidth_mbps = 800};
  add_tunnel("c/waiting", waiting);
  cut_link("bc");

  EXPECT_THAT(
      compare_runs({{"new", "a", {.tail_end = "b", .bandwidth_mbps = 400}}, {"waiting", "c", waiting}},
                   {.prunes = true})
          .verdicts,
      ElementsAre("refused", "ok"));
}

TEST_F(DryRuns, PrimaryCannotMoveOntoThePathOfItsSecondBackup) {
  start_network({{"ab"}, {"be"}, {.name = "ac", .metric = 20}, {"ce"}, {.name = "ad", .metric = 30}, {"de"}});
  TunnelSpec primary{.tail_end = "e", .bandwidth_mbps = 920};
  TunnelSpec backup{.tail_end = "e", .bandwidth_mbps = 100, .constraints = {.diverse_from = "primary"}};
  TunnelSpec spare = backup;
  spare.constraints.explicit_hops = {{"d"}};
  add_tunnel("a/primary", primary);
  add_tunnel("a/backup", backup);
  add_tunnel("a/spare", spare);
  primary.bandwidth_mbps = 950;  // Too much for a swap with "backup".
  backup.constraints.explicit_hops = {{"b"}};

  EXPECT_THAT(compare_runs({{"primary", "a", primary}, {"backup", "a", backup}}).verdicts,
              ElementsAre("ok", "refused"));
}

// Each row needs the link that the next one leaves, which takes longer in all than one request waits.
TEST_F(DryRuns, RowsOfOneWaveMakeRoomForEachOtherInAChain) {
  constexpr int kTunnelCount = 6;
  std::vector<ScenarioLink> links{{.name = "ha", .capacity_mbps = 10'000, .admin_groups = {"access"}}};
  std::vector<TunnelRequest> rows;
  const auto make_spec = [](int index) {
    return TunnelSpec{.tail_end = "b",
                      .bandwidth_mbps = 900,
                      .constraints = {.include_admin_groups = {"access", "g" + std::to_string(index)}}};
  };
  for (int index = 0; index <= kTunnelCount; ++index) {
    links.push_back({.name = "ab" + std::to_string(index), .admin_groups = {"g" + std::to_string(index)}});
  }
  start_network(links);
  for (int index = 0; index < kTunnelCount; ++index) {
    add_tunnel("h/t" + std::to_string(index), make_spec(index));
    rows.push_back({"t" + std::to_string(index), "h", make_spec(index + 1)});
  }

  compare_runs(rows);

  EXPECT_THAT(get_path("h/t0"), ElementsAre("ha", "ab1"));
}

TEST_F(DryRuns, MutualPairTakesTheBandwidthThatEachTunnelLeaves) {
  start_network({{"ab"}, {"ac"}});
  add_tunnel("a/main", {.tail_end = "b", .bandwidth_mbps = 600});

  EXPECT_THAT(
      compare_runs(
          {{"main", "a", {.tail_end = "c", .bandwidth_mbps = 600, .constraints = {.diverse_from = "backup"}}},
           {"backup",
            "a",
            {.tail_end = "b", .bandwidth_mbps = 600, .constraints = {.diverse_from = "main"}}}})
          .verdicts,
      ElementsAre("ok", "ok"));
}

TEST_F(DryRuns, RestoreReleasesTheTunnelThatWasDownInTheBackup) {
  start_network({{"ab"}, {.name = "ab2", .metric = 20}});
  const TunnelSpec spec{.tail_end = "b", .bandwidth_mbps = 600};
  add_tunnel("a/first", spec);
  add_tunnel("a/second", spec);
  cut_link("ab2");
  ChangeOptions options;
  const std::vector<TunnelRequest> rows = export_backup(options);
  ASSERT_TRUE(delete_tunnel("a/first"));

  EXPECT_THAT(compare_runs(rows, options).verdicts, ElementsAre("ok", "down"));
  EXPECT_TRUE(get_tunnel("a/first").is_up);
}

TEST_F(DryRuns, RestoreMayEndBeforeAVictimReturns) {
  start_network({{.name = "ab", .admin_groups = {"gold"}}, {.name = "ab2", .metric = 20}});
  add_tunnel("a/gold", {.tail_end = "b",
                        .bandwidth_mbps = 600,
                        .priority = 0,
                        .constraints = {.include_admin_groups = {"gold"}}});
  add_tunnel("a/victim", {.tail_end = "b", .bandwidth_mbps = 600});
  cut_link("ab2");
  ChangeOptions options;
  const std::vector<TunnelRequest> rows = export_backup(options);
  ASSERT_TRUE(delete_tunnel("a/gold"));
  repair_link("ab2");

  EXPECT_THAT(compare_runs(rows, options).verdicts, ElementsAre("ok", "ok?"));
}

TEST_F(DryRuns, NameTheVictimOfAVictim) {
  start_network({{.name = "ab", .admin_groups = {"gold"}}, {.name = "ab2", .metric = 20}});
  add_tunnel("a/first", {.tail_end = "b", .bandwidth_mbps = 600, .priority = 3});
  add_tunnel("a/second", {.tail_end = "b", .bandwidth_mbps = 600});
  SimulatedTarget target(get_network(), 0);
  const NetworkState network = target.read_state();
  const TunnelSpec spec{.tail_end = "b",
                        .bandwidth_mbps = 600,
                        .priority = 0,
                        .constraints = {.include_admin_groups = {"gold"}}};
  const ChangeOptions options;
  const ChangePlan plan = plan_rows({{"gold", "a", spec}}, network, options);

  EXPECT_THAT(predict_changes({plan, network, options}, target.read_network(), {}, {}).victims,
              ElementsAre(TunnelName{"a", "first"}, TunnelName{"a", "second"}));
}

TEST_F(DryRuns, VictimOfAnEarlierWaveCannotReturnToItsDrainedLink) {
  start_network({{"ab"}, {"bc"}});
  add_tunnel("a/victim", {.tail_end = "c", .bandwidth_mbps = 600, .priority = 7});
  set_drain({DrainKind::kLink, "ab"}, true);

  EXPECT_THAT(compare_runs({{"preemptor", "b", {.tail_end = "c", .bandwidth_mbps = 600, .priority = 5}},
                            {"victim", "a", {.tail_end = "b", .bandwidth_mbps = 600, .priority = 7}}})
                  .verdicts,
              ElementsAre("ok", "refused"));
}

// A table that changes much of a random network.
class RandomTableTrial : public RandomNetwork<DryRuns> {
 public:
  RandomTableTrial(unsigned seed, std::uint32_t scale) : RandomNetwork(seed, scale) {}

  Comparison run_trial() {
    const std::vector<ScenarioLink> links = draw_links();
    start_network(links);
    add_tunnels(scale_ * (6 + draw_number(20)));
    if (draw_chance(2)) {
      cut_link(links.back().name);
    }
    if (draw_chance(4)) {
      set_drain({DrainKind::kLink, links[2].name}, true);
    }
    if (draw_chance(4)) {
      set_load(links[1].name, Mbps{scale_} * draw_number(900));
    }
    wait_for_convergence();
    ChangeOptions options{.prunes = draw_chance(2)};
    std::vector<TunnelRequest> rows;
    if (seed_ % 3 == 0) {
      rows = export_backup(options);
      change_network();
    } else {
      rows = draw_table();
    }
    return compare_runs(rows, options, seed_);
  }

 private:
  std::vector<TunnelRequest> draw_table() {
    std::vector<TunnelRequest> rows;
    const std::uint32_t change_interval = 2 + draw_number(5);
    for (const TunnelView& tunnel : read_tunnels()) {
      if (!draw_chance(6)) {
        rows.push_back({tunnel.name, tunnel.head_end, tunnel.spec});
        if (draw_chance(change_interval)) {
          edit_tunnel(rows.back());
        }
      }
    }
    for (std::uint32_t count = scale_ * (1 + draw_number(5)); count > 0; --count) {
      rows.push_back(draw_tunnel(rows));
      const auto partner =
          std::ranges::find(rows, rows.back().spec.constraints.diverse_from, &TunnelRequest::name);
      if (partner != rows.end() && draw_chance(3)) {
        partner->spec.constraints.diverse_from = rows.back().name;
      }
    }
    return rows;
  }
};

// The real run waits for one down tunnel, and so overtakes another one whose row it has yet to send.
TEST(KnownSeedDryRuns, WaitOnlyForTheUnchangedDownTunnels) {
  EXPECT_GT(RandomTableTrial(12'734, /*scale=*/1).run_trial().uncertain_count, 0);
}

TEST(KnownSeedDryRuns, LetTheNextWaveOvertakeAVictim) {
  EXPECT_GT(RandomTableTrial(50'141, /*scale=*/1).run_trial().uncertain_count, 0);
}

TEST(KnownSeedDryRuns, PredictARestoreThatOnceEndedBeforeItsVictimReturned) {
  EXPECT_EQ(RandomTableTrial(50'841, /*scale=*/1).run_trial().different_count, 0);
}

TEST(KnownSeedDryRuns, LetAPairOvertakeARowThatWaitsForARecord) {
  EXPECT_GT(RandomTableTrial(19'730'456, /*scale=*/1).run_trial().uncertain_count, 0);
}

// An expected failure: see journal/bugs/dry_run_calls_wrong_row_certain.md.
TEST(KnownSeedDryRuns, StillCallAWrongVerdictCertain) {
  testing::TestPartResultArray failures;
  {
    const testing::ScopedFakeTestPartResultReporter reporter(&failures);
    for (const unsigned seed : {19'730'218U, 19'730'415U}) {
      RandomTableTrial(seed, /*scale=*/1).run_trial();
    }
  }
  ASSERT_GT(failures.size(), 0);
  EXPECT_THAT(failures.GetTestPartResult(0).message(), testing::HasSubstr("was predicted to be"));
}

TEST(KnownSeedDryRuns, AgreeOnATunnelWhosePartnerHasChanged) {
  EXPECT_EQ(RandomTableTrial(15'100'465, /*scale=*/1).run_trial().different_count, 0);
}

TEST(KnownSeedDryRuns, AgreeOnAMutualPairWithAProtectedTunnel) {
  EXPECT_EQ(RandomTableTrial(19'710'245, /*scale=*/1).run_trial().different_count, 0);
}

using RandomDryRuns = testing::TestWithParam<unsigned>;

// POMONA_FIRST_SEED and POMONA_SEED_COUNT select other seeds, and POMONA_SCALE larger tables.
TEST_P(RandomDryRuns, CertainVerdictsAreRightAndFrequent) {
  const unsigned seed_count = read_setting("POMONA_SEED_COUNT", 100) / 4;
  const unsigned first_seed = read_setting("POMONA_FIRST_SEED", 0) + (GetParam() * seed_count);
  const unsigned scale = read_setting("POMONA_SCALE", 1);
  Comparison total;
  for (unsigned seed = first_seed; seed < first_seed + seed_count; ++seed) {
    SCOPED_TRACE("seed " + std::to_string(seed));
    const Comparison comparison = RandomTableTrial(seed, scale).run_trial();
    total.submitted_count += comparison.submitted_count;
    total.uncertain_count += comparison.uncertain_count;
    total.certain_failure_count += comparison.certain_failure_count;
    total.different_count += comparison.different_count;
  }
  std::cout << total.submitted_count << " rows submitted, " << total.uncertain_count << " uncertain, "
            << total.certain_failure_count << " certain failures, " << total.different_count
            << " different\n";
  if (scale == 1) {  // A larger table gets fewer runs, and so has more uncertain rows.
    EXPECT_LT(total.uncertain_count, total.submitted_count / 3);
    EXPECT_GT(total.certain_failure_count, total.submitted_count / 20);
  }
}

TEST_P(RandomDryRuns, CertainVerdictsWithStandbysAreRight) {
  constexpr unsigned kSeedCount = 15;
  std::size_t certain_count = 0;
  for (unsigned index = 0; index < kSeedCount; ++index) {
    const unsigned seed = kFirstProtectedSeed + (GetParam() * kSeedCount) + index;
    SCOPED_TRACE("seed " + std::to_string(seed));
    const Comparison comparison = RandomTableTrial(seed, /*scale=*/1).run_trial();
    certain_count += comparison.submitted_count - comparison.uncertain_count;
  }
  EXPECT_GT(certain_count, 2 * kSeedCount);
}

INSTANTIATE_TEST_SUITE_P(Quarters, RandomDryRuns, testing::Range(0U, 4U));

}  // namespace
}  // namespace pomona
