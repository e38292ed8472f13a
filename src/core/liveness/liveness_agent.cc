#include "core/liveness/liveness_agent.h"

#include <algorithm>

namespace pomona {
namespace {

using std::chrono::milliseconds;

// These two bound the rate of keepalives. Without the second, overdue evidence makes the threads of a
// saturated machine take its cores, which keeps the evidence overdue. See journal/liveness-thread.md.
constexpr Duration kMinPassInterval = kMinHopAllowance - 2 * kAgeMargin;
constexpr Duration kSaturatedScanInterval = milliseconds(40);
// A loop that is this late shows a saturated machine, which then counts as such for kSaturationMemoryTime.
constexpr Duration kSaturatedLoopLag = milliseconds(20);
constexpr Duration kSaturationMemoryTime = std::chrono::seconds(1);
// Between two looks there for evidence that is overdue by more than kMaxCatchUpTime. Most of it is that of
// broken LSPs, whose repairs need the cores. Any other must gain time at each hop.
constexpr Duration kSaturatedRetryInterval = milliseconds(100);
constexpr Duration kMaxCatchUpTime = kEvidenceSlack + kMaxWakeupDelay;
constexpr Duration kToleratedThreadLag = milliseconds(2);
constexpr int kMaxGracePerThreadLag = 1000;
constexpr Duration kLeaseSlack = Timers{}.hold_time - Timers{}.keepalive_interval;
// A loop this late for its report of expired evidence is urgent.
constexpr Duration kUrgentReportLag = milliseconds(10);
// Evidence that is this old when its link falls silent lasts until the lease has expired and the repair has
// reached the head-end. See journal/bugs/repaired_tunnel_has_down_event_after_silent_cut.md.
constexpr Duration kMaxRepairableAge = kMaxEvidenceAge - Timers{}.hold_time - kMaxWakeupDelay;
constexpr Duration kMinAgeLimit = kTargetEvidenceAge - kPathAgeBudget;
constexpr Duration kMaxTransitAgeLimit = kTargetEvidenceAge - kMaxHopAllowance;

// Lowers the age limits of a whole path in proportion, so that none exceeds kMaxRepairableAge. A path that
// cannot meet them passes each newer age on at once.
Duration compute_repair_lead(const Listing& listing) {
  constexpr double kLeadRatio =
      1.0 * (kMaxTransitAgeLimit - kMaxRepairableAge) / (kMaxTransitAgeLimit - kMinAgeLimit);
  return duration_cast<Duration>(kLeadRatio * std::max(listing.limit.age - kMinAgeLimit, Duration{}));
}

}  // namespace

void LivenessAgent::handle_datagram(LivenessSessionId session, std::string_view bytes,
                                    TimePoint arrival_time) {
  if (find_peer(session) == nullptr) {
    apply_commands();
  }
  if (LivenessPeer* peer = find_peer(session);
      peer != nullptr && scratch_.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))) {
    peer->handle_datagram(scratch_, arrival_time);
  }
}

TimePoint LivenessAgent::update_deadline() {
  // A wake-up before `earliest_scan_time_` would gain nothing.
  channel_.set_wakeup_time(due_time_ <= earliest_scan_time_ ? TimePoint::min() : due_time_);
  apply_commands();
  return get_deadline();
}

TimePoint LivenessAgent::get_deadline() const {
  return std::max(std::min(lease_time_, std::max(due_time_, earliest_scan_time_)), earliest_pass_time_);
}

void LivenessAgent::apply_commands() {
  while (const liveness_command::Variant* command = channel_.pop_command()) {
    std::visit([this](const auto& content) { apply_command(content); }, *command);
  }
}

void LivenessAgent::apply_command(const liveness_command::OpenSession& command) {
  peer_ids_.push_back(command.session->id);
  peers_.emplace_back(*command.session);
  tick_time_ = std::min(tick_time_, command.session->start_time);
  due_time_ = std::min(due_time_, tick_time_);
}

void LivenessAgent::apply_command(const liveness_command::CloseSession& command) {
  const std::ptrdiff_t index = find_peer(command.id) - peers_.data();
  LivenessSession& session = peers_[index].get_session();
  peers_.erase(peers_.begin() + index);
  peer_ids_.erase(peer_ids_.begin() + index);
  listings_.remove_source(command.id);
  session.evidence.clear_evidence();
  session.is_released = true;
}

void LivenessAgent::apply_command(const Listing& listing) {
  ListingEntry entry{listing};
  if (const ListingEntry* old_entry = listings_.find_entry(listing.label)) {
    if (LivenessPeer* peer = find_peer(old_entry->in_session)) {
      peer->count_listing(/*is_added=*/false);
    }
    if (old_entry->in_session == listing.in_session && old_entry->tag == listing.tag &&
        listing.in_session != LivenessSessionId{}) {
      entry.listed_evidence = std::max(entry.listed_evidence, old_entry->listed_evidence);
    }
  }
  if (LivenessPeer* peer = find_peer(listing.in_session)) {
    peer->count_listing(/*is_added=*/true);
  }
  if (const LivenessPeer* peer = find_peer(listing.source.session)) {
    entry.evidence_word =
        &peer->get_session().evidence.get_or_add_word(listing.source.label, listing.source.tag);
  }
  listings_.set_entry(entry);
  due_time_ = std::min(due_time_, entry.get_due_time());
}

