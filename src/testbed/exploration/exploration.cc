#include "testbed/exploration/exploration.h"

#include "formats/placement/router_settings.h"
#include "testbed/exploration/blocked_repairs.h"
#include "testbed/exploration/fault_injector.h"
#include "testbed/exploration/flooding_procedures.h"
#include "testbed/exploration/protected_requests.h"
#include "testbed/exploration/random_network.h"
#include "testbed/exploration/reconfigurer.h"
#include "testbed/exploration/replica_procedures.h"
#include "testbed/exploration/request_generator.h"
#include "testbed/exploration/setup_race.h"
#include "testbed/exploration/tunnel_procedures.h"

namespace pomona {
namespace {

using namespace std::chrono_literals;

class Exploration {
 public:
  Exploration(CheckedSimulator& network, Random& random, LargeDimension large_dimension)
      : network_(network),
        random_(random),
        loss_budget_(network.get_simulator()),
        requests_(network, random, large_dimension),
        faults_(network, loss_budget_, random),
        reconfigurer_(network, loss_budget_, random) {}

  void run_rounds(std::uint64_t seed) {
    select_disturbances();
    // A further candidate in select_disturbances would change the faults of every seed that a test pins.
    const std::uint64_t seed_class = seed % 8;
    if (seed_class == 4 || seed_class == 5) {
      add_frequent_disturbance([this] { faults_.restart_router(); });
    }
    if (seed_class == 2 || seed_class == 5) {
      add_frequent_disturbance([this] { faults_.disturb_datagrams(); });
    }
    if (seed_class == 2 || seed_class == 4 || seed_class == 5) {
      requests_.enable_protection(seed);
    }
    // Some seeds begin while the routers are still starting.
    if (random_.draw_chance(0.8)) {
      network_.check_startup();
      if (random_.draw_chance(0.15)) {
        reuse_router_name(network_, random_);
      }
    } else {
      network_.run_for(random_.draw_log_duration(100us, 1s));
    }
    requests_.submit_burst();
    for (int count = random_.draw_integer(1, 3); count > 0 && network_.get_violations().empty(); --count) {
      run_disturbances();
      end_round(/*keeps_outages=*/count > 1);
    }
    if (network_.get_violations().empty()) {
      check_setup_race(network_, random_);
      reconfigurer_.clear_drains();
      network_.check_release_of_all_tunnels();
    }
    if (network_.get_violations().empty() && random_.draw_chance(0.15)) {
      check_replica_mistake(network_, random_);
    } else if (network_.get_violations().empty() && random_.draw_chance(0.05)) {
      random_.draw_element(std::array{check_link_full_of_evidence, check_shared_bottleneck,
                                      check_removal_of_down_links})(network_, random_);
      if (network_.get_violations().empty()) {
        random_.draw_element(std::array{check_growing_overload, check_record_of_earlier_boot})(network_,
                                                                                               random_);
      }
    } else if (network_.get_violations().empty()) {
      run_tunnel_procedure(network_, reconfigurer_, random_);
    }
  }

 private:
  void add_frequent_disturbance(const std::function<void()>& disturbance) {
    disturbances_.insert(disturbances_.end(), 1 + disturbances_.size() / 5, disturbance);
  }

