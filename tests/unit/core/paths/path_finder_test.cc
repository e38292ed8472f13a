#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "core/paths/diverse_pair.h"
#include "core/paths/failure_explanation.h"
#include "core/paths/path_check.h"
#include "test_network.h"

namespace pomona {
namespace {

using ::testing::ElementsAre;

// The short route l0 l1 and the long route l2 l3 lead from r0 to r3.
class SquareTest : public ::testing::Test {
 protected:
  Reason explain() { return explain_failure(network.finder, network.view, query); }

  TestNetwork network{4,
                      {{.a = 0, .b = 1, .delay_us = 900, .srlgs = {"north"}},
                       {.a = 1, .b = 3},
                       {.a = 0, .b = 2, .metric = 20, .delay_us = 100, .srlgs = {"south"}},
                       {.a = 2, .b = 3}}};
  ResolvedConstraints constraints;
  PathQuery query{.source = 0, .destination = 3, .bandwidth_mbps = 50, .constraints = &constraints};
};

TEST_F(SquareTest, ExplanationCountsItsSearchOfTheWholeGraph) {
  network.set_free(0, 0);
  network.set_free(2, 0);
  WorkBudget budget;
  PathFinder finder(network.graph, network.graph.get_node(0).id, &budget);
  ASSERT_FALSE(explain_failure(finder, network.view, query).blocking_links.empty());
  EXPECT_GE(budget.get_spent_units() - finder.get_expansion_count(), network.graph.get_nodes().size());
}

TEST_F(SquareTest, SearchAcrossAPartitionExpandsNoNode) {
  network.links[0].is_up = network.links[3].is_up = false;
  network.update_graph();
  network.finder.set_reachability_source([](NodeIndex node) { return node == 0 || node == 2; });
  EXPECT_EQ(explain().code, ReasonCode::kUnreachable);
  EXPECT_EQ(network.finder.get_expansion_count(), 0);
  query.source = 1;
  EXPECT_EQ(network.find_path(query), "l1");
}

TEST_F(SquareTest, FeedbackAndPendingSetupsOverrideTheAdvertisement) {
  const EdgeIndex edge = network.get_edge(1);
  network.view.add_pending(edge, 51);
  EXPECT_EQ(network.find_path(query), "l2 l3");
  network.view.add_pending(edge, -51);
  EXPECT_EQ(network.find_path(query), "l0 l1");
  network.view.set_observed(edge, 49);
  EXPECT_EQ(network.find_path(query), "l2 l3");
  network.view.clear_observed(edge);
  EXPECT_EQ(network.find_path(query), "l0 l1");
}

TEST_F(SquareTest, PrefersALongerPathToCongestionAndCongestionToPreemption) {
  query.priority = 0;
  query.level = AdmissionLevel::kPreempt;
  network.set_free(0, 100, 60);
  EXPECT_EQ(network.find_path(query), "l2 l3");
  network.set_free(2, 0);
  EXPECT_EQ(network.find_path(query), "l0 l1");
  network.set_free(0, 0);
  network.set_free(1, 0);
  EXPECT_EQ(network.find_path(query), "l2 l3");
  EXPECT_TRUE(network.finder.find_path(network.view, query)->needs_preemption);
}

TEST_F(SquareTest, LeavesACongestedCreditedLinkOnlyOnRequest) {
  const std::array credits{Credit{network.get_edge(0), 50}};
  query.credits = credits;
  query.level = AdmissionLevel::kUncongested;
  network.set_free(0, 0, 10);
  EXPECT_EQ(network.find_path(query), "l0 l1");
  query.leaves_congested_links = true;
  EXPECT_EQ(network.find_path(query), "l2 l3");
}

// The limit on the delay is 742.5 ms for three links, and 747.5 ms for one.
TEST(PathFinderTest, APathOfFewerLinksMayHaveMoreDelayThanTheRejectedOneMay) {
  TestNetwork network{4,
                      {{.a = 0, .b = 1, .delay_us = 250'000},
                       {.a = 1, .b = 2, .delay_us = 250'000},
                       {.a = 2, .b = 3, .delay_us = 244'000},
                       {.a = 0, .b = 3, .metric = 100, .delay_us = 746'000}}};
  EXPECT_EQ(network.find_path({.source = 0, .destination = 3}), "l3");
}

TEST(PathFinderTest, HopCostPrefersFewerHopsButIsNotPartOfTheMetric) {
  TestNetwork network{3, {{.a = 0, .b = 1}, {.a = 1, .b = 2}, {.a = 0, .b = 2, .metric = 24}}};
  PathQuery query{.source = 0, .destination = 2, .hop_cost = 3};
  EXPECT_EQ(network.find_path(query), "l0 l1");
  query.hop_cost = 5;
  EXPECT_EQ(network.find_path(query), "l2");
  EXPECT_EQ(network.finder.find_path(network.view, query).value_or(Path{}).metric, 24);
}

TEST_F(SquareTest, StaysExactWhenAMetricFallsAfterPrepare) {
  network.finder.prepare_searches();
  network.links[2].metric = 1;
  network.update_graph();
  EXPECT_EQ(network.find_path(query), "l2 l3");
}

TEST_F(SquareTest, RejectsEdgesThatAreNotAPath) {
  const auto check = [&](const EdgeList& edges) { return check_path(network.view, query, edges); };
  EXPECT_EQ(check({network.get_edge(0), network.get_edge(1)}), std::nullopt);
  EXPECT_EQ(check({}), ReasonCode::kUnreachable);
  EXPECT_EQ(check({network.get_edge(0), kNoEdge}), ReasonCode::kUnreachable);
  EXPECT_EQ(check({network.get_edge(0), network.get_edge(3)}), ReasonCode::kUnreachable);
}

TEST_F(SquareTest, ExplainsAShortageWithTheBlockingLinks) {
  network.set_free(1, 10);
  network.set_free(2, 30);
  const Reason reason = explain();
  EXPECT_EQ(reason.message, "no path from r0 to r3 has 50 Mbit/s available at priority 7");
  EXPECT_THAT(reason.blocking_links,
              ElementsAre(BlockingLink{"l2", "r0", ReasonCode::kInsufficientBandwidth, 50, 30},
                          BlockingLink{"l1", "r1", ReasonCode::kInsufficientBandwidth, 50, 10}));
  EXPECT_TRUE(can_ever_fit(network.finder, network.view, query));
}

TEST_F(SquareTest, ExplainsARequestThatCanNeverFit) {
  query.bandwidth_mbps = 101;
  EXPECT_EQ(explain().code, ReasonCode::kExceedsCapacity);
  EXPECT_FALSE(can_ever_fit(network.finder, network.view, query));
}

TEST_F(SquareTest, ExplainsEachConstraint) {
  const std::vector<std::pair<Constraints, ReasonCode>> cases{
      {{.max_delay = Duration(99)}, ReasonCode::kMaxDelay},
      {{.max_hops = 1}, ReasonCode::kMaxHops},
      {{.include_admin_groups = {"gold"}}, ReasonCode::kAdminGroup},
      {{.exclude_srlgs = {"north", "south"}}, ReasonCode::kExcludedSrlg},
      {{.explicit_hops = {{"r3", true}}}, ReasonCode::kExplicitHop},
      {{.explicit_hops = {{"unknown", false}}}, ReasonCode::kExplicitHop}};
  for (const auto& [requested, expected_code] : cases) {
    constraints = resolve_constraints(requested);
    EXPECT_EQ(network.find_path(query), "none");
    EXPECT_EQ(explain().code, expected_code) << explain().message;
  }
}

TEST_F(SquareTest, ExplainsABoundWithTheLinksOfTheBestPathThatExceedIt) {
  constraints = resolve_constraints({.max_delay = Duration(99)});
  EXPECT_THAT(explain().message, ::testing::EndsWith("meets max_delay_us 99; the least possible is 100"));
  EXPECT_THAT(explain().blocking_links,
              ::testing::ElementsAre(BlockingLink{"l2", "r0", ReasonCode::kMaxDelay, 50, 100},
                                     BlockingLink{"l3", "r2", ReasonCode::kMaxDelay, 50, 100}));
  constraints = resolve_constraints({.max_hops = 1, .exclude_srlgs = {"south"}});
  EXPECT_THAT(explain().blocking_links,
              ::testing::ElementsAre(BlockingLink{"l1", "r1", ReasonCode::kMaxHops, 50, 100}));
}

TEST_F(SquareTest, ExplainsADrainAPartitionAndAnUnknownTailEnd) {
  network.links[0].is_up = false;
  network.is_router_drained[2] = true;
  network.update_graph();
  EXPECT_EQ(explain().code, ReasonCode::kDrained);
  network.links[3].is_up = false;
  network.update_graph();
  EXPECT_EQ(explain().code, ReasonCode::kUnreachable);
  query.destination = kNoNode;
  EXPECT_EQ(network.find_path(query), "none");
  EXPECT_EQ(explain().code, ReasonCode::kUnreachable);
}

TEST(PathFinderTest, FindsADiversePairOnATrapTopology) {
  TestNetwork network(4, {{0, 1, 1}, {1, 2, 1}, {2, 3, 1}, {0, 2, 5}, {1, 3, 5}});
  const PathQuery query{.source = 0, .destination = 3, .bandwidth_mbps = 1};
  ASSERT_EQ(network.find_path(query), "l0 l1 l2");
  const auto pair = find_diverse_pair(network.finder, network.view, query, query);
  ASSERT_TRUE(pair);
  EXPECT_THAT((std::array{network.format_path(pair->first), network.format_path(pair->second)}),
              ::testing::UnorderedElementsAre("l0 l4", "l3 l2"));
}

TEST(PathFinderTest, FindsASimplePathWhereTheShortestSegmentsOverlap) {
  // The shortest segment to r2 passes r1, which the segment from r2 needs.
  TestNetwork network(4, {{0, 1, 1}, {1, 2, 1}, {1, 3, 1}, {0, 2, 9}});
  const auto constraints = resolve_constraints({.explicit_hops = {{"r2", false}}});
  EXPECT_EQ(network.find_path({.source = 0, .destination = 3, .constraints = &constraints}), "l3 l1 l2");
}

TEST(PathFinderTest, KeepsTheProtocolHopLimit) {
  constexpr NodeIndex kLastNode = kMaxHopCount + 1;
  std::vector<TestLink> links{{kLastNode - 2, kLastNode, 1000}};
  for (NodeIndex node = 0; node < kLastNode; ++node) {
    links.push_back({node, node + 1, 1});
  }
  TestNetwork network(kLastNode + 1, links);
  const auto path = network.finder.find_path(network.view, {.source = 0, .destination = kLastNode});
  ASSERT_TRUE(path);
  EXPECT_EQ(path->edges.size(), kMaxHopCount);
}

TEST(PathFinderTest, MeetsADelayBoundAmongExponentiallyManyTradeOffs) {
  constexpr NodeIndex kStageCount = 22;
  std::vector<TestLink> links;
  for (NodeIndex node = 0; node < kStageCount; ++node) {
    links.push_back({.a = node, .b = node + 1, .metric = 1, .delay_us = 1U << node});
    links.push_back({.a = node, .b = node + 1, .metric = 1 + (1U << node)});
  }
  TestNetwork network(kStageCount + 1, links);
  const ResolvedConstraints constraints{.max_delay = Duration(3'000'000)};
  const auto path = network.finder.find_path(
      network.view, {.source = kStageCount, .destination = 0, .constraints = &constraints});
  ASSERT_TRUE(path);
  EXPECT_LE(path->delay, *constraints.max_delay);
  EXPECT_LT(network.finder.get_expansion_count(), 10'000U);
}

// In each stage, the link without delay needs a preemption, is drained or is congested.
TEST(PathFinderTest, AvoidsPenaltiesBeyondTheEffortLimit) {
  constexpr NodeIndex kTradeOffCount = 22;
  constexpr NodeIndex kLastNode = kTradeOffCount + 3;
  std::vector<TestLink> links;
  for (NodeIndex node = kTradeOffCount; node < kLastNode; ++node) {
    links.push_back({.a = node + 1, .b = node, .is_drained = node == kTradeOffCount});
    links.push_back({.a = node + 1, .b = node, .delay_us = 10});
  }
  for (NodeIndex node = 0; node < kTradeOffCount; ++node) {
    links.push_back({.a = node, .b = node + 1, .metric = 1, .delay_us = 1U << node});
    links.push_back({.a = node, .b = node + 1, .metric = 1 + (1U << node)});
  }
  TestNetwork network(kLastNode + 1, links);
  network.set_free(2, /*free_mbps=*/0);
  network.set_free(4, /*free_mbps=*/100, /*load_mbps=*/100);
  const ResolvedConstraints constraints{.max_delay = Duration(1'000'000)};

  const auto path = network.finder.find_path(network.view, {.source = kLastNode,
                                                            .destination = 0,
                                                            .bandwidth_mbps = 10,
                                                            .priority = 0,
                                                            .level = AdmissionLevel::kPreempt,
                                                            .constraints = &constraints,
                                                            .allows_drained = true});

  ASSERT_TRUE(path);
  EXPECT_EQ(path->delay, Duration(30)) << "the search must reach its limit, and then minimize the delay";
  EXPECT_FALSE(path->needs_preemption);
  EXPECT_FALSE(path->is_drained);
  EXPECT_FALSE(path->is_congested);
}

// Each stage is one slow link, or two fast ones.
TEST(PathFinderTest, MeetsBothBoundsBeyondTheEffortLimit) {
  constexpr NodeIndex kStageCount = 120;
  std::vector<TestLink> links;
  for (NodeIndex node = 0; node < kStageCount; ++node) {
    links.push_back({.a = node, .b = node + 1, .delay_us = 100 + node});
    links.push_back({.a = node, .b = kStageCount + 1 + node});
    links.push_back({.a = kStageCount + 1 + node, .b = node + 1});
  }
  TestNetwork network((2 * kStageCount) + 1, links);
  const ResolvedConstraints constraints{.max_delay = Duration(15'000), .max_hops = kStageCount + 30};
  const PathQuery query{.source = 0, .destination = kStageCount, .constraints = &constraints};
  const auto path = network.finder.find_path(network.view, query, nullptr, /*max_effort=*/10'000);
  ASSERT_TRUE(path);
  EXPECT_EQ(check_path(network.view, query, path->edges), std::nullopt);
}

class GridTest : public ::testing::Test {
 protected:
  static constexpr NodeIndex kWidth = 20;
  static constexpr NodeIndex kNodeCount = kWidth * kWidth;

  static std::vector<TestLink> make_links() {
    std::vector<TestLink> links;
    for (NodeIndex node = 0; node < kNodeCount; ++node) {
      if (node % kWidth != kWidth - 1) {
        links.push_back({node, node + 1});
      }
      if (node + kWidth < kNodeCount) {
        links.push_back({node, node + kWidth});
      }
    }
    return links;
  }

  TestNetwork network{kNodeCount, make_links()};
  PathQuery query{.source = 0, .destination = kNodeCount - 1, .bandwidth_mbps = 1};
};

TEST_F(GridTest, APreparedSearchExpandsOnlyItsPath) {
  network.finder.prepare_searches();
  const auto path = network.finder.find_path(network.view, query);
  ASSERT_TRUE(path);
  EXPECT_EQ(network.finder.get_expansion_count(), path->edges.size());
}

TEST_F(GridTest, ASearchFromABlockedSourceFailsEarly) {
  network.set_free(0, 0);
  network.set_free(1, 0);
  EXPECT_EQ(network.find_path(query), "none");
  EXPECT_LT(network.finder.get_expansion_count(), kNodeCount / 8);
}

TEST_F(GridTest, VisitsLooseHopsAgainstTheDirectionOfTravel) {
  const auto constraints =
      resolve_constraints({.explicit_hops = {{"r310", false}, {"r70", false}, {"r215", false}}});
  query.constraints = &constraints;
  const auto path = network.finder.find_path(network.view, query);
  ASSERT_TRUE(path);
  EXPECT_EQ(check_path(network.view, query, path->edges), std::nullopt);
}

TEST(SearchEffort, IsLimitedForExplicitHopsThatNoPathMeets) {
  constexpr NodeIndex kSide = 40;
  constexpr NodeIndex kStub = kSide * kSide;
  std::vector<TestLink> links{{.a = kStub / 2 + kSide / 2, .b = kStub}};
  for (NodeIndex node = 0; node < kStub; ++node) {
    links.push_back({.a = node, .b = (node + 1) % kStub});
    links.push_back({.a = node, .b = (node + kSide) % kStub});
  }
  TestNetwork network(kStub + 1, std::move(links));
  ResolvedConstraints constraints;
  for (NodeIndex index = 1; index <= 4; ++index) {
    constraints.explicit_hops.push_back(
        {make_router_id(TestNetwork::get_router_name(index * 677 % kStub)), false});
  }
  constraints.explicit_hops.push_back({make_router_id(TestNetwork::get_router_name(kStub)), false});

  EXPECT_EQ(network.find_path({.source = 0, .destination = 1, .constraints = &constraints}), "none");
  EXPECT_LT(network.finder.get_effort(), kMaxSearchEffort + 1000);
}

}  // namespace
}  // namespace pomona