void LivenessAgent::apply_command(const liveness_command::RemoveListing& command) {
  if (const ListingEntry* entry = listings_.find_entry(command.label)) {
    if (LivenessPeer* peer = find_peer(entry->in_session)) {
      peer->count_listing(/*is_added=*/false);
    }
    listings_.remove_entry(command.label);
  }
}

LivenessPeer* LivenessAgent::find_peer(LivenessSessionId id) {
  const auto match = std::ranges::lower_bound(peer_ids_, id);
  return match == peer_ids_.end() || *match != id ? nullptr : &peers_[match - peer_ids_.begin()];
}

LivenessOutput LivenessAgent::run_pass(TimePoint now, const LoopState& loop) {
  // After the reads. No evidence is then newer than the listing for which it is sent.
  apply_commands();
  const RouterLag lag = measure_lag(now, loop);
  if (loop.due_time < now - kSaturatedLoopLag) {
    saturated_until_ = now + kSaturationMemoryTime;
  }
  earliest_pass_time_ = now + kMinPassInterval;
  // A tick that is due soon shares this wake-up.
  const bool is_tick = now >= earliest_scan_time_ && tick_time_ <= now + kEarlyTickInterval;
  const bool is_scan = is_tick || now >= std::max(due_time_, earliest_scan_time_);
  if (is_tick) {
    schedule_tick(now);
  }
  if (is_scan) {
    earliest_scan_time_ = now + (now < saturated_until_ ? kSaturatedScanInterval : kMinPassInterval);
    due_time_ = tick_time_;
  }

  LivenessOutput output;
  const bool is_loop_alive = loop.hung_since > now - kMaxHangTime;
  lease_time_ = kNever;
  for (LivenessPeer& peer : peers_) {
    output.wakes_loop |= peer.update_state(now, std::min(planned_time_, now), lag);
    if (peer.take_heartbeat(now, is_tick) && is_loop_alive) {
      peer.begin_keepalive(now, /*has_ages=*/is_tick);
    }
    lease_time_ = std::min(lease_time_, peer.get_lease_deadline());
  }
  for (ListingGroup& group : listings_.get_groups()) {
    if (!continue_list(group, now, loop.hung_since) && is_scan) {
      run_group(group, now, is_tick && is_loop_alive, loop.hung_since, output);
    }
    lease_time_ = std::min(lease_time_, group.unlisted_count > 0 ? group.part_time : kNever);
  }
  for (LivenessPeer& peer : peers_) {
    peer.finish_keepalive(now, scratch_, output.datagrams);
  }
  if (const TimePoint deadline = channel_.get_report_deadline(); deadline != kNever) {
    output.is_loop_urgent = deadline + kUrgentReportLag <= now;
    due_time_ = std::min(due_time_,
                         output.is_loop_urgent ? now + kSaturatedScanInterval : deadline + kUrgentReportLag);
  }
  channel_.set_pass_time(now);
  output.wakes_loop = output.wakes_loop && channel_.post_notification();
  planned_time_ = get_deadline();
  return output;
}

RouterLag LivenessAgent::measure_lag(TimePoint now, const LoopState& loop) {
  const TimePoint due_time = std::min(planned_time_, now);
  // One stall counts only for the peak, whose grace is far smaller.
  const Duration lag = std::min(now - due_time, kMaxEvidenceAge);
  average_lag_ += (std::min(lag, std::exchange(last_lag_, lag)) - average_lag_) / 8;
  peak_lag_.record_wakeup(due_time, now);
  return {.silence_grace = peak_lag_.get_grace(),
          .max_lease_grace = std::max({kMaxGracePerThreadLag * (average_lag_ - kToleratedThreadLag),
                                       peak_lag_.get_grace() - kLeaseSlack, Duration{}}),
          .is_loop_late = loop.due_time < now - Timers{}.keepalive_interval / 2};
}

void LivenessAgent::schedule_tick(TimePoint now) {
  tick_time_ = kNever;
  for (const LivenessPeer& peer : peers_) {
    tick_time_ = std::min(tick_time_, now + std::max(peer.get_session().keepalive_interval.load(),
                                                     Timers{}.keepalive_interval));
  }
}

bool LivenessAgent::continue_list(ListingGroup& group, TimePoint now, TimePoint max_evidence) {
  LivenessPeer* upstream = group.unlisted_count > 0 ? find_peer(group.in_session) : nullptr;
  if (upstream == nullptr || !upstream->can_list_ages()) {
    group.unlisted_count = 0;
    return false;
  }
  if (now >= group.part_time) {
    upstream->begin_keepalive(now);
    list_part(group, *upstream, now, max_evidence);
  }
  if (group.unlisted_count == 0) {
    due_time_ = std::min(due_time_, std::max(group.due_time, now + kMinAgeRetryInterval));
  }
  return true;
}

