#include "core/congestion/congestion_relief.h"

#include <algorithm>

#include "core/model/congestion_threshold.h"

namespace pomona {
namespace {

// The time between the rounds of a link that stays congested. With the lag of a head-end's TED and the
// duration of a round, a tunnel moves within 30 s after another path has become free.
constexpr Duration kRetryInterval = std::chrono::seconds(20);
// After the last reservation change that may allow a move. Longer than the lag of a head-end's TED, and short
// enough for the moves to end within the 10 s of promise P4.
constexpr Duration kEarlyRetryDelay = std::chrono::seconds(2);
// A tunnel may decline from a stale database. After this time, that shows what was released before the
// trigger.
constexpr Duration kRoundRepeatDelay = std::chrono::milliseconds(1500);
// However many links return.
constexpr Duration kMaxRoundPostponement = std::chrono::seconds(3);

bool is_held(const LinkLedger& link, TunnelId tunnel, TimePoint trigger_time) {
  const std::optional<MoveRecord> move = link.get_last_move(tunnel);
  // A move after the trigger served another link, and may have kept this one without knowing its load.
  return move && move->time < trigger_time && trigger_time < move->time + kMoveHoldTime &&
         is_within_noise(link.get_load_mbps(), move->load_mbps);
}

}  // namespace

void CongestionRelief::handle_load_changed(LinkId link) {
  update_excess(link);
  const LinkLedger& link_ledger = ledger_.get_link(link);
  Mbps& level_mbps = load_levels_mbps_[link];
  const bool is_noise = is_within_noise(link_ledger.get_load_mbps(), level_mbps);
  if (!is_noise) {
    level_mbps = link_ledger.get_load_mbps();
  }
  start_round(link_ledger, is_noise ? Trigger::kNoise : Trigger::kLoadStep);
}

void CongestionRelief::restart_rounds(bool has_link_returned) {
  const auto is_removed = [&](const auto& entry) { return ledger_.find_link(entry.first) == nullptr; };
  std::erase_if(links_, is_removed);
  std::erase_if(congested_links_, is_removed);
  std::erase_if(load_levels_mbps_, is_removed);
  for (const LinkLedger& link : ledger_.get_links()) {
    start_round(link, has_link_returned ? Trigger::kReturnedLink : Trigger::kExternalEvent);
  }
}

void CongestionRelief::handle_load_expired(LinkId link) {
  load_levels_mbps_.erase(link);
  update_excess(link);
}

void CongestionRelief::handle_link_changed(LinkId link) {
  const auto congested = congested_links_.find(link);
  const Mbps old_excess_mbps = congested == congested_links_.end() ? 0 : congested->second.excess_mbps;
  update_excess(link);
  if (ledger_.get_link(link).get_excess_mbps() > old_excess_mbps) {
    congested_links_.at(link).early_retry_time = context_.now.monotonic + kEarlyRetryDelay;
  }
}

void CongestionRelief::handle_bandwidth_increase() {
  for (auto& [link, congested] : congested_links_) {
    congested.early_retry_time = context_.now.monotonic + kEarlyRetryDelay;
  }
}

void CongestionRelief::update_excess(LinkId link) {
  if (const auto state = links_.find(link); state != links_.end()) {
    state->second.needs_update = true;
  }
  const LinkLedger& link_ledger = ledger_.get_link(link);
  const Mbps excess_mbps = link_ledger.get_excess_mbps();
  const auto congested = congested_links_.find(link);
  if (excess_mbps == (congested == congested_links_.end() ? 0 : congested->second.excess_mbps)) {
    return;
  }
  if (excess_mbps == 0) {
    congested_links_.erase(congested);
  } else if (congested == congested_links_.end()) {
    congested_links_.emplace(link, CongestedLink{excess_mbps, context_.now.monotonic + kRetryInterval});
  } else {
    congested->second.excess_mbps = excess_mbps;
  }
  context_.output.events.emplace_back(CongestionEvent{link_ledger.get_name(), excess_mbps});
}

void CongestionRelief::handle_decline(LinkId link, TunnelId tunnel) {
  if (const auto state = links_.find(link); state != links_.end()) {
    state->second.round.handle_decline(tunnel, context_.now.monotonic);
    state->second.needs_update = true;
  }
}

void CongestionRelief::run_timers(std::vector<LinkMoveRequest>& requests) {
  for (auto& [link, congested] : congested_links_) {
    const bool is_early_retry_due = congested.early_retry_time <= context_.now.monotonic;
    if (is_early_retry_due) {
      congested.early_retry_time = kNever;
    }
    if (is_early_retry_due || congested.retry_time <= context_.now.monotonic) {
      const auto state = links_.find(link);
      const bool was_idle = state == links_.end() || get_round_deadline(state->second) == kNever;
      schedule_retry(link);
      start_round(ledger_.get_link(link), Trigger::kRetry);
      if (const auto started = links_.find(link);
          started != links_.end() && was_idle && !is_early_retry_due) {
        started->second.pending_from = context_.now.monotonic + kMoveTimeout;
      }
    }
  }
  for (auto& [link, state] : links_) {
    if (std::exchange(state.needs_update, false) || state.get_next_timer() <= context_.now.monotonic) {
      advance_round(ledger_.get_link(link), state, requests);
    }
  }
}

TimePoint CongestionRelief::get_next_deadline() const {
  TimePoint deadline = kNever;
  for (const auto& [link, state] : links_) {
    deadline = std::min(deadline, get_round_deadline(state));
  }
  for (const auto& [link, congested] : congested_links_) {
    deadline = std::min({deadline, congested.retry_time, congested.early_retry_time});
  }
  return deadline;
}

TimePoint CongestionRelief::get_round_deadline(const LinkState& state) const {
  const bool has_work = state.needs_update && (state.is_active || state.round.has_open_requests());
  return has_work ? context_.now.monotonic : state.get_next_timer();
}

bool CongestionRelief::has_open_requests() const {
  return std::ranges::any_of(links_, [this](const auto& entry) {
    return get_round_deadline(entry.second) != kNever && entry.second.pending_from <= context_.now.monotonic;
  });
}

ReliefState CongestionRelief::export_state(LinkId link) const {
  ReliefState exported{load_levels_mbps_.contains(link) ? load_levels_mbps_.at(link) : 0};
  if (const auto congested = congested_links_.find(link); congested != congested_links_.end()) {
    const auto state = links_.find(link);
    exported.retry_time = std::min({congested->second.retry_time, congested->second.early_retry_time,
                                    state == links_.end() ? kNever : get_round_deadline(state->second)});
  }
  return exported;
}

void CongestionRelief::import_state(LinkId link, const ReliefState& state) {
  links_.erase(link);  // The links that the imported graph has gained are no trigger.
  load_levels_mbps_[link] = state.load_level_mbps;
  update_excess(link);
  if (const auto congested = congested_links_.find(link); congested != congested_links_.end()) {
    congested->second.retry_time = std::min(congested->second.retry_time, state.retry_time);
  }
}

void CongestionRelief::schedule_retry(LinkId link) {
  if (const auto congested = congested_links_.find(link); congested != congested_links_.end()) {
    congested->second.retry_time = context_.now.monotonic + kRetryInterval;
  }
}

void CongestionRelief::start_round(const LinkLedger& link, Trigger trigger) {
  if (link.get_excess_mbps() == 0) {
    return;
  }
  const TimePoint now = context_.now.monotonic;
  const auto [entry, is_new] = links_.try_emplace(link.get_id(), LinkState{.round = MoveRound(now)});
  LinkState& state = entry->second;
  state.pending_from = TimePoint::min();
  if (trigger == Trigger::kReturnedLink) {
    state.round.restart(now, /*retries_declined=*/false);
    state.cause = MoveCause::kCongestion;
    if (!std::exchange(state.is_postponed, true)) {
      state.postponement_end = now + kMaxRoundPostponement;
    }
    state.repeat_time = std::min(now + kRoundRepeatDelay, state.postponement_end);
    schedule_retry(link.get_id());
    return;
  }
  const bool retries_declined = is_new || trigger == Trigger::kExternalEvent || trigger == Trigger::kRetry ||
                                !is_within_noise(link.get_load_mbps(), state.retry_load_mbps);
  if (retries_declined) {
    schedule_retry(link.get_id());
    state.retry_load_mbps = link.get_load_mbps();
  }
  // A noise sample or a retry does not restrict a round that another trigger has started.
  const bool is_load_steady = trigger == Trigger::kNoise || trigger == Trigger::kRetry;
  const bool is_noise = is_load_steady && (!state.is_active || state.cause == MoveCause::kLoadNoise);
  state.cause = is_noise ? MoveCause::kLoadNoise : MoveCause::kCongestion;
  state.round.restart(now, retries_declined);
  if (!is_load_steady || (is_new && trigger == Trigger::kNoise)) {
    state.repeat_time = now + kRoundRepeatDelay;
  }
  state.is_active = true;
  state.needs_update = true;
}

void CongestionRelief::advance_round(const LinkLedger& link, LinkState& state,
                                     std::vector<LinkMoveRequest>& requests) const {
  const TimePoint now = context_.now.monotonic;
  const TimePoint trigger_time = state.round.get_start_time();
  state.round.update_requests(link, now);
  if (state.repeat_time <= now) {
    state.is_postponed = false;
    state.repeat_time = kNever;
    state.round.restart(trigger_time, /*retries_declined=*/true);
    state.is_active = true;
  }
  if (state.is_active &&
      (now < trigger_time + kMaxRoundDuration || now <= state.round.get_answer_time() + kMoveTimeout)) {
    const auto is_eligible = [&](TunnelId tunnel) { return !is_held(link, tunnel, trigger_time); };
    for (const TunnelId tunnel :
         state.round.select_requests(link, link.get_excess_mbps(), now, is_eligible)) {
      requests.push_back({.link = link.get_id(), .tunnel = tunnel, .cause = state.cause});
    }
  }
  state.is_active = state.is_active && state.round.has_open_requests();
  if (link.get_excess_mbps() == 0 ||
      (!state.is_active && !state.is_postponed && !state.round.has_declined_tunnels())) {
    state.is_postponed = false;
    state.repeat_time = kNever;
  }
}

}  // namespace pomona
