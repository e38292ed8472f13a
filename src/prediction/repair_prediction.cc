#include "prediction/repair_prediction.h"

#include <ranges>

#include "prediction/random_schedule.h"

namespace pomona {
namespace {

// A search for the capacity predicts a hundred sales.
constexpr std::uint64_t kMaxRepairEffort = kMaxPredictionEffort / 10;

ReportedNetwork repair_links(ReportedNetwork state) {
  state.drains.clear();
  for (LinkView& link : state.links | std::views::values | std::views::join) {
    link.is_up = true;
    link.is_drained = false;
  }
  return state;
}

// Whether the tunnel would get what it lacks if the `watched` tunnels reserved nothing.
bool is_blocked_by(HeadEndModel& head_ends, TunnelIndex index, std::span<const TunnelIndex> watched) {
  const NetworkModel& model = head_ends.get_model();
  ModelQuery query(model, index);
  for (const TunnelIndex other : watched) {
    ModelTunnel holder = model.get_tunnels()[other];
    holder.edges = holder.list_held_edges();
    query.add_partner_credits(holder);
  }
  return model.get_tunnels()[index].edges.empty()
             ? head_ends.get_finder().find_path(head_ends.get_view(), query.get()).has_value()
             : find_protected_pair(head_ends.get_finder(), head_ends.get_view(), query.get()).has_value();
}

}  // namespace

RepairPredictor::RepairPredictor(ReportedNetwork state, std::span<const TunnelView> unsaved_views)
    : state_(repair_links(std::move(state))), model_(state_, unsaved_views) {}

bool RepairPredictor::awaits_repair(const ReportedNetwork& state) {
  const auto lacks_path = [](const TunnelView& tunnel) {
    return tunnel.path.empty() ||
           (tunnel.spec.protection == Protection::kStandby && tunnel.standby_path.empty());
  };
  return std::ranges::any_of(state.tunnels, lacks_path) &&
         (!state.drains.empty() ||
          std::ranges::any_of(state.links | std::views::values | std::views::join,
                              [](const LinkView& link) { return !link.is_up || link.is_drained; }));
}

FailurePrediction RepairPredictor::predict_repair(const PredictionOptions& options) const {
  NetworkModel initial = model_;
  for (const TunnelAssignment& assignment : options.assignments) {
    initial.set_path(assignment.index, {});
    initial.replace_request(assignment.index, *assignment.view, assignment.is_saved);
    initial.set_path(assignment.index, assignment.edges, assignment.standby_edges);
  }
  std::set<TunnelIndex> unprotected_tunnels;
  for (TunnelIndex index = 0; index < initial.get_tunnels().size(); ++index) {
    if (initial.get_tunnels()[index].lacks_standby()) {
      unprotected_tunnels.insert(index);
    }
  }
  HeadEndModel head_ends(initial);
  const NetworkModel& model = head_ends.get_model();
  FailurePrediction prediction{.is_edge_used = std::vector<bool>(model.get_graph().get_edges().size(), true)};
  do {
    RandomSchedule schedule(head_ends);
    for (const TunnelIndex index : unprotected_tunnels) {
      schedule.schedule_review(index, /*delay=*/prediction.run_count % 2 == 0 ? 1 : 0);
    }
    schedule.run_until_stable([](TunnelIndex /*index*/) { return true; });
    std::vector<TunnelIndex> lost_tunnels = head_ends.list_down_tunnels();
    std::set<TunnelIndex> candidates = head_ends.get_changed_tunnels();
    candidates.insert(unprotected_tunnels.begin(), unprotected_tunnels.end());
    std::ranges::copy_if(candidates, std::back_inserter(lost_tunnels),
                         [&](TunnelIndex index) { return model.get_tunnels()[index].lacks_standby(); });
    for (const TunnelIndex index : lost_tunnels) {
      ++prediction.at_risk[index];
      if (!options.watched_tunnels.empty() && !prediction.blocked_by_watched.contains(index) &&
          is_blocked_by(head_ends, index, options.watched_tunnels)) {
        prediction.blocked_by_watched.insert(index);
      }
    }
    if (prediction.run_count++ == 0) {
      prediction.down = std::move(lost_tunnels);
    }
  } while (head_ends.start_random_run({kMaxRepairEffort, kMaxRepairEffort}));
  prediction.has_few_runs = head_ends.has_few_runs();
  return prediction;
}

}  // namespace pomona
