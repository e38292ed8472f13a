// Times path searches on a workload. Usage: path_benchmark WORKLOAD_DIRECTORY [--benchmark_...]
#include <benchmark/benchmark.h>
#include <fmt/core.h>

#include <functional>

#include "core/paths/diverse_pair.h"
#include "core/paths/failure_explanation.h"
#include "core/paths/widest_paths.h"
#include "loaded_network.h"

namespace pomona {
namespace {

using Clock = std::chrono::steady_clock;

// Returns whether the operation found a result.
using Operation = std::function<bool(PathFinder&, const BandwidthView&, PathQuery)>;

struct Scenario {
  std::string name;
  const std::vector<PlacedTunnel>* tunnels = nullptr;
  Operation operation;
  bool is_at_head_end = true;  // Otherwise one planner searches for all head-ends.
  bool is_cold = false;        // Each head-end starts with caches that other processes have filled.
};

void evict_caches() {
  constexpr std::size_t kBufferBytes = std::size_t{64} << 20U;
  constexpr std::size_t kCacheLineBytes = 64;
  static std::vector<char> buffer(kBufferBytes);
  for (std::size_t offset = 0; offset < buffer.size(); offset += kCacheLineBytes) {
    ++buffer[offset];
  }
  benchmark::ClobberMemory();
}

// One iteration runs the operation for each tunnel of the scenario.
void run_scenario(benchmark::State& state, const Graph& graph, const Scenario& scenario) {
  const BandwidthView view(graph);
  std::optional<PathFinder> finder(std::in_place, graph, RouterId{});
  NodeIndex head_end = kNoNode;
  double expansion_count = 0;
  double found_count = 0;
  std::chrono::duration<double> total_time{};
  for ([[maybe_unused]] const auto iteration : state) {
    std::chrono::duration<double> elapsed{};
    for (const PlacedTunnel& tunnel : *scenario.tunnels) {
      if (scenario.is_at_head_end && std::exchange(head_end, tunnel.query.source) != tunnel.query.source) {
        finder.emplace(graph, graph.get_node(head_end).id).prepare_searches();
        if (scenario.is_cold) {
          evict_caches();
        }
      }
      PathQuery query = tunnel.query;
      query.credits = tunnel.credits;
      const std::uint64_t first_expansion = finder->get_expansion_count();
      const auto start = Clock::now();
      found_count += scenario.operation(*finder, view, query) ? 1 : 0;
      elapsed += Clock::now() - start;
      expansion_count += static_cast<double>(finder->get_expansion_count() - first_expansion);
    }
    state.SetIterationTime(elapsed.count());
    total_time += elapsed;
  }
  const double call_count =
      static_cast<double>(state.iterations()) * static_cast<double>(scenario.tunnels->size());
  state.counters["call_us"] = std::chrono::duration<double, std::micro>(total_time).count() / call_count;
  state.counters["expansions"] = expansion_count / call_count;
  state.counters["found"] = found_count / call_count;
}

bool find_path(PathFinder& finder, const BandwidthView& view, const PathQuery& query) {
  return finder.find_path(view, query).has_value();
}

Operation make_constrained_search(
    const std::function<ResolvedConstraints(const PathQuery&)>& make_constraints) {
  return [make_constraints](PathFinder& finder, const BandwidthView& view, PathQuery query) {
    const ResolvedConstraints constraints = make_constraints(query);
    query.constraints = &constraints;
    return find_path(finder, view, query);
  };
}

std::vector<Scenario> list_scenarios(const LoadedNetwork& network) {
  const Graph& graph = network.graph;
  const auto* affected = &network.affected_tunnels;
  const auto* sampled = &network.sampled_tunnels;
  const auto* oversized = &network.oversized_tunnels;
  const auto explain = [](PathFinder& finder, const BandwidthView& view, const PathQuery& query) {
    return !explain_failure(finder, view, query).blocking_links.empty();
  };
  const auto find_pair = [](PathFinder& finder, const BandwidthView& view, const PathQuery& query) {
    return find_diverse_pair(finder, view, query, query).has_value();
  };
  const auto find_widest = [](PathFinder& /*finder*/, const BandwidthView& view, const PathQuery& query) {
    return compute_widest_paths(view, query.source, query.priority, query.level)[query.destination] > 0;
  };
  const auto limit_delay_increase = [&graph](const PathQuery& query) {
    Duration delay{};
    for (const Credit& credit : query.credits) {
      delay += Duration(graph.get_edge(credit.edge).delay_us);
    }
    return ResolvedConstraints{.max_delay = delay + (delay / 10)};
  };
  const auto save_one_hop = [](const PathQuery& query) {
    return ResolvedConstraints{.max_hops = std::max<std::size_t>(query.credits.size(), 2) - 1};
  };
  const auto visit_arbitrary_router = [&graph](const PathQuery& query) {
    const Node& node = graph.get_node((query.source + query.destination + 1) % graph.get_nodes().size());
    return ResolvedConstraints{.explicit_hops = {{node.id, false}}};
  };
  return {{"restore", affected, find_path},
          {"restore_cold", affected, find_path, true, true},
          {"plan", affected, find_path, false},
          {"request", sampled, find_path},
          {"too_large", oversized, find_path},
          {"explain", oversized, explain},
          {"widest", sampled, find_widest},
          {"max_delay", affected, make_constrained_search(limit_delay_increase)},
          {"max_hops", sampled, make_constrained_search(save_one_hop)},
          {"loose_hop", sampled, make_constrained_search(visit_arbitrary_router)},
          {"diverse_pair", sampled, find_pair}};
}

}  // namespace
}  // namespace pomona

int main(int argc, char** argv) {
  benchmark::Initialize(&argc, argv);
  if (argc != 2) {
    fmt::print(stderr, "usage: path_benchmark WORKLOAD_DIRECTORY [--benchmark_...]\n");
    return 2;
  }
  const auto workload = pomona::read_workload(argv[1]);
  if (!workload) {
    fmt::print(stderr, "{}\n", workload.error());
    return 2;
  }
  const pomona::LoadedNetwork network(*workload);
  for (const pomona::Scenario& scenario : pomona::list_scenarios(network)) {
    benchmark::RegisterBenchmark(scenario.name.c_str(),
                                 [&network, scenario](benchmark::State& state) {
                                   pomona::run_scenario(state, network.graph, scenario);
                                 })
        ->UseManualTime()
        ->Iterations(3)
        ->Unit(benchmark::kMillisecond);
  }
  benchmark::RunSpecifiedBenchmarks();
}