  // Each seed uses a random subset of the disturbances. Two kinds then meet far more often than in a mix of
  // all kinds, and no kind masks the effects of another in every seed.
  void select_disturbances() {
    const std::vector<std::function<void()>> candidates{
        [this] { faults_.cut_link(); },
        [this] { faults_.cut_srlg(); },
        [this] { faults_.cut_site(); },
        [this] { faults_.race_repair(); },
        [this] { faults_.flap_link(); },
        [this] { faults_.partition_links(); },
        [this] { faults_.cascade_silent_failures(); },
        [this] { faults_.queue_along_path(); },
        [this] { faults_.slow_link(); },
        [this] { faults_.set_load(); },
        [this] { faults_.kill_router(); },
        [this] { faults_.kill_many_routers(); },
        [this] { faults_.lose_site(); },
        [this] { faults_.pause_router(); },
        [this] { faults_.snapshot_disk(); },
        [this] { faults_.degrade_disk(); },
        [this] { faults_.jump_clock(); },
        [this] { faults_.partition_management_network(); },
        [this] { faults_.reset_sessions(); },
        [this] { reconfigurer_.change_link(); },
        [this] { reconfigurer_.shrink_link_before_loose_hop(); },
        [this] { reconfigurer_.change_policies(); },
        [this] { reconfigurer_.replace_replica(); },
        [this] { reconfigurer_.toggle_drain(); },
        [this] { requests_.submit_burst(); },
    };
    const double probability = random_.draw_element(std::array{0.15, 0.4, 0.8});
    for (const auto& candidate : candidates) {
      if (random_.draw_chance(probability)) {
        disturbances_.push_back(candidate);
      }
    }
  }

  void run_disturbances() {
    const double disturbance_probability =
        disturbances_.empty() ? 0 : random_.draw_element(std::array{0.1, 0.3, 0.6});
    const Duration max_gap = random_.draw_element(std::array<Duration, 3>{20ms, 500ms, 3s});
    for (int count = random_.draw_integer(5, 80); count > 0; --count) {
      network_.run_for(random_.draw_log_duration(10us, max_gap));
      if (random_.draw_chance(disturbance_probability)) {
        random_.draw_element(disturbances_)();
      } else {
        requests_.submit_request();
      }
    }
    network_.run_for(random_.draw_log_duration(10us, max_gap));
  }

  void end_round(bool keeps_outages) {
    faults_.end_faults(keeps_outages);
    faults_.wait_for_restarts();
    if (reconfigurer_.has_changed_links()) {
      faults_.end_faults(/*keeps_outages=*/false);
      network_.run_for(Timers{}.request_timeout);
      reconfigurer_.restore_links();
    }
    network_.check_convergence();
    loss_budget_.forget_repaired_losses();
  }

  CheckedSimulator& network_;
  Random& random_;
  LossBudget loss_budget_;
  RequestGenerator requests_;
  FaultInjector faults_;
  Reconfigurer reconfigurer_;
  std::vector<std::function<void()>> disturbances_;
};

}  // namespace

std::vector<Violation> explore_seed(std::uint64_t seed, const TraceOptions& trace) {
  Random random(seed);
  const LargeDimension large_dimension = draw_large_dimension(random);
  const Topology topology = generate_topology(random, large_dimension);
  RouterSettings defaults = generate_router_defaults(random);
  defaults.network_id = "explored";
  // Half of the seeds of the classes 2, 4 and 5 flood as a large network does, from the start or once it has
  // grown.
  if (const std::uint64_t seed_class = seed % 16; seed_class == 2 || seed_class == 4 || seed_class == 13) {
    defaults.max_small_network_size = (seed / 16) % 2 == 0 ? 0 : topology.routers.size() / 2;
  }
  SimulatorOptions options = generate_simulator_options(random);
  if (options.cpu_model) {
    options.cpu_model->reports_arrival_times = seed % 4 == 0;
  }
  CheckedSimulator network(topology, make_router_settings(topology, defaults), options, trace);
  if (seed % 2 == 1) {
    Random delay_random(seed);
    const Duration max_delay = delay_random.draw_element(std::array<Duration, 3>{2ms, 20ms, 400ms});
    std::vector<Duration> delays(topology.routers.size());
    std::ranges::generate(delays, [&] { return delay_random.draw_log_duration(100us, max_delay); });
    network.attach_forwarders(delays);
  }
  Exploration(network, random, large_dimension).run_rounds(seed);
  if (network.get_violations().empty() && has_protected_requests(seed)) {
    return explore_protected_requests(seed, trace);
  }
  return network.get_violations().empty() && has_blocked_repairs(seed)
             ? explore_blocked_repairs(seed, trace).violations
             : network.get_violations();
}

}  // namespace pomona
