#include "core/restoration/srlg_planning.h"

#include <gmock/gmock.h>

#include "core/restoration/planner_election.h"
#include "core/wire/frame.pb.h"

namespace pomona {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::IsEmpty;

struct PlanningRouter {
  PlanningRouter(const std::string& name, Context& context, const Graph& graph)
      : settings{.name = name},
        ledger(context),
        datagrams(context),
        ted(context, settings, graph, ledger, datagrams),
        planning(context, settings, ted, hops, datagrams) {
    datagrams.handle_adjacency_up(make_link_id("cut"));
  }

  RouterSettings settings;
  Ledger ledger;
  DatagramForwarder datagrams;
  TeDatabase ted;
  HopTable hops;
  SrlgPlanning planning;
};

// Tunnels cross the link "cut" from the planner of its conduit to the reporter. The link "spare" runs beside
// it.
class SrlgPlanningTest : public testing::Test {
 protected:
  SrlgPlanningTest() {
    advertise_links();
    if (elect_planner(planner->ted, srlg) != make_router_id(planner->settings.name)) {
      std::swap(planner, reporter);
    }
  }

  void advertise_links(std::uint64_t third_adjacency_id = 0, std::uint32_t third_metric = 50) {
    for (const auto& [router, neighbor] : {std::pair("a", "b"), std::pair("b", "a")}) {
      const auto make_link = [far_end = neighbor](const char* name, std::uint32_t metric) {
        return AdvertisedLink{{name, far_end, 1000, 1000, metric, 1ms}, 1};
      };
      std::array links{make_link("cut", 1), make_link("spare", 10), make_link("third", third_metric)};
      links.front().settings.srlgs = {"conduit"};
      links.back().adjacency_id = third_adjacency_id;
      graph.set_router(router, links);
    }
    propagate_changes();
  }

  void propagate_changes() {
    const GraphChanges changes = graph.take_changes();
    for (PlanningRouter* router : {planner.get(), reporter.get()}) {
      router->ted.handle_graph_changes(changes);
      router->planning.handle_graph_changes(changes);
    }
  }

  [[nodiscard]] PathMessage make_path(std::uint64_t id, Mbps bandwidth_mbps = 0) const {
    return {.lsp = {TunnelId{id}, 1},
            .head_end = make_router_id(planner->settings.name),
            .bandwidth_mbps = bandwidth_mbps,
            .hop_index = 1,
            .explicit_route = {cut}};
  }

  void add_tunnel(std::uint64_t id, Mbps bandwidth_mbps = 10) {
    reporter->hops.insert(make_path(id, bandwidth_mbps), upstream::Bound{cut}, downstream::TailEnd{});
    reporter->planning.handle_hops_changed();
  }

  void remove_tunnel(std::uint64_t id) {
    reporter->hops.erase(*reporter->hops.find(make_path(id).lsp));
    reporter->planning.handle_hops_changed();
  }

  // Runs until nothing more is sent. The datagrams of `lossy_router` are lost.
  void run_planning(const PlanningRouter* lossy_router = nullptr) {
    inventory_sizes.clear();
    plan_sizes.clear();
    for (int step = 0; step < 100; ++step) {
      context.now.monotonic += 50ms;
      for (const auto& [sender, receiver] :
           {std::pair(planner.get(), reporter.get()), {reporter.get(), planner.get()}}) {
        context.budget.begin_slice();
        sender->ted.rebuild_index_if_due();
        sender->planning.run_due_work();
        wire::Frame frame;
        if (sender->datagrams.get_send_time(cut) != kNever) {
          sender->datagrams.fill_frame(cut, frame, kMaxFrameBytes);
        }
        for (const wire::Datagram& datagram : frame.datagrams()) {
          wire::DatagramPayload payload;
          payload.ParseFromString(datagram.payload());
          payload.has_plan() ? plan_sizes.push_back(payload.plan().entries_size())
                             : inventory_sizes.push_back(payload.inventory().tunnels_size());
          if (sender != lossy_router) {
            receiver->datagrams.forward_datagram(datagram);
          }
        }
      }
    }
  }

