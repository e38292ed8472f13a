#include "prediction/link_demand.h"

#include <mutex>

namespace pomona {
namespace {

// Returns those of `indexes` that have no route at any bandwidth.
std::vector<TunnelIndex> overbook_links(HeadEndModel& head_ends, std::span<const TunnelIndex> indexes,
                                        bool needs_standbys) {
  if (indexes.empty()) {
    return {};
  }
  // A search minimizes the edges on which it preempts, and here every edge has enough to preempt.
  BandwidthView view = head_ends.get_view();
  for (EdgeIndex edge = 0; edge < view.get_graph().get_edges().size(); ++edge) {
    view.add_preemptible(edge, 2 * kMaxMbps);
  }
  std::vector<TunnelIndex> routeless_tunnels;
  for (const TunnelIndex index : indexes) {
    ModelQuery query(head_ends.get_model(), index);
    query.get().level = AdmissionLevel::kPreempt;
    const ModelTunnel& tunnel = head_ends.get_model().get_tunnels()[index];
    PathFinder& finder = head_ends.get_finder();
    if (const std::optional<ProtectedPair> pair = needs_standbys && tunnel.is_protected()
                                                      ? find_protected_pair(finder, view, query.get())
                                                      : std::nullopt) {
      head_ends.set_path(index, pair->active.edges, pair->standby.edges);
    } else if (const std::optional<Path> path = finder.find_path(view, query.get())) {
      head_ends.set_path(index, path->edges);
    } else {
      routeless_tunnels.push_back(index);
    }
  }
  return routeless_tunnels;
}

}  // namespace

LinkDemands predict_link_demands(const NetworkModel& model, std::span<const Failure> failures,
                                 const ProgressHandler& report_progress) {
  HeadEndModel normal(model);
  NetworkModel& upgraded = normal.get_model();
  std::vector<TunnelIndex> incomplete_tunnels = normal.list_down_tunnels();
  for (TunnelIndex index = 0; index < model.get_tunnels().size(); ++index) {
    if (model.get_tunnels()[index].lacks_standby()) {
      incomplete_tunnels.push_back(index);
    }
  }
  for (const TunnelIndex index : overbook_links(normal, incomplete_tunnels, /*needs_standbys=*/true)) {
    normal.replace_request(index, *model.get_tunnels()[index].view, /*is_saved=*/false);
  }
  LinkDemands demands{.routeless_tunnels = std::vector<std::vector<TunnelIndex>>(failures.size())};
  std::vector<Mbps> upgrades_mbps;
  for (EdgeIndex edge = 0; edge < model.get_graph().get_edges().size(); ++edge) {
    demands.edges.push_back({upgraded.get_reserved_mbps(edge), upgraded.get_reserved_mbps(edge)});
    upgrades_mbps.push_back(std::max(0, -upgraded.get_graph().get_edge(edge).free_mbps));
    upgraded.add_reservation(edge, 0, -upgrades_mbps.back());
  }
  std::mutex demands_mutex;
  PredictorPool(upgraded, report_progress)
      .run_tasks(failures.size(), [&](CutPredictor& predictor, std::size_t failure_index) {
        const auto record_demands = [&](HeadEndModel& head_ends, const FailurePrediction& prediction) {
          demands.routeless_tunnels[failure_index] =
              overbook_links(head_ends, prediction.down, /*needs_standbys=*/false);
          const std::scoped_lock lock(demands_mutex);
          for (EdgeIndex edge = 0; edge < demands.edges.size(); ++edge) {
            EdgeDemand& demand = demands.edges[edge];
            const Mbps demand_mbps = head_ends.get_model().get_reserved_mbps(edge) + upgrades_mbps[edge];
            if (demand_mbps > demand.worst_mbps ||
                (demand_mbps == demand.worst_mbps && failure_index < demand.worst_failure_index)) {
              demand.worst_mbps = demand_mbps;
              demand.worst_failure_index = failure_index;
            }
          }
        };
        predictor.predict_failure(failures[failure_index],
                                  {.depth = PredictionDepth::kNominal, .inspect_outcome = record_demands});
      });
  return demands;
}

}  // namespace pomona
