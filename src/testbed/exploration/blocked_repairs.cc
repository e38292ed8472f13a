#include "testbed/exploration/blocked_repairs.h"

#include <fmt/core.h>

#include "formats/placement/router_settings.h"
#include "testbed/exploration/fault_injector.h"
#include "testbed/exploration/random_network.h"
#include "testbed/exploration/reconfigurer.h"
#include "verify/access/fan_out.h"

namespace pomona {
namespace {

using namespace std::chrono_literals;

class BlockedRepairs {
 public:
  BlockedRepairs(CheckedSimulator& network, Random& random)
      : network_(network),
        random_(random),
        loss_budget_(network.get_simulator()),
        faults_(network, loss_budget_, random),
        reconfigurer_(network, loss_budget_, random) {}

  // Returns the number of reroutes, without those of routers that have restarted.
  std::uint64_t run_round() {
    network_.check_startup();
    add_tunnels();
    // A plan may be missing, current or outdated.
    network_.run_for(random_.draw_log_duration(10ms, 5s));
    while (random_.draw_chance(0.4)) {
      random_.draw_chance(0.5) ? reconfigurer_.toggle_drain() : faults_.set_load();
      network_.run_for(random_.draw_log_duration(100us, 500ms));
    }
    fill_links();
    network_.run_for(random_.draw_log_duration(100us, 20ms));
    for (int count = random_.draw_integer(2, 5); count > 0; --count) {
      std::invoke(
          random_.draw_element(std::array{&FaultInjector::cut_tunnel_link, &FaultInjector::cut_tunnel_link,
                                          &FaultInjector::race_repair, &FaultInjector::cut_srlg,
                                          &FaultInjector::cut_site, &FaultInjector::kill_router}),
          faults_);
      network_.run_for(random_.draw_log_duration(500us, 500ms));
    }
    network_.run_for(Timers{}.hold_time);
    faults_.end_faults(/*keeps_outages=*/true);
    network_.check_convergence();
    faults_.end_faults(/*keeps_outages=*/false);
    network_.check_convergence();
    reconfigurer_.clear_drains();
    network_.check_release_of_all_tunnels();
    return count_reroutes();
  }

 private:
  void add_tunnels() {
    const std::vector<TopologyRouter>& routers = network_.get_topology().routers;
    const Priority highest_priority = random_.draw_element(std::array<Priority, 2>{4, kLowestPriority});
    for (int count = random_.draw_integer(15, 50); count > 0; --count) {
      const std::size_t head_index = random_.draw_index(routers.size());
      const std::size_t tail_index =
          (head_index + 1 + random_.draw_index(routers.size() - 1)) % routers.size();
      network_.submit_command(
          routers[head_index].name,
          PutTunnel{fmt::format("t{}", count),
                    {.tail_end = routers[tail_index].name,
                     .bandwidth_mbps = random_.draw_integer<Mbps>(1, 10) * kMaxRandomCapacityMbps / 100,
                     .priority = random_.draw_integer(highest_priority, kLowestPriority),
                     .constraints = draw_constraints()}});
    }
    network_.wait_for_replies();
  }

  Constraints draw_constraints() {
    const std::array<Constraints, 4> choices{
        Constraints{.max_delay = random_.draw_log_duration(2ms, 60ms)},
        Constraints{.max_hops = random_.draw_integer(3U, 6U)},
        Constraints{.exclude_admin_groups = draw_subset(random_, kRandomAdminGroups, 0.3)},
        Constraints{.exclude_srlgs = draw_subset(random_, kRandomSrlgs, 0.3)}};
    return random_.draw_chance(0.25) ? random_.draw_element(choices) : Constraints{};
  }

  // Tunnels of one link take most or all of the free bandwidth of some directions. No record shows them yet.
  void fill_links() {
    const verify::NetworkMirror& mirror = network_.get_mirror();
    const verify::NetworkGraph& graph = mirror.get_graph();
    const double probability = random_.draw_element(std::array{0.2, 0.35, 0.5});
    for (verify::DirectionIndex index = 0; index < graph.get_direction_count(); ++index) {
      const verify::Direction& direction = graph.get_direction(index);
      const Mbps bandwidth_mbps = direction.reservable_mbps - mirror.get_direction(index).reserved_mbps -
                                  random_.draw_element(std::array<Mbps, 3>{0, 0, 500});
      if (bandwidth_mbps > 0 && random_.draw_chance(probability)) {
        network_.submit_command(graph.get_router_name(direction.from),
                                PutTunnel{fmt::format("filler{}", index),
                                          {.tail_end = graph.get_router_name(direction.to),
                                           .bandwidth_mbps = bandwidth_mbps,
                                           .constraints = {.max_hops = 1}}});
      }
    }
  }

  std::uint64_t count_reroutes() {
    std::vector<std::string> routers;
    std::ranges::transform(network_.get_topology().routers, std::back_inserter(routers),
                           &TopologyRouter::name);
    std::uint64_t count = 0;
    for (auto& status : query_routers(network_.get_simulator(), &RouterAccess::fetch_status, routers)) {
      count += status ? status->counters["repairs_rerouted"] : 0;
    }
    return count;
  }

  CheckedSimulator& network_;
  Random& random_;
  LossBudget loss_budget_;
  FaultInjector faults_;
  Reconfigurer reconfigurer_;
};

}  // namespace

BlockedRepairsResult explore_blocked_repairs(std::uint64_t seed, const TraceOptions& trace) {
  Random random(~seed);
  const Topology topology = generate_mesh(random);
  const RouterSettings defaults{.network_id = "mesh", .restoration = {.plans = random.draw_chance(0.6)}};
  SimulatorOptions options = generate_simulator_options(random);
  if (options.cpu_model) {
    options.cpu_model->reports_arrival_times = true;
  }
  CheckedSimulator network(topology, make_router_settings(topology, defaults), options, trace);
  const std::uint64_t reroute_count = BlockedRepairs(network, random).run_round();
  return {network.get_violations(), reroute_count};
}

}  // namespace pomona
