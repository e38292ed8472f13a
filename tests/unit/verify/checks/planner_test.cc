#include "verify/checks/planner.h"

#include <gmock/gmock.h>

#include "tests/support/diamond_topology.h"
#include "verify/checks/priority_planner.h"

namespace pomona::verify {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::FieldsAre;

class PlannerTest : public testing::Test {
 protected:
  void add_tunnel(const Path& path, Mbps bandwidth_mbps, Priority priority = kLowestPriority,
                  const Constraints& constraints = {}) {
    tunnels.push_back({std::to_string(tunnels.size()), graph.get_direction(path.front()).from,
                       graph.get_direction(path.back()).to, bandwidth_mbps, priority, constraints, path});
    usage.add_reservation(path, bandwidth_mbps);
  }

  const NetworkGraph graph{make_diamond_topology()};
  const Path upper{0, 2};
  const Path lower{4, 6};
  LinkUsage usage{std::vector(4, true), std::vector<Mbps>(8), std::vector<Mbps>(8)};
  std::vector<RoutedTunnel> tunnels;
};

TEST_F(PlannerTest, RestoresByPriorityThenSizeWithoutPreemption) {
  add_tunnel(upper, 100);
  add_tunnel(upper, 400);
  add_tunnel(upper, 300);
  add_tunnel(upper, 200, 0);
  add_tunnel(lower, 250);
  usage.is_live[1] = false;
  const RestorationPlan plan = plan_by_priority(graph, tunnels, usage, /*may_preempt=*/false);
  EXPECT_THAT(plan.reroutes, ElementsAre(FieldsAre(3, lower), FieldsAre(1, lower), FieldsAre(2, std::nullopt),
                                         FieldsAre(0, lower)));
  EXPECT_EQ(plan.net_mbps, 700);
}

TEST_F(PlannerTest, HonorsConstraintsAndTheDiversityOfOthers) {
  add_tunnel(upper, 100, kLowestPriority, {.include_admin_groups = {"gold"}});
  add_tunnel(upper, 100);
  add_tunnel(lower, 100, kLowestPriority, {.diverse_from = "1"});
  usage.is_live[0] = false;
  EXPECT_THAT(plan_by_priority(graph, tunnels, usage, /*may_preempt=*/false).reroutes,
              ElementsAre(FieldsAre(0, std::nullopt), FieldsAre(1, std::nullopt)));
}

TEST_F(PlannerTest, FloorIsTheNoticePlusOneRoundTripOnSurvivingLinks) {
  add_tunnel(upper, 100);
  usage.is_live[1] = false;
  // The notice from d through c takes 2 ms, which beats the 3 ms from b.
  EXPECT_THAT(compute_floors(graph, tunnels, usage.is_live, std::vector<LinkIndex>{1}),
              ElementsAre(2ms + 4ms));
  usage.is_live[3] = false;
  EXPECT_THAT(compute_floors(graph, tunnels, usage.is_live, std::vector<LinkIndex>{1, 3}),
              ElementsAre(std::nullopt));
}

TEST_F(PlannerTest, RelievesCongestionWithTheSmallestSufficientTunnelOfTheLowestPriority) {
  add_tunnel(upper, 150, 0);
  add_tunnel(upper, 400);
  add_tunnel(upper, 200);
  add_tunnel(upper, 100);
  usage.load_mbps[0] = 300;
  EXPECT_EQ(compute_total_excess(graph, usage), 150);
  EXPECT_THAT(plan_congestion_relief(graph, tunnels, usage), ElementsAre(FieldsAre(2, lower)));
  EXPECT_EQ(compute_total_excess(graph, usage), 0);
}

TEST_F(PlannerTest, NeverCongestsAnotherDirection) {
  add_tunnel(upper, 400);
  usage.load_mbps[0] = usage.load_mbps[6] = 700;
  EXPECT_THAT(plan_congestion_relief(graph, tunnels, usage), testing::IsEmpty());
  EXPECT_EQ(compute_total_excess(graph, usage), 100);
}

}  // namespace
}  // namespace pomona::verify
