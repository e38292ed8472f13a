#include "testbed/generator/workload_generator.h"

#include <gmock/gmock.h>

#include <map>

#include "formats/placement/router_settings.h"
#include "testbed/generator/mixed_faults.h"
#include "testbed/generator/ring_topology.h"
#include "testbed/generator/shortest_paths.h"
#include "tests/support/bundled_workload.h"
#include "tests/support/diamond_topology.h"
#include "tests/support/temporary_directory.h"

namespace pomona {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;
using testing::SizeIs;

Workload generate_for_ring(const GeneratorOptions& options) {
  return generate_workload(make_ring_topology({.site_count = 8, .routers_per_site = 2}), {}, options).value();
}

template <typename Action>
std::multimap<Duration, Action> select_actions(const Workload& workload) {
  std::multimap<Duration, Action> actions;
  for (const WorkloadEvent& event : workload.events) {
    if (const auto* action = std::get_if<Action>(&event.action)) {
      actions.emplace(event.at, *action);
    }
  }
  return actions;
}

TEST(WorkloadGenerator, DependsOnlyOnTheSeed) {
  EXPECT_TRUE(generate_for_ring({.seed = 7}) == generate_for_ring({.seed = 7}));
  EXPECT_FALSE(generate_for_ring({.seed = 7}) == generate_for_ring({.seed = 8}));
}

TEST(WorkloadGenerator, EveryPhaseGivesEventsThatTheReaderAccepts) {
  for (const std::string_view name : get_enum_names(Phase{})) {
    const Workload workload =
        generate_for_ring({.phases = {*parse_enum<Phase>(name)}, .churn_per_s = 0, .duration = 40s});
    EXPECT_FALSE(workload.events.empty()) << name;
    const TemporaryDirectory directory;
    ASSERT_TRUE(write_workload(workload, directory.get_path(), false));
    EXPECT_TRUE(read_workload(directory.get_path()) == workload) << name;
  }
}

Workload generate_failure_phases(const std::vector<std::string>& names) {
  GeneratorOptions options{.phases = {}, .churn_per_s = 0, .burst_size = 100};
  std::ranges::transform(names, std::back_inserter(options.phases),
                         [](const std::string& name) { return parse_phase(name).value(); });
  const Workload source = read_bundled_workload();
  return generate_workload(source.topology, source.tunnels, options).value();
}

template <typename Action>
std::set<Duration> list_times(const Workload& workload) {
  std::set<Duration> times;
  for (const auto& [at, action] : select_actions<Action>(workload)) {
    times.insert(at);
  }
  return times;
}

TEST(WorkloadGenerator, FailureStrikesAtItsMoment) {
  using Times = std::set<Duration>;
  EXPECT_EQ(list_times<CutAction>(generate_failure_phases({"site:quiet", "link:burst-20"})),
            (Times{3s, 11620ms}));
  EXPECT_EQ(list_times<KillRouterAction>(generate_failure_phases({"router:wave"})), Times{4s});
  EXPECT_EQ(list_times<CutAction>(generate_failure_phases({"conduit:second-5"})), (Times{3s, 3005ms}));
  const Workload after_return = generate_failure_phases({"conduit:after-return"});
  EXPECT_EQ(list_times<StartRouterAction>(after_return), Times{5600ms});
  EXPECT_EQ(list_times<CutAction>(after_return), Times{6600ms});
  const Workload after_repair = generate_failure_phases({"router:after-repair"});
  EXPECT_EQ(list_times<RepairAction>(after_repair), Times{5600ms});
  EXPECT_EQ(list_times<KillRouterAction>(after_repair), Times{6600ms});
}

TEST(WorkloadGenerator, ControlPhasesHaveOnlyRequestsAndLeaveNoNewTunnel) {
  const Workload workload = generate_failure_phases({"none:burst-20", "none:wave"});
  EXPECT_THAT(workload.events, SizeIs(300));
  EXPECT_THAT(select_actions<ResizeTunnelAction>(workload), SizeIs(100));
  std::set<std::string> names;
  for (const auto& [at, add] : select_actions<AddTunnelAction>(workload)) {
    names.insert(add.request.name);
  }
  for (const auto& [at, deletion] : select_actions<DeleteTunnelAction>(workload)) {
    EXPECT_EQ(names.erase(deletion.name), 1);
  }
  EXPECT_TRUE(names.empty());
}

TEST(WorkloadGenerator, RandomElementsDoNotRepeat) {
  const Workload workload = generate_failure_phases(std::vector<std::string>(30, "random-link:quiet"));
  std::set<CutTarget> targets;
  for (const auto& [at, cut] : select_actions<CutAction>(workload)) {
    targets.insert(cut.target);
  }
  EXPECT_THAT(targets, SizeIs(30));
}

TEST(WorkloadGenerator, SecondFailureIsOnTheDetour) {
  Topology topology = make_diamond_topology();
  for (TopologyLink& link : topology.links) {
    link.srlgs.clear();
  }
  for (const auto& [name, metric] : {std::pair("long", 900U), std::pair("longest", 990U)}) {
    topology.links.push_back(
        {.name = name, .a = "a", .b = "d", .capacity_mbps = 9, .reservable_mbps = 9, .metric = metric});
  }
  const auto cuts = select_actions<CutAction>(
      generate_workload(topology, {{"t", "a", {"d", 1}}}, {.phases = {parse_phase("link:second-50").value()}})
          .value());
  ASSERT_THAT(cuts, SizeIs(2));
  EXPECT_THAT(cuts.rbegin()->second.target.name, testing::AnyOf("ac", "cd"));
}

TEST(WorkloadGenerator, RefusesInvalidPhaseNames) {
  for (const char* name : {"", "cuts", ":", "link:", "fiber:quiet", "link:burst", "link:burst-",
                           "link:second--5", "link:burst-2001", "none:quiet", "random-none:wave"}) {
    EXPECT_THAT(parse_phase(name).error(), HasSubstr("ELEMENT:MOMENT")) << name;
  }
}

TEST(WorkloadGenerator, ScalesBandwidthToTheRequestedFill) {
  const Workload workload = generate_for_ring({.tunnel_count = 4000, .fill_percent = 40});
  const verify::NetworkGraph graph(workload.topology);
  Random random(1);
  const auto paths = compute_shortest_paths(graph, workload.tunnels, random);
  std::vector<Mbps> reserved_mbps(graph.get_direction_count());
  for (std::size_t index = 0; index < paths.size(); ++index) {
    for (const verify::DirectionIndex direction : paths[index]) {
      reserved_mbps[direction] += workload.tunnels[index].spec.bandwidth_mbps;
    }
  }
  std::ranges::sort(reserved_mbps);
  EXPECT_NEAR(reserved_mbps[reserved_mbps.size() * 95 / 100], 160'000, 20'000);
}

TEST(WorkloadGenerator, ShortestPathsFollowTheMetricOfEachDirection) {
  Topology topology = make_diamond_topology();
  TopologyLink& link = topology.links[0];
  link.b_to_a = get_link_direction(link, link.a);
  link.b_to_a->metric = 900;
  const verify::NetworkGraph graph(topology);
  const std::vector<TunnelRequest> tunnels{{"forward", "a", {"b", 1}}, {"backward", "b", {"a", 1}}};
  Random random(1);
  EXPECT_THAT(compute_shortest_paths(graph, tunnels, random), testing::ElementsAre(SizeIs(1), SizeIs(3)));
}

TEST(WorkloadGenerator, CutsTheBusiestConduitThatSplitsNothing) {
  Topology topology = make_diamond_topology();
  topology.routers.push_back({"e"});
  topology.links.push_back({.name = "de", .a = "d", .b = "e", .capacity_mbps = 9, .reservable_mbps = 9});
  topology.links[1].srlgs.clear();
  const std::vector<TunnelRequest> tunnels{
      {"t1", "a", {"b", 1}}, {"t2", "d", {"e", 1}}, {"t3", "e", {"d", 1}}};
  const auto cuts =
      select_actions<CutAction>(generate_workload(topology, tunnels, {.phases = {Phase::kCut}}).value());
  ASSERT_THAT(cuts, SizeIs(1));
  EXPECT_EQ(cuts.begin()->second.target.name, "north");
}

TEST(WorkloadGenerator, CutsEveryLinkThatLeavesASiteAtOnce) {
  EXPECT_EQ(select_actions<CutAction>(generate_for_ring({.phases = {Phase::kSiteCut}})).count(3s), 4);
}

TEST(WorkloadGenerator, SendsASkewedBurstToOneHeadEnd) {
  const auto adds = select_actions<AddTunnelAction>(
      generate_for_ring({.phases = {Phase::kSkewedBurst}, .churn_per_s = 0, .burst_size = 300}));
  EXPECT_EQ(adds.count(3s), 300);
  for (const auto& [at, add] : adds) {
    EXPECT_EQ(add.request.head_end, adds.begin()->second.request.head_end);
  }
}

TEST(WorkloadGenerator, SoakHasItsChurnRateAndCutPeriod) {
  const Workload workload =
      generate_for_ring({.phases = {Phase::kSoak}, .churn_per_s = 100, .duration = 97s, .cut_period = 10s});
  EXPECT_THAT(select_actions<CutAction>(workload), SizeIs(9));
  EXPECT_NEAR(select_actions<AddTunnelAction>(workload).size(), 4000, 300);
  EXPECT_NEAR(select_actions<DeleteTunnelAction>(workload).size(), 4000, 300);
  EXPECT_NEAR(select_actions<ResizeTunnelAction>(workload).size(), 2000, 200);
}

TEST(WorkloadGenerator, FaultsReachButNeverExceedTheLimitOfLostDisks) {
  const Topology topology = read_bundled_workload().topology;
  const Workload workload = generate_workload(topology, {}, {.phases = {Phase::kFaults}}).value();
  const auto starts = select_actions<StartRouterAction>(workload);
  std::size_t max_lost_count = 0;
  for (const RouterSettings& owner : make_router_settings(topology)) {
    std::vector<Duration> loss_times;
    for (const auto& [at, start] : starts) {
      if (start.disk != DiskChoice::kKept &&
          (start.router == owner.name || std::ranges::count(owner.replicas, start.router) > 0)) {
        loss_times.push_back(at);
        max_lost_count =
            std::max<std::size_t>(max_lost_count, std::ranges::count_if(loss_times, [&](Duration earlier) {
                                    return loss_times.back() - earlier < kFaultRecoveryTime;
                                  }));
      }
    }
  }
  EXPECT_EQ(max_lost_count, 2);
  EXPECT_EQ(starts.count(starts.rbegin()->first), topology.routers.size());
  EXPECT_EQ(select_actions<KillRouterAction>(workload).size(), starts.size());
  EXPECT_EQ(select_actions<CutAction>(workload).size(), select_actions<RepairAction>(workload).size());
}

TEST(WorkloadGenerator, RefusesWhatItCannotGenerate) {
  EXPECT_THAT(generate_workload({.routers = {{"a"}}}, {}, {}).error(), HasSubstr("no link"));
  Topology one_site = make_diamond_topology();
  for (TopologyRouter& router : one_site.routers) {
    router.site = "lab";
  }
  EXPECT_THAT(generate_workload(one_site, {}, {.phases = {Phase::kSiteCut}}).error(), HasSubstr("two sites"));
}

}  // namespace
}  // namespace pomona
