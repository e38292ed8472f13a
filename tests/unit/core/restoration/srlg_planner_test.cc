#include "core/restoration/srlg_planner.h"

#include <fmt/core.h>
#include <gmock/gmock.h>

#include "core/datagram/datagram_forwarder.h"
#include "core/restoration/compact_route.h"
#include "core/restoration/planner_election.h"

namespace pomona {
namespace {

// For the route of the plan to the router that has reported the link.
constexpr std::uint64_t kReplySearchCount = 1;

// A ring whose link from r0 to r1 is a conduit, so each search visits all routers.
class SrlgPlannerTest : public testing::Test {
 protected:
  static constexpr int kRouterCount = 200;

  SrlgPlannerTest() {
    const auto make_link = [](int index, int neighbor) {
      return AdvertisedLink{{.name = fmt::format("link{}", index),
                             .neighbor = fmt::format("r{}", neighbor),
                             .capacity_mbps = 1'000'000,
                             .reservable_mbps = 1'000'000,
                             .delay = Duration(100),
                             .srlgs = {index == 0 ? "conduit" : "elsewhere"}},
                            1};
    };
    for (int index = 0; index < kRouterCount; ++index) {
      const int previous = (index + kRouterCount - 1) % kRouterCount;
      graph.set_router(fmt::format("r{}", index), std::array{make_link(index, (index + 1) % kRouterCount),
                                                             make_link(previous, previous)});
    }
  }

  void SetUp() override { ASSERT_EQ(elect_planner(ted, srlg), make_router_id(settings.name)); }

  // Reports `tunnel_count` tunnels from r0 that cross `hop_count` links, and lets the plan become due.
  void report_tunnels(std::uint64_t tunnel_count, int hop_count, std::string_view reporter = "r0") {
    Route route;
    for (int index = 0; index < hop_count; ++index) {
      route.push_back(make_link_id(fmt::format("link{}", index)));
    }
    wire::LinkInventory::Tunnel tunnel;
    tunnel.set_head_end(to_integer(make_router_id("r0")));
    tunnel.set_bandwidth_mbps(1);
    encode_compact_route(graph, ted.resolve_route(make_router_id("r0"), route), *tunnel.mutable_route());

    wire::DatagramPayload payload;
    wire::LinkInventory& inventory = *payload.mutable_inventory();
    inventory.set_owner(to_integer(make_router_id(reporter)));
    inventory.set_link(to_integer(route.front()));
    inventory.set_is_complete(true);
    for (std::uint64_t id = 0; id < tunnel_count; ++id) {
      tunnel.set_tunnel(id);
      *inventory.add_tunnels() = tunnel;
    }
    planner.handle_inventory(srlg, inventory, payload.SerializeAsString());
    context.now.monotonic = planner.get_next_deadline();
  }

  // Returns how long the planner waited between its steps.
  Duration complete_plan() {
    const TimePoint start = context.now.monotonic;
    const std::uint64_t plan_count = planner.get_plan_count();
    while (planner.get_plan_count() == plan_count) {
      context.now.monotonic = planner.get_next_deadline();
      planner.run_due_work();
    }
    return context.now.monotonic - start;
  }

  const GroupId srlg = make_group_id("conduit");
  RouterSettings settings{.name = "r1"};
  Context context;
  Graph graph;
  Ledger ledger{context};
  DatagramForwarder datagrams{context};
  TeDatabase ted{context, settings, graph, ledger, datagrams};
  SrlgPlanner planner{context, ted};
};

TEST_F(SrlgPlannerTest, SmallPlanRunsWithoutAPause) {
  report_tunnels(1000, 1);

  EXPECT_EQ(complete_plan(), Duration{});
  EXPECT_EQ(ted.get_finder().get_search_count(), 1000 + kReplySearchCount);
}

TEST_F(SrlgPlannerTest, NextPlanSearchesOnlyForTheNewTunnels) {
  report_tunnels(1000, 1, "r1");
  complete_plan();

  report_tunnels(1050, 1, "r1");
  complete_plan();

  EXPECT_EQ(ted.get_finder().get_search_count(), 1050);
}

TEST_F(SrlgPlannerTest, SearchesBeyondTheBurstArePaced) {
  report_tunnels(20'000, 1);

  EXPECT_GT(complete_plan(), std::chrono::milliseconds(333));
  EXPECT_EQ(ted.get_finder().get_search_count(), 20'000 + kReplySearchCount);
}

TEST_F(SrlgPlannerTest, PlanWaitsForTokensBeforeItStartsAndThenRunsWithoutAPause) {
  report_tunnels(20'000, 1);
  complete_plan();
  const TimePoint end_time = context.now.monotonic;

  report_tunnels(5000, 1);

  EXPECT_GT(context.now.monotonic - end_time, std::chrono::milliseconds(666));
  EXPECT_EQ(complete_plan(), Duration{});
}

TEST_F(SrlgPlannerTest, SrlgWithTooManyHopsIsNotSearched) {
  report_tunnels(4000, 100);

  complete_plan();
  EXPECT_EQ(ted.get_finder().get_search_count(), 0);
}

}  // namespace
}  // namespace pomona
