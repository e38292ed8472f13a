#include "fuzz_network.h"

#include "core/model/invariant.h"
#include "formats/placement/router_settings.h"
#include "tests/support/diamond_topology.h"

namespace pomona {
namespace {

using namespace std::chrono_literals;

// With a second link between a and b, a bypass can merge before the tail-end. Only small tunnels fit on it.
Topology make_fuzz_topology(std::size_t leaf_count) {
  Topology topology = make_diamond_topology();
  topology.links.push_back({.name = "ab2",
                            .a = "a",
                            .b = "b",
                            .capacity_mbps = 10,
                            .reservable_mbps = 10,
                            .metric = 9,
                            .delay = 1ms});
  const std::size_t hub_count = topology.routers.size();
  for (std::size_t index = 0; index < leaf_count; ++index) {
    const std::string leaf = "leaf" + std::to_string(index);
    topology.routers.push_back({leaf});
    topology.links.push_back({.name = leaf,
                              .a = topology.routers[index % hub_count].name,
                              .b = leaf,
                              .capacity_mbps = 10,
                              .reservable_mbps = 10,
                              .delay = 1ms});
  }
  return topology;
}

void read_views(Router& router) {
  std::ignore = router.get_tunnels();
  std::ignore = router.get_database();
  std::ignore = router.get_routes();
  std::ignore = router.get_status();
  for (const LinkView& link : router.get_links()) {
    POMONA_CHECK(link.reserved_mbps <= link.reservable_mbps, "link {} has reserved {} of {} Mbit/s",
                 link.name, link.reserved_mbps, link.reservable_mbps);
  }
}

}  // namespace

FuzzNetwork::FuzzNetwork(SimulatorObserver observer, std::size_t leaf_count)
    : simulator_(make_fuzz_topology(leaf_count),
                 make_router_settings(make_fuzz_topology(leaf_count), {.network_id = "fuzz"})) {
  simulator_.set_observer(std::move(observer));
  run_for(500ms);
  submit_command("a", PutTunnel{"large", {.tail_end = "d", .bandwidth_mbps = 600}});
  submit_command(
      "a",
      PutTunnel{"small",
                {.tail_end = "d", .bandwidth_mbps = 370, .priority = 5, .constraints = {.max_delay = 20ms}}});
  run_for(100ms);
}

void FuzzNetwork::run_for(Duration duration) {
  simulator_.run_until(simulator_.get_time() + duration, [] { return false; });
}

void FuzzNetwork::submit_command(const std::string& router, Command command) {
  simulator_.submit_command(router, std::move(command), [](const Reply& /*reply*/) {});
}

void FuzzNetwork::apply_action(const WorkloadAction& action) {
  simulator_.apply_action(action, [](const auto& /*result*/) {});
}

void FuzzNetwork::query_routers() {
  for (const TopologyRouter& router : simulator_.get_topology().routers) {
    simulator_.post_input(router.name, read_views);
  }
  run_for(1ms);
}

}  // namespace pomona
