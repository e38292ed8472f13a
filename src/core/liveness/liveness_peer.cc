#include "core/liveness/liveness_peer.h"

#include <algorithm>

namespace pomona {
namespace {

constexpr std::size_t kTaggedAgesPerDatagram = 150;  // An age and its tag take up to 7 bytes.
constexpr Duration kLossyPathTime = std::chrono::minutes(1);
// Ages outside the send window could keep a longer queue full, so the loop takes them over for
// kQueueMemoryTime.
constexpr Duration kMaxQueueingDelay = std::chrono::milliseconds(100);
constexpr Duration kQueueMemoryTime = std::chrono::seconds(5);
constexpr Duration kBaseRoundTripPeriod = std::chrono::seconds(30);

}  // namespace

LivenessPeer::LivenessPeer(LivenessSession& session)
    : session_(&session), lease_(session.start_time, {.hold_time = {}}) {}

Timers LivenessPeer::get_timers() const {
  return {.keepalive_interval = session_->keepalive_interval, .hold_time = session_->hold_time};
}

void LivenessPeer::handle_datagram(const wire::LivenessDatagram& datagram, TimePoint arrival_time) {
  const wire::Lease& message = datagram.lease();
  const bool is_newest = lease_.is_newest(message);
  if (datagram.ages_size() != datagram.tags_size() || message.datagram_number() == 0 ||
      !lease_.handle_message(message, arrival_time, get_timers())) {
    return;
  }
  if (received_number_ > 0 && message.datagram_number() - 1 > received_number_) {
    lossy_until_ = arrival_time + kLossyPathTime;
  }
  received_number_ = std::max(received_number_, message.datagram_number());
  if (is_newest) {
    is_peer_active_ = datagram.is_active();
    is_peer_late_ = datagram.is_late();
    has_peer_seen_loss_ = datagram.has_seen_loss();
  }
  if (message.echo_timestamp_us() == 0) {
    return;
  }
  if (is_newest) {
    echo_delay_ = Duration(std::min<std::uint64_t>(message.echo_delay_us(), INT64_MAX));
    record_round_trip(arrival_time);
    session_->expiry.store(lease_.get_expiry(), std::memory_order_relaxed);
    session_->echo_time.store(lease_.get_last_echo_time(), std::memory_order_relaxed);
    session_->arrival_time.store(arrival_time, std::memory_order_relaxed);
  }
  const TimePoint echoed_at = lease_.get_echoed_time(message);
  for (int index = 0; index < datagram.ages_size(); ++index) {
    const std::uint32_t age = datagram.ages(index);
    session_->evidence.record_evidence(age >> kAgeBitCount, static_cast<LabelTag>(datagram.tags(index)),
                                       compute_confirmation_time(echoed_at, age & kUnconfirmedAgeMs),
                                       is_newest);
  }
}

void LivenessPeer::record_round_trip(TimePoint arrival_time) {
  if (arrival_time >= period_end_) {
    period_end_ = arrival_time + kBaseRoundTripPeriod;
    base_round_trip_ = std::exchange(period_round_trip_, Duration::max());
  }
  period_round_trip_ = std::min(period_round_trip_, lease_.get_last_round_trip());
  base_round_trip_ = std::min(base_round_trip_, period_round_trip_);
  session_->round_trip.store(std::max(lease_.get_timing().round_trip, base_round_trip_),
                             std::memory_order_relaxed);
  const Duration max_delay = link_rate_ == LinkRate::kFast ? kMaxQueueingDelay : kMaxQueueingDelay / 4;
  if (lease_.get_timing().round_trip > base_round_trip_ + max_delay) {
    queued_until_ = arrival_time + kQueueMemoryTime;
  }
}

// A wait for a core makes the loop take a link for a slow one, but lengthens no round trip here. So on a link
// of unknown rate, the list doubles while it causes no queue.
void LivenessPeer::update_max_age_count(TimePoint now) {
  const bool is_queued = now < queued_until_;
  const LinkRate peer_rate = is_peer_active_ ? LinkRate::kUnknown : LinkRate::kSlow;
  link_rate_ =
      std::max(session_->link_rate.load(), is_queued ? LinkRate::kSlow : std::max(link_rate_, peer_rate));
  if (is_queued || link_rate_ == LinkRate::kSlow || std::cmp_greater(listing_count_, kMaxAgeCount)) {
    max_age_count_ = 0;
  } else if (link_rate_ == LinkRate::kFast) {
    max_age_count_ = kMaxAgeCount;
  } else if (max_age_count_ == 0 || (!is_list_complete() && lease_.get_last_echo_time() >= growth_time_)) {
    max_age_count_ = std::max(2 * max_age_count_, kTaggedAgesPerDatagram);
    growth_time_ = now + session_->keepalive_interval.load();
  }
}

bool LivenessPeer::update_state(TimePoint now, bool is_thread_late) {
  is_thread_late_ = is_thread_late;
  session_->is_punctual.store(!is_thread_late && !is_peer_late_, std::memory_order_relaxed);
  const Timers timers = get_timers();
  is_peer_active_ &= has_arrival_since(now - timers.hold_time);
  update_max_age_count(now);
  can_list_ages_ = max_age_count_ > 0 && has_arrival_since(now - kMaxEvidenceAge);

  // A lease starts a round trip before its renewal arrives.
  const TimePoint expiry = echo_delay_ == Duration::max()
                               ? now
                               : std::max(lease_.get_expiry() + std::min(base_round_trip_, kMaxHoldTime / 2),
                                          lease_.get_delivery_expiry());
  lease_deadline_ = now < expiry ? expiry : kNever;

  const Duration max_gap = timers.keepalive_interval * 3 / 2;
  const bool relays_ages = can_list_ages_ && is_list_complete() && has_arrival_since(now - max_gap) &&
                           echo_delay_ <= max_gap && now >= lossy_until_ && !has_peer_seen_loss_;
  if (session_->holds_lease == (now < expiry) && session_->relays_ages == relays_ages) {
    return false;
  }
  session_->holds_lease = now < expiry;
  session_->relays_ages = relays_ages;
  return true;
}

bool LivenessPeer::take_late_evidence(TimePoint due_time, TimePoint now) {
  if (due_time <= late_report_time_ + kAgeRoundingError || now < late_report_time_ + kEvidenceSlack) {
    return false;
  }
  late_report_time_ = now;
  return true;
}

void LivenessPeer::begin_keepalive(TimePoint now) {
  const bool is_blocked =
      session_->link_rate == LinkRate::kBlocked && !has_arrival_since(now - kMaxEvidenceAge);
  is_keepalive_begun_ = !is_blocked && (link_rate_ != LinkRate::kSlow || is_peer_active_);
}

void LivenessPeer::add_age(const Listing& listing, TimePoint evidence) {
  if (ages_.size() == max_age_count_) {
    return;
  }
  ages_.push_back(listing.label << kAgeBitCount | compute_age_ms(evidence, get_arrival_time()));
  tags_.push_back(listing.tag);
}

void LivenessPeer::finish_keepalive(TimePoint now, wire::LivenessDatagram& scratch,
                                    std::vector<LivenessDatagram>& datagrams) {
  if (!std::exchange(is_keepalive_begun_, false)) {
    return;
  }
  scratch.Clear();
  lease_.fill_message(*scratch.mutable_lease(), now);
  scratch.set_is_active(link_rate_ != LinkRate::kSlow);
  scratch.set_is_late(is_thread_late_);
  scratch.set_has_seen_loss(now < lossy_until_);
  for (std::size_t first = 0; first == 0 || first < ages_.size(); first += kTaggedAgesPerDatagram) {
    const std::size_t end = std::min(first + kTaggedAgesPerDatagram, ages_.size());
    scratch.mutable_lease()->set_datagram_number(++sent_number_);
    scratch.mutable_ages()->Assign(ages_.data() + first, ages_.data() + end);
    scratch.mutable_tags()->Assign(tags_.data() + first, tags_.data() + end);
    datagrams.push_back({session_->id, scratch.SerializeAsString()});
    // Lost ages can expire on a long path before the next ones arrive. Copies would overflow a socket
    // further.
    if (has_peer_seen_loss_ && link_rate_ == LinkRate::kFast && ages_.size() <= kMaxAgeCount / 8) {
      datagrams.push_back(datagrams.back());
    }
  }
  ages_.clear();
  tags_.clear();
}

}  // namespace pomona
