#include "prediction/link_demand.h"

#include <mutex>

namespace pomona {
namespace {

// Returns those of `indexes` that have no route at any bandwidth.
std::vector<TunnelIndex> overbook_links(HeadEndModel& head_ends, std::span<const TunnelIndex> indexes) {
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
    if (const std::optional<Path> path = head_ends.get_finder().find_path(view, query.get())) {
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
  for (const TunnelIndex index : overbook_links(normal, normal.list_down_tunnels())) {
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
          demands.routeless_tunnels[failure_index] = overbook_links(head_ends, prediction.down);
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
                                  {.is_nominal_only = true, .inspect_outcome = record_demands});
      });
  return demands;
}

}  // namespace pomona