void LivenessAgent::list_part(ListingGroup& group, LivenessPeer& upstream, TimePoint now,
                              TimePoint max_evidence) {
  const std::size_t end = std::min(group.unlisted_count, group.entries.size());
  group.unlisted_count = end - std::min(end, kMaxPartAgeCount);
  group.part_time = now + kPartInterval;
  for (ListingEntry& listing : std::span(group.entries).first(end).subspan(group.unlisted_count)) {
    listing.update_evidence();
    const TimePoint evidence = std::min({listing.confirmed_at, upstream.get_arrival_time(), max_evidence});
    upstream.add_age(listing, evidence);
    listing.listed_evidence = std::max(listing.listed_evidence, evidence);
  }
}

void LivenessAgent::run_group(ListingGroup& group, TimePoint now, bool is_tick, TimePoint max_evidence,
                              LivenessOutput& output) {
  LivenessPeer* peer = find_peer(group.in_session);
  LivenessPeer* upstream = peer != nullptr && peer->can_list_ages() ? peer : nullptr;
  const bool has_due_listing = group.due_time <= now + kEarlyTickInterval;
  // On a saturated machine, further keepalives would delay the repairs.
  const auto get_due_time = [is_early =
                                 upstream != nullptr && now >= saturated_until_](const Listing& listing) {
    return listing.get_due_time() - (is_early ? compute_repair_lead(listing) : Duration{});
  };
  if (has_due_listing) {
    for (ListingEntry& listing : group.entries) {
      if (get_due_time(listing) <= now + kEarlyTickInterval) {
        check_listing(listing, upstream, now, max_evidence, output);
      }
    }
  }
  const bool is_listing = upstream != nullptr && upstream->is_listing();
  const bool is_watching = upstream == nullptr && is_tick;
  // Without an upstream peer, the loop reads the evidence when it is due.
  const Duration lead_time = upstream == nullptr ? kMinAgeRetryInterval : Duration{};
  if (!has_due_listing && !is_listing && !is_watching) {
    due_time_ = std::min(due_time_, group.due_time == kNever ? kNever : group.due_time - lead_time);
    return;
  }
  if (is_listing) {
    group.unlisted_count = upstream->get_max_age_count();
    list_part(group, *upstream, now, max_evidence);
  }
  group.due_time = kNever;
  for (ListingEntry& listing : group.entries) {
    if (is_watching) {
      listing.update_evidence();
      watch_listing(listing, now, output);
    }
    const TimePoint due_time = get_due_time(listing);
    group.due_time = std::min(group.due_time, due_time);
    schedule_listing(listing, due_time - lead_time, now);
  }
}

void LivenessAgent::check_listing(ListingEntry& listing, LivenessPeer* upstream, TimePoint now,
                                  TimePoint max_evidence, LivenessOutput& output) {
  listing.update_evidence();
  if (upstream != nullptr) {
    if (!upstream->is_listing() && max_evidence > now - kMaxHangTime &&
        std::min({listing.confirmed_at, upstream->get_arrival_time(), max_evidence}) >
            listing.listed_evidence + kAgeRoundingError) {
      upstream->begin_keepalive(now);
    }
  } else {
    watch_listing(listing, now, output);
  }
  if (listing.confirmed_at > now - listing.limit.age) {
    return;
  }
  if (LivenessPeer* downstream = find_peer(listing.source.session);
      downstream != nullptr && listing.confirmed_at > now - kMaxEvidenceAge) {
    output.wakes_loop |= downstream->take_late_evidence(listing.confirmed_at + listing.limit.age, now);
  }
}

// The loop reads this evidence by itself, unless it has found it too old.
void LivenessAgent::watch_listing(Listing& listing, TimePoint now, LivenessOutput& output) {
  if (const TimePoint evidence = std::min(listing.confirmed_at, now); evidence > listing.listed_evidence) {
    output.wakes_loop |= listing.is_head_end && listing.listed_evidence <= now - kTargetEvidenceAge;
    listing.listed_evidence = evidence;
  }
}

// Arrivals need not wake the thread, so it polls for evidence that is overdue.
void LivenessAgent::schedule_listing(const Listing& listing, TimePoint time, TimePoint now) {
  if (time > due_time_) {
    return;
  }
  if (listing.listed_evidence <= now - kMaxEvidenceAge) {
    // It has expired at the head-end, so only its return there is urgent.
    due_time_ = std::min(due_time_,
                         listing.is_head_end && now >= saturated_until_ ? now + kEarlyTickInterval : kNever);
    return;
  }
  if (time <= now) {
    time = now + (now < saturated_until_ && time + kMaxCatchUpTime <= now
                      ? kSaturatedRetryInterval
                      : std::min(listing.limit.hop_allowance - 2 * kAgeMargin, kMinAgeRetryInterval));
  }
  due_time_ = std::min(due_time_, time);
}

}  // namespace pomona
