#include "prediction/random_schedule.h"

#include <algorithm>
#include <cmath>

namespace pomona {
namespace {

// Further changes of a tunnel cause no events, so every run ends.
constexpr int kMaxPathChangeCount = 32;

// From far less than the spread of the reviews to several times as much.
double draw_max_delay(HeadEndModel& head_ends) {
  return 0.05 + (4 * std::pow(head_ends.draw_fraction(), 3));
}

}  // namespace

RandomSchedule::RandomSchedule(HeadEndModel& head_ends)
    : head_ends_(head_ends),
      model_(head_ends.get_model()),
      max_release_delay_(draw_max_delay(head_ends)),
      max_retry_delay_(draw_max_delay(head_ends)) {}

void RandomSchedule::schedule_review(TunnelIndex index, double delay) {
  events_.emplace(time_ + delay + head_ends_.draw_fraction(), ScheduledEvent{index});
}

void RandomSchedule::run_until_stable(const Review& review) {
  for (const TunnelIndex index : head_ends_.list_down_tunnels()) {
    schedule_review(index);
  }
  for (const TunnelIndex index : head_ends_.get_draining_tunnels()) {
    schedule_review(index, /*delay=*/model_.get_tunnels()[index].view->spec.priority);
  }
  std::set<TunnelIndex> blocked;
  std::map<TunnelIndex, int> change_counts;
  while (!events_.empty()) {
    const auto event = events_.extract(events_.begin());
    const auto [index, is_release] = event.mapped();
    time_ = event.key();
    // A tunnel's own reservations never block its setup.
    bool has_change = release_former_path(index);
    if (!is_release && !handle_tunnel(index, review)) {
      blocked.insert(index);
    }
    for (const HeadEndModel::PathChange& change : head_ends_.take_path_changes()) {
      if (++change_counts[change.index] <= kMaxPathChangeCount) {
        has_change = true;
        delay_release(change);
        blocked.insert(change.index);
      }
    }
    if (has_change) {
      for (const TunnelIndex other : std::exchange(blocked, {})) {
        events_.emplace(time_ + (max_retry_delay_ * head_ends_.draw_fraction()), ScheduledEvent{other});
      }
    }
  }
}

bool RandomSchedule::handle_tunnel(TunnelIndex index, const Review& review) {
  if (model_.get_tunnels()[index].edges.empty()) {
    return head_ends_.restore_tunnel(index);
  }
  const bool is_settled = review(index);
  return head_ends_.is_on_drain(index) ? head_ends_.move_tunnel(index, SetupKind::kDrainMove) : is_settled;
}

void RandomSchedule::delay_release(const HeadEndModel::PathChange& change) {
  const ModelTunnel& tunnel = model_.get_tunnels()[change.index];
  const Mbps bandwidth_mbps = tunnel.view->spec.bandwidth_mbps;
  for (const EdgeIndex edge : change.old_edges) {
    // What a preemptor or a partner has taken was released before.
    if (std::ranges::count(tunnel.edges, edge) == 0 &&
        model_.get_graph().get_edge(edge).free_mbps >= bandwidth_mbps) {
      model_.add_reservation(edge, 0, bandwidth_mbps);
      unreleased_edges_[change.index].push_back(edge);
    }
  }
  events_.emplace(time_ + (max_release_delay_ * head_ends_.draw_fraction()),
                  ScheduledEvent{change.index, true});
}

bool RandomSchedule::release_former_path(TunnelIndex index) {
  const auto edges = unreleased_edges_.extract(index);
  if (edges) {
    for (const EdgeIndex edge : edges.mapped()) {
      model_.add_reservation(edge, 0, -model_.get_tunnels()[index].view->spec.bandwidth_mbps);
    }
  }
  return !edges.empty();
}

}  // namespace pomona
