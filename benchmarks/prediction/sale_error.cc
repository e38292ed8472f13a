// Checks `capacity --survive` and the tunnels at risk on a large network. It sells what is offered between
// random routers, and then applies single failures in the simulator, each in a copy of the process.
//
// Usage: sale_error WORKLOAD SALE_COUNT FAILURE_COUNT [SEED]
// The failures that limited a sale come first, then those with tunnels at risk, and then the largest.
// The status is 1 if a tunnel stayed down that was not at risk before the sales.
#include <sys/wait.h>
#include <unistd.h>

#include <numeric>
#include <random>
#include <ranges>

#include "prediction/capacity_search.h"
#include "simulated_network.h"

namespace pomona {
namespace {

// By failure: the tunnels at risk.
using UnsafeTunnels = std::vector<std::set<TunnelName>>;

struct RiskSurvey {
  UnsafeTunnels unsafe_tunnels;
  std::vector<std::pair<bool, std::size_t>> severities;
};

RiskSurvey survey_risks(const ReportedNetwork& state, std::span<const Failure> failures) {
  const NetworkModel model(state);
  RiskSurvey survey{UnsafeTunnels(failures.size())};
  survey.severities.resize(failures.size());
  PredictorPool(model, {}).run_tasks(failures.size(), [&](CutPredictor& predictor, std::size_t index) {
    const FailurePrediction prediction = predictor.predict_failure(failures[index]);
    for (const auto& [tunnel, loss_count] : prediction.at_risk) {
      survey.unsafe_tunnels[index].insert(model.get_tunnels()[tunnel].get_name());
    }
    survey.severities[index] = {!prediction.at_risk.empty(), prediction.affected.size()};
  });
  return survey;
}

Reply run_command(Simulator& simulator, const std::string& router, const Command& command) {
  std::optional<Reply> result;
  simulator.submit_command(router, command, [&](const Reply& reply) { result = reply; });
  while (!result) {
    run_for(simulator, std::chrono::milliseconds(10));
  }
  return *result;
}

// Returns the failures that limited a sale.
std::set<std::string> sell_capacity(Simulator& simulator, std::size_t sale_count, unsigned seed) {
  std::mt19937 random(seed);
  std::set<std::string> limiting_failures;
  for (std::size_t index = 0; index < sale_count; ++index) {
    std::vector<TopologyRouter> ends;
    std::ranges::sample(simulator.get_topology().routers, std::back_inserter(ends), 2, random);
    const std::string name = fmt::format("sale-{}", index);
    CapacityQuery query{
        ends[0].name,
        {.tail_end = ends[1].name, .priority = static_cast<Priority>(random() % kPriorityCount)},
        /*must_survive=*/true};
    query.preview_path = [&](const TunnelSpec& spec) {
      const Reply reply = run_command(simulator, query.head_end, PreviewTunnel{name, spec});
      return reply ? std::get<PathPreview>(*reply).path : std::vector<std::string>();
    };
    const ReportedNetwork state = read_state(simulator);
    const std::clock_t start = std::clock();
    const Capacity capacity = find_capacity(state, query);
    fmt::print("{} to {} at priority {}: {} of {} Mbit/s, limited by {}; {:.1f} CPU s\n", ends[0].name,
               ends[1].name, query.spec.priority, capacity.bandwidth_mbps, capacity.unprotected_mbps,
               capacity.limiting_failure.value_or("no failure"),
               static_cast<double>(std::clock() - start) / CLOCKS_PER_SEC);
    query.spec.bandwidth_mbps = capacity.bandwidth_mbps;
    if (capacity.bandwidth_mbps > 0) {
      limiting_failures.insert(capacity.limiting_failure.value_or(""));
      fmt::print("{}",
                 run_command(simulator, query.head_end, PutTunnel{name, query.spec}) ? "" : "REFUSED\n");
    }
    std::fflush(stdout);
  }
  return limiting_failures;
}

// Returns whether every tunnel that stays down is among `unsafe_before`.
bool check_failure(Simulator& simulator, const Failure& failure, const ReportedNetwork& before,
                   const std::set<TunnelName>& unsafe_before, const std::set<TunnelName>& unsafe_after) {
  for (const std::string& router : failure.routers) {
    simulator.apply_action(KillRouterAction{router}, [](const auto&) {});
  }
  for (const std::string& link : failure.routers.empty() ? failure.links : std::set<std::string>()) {
    simulator.apply_action(CutAction{{CutTargetKind::kLink, link}}, [](const auto&) {});
  }
  run_for(simulator, kSettlingTime);
  std::map<TunnelName, std::string> lost_tunnels;
  for (const TunnelView& tunnel : read_state(simulator).tunnels) {
    if (!tunnel.is_up && !failure.routers.contains(tunnel.spec.tail_end)) {
      lost_tunnels.emplace(TunnelName{tunnel.head_end, tunnel.name},
                           fmt::format("{} Mbit/s at priority {}: {}", tunnel.spec.bandwidth_mbps,
                                       tunnel.spec.priority, tunnel.reason.value_or(Reason()).message));
    }
  }
  for (const TunnelView& tunnel : before.tunnels) {
    if (!tunnel.is_up) {
      lost_tunnels.erase({tunnel.head_end, tunnel.name});
    }
  }
  const auto count_missed = [&](const std::set<TunnelName>& unsafe_tunnels) {
    return std::ranges::count_if(std::views::keys(lost_tunnels),
                                 [&](const TunnelName& name) { return !unsafe_tunnels.contains(name); });
  };
  fmt::print("{}: {} down, {} at risk; called safe before the sales {}, after them {}\n", failure.name,
             lost_tunnels.size(), unsafe_after.size(), count_missed(unsafe_before),
             count_missed(unsafe_after));
  for (const auto& [name, description] : lost_tunnels) {
    if (!unsafe_before.contains(name)) {
      fmt::print("  {}/{}, {}\n", name.head_end, name.name, description);
    }
  }
  std::fflush(stdout);
  return count_missed(unsafe_before) == 0;
}

int run_experiment(std::span<const std::string> arguments) {
  if (arguments.size() < 3 || arguments.size() > 4) {
    fmt::print(stderr, "usage: sale_error WORKLOAD SALE_COUNT FAILURE_COUNT [SEED]\n");
    return 2;
  }
  const std::unique_ptr<Simulator> simulator = load_workload(arguments[0]);
  if (!simulator) {
    return 2;
  }
  const std::vector<Failure> failures =
      FailureCatalog(read_state(*simulator)).list_single_failures(kAllFailureKinds);
  const RiskSurvey before = survey_risks(read_state(*simulator), failures);
  const std::set<std::string> limiting_failures =
      sell_capacity(*simulator, std::stoul(arguments[1]),
                    arguments.size() > 3 ? static_cast<unsigned>(std::stoul(arguments[3])) : 0);
  run_for(*simulator, kSettlingTime);
  const ReportedNetwork state = read_state(*simulator);
  const RiskSurvey after = survey_risks(state, failures);

  std::vector<std::size_t> order(failures.size());
  std::iota(order.begin(), order.end(), 0);
  std::ranges::stable_sort(order, std::greater(), [&](std::size_t index) {
    return std::pair(limiting_failures.contains(failures[index].name), after.severities[index]);
  });
  order.resize(std::min<std::size_t>(order.size(), std::stoul(arguments[2])));
  std::size_t wrong_count = 0;
  std::size_t running_count = 0;
  const auto wait_for_children = [&](std::size_t max_count) {
    for (int status = 0; running_count > max_count; --running_count) {
      wrong_count += wait(&status) < 0 || status != 0 ? 1 : 0;
    }
  };
  for (const std::size_t index : order) {
    wait_for_children(count_usable_cores() - 1);
    if (fork() == 0) {
      _exit(check_failure(*simulator, failures[index], state, before.unsafe_tunnels[index],
                          after.unsafe_tunnels[index])
                ? 0
                : 1);
    }
    ++running_count;
  }
  wait_for_children(0);
  fmt::print("{} of {} failures left a tunnel down that was called safe\n", wrong_count, order.size());
  return wrong_count > 0 ? 1 : 0;
}

}  // namespace
}  // namespace pomona

int main(int argc, char** argv) {
  return pomona::run_experiment(std::vector<std::string>(argv + 1, argv + argc));
}