  // Returns the link of the tunnel's bypass, "no capacity" or "no entry".
  std::string get_entry(std::uint64_t id) {
    const PlanTable& plans = reporter->planning.get_plans();
    const LinkPlan* plan = plans.find_plan(cut, srlg);
    const PlanEntry* entry = plan != nullptr ? plans.find_entry(*plan, make_path(id)) : nullptr;
    if (entry == nullptr) {
      return "no entry";
    }
    return entry->bypass.edges.empty() ? "no capacity"
                                       : std::string(graph.get_link_name(entry->bypass.edges.front()));
  }

  const LinkId cut = make_link_id("cut");
  const GroupId srlg = make_group_id("conduit");
  Context context{.now = {TimePoint(1s)}};
  Graph graph;
  std::unique_ptr<PlanningRouter> planner = std::make_unique<PlanningRouter>("a", context, graph);
  std::unique_ptr<PlanningRouter> reporter = std::make_unique<PlanningRouter>("b", context, graph);
  // The number of tunnels in each message of the last run_planning.
  std::vector<int> inventory_sizes;
  std::vector<int> plan_sizes;
};

TEST_F(SrlgPlanningTest, OnlyChangesTravel) {
  for (std::uint64_t id = 1; id <= 20; ++id) {
    add_tunnel(id);
  }
  run_planning();
  add_tunnel(21);
  remove_tunnel(1);
  run_planning();

  EXPECT_THAT(inventory_sizes, ElementsAre(1));
  EXPECT_THAT(plan_sizes, ElementsAre(1));
  EXPECT_EQ(get_entry(1), "no entry");
  EXPECT_EQ(get_entry(2), "spare");
  EXPECT_EQ(get_entry(21), "spare");
}

TEST_F(SrlgPlanningTest, NextChangeRecoversALostInventoryOrPlan) {
  std::uint64_t id = 0;
  for (const PlanningRouter* lossy_router : {reporter.get(), planner.get(), reporter.get(), planner.get()}) {
    add_tunnel(++id);
    run_planning(lossy_router);
    ASSERT_EQ(get_entry(id), "no entry");
    add_tunnel(++id);
    run_planning();
    EXPECT_EQ(get_entry(id - 1), "spare");
    EXPECT_EQ(get_entry(id), "spare");
  }
}

TEST_F(SrlgPlanningTest, PlannerThatRestartsWithItsAdjacenciesGetsTheInventoryAgain) {
  add_tunnel(1);
  run_planning();
  planner = std::make_unique<PlanningRouter>(planner->settings.name, context, graph);
  graph.record_restart(planner->ted.get_own_node());
  propagate_changes();
  run_planning();

  EXPECT_THAT(plan_sizes, ElementsAre(1));
}

TEST_F(SrlgPlanningTest, ChangeOfAnotherLinkSendsAndSearchesNothing) {
  add_tunnel(1);
  run_planning();
  const std::uint64_t search_count = planner->ted.get_finder().get_search_count();
  advertise_links(0, 51);
  run_planning();

  EXPECT_THAT(plan_sizes, IsEmpty());
  EXPECT_EQ(planner->ted.get_finder().get_search_count(), search_count);
  EXPECT_EQ(get_entry(1), "spare");
}

TEST_F(SrlgPlanningTest, EntryWithoutCapacityEndsAtOnceWhenALinkReturns) {
  add_tunnel(1, 700);
  add_tunnel(2, 600);
  run_planning();
  ASSERT_EQ(get_entry(2), "no capacity");

  advertise_links(1);
  EXPECT_EQ(get_entry(2), "no entry");
  run_planning();
  EXPECT_EQ(get_entry(2), "third");
}

TEST_F(SrlgPlanningTest, EntryWithoutCapacityEndsWhenALinkThatThePlanDoesNotUseIsFreed) {
  const EdgeIndex spare = graph.find_edge(planner->ted.get_own_node(), make_link_id("spare"));
  graph.set_bandwidth(spare, {});
  add_tunnel(1, 600);
  run_planning();
  ASSERT_EQ(get_entry(1), "no capacity");

  LinkBandwidth bandwidth;
  bandwidth.unreserved_mbps.fill(1000);
  graph.set_bandwidth(spare, bandwidth);
  propagate_changes();
  run_planning();
  EXPECT_EQ(get_entry(1), "spare");
}

}  // namespace
}  // namespace pomona
