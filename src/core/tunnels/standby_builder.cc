#include "core/tunnels/standby_builder.h"

namespace pomona {
namespace {

constexpr Duration kMinBuildRetryInterval = std::chrono::seconds(1);
constexpr Duration kMinUndrainRetryInterval = std::chrono::milliseconds(100);
// No record announces that feedback has expired, so a build that fails soon after a change is repeated.
constexpr Duration kFeedbackExpiryTime = std::chrono::seconds(2);

}  // namespace

void StandbyBuilder::handle_graph_changes(const GraphChanges& changes) {
  if (changes.has_external_trigger()) {
    awaiting_bandwidth_.merge(std::exchange(awaiting_topology_, {}));
  }
  if (changes.has_external_trigger() || changes.has_bandwidth_increase) {
    last_change_time_ = get_now();
    if (!awaiting_bandwidth_.empty()) {
      // An undrain takes effect with the last router's record, and the attempt must precede its optional
      // moves.
      const Duration interval = changes.has_cleared_drain ? kMinUndrainRetryInterval : kMinBuildRetryInterval;
      retry_time_ = std::min(retry_time_, last_retry_time_ + interval);
    }
  }
}

void StandbyBuilder::review_standby(Tunnel& tunnel) {
  const Lsp* lsp = tunnel.find_standby();
  if (lsp == nullptr) {
    return;
  }
  const Duration hold_time = get_lease_timers(settings_.timers).hold_time;
  const auto* unconfirmed = std::get_if<standby_state::Unconfirmed>(&tunnel.standby->state);
  const TimePoint release_time =
      unconfirmed == nullptr ? kNever : signaling_.update_stall_start(lsp->id) + hold_time;
  if (!selector_.is_permitted(tunnel, *lsp) ||
      assess_diversity(ted_.get_graph(), tunnel.active->edges, lsp->edges) != Diversity::kNode) {
    lifecycle_.handle_standby_lost(
        tunnel,
        {ReasonCode::kDiversity, "after a reconfiguration it breaks a constraint, or is not diverse"});
  } else if (unconfirmed != nullptr && get_now() < release_time) {
    reviews_.deferred.emplace(release_time, tunnel.id);
  } else if (unconfirmed != nullptr && !context_.overload.is_admitted(WorkClass::kMove)) {
    reviews_.deferred.emplace(get_now() + hold_time, tunnel.id);
  } else if (unconfirmed != nullptr) {
    lifecycle_.handle_standby_lost(tunnel, make_unconfirmed_reason());
  }
}

TimePoint StandbyBuilder::get_build_time(const Tunnel& tunnel) const {
  if (!tunnel.lacks_standby() || !tunnel.is_up()) {
    return kNever;
  }
  // A retry has already waited for the hold-down.
  const TimePoint time = std::get<standby_state::Missing>(tunnel.standby->state).build_time;
  return time == kNever || time == TimePoint::min() ? time : hold_down_.get_standby_search_time(time);
}

bool StandbyBuilder::start_due_build(Tunnel& tunnel) {
  if (!tunnel.is_protected() || !tunnel.is_up()) {
    return false;
  }
  Standby& standby = *tunnel.standby;
  const auto* missing = std::get_if<standby_state::Missing>(&standby.state);
  if (const TimePoint time = get_build_time(tunnel); missing != nullptr && get_now() < time) {
    if (time != kNever) {
      reviews_.deferred.emplace(time, tunnel.id);
    }
    return false;
  }
  Route route = std::exchange(standby.suggested_route, {});
  if (missing == nullptr && (route.empty() || route == standby.find_lsp()->route)) {
    return false;
  }
  setups_.add_setup(
      tunnel, {.kind = SetupKind::kStandbyBuild, .suggested_route = std::move(route), .moves_standby = true});
  return true;
}

void StandbyBuilder::handle_build_failed(const Setup& build) {
  Tunnel& tunnel = *build.tunnel;
  auto* missing = std::get_if<standby_state::Missing>(&tunnel.standby->state);
  if (missing == nullptr) {
    return;
  }
  const bool is_first_failure = std::exchange(missing->build_time, kNever) != TimePoint::min();
  missing->reason = selector_.explain_missing_standby(build);
  if (!selector_.can_pair_ever_fit(tunnel)) {
    awaiting_topology_.insert(tunnel.id);
    return;
  }
  awaiting_bandwidth_.insert(tunnel.id);
  if (is_first_failure || build.trace.attempt_count > 0 ||
      get_now() < last_change_time_ + kFeedbackExpiryTime) {
    retry_time_ = std::min(retry_time_, get_now() + kFeedbackExpiryTime);
  }
}

void StandbyBuilder::run_due_work() {
  if (get_now() < get_next_deadline()) {
    return;
  }
  retry_time_ = kNever;
  reviews_.has_partner_change = false;
  last_retry_time_ = get_now();
  for (const TunnelId id : std::exchange(awaiting_bandwidth_, {})) {
    const Tunnel* tunnel = table_.find(id);
    auto* missing = tunnel != nullptr && tunnel->standby
                        ? std::get_if<standby_state::Missing>(&tunnel->standby->state)
                        : nullptr;
    if (missing != nullptr && missing->build_time == kNever) {
      missing->build_time = TimePoint::min();
      reviews_.due.insert(id);
    }
  }
}

// The tunnels that are down have the first claim on links that return.
TimePoint StandbyBuilder::get_next_deadline() const {
  return std::max(reviews_.has_partner_change
                      ? std::min(retry_time_, last_retry_time_ + kMinBuildRetryInterval)
                      : retry_time_,
                  hold_down_.get_move_time(SetupKind::kDrainMove));
}

}  // namespace pomona
