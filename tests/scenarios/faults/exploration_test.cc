#include "testbed/exploration/exploration.h"

#include <gmock/gmock.h>

#include "testbed/exploration/blocked_repairs.h"

namespace pomona {
namespace {

constexpr std::uint64_t kSeedsPerTest = 25;

class ExplorationSeeds : public testing::TestWithParam<std::uint64_t> {};

TEST_P(ExplorationSeeds, BreakNoPromise) {
  for (std::uint64_t seed = GetParam(); seed < GetParam() + kSeedsPerTest; ++seed) {
    for (const Violation& violation : explore_seed(seed)) {
      ADD_FAILURE() << violation.promise << ": " << violation.message
                    << "\nReproduce with: pomona sim explore --first-seed " << seed << " --trace";
    }
  }
}

// A tunnel stays on a drain, since its only other path crosses a router without a copy of its log.
TEST(KnownSeeds, RouterWithoutACopyCountsAsDrained) {
  EXPECT_THAT(explore_seed(9'000'304), testing::IsEmpty());
}

INSTANTIATE_TEST_SUITE_P(Exploration, ExplorationSeeds, testing::Range<std::uint64_t>(1, 201, kSeedsPerTest),
                         testing::PrintToStringParamName());

// After a restart, an outdated record withdraws a link of a tunnel that works.
TEST(Exploration, OutdatedRecordTakesNoConfirmedTunnelDown) {
  EXPECT_THAT(explore_seed(910'040), testing::IsEmpty());
}

// About 75 routers start on one core, and so batch their inputs.
TEST(Exploration, FirstStartOnASaturatedCoreIsInTime) {
  EXPECT_THAT(explore_seed(1'114'953), testing::IsEmpty());
}

// Tunnels keep leaving a link for more than 5 s, and the router takes no other reload meanwhile.
TEST(Exploration, LinksAreRestoredAfterALongReload) {
  EXPECT_THAT(explore_seed(4'007'807), testing::IsEmpty());
  EXPECT_THAT(explore_seed(4'047'112), testing::IsEmpty());
}

// Failures in several SRLGs leave only suspected links between a head-end and the owners that it must query.
TEST(Exploration, RefusalIsConfirmedOverSuspectedLinks) {
  EXPECT_THAT(explore_seed(4'089'595), testing::IsEmpty());
}

// The tunnel's restoration waits for a victim on the only link that its request can use.
TEST(Exploration, OwnClaimDoesNotRefuseARequest) {
  EXPECT_THAT(explore_seed(19'837'619), testing::IsEmpty());
}

// The new process of a head-end loses a tunnel's first link before it imports the tunnel.
TEST(Exploration, LinkThatFailsBeforeTheImportIsTheCauseOfTheOutage) {
  EXPECT_THAT(explore_seed(19'821'172), testing::IsEmpty());
}

// The search for a path through that hop reaches its effort limit.
TEST(Exploration, ProtectedRequestWithALooseTransitHopIsRefused) {
  EXPECT_THAT(explore_seed(19'848'090), testing::IsEmpty());
}

// A late router extends the lease of a paused neighbor to almost 3 s.
TEST(Exploration, SilentNeighborRaisesNoAlarmForItsLink) {
  EXPECT_THAT(explore_seed(5'036'937), testing::IsEmpty());
}

// 63 routers on one core run late while every load changes.
TEST(Exploration, LateRoutersAdvertiseTheirLoadsInTime) {
  EXPECT_THAT(explore_seed(9'541'918), testing::IsEmpty());
}

TEST(Exploration, AFifthOfTheSeedsRerouteARepair) {
  constexpr std::uint64_t kSeedCount = 60;
  std::uint64_t rerouting_count = 0;
  for (std::uint64_t seed = 1; seed <= kSeedCount; ++seed) {
    rerouting_count += has_blocked_repairs(seed) && explore_blocked_repairs(seed).reroute_count > 0 ? 1 : 0;
  }
  EXPECT_GE(rerouting_count, kSeedCount / 5);
}

std::string record_trace(std::uint64_t seed) {
  std::string trace;
  explore_seed(seed, {.write_line = [&trace](std::string_view line) { trace.append(line).push_back('\n'); },
                      .includes_frames = true});
  return trace;
}

// The order of an absl hash container depends on its address, so a second run exposes any dependence on it.
TEST(Exploration, SeedDeterminesEveryFrameAndEvent) {
  std::string previous_trace;
  for (std::uint64_t seed = 1; seed <= 12; ++seed) {
    const std::string trace = record_trace(seed);
    EXPECT_TRUE(trace == record_trace(seed)) << "two runs of seed " << seed << " differ";
    EXPECT_TRUE(trace != previous_trace) << "seed " << seed << " repeats the previous seed";
    previous_trace = trace;
  }
}

}  // namespace
}  // namespace pomona
