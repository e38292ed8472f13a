#include "prediction/random_schedule.h"

#include <algorithm>
#include <cmath>

namespace pomona {
namespace {

// Further changes of a tunnel cause no events, so every run ends.
constexpr int kMaxPathChangeCount = 32;
// Further retries of a tunnel wait ever longer, so their number grows only with the logarithm of a run's
// length.
constexpr int kMaxPromptRetryCount = 8;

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

double RandomSchedule::draw_delay(double max_delay) {
  return head_ends_.get_random_run_count() == 0 ? 0 : max_delay * head_ends_.draw_fraction();
}

void RandomSchedule::schedule_retry(TunnelIndex index) {
  const int doubling_count = std::clamp(++retry_counts_[index] - kMaxPromptRetryCount, 0, 10);
  events_.emplace(time_ + draw_delay(std::ldexp(max_retry_delay_, doubling_count)), ScheduledEvent{index});
}

void RandomSchedule::schedule_review(TunnelIndex index, double delay) {
  events_.emplace(time_ + delay + draw_delay(1), ScheduledEvent{index});
}

void RandomSchedule::run_until_stable(const Review& review) {
  for (const TunnelIndex index : head_ends_.list_down_tunnels()) {
    schedule_review(index);
  }
  for (const TunnelIndex index : head_ends_.get_draining_tunnels()) {
    schedule_review(index, /*delay=*/model_.get_tunnels()[index].view->spec.priority);
  }
  change_counts_.clear();
  retry_counts_.clear();
  run_events([&](TunnelIndex index) { return handle_tunnel(index, review); });
  blocked_tunnels_.clear();
}

void RandomSchedule::run_events(const Review& handler, const std::function<bool()>& is_done) {
  while (!events_.empty() && !(is_done && is_done())) {
    const auto event = events_.extract(events_.begin());
    const auto [index, is_release] = event.mapped();
    time_ = event.key();
    // A tunnel's own reservations never block its setup.
    bool has_release = release_former_path(index);
    if (!is_release && !handler(index)) {
      blocked_tunnels_.insert(index);
    }
    std::set<TunnelIndex> due_tunnels;
    for (const HeadEndModel::PathChange& change : head_ends_.take_path_changes()) {
      if (++change_counts_[change.index] <= kMaxPathChangeCount) {
        has_release |= !change.old_edges.empty();
        delay_release(change);
        due_tunnels.insert(change.index);
      }
    }
    if (has_release) {
      due_tunnels.merge(std::exchange(blocked_tunnels_, {}));
    }
    std::ranges::for_each(due_tunnels, std::bind_front(&RandomSchedule::schedule_retry, this));
  }
}

void RandomSchedule::cancel_events() {
  events_.clear();
  while (!unreleased_reservations_.empty()) {
    release_former_path(unreleased_reservations_.begin()->first);
  }
}

bool RandomSchedule::handle_tunnel(TunnelIndex index, const Review& review) {
  if (model_.get_tunnels()[index].edges.empty()) {
    return !model_.get_tunnels()[index].is_saved || head_ends_.restore_tunnel(index);
  }
  const bool is_settled = review(index);
  if (head_ends_.is_on_drain(index) && head_ends_.move_tunnel(index, SetupKind::kDrainMove)) {
    return true;
  }
  return model_.get_tunnels()[index].lacks_standby() ? head_ends_.build_standby(index)
                                                     : is_settled && !head_ends_.is_on_drain(index);
}

void RandomSchedule::delay_release(const HeadEndModel::PathChange& change) {
  const ModelTunnel& tunnel = model_.get_tunnels()[change.index];
  for (const EdgeIndex edge : change.old_edges) {
    const Mbps released_mbps =
        change.old_bandwidth_mbps - (tunnel.holds(edge) ? tunnel.view->spec.bandwidth_mbps : 0);
    // What a preemptor or a partner has taken was released before.
    if (released_mbps > 0 && model_.get_graph().get_edge(edge).free_mbps >= released_mbps) {
      model_.add_reservation(edge, 0, released_mbps);
      unreleased_reservations_[change.index].emplace_back(edge, released_mbps);
    }
  }
  if (!change.old_edges.empty()) {
    events_.emplace(time_ + draw_delay(max_release_delay_), ScheduledEvent{change.index, true});
  }
}

bool RandomSchedule::release_former_path(TunnelIndex index) {
  const auto reservations = unreleased_reservations_.extract(index);
  if (reservations) {
    for (const auto& [edge, bandwidth_mbps] : reservations.mapped()) {
      model_.add_reservation(edge, 0, -bandwidth_mbps);
    }
  }
  return !reservations.empty();
}

}  // namespace pomona
