#include "prediction/setup_orders.h"

#include <algorithm>

#include "core/paths/path_finder.h"
#include "prediction/model_query.h"

namespace pomona {
namespace {

class BestPaths {
 public:
  explicit BestPaths(const NetworkModel& model) : model_(model) {}

  // The result is empty if no path has room.
  Path find_path(TunnelIndex index, std::span<const EdgeIndex> excluded_edges,
                 AdmissionLevel level = AdmissionLevel::kUnreservedOnly) {
    ModelQuery query(model_, index);
    query.get().level = level;
    query.get().excluded_edges = excluded_edges;
    return finder_.find_path(view_, query.get()).value_or(Path());
  }

 private:
  const NetworkModel& model_;
  BandwidthView view_{model_.get_graph()};
  PathFinder finder_{model_.get_graph(), RouterId{}};
};

std::tuple<std::uint64_t, bool, bool> get_path_cost(const Path& path) {
  return {path.metric, path.is_drained, path.is_congested};
}

}  // namespace

std::vector<SetupOrder> list_setup_orders(SetupOrder order) {
  if (order.size() > kMaxPermutedSetupCount) {
    return {order, {order.rbegin(), order.rend()}};
  }
  std::ranges::sort(order);
  std::vector<SetupOrder> orders{order};
  while (std::ranges::next_permutation(order).found) {
    orders.push_back(order);
  }
  return orders;
}

bool has_contention(NetworkModel outcome, std::span<const TunnelIndex> tunnels,
                    std::span<const EdgeIndex> failed_edges) {
  BestPaths paths(outcome);
  const auto list_path_costs = [&] {
    std::vector<std::tuple<std::uint64_t, bool, bool>> costs;
    for (const TunnelIndex index : tunnels) {
      costs.push_back(get_path_cost(paths.find_path(index, failed_edges)));
    }
    return costs;
  };
  const auto costs = list_path_costs();
  for (const TunnelIndex index : tunnels) {
    outcome.set_path(index, {});
  }
  return costs != list_path_costs();
}

bool has_equal_cost_paths(const NetworkModel& model, std::span<const TunnelIndex> tunnels,
                          std::span<const EdgeIndex> failed_edges) {
  BestPaths paths(model);
  return std::ranges::any_of(tunnels, [&](TunnelIndex index) {
    const Path best = paths.find_path(index, failed_edges, AdmissionLevel::kPreempt);
    return std::ranges::any_of(best.edges, [&](EdgeIndex edge) {
      std::vector<EdgeIndex> excluded_edges(failed_edges.begin(), failed_edges.end());
      excluded_edges.push_back(edge);
      return get_path_cost(paths.find_path(index, excluded_edges, AdmissionLevel::kPreempt)) ==
             get_path_cost(best);
    });
  });
}

}  // namespace pomona
