#include "core/liveness/liveness_peer.h"

#include <algorithm>

namespace pomona {
namespace {

constexpr std::size_t kTaggedAgesPerDatagram = 150;  // An age and its tag take up to 7 bytes.
constexpr std::int64_t kDatagramHeaderBytes = 90;
constexpr std::int64_t kMinTaggedAgeBytes = 5;
constexpr std::size_t kMaxRepeatedAgeCount = 1024;
constexpr Duration kLossyPathTime = std::chrono::minutes(1);
// Ages outside the send window could keep a longer queue full, so the loop takes them over for
// kQueueMemoryTime.
constexpr Duration kMaxQueueingDelay = std::chrono::milliseconds(100);
constexpr Duration kQueueMemoryTime = std::chrono::seconds(5);
// A list that the link delivers this fast causes no queue alone. But many links may share a bottleneck, so
// the thread tolerates only as much delay as a lease does.
constexpr Duration kMaxLightListTime = std::chrono::milliseconds(25);
constexpr Duration kMaxForeignDelay = std::chrono::milliseconds(450);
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
      !lease_.handle_message(message, arrival_time, get_lease_timers(get_timers()))) {
    return;
  }
  if (received_number_ > 0 && message.datagram_number() - 1 > received_number_) {
    lossy_until_ = arrival_time + kLossyPathTime;
  }
  received_number_ = std::max(received_number_, message.datagram_number());
  if (is_newest) {
    silence_.record_message(message, arrival_time, get_timers(), arrival_time < lossy_until_);
    may_peer_list_ages_ = datagram.may_list_ages();
    peer_late_until_ =
        datagram.is_loop_late() ? arrival_time + get_lease_timers(get_timers()).hold_time : peer_late_until_;
    max_peer_grace_ = std::chrono::milliseconds(datagram.max_grace_ms());
    has_peer_seen_loss_ = datagram.has_seen_loss();
  }
  if (message.echo_timestamp_us() == 0) {
    return;
  }
  if (is_newest) {
    echo_delay_ = Duration(std::min<std::uint64_t>(message.echo_delay_us(), INT64_MAX));
    record_round_trip(arrival_time, datagram.train_rate_kbps());
    trains_.record_datagram(message.timestamp_us(),
                            kDatagramHeaderBytes + (kMinTaggedAgeBytes * datagram.ages_size()), arrival_time);
    session_->expiry.store(lease_.get_expiry(), std::memory_order_relaxed);
    session_->echo_time.store(lease_.get_last_echo_time(), std::memory_order_relaxed);
    session_->arrival_time.store(arrival_time, std::memory_order_relaxed);
    session_->peer_timestamp_us.store(message.timestamp_us(), std::memory_order_release);
  }
  const TimePoint echoed_at = lease_.get_echoed_time(message);
  for (int index = 0; index < datagram.ages_size(); ++index) {
    const std::uint32_t age = datagram.ages(index);
    session_->evidence.record_evidence(age >> kAgeBitCount, static_cast<LabelTag>(datagram.tags(index)),
                                       compute_confirmation_time(echoed_at, age & kUnconfirmedAgeMs),
                                       is_newest);
  }
}

void LivenessPeer::record_round_trip(TimePoint arrival_time, std::uint32_t train_rate_kbps) {
  if (arrival_time >= period_end_) {
    period_end_ = arrival_time + kBaseRoundTripPeriod;
    base_round_trip_ = std::exchange(period_round_trip_, Duration::max());
  }
  period_round_trip_ = std::min(period_round_trip_, lease_.get_last_round_trip());
  base_round_trip_ = std::min(base_round_trip_, period_round_trip_);
  session_->round_trip.store(std::max(lease_.get_timing().round_trip, base_round_trip_),
                             std::memory_order_relaxed);
  const Duration max_delay = link_rate_ == LinkRate::kFast ? kMaxQueueingDelay : kMaxQueueingDelay / 4;
  const bool is_list_light = link_rate_ == LinkRate::kFast && train_rate_kbps > 0 &&
                             train_rate_kbps >= TrainMeter::compute_rate_kbps(
                                                    kMinTaggedAgeBytes * listing_count_, kMaxLightListTime);
  if (lease_.get_timing().round_trip > base_round_trip_ + (is_list_light ? kMaxForeignDelay : max_delay)) {
    queued_until_ = arrival_time + kQueueMemoryTime;
  }
}

// A wait for a core makes the loop take a link for a slow one, but lengthens no round trip here. So on a link
// of unknown rate, the list doubles while it causes no queue.
void LivenessPeer::update_max_age_count(TimePoint now) {
  const bool is_queued = now < queued_until_;
  const LinkRate peer_rate = may_peer_list_ages_ ? LinkRate::kUnknown : LinkRate::kSlow;
  link_rate_ =
      std::max(session_->link_rate.load(), is_queued ? LinkRate::kSlow : std::max(link_rate_, peer_rate));
  if (is_queued || link_rate_ == LinkRate::kSlow) {
    max_age_count_ = 0;
  } else if (link_rate_ == LinkRate::kFast) {
    max_age_count_ = kLabelSpaceSize;
  } else if (max_age_count_ == 0 || (!is_list_complete() && lease_.get_last_echo_time() >= growth_time_)) {
    max_age_count_ = std::max(2 * max_age_count_, kTaggedAgesPerDatagram);
    growth_time_ = now + get_lease_timers(get_timers()).keepalive_interval;
  }
}

TimePoint LivenessPeer::get_expiry() const {
  // A lease starts a round trip before its renewal arrives.
  const TimePoint expiry = echo_delay_ == Duration::max()
                               ? TimePoint::min()
                               : std::max(lease_.get_expiry() + std::min(base_round_trip_, kMaxHoldTime / 2),
                                          lease_.get_delivery_expiry());
  // The threads of a slow link have no recent timestamp to echo when a loop becomes late.
  return link_rate_ == LinkRate::kSlow ? std::max(expiry, peer_late_until_) : expiry;
}

bool LivenessPeer::update_state(TimePoint now, TimePoint due_time, const RouterLag& lag) {
  const Timers timers = get_timers();
  lag_ = lag;
  silence_.record_lag(due_time, lag.silence_grace, timers.keepalive_interval);
  const TimePoint silence_expiry = silence_.get_expiry();
  session_->silence_expiry.store(silence_expiry, std::memory_order_relaxed);
  session_->max_grace.store(std::max(lag.max_lease_grace, max_peer_grace_), std::memory_order_relaxed);
  may_peer_list_ages_ &= has_arrival_since(now - get_lease_timers(timers).hold_time);
  update_max_age_count(now);
  can_list_ages_ = max_age_count_ > 0 && has_arrival_since(now - kMaxEvidenceAge);

  const TimePoint expiry = std::min(silence_expiry, get_expiry());
  // A peer that announces a longer hold time also sends less often.
  const Duration interval =
      silence_expiry == kNever
          ? get_lease_timers(timers).keepalive_interval
          : timers.keepalive_interval +
                std::max(silence_expiry - get_arrival_time() - timers.hold_time, Duration{}) / 4;
  const Duration max_gap = interval * 3 / 2;
  const bool relays_ages = can_list_ages_ && is_list_complete() && has_arrival_since(now - max_gap) &&
                           echo_delay_ <= max_gap && now >= lossy_until_ && !has_peer_seen_loss_;
  // Once datagrams stop, the loop needs time to poll on the stream.
  lease_deadline_ =
      std::min(now < expiry ? expiry : kNever, relays_ages ? get_arrival_time() + 2 * interval : kNever);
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

void LivenessPeer::begin_keepalive(TimePoint now, bool has_ages) {
  const bool is_blocked =
      session_->link_rate == LinkRate::kBlocked && !has_arrival_since(now - kMaxEvidenceAge);
  // A second keepalive beside that of the loop can overload a shared bottleneck.
  const bool is_needed = link_rate_ != LinkRate::kSlow || may_peer_list_ages_ || lag_.is_loop_late ||
                         now < peer_late_until_ || get_timers() != get_lease_timers(get_timers());
  is_keepalive_begun_ = is_needed && !is_blocked;
  has_ages_ = is_keepalive_begun_ && has_ages;
}

void LivenessPeer::add_age(const Listing& listing, TimePoint evidence) {
  ages_.push_back(listing.label << kAgeBitCount | compute_age_ms(evidence, get_arrival_time()));
  tags_.push_back(listing.tag);
}

void LivenessPeer::finish_keepalive(TimePoint now, wire::LivenessDatagram& scratch,
                                    std::vector<LivenessDatagram>& datagrams) {
  if (!std::exchange(is_keepalive_begun_, false)) {
    return;
  }
  has_ages_ = false;
  scratch.Clear();
  lease_.fill_message(*scratch.mutable_lease(), now);
  announce_hold_time(
      *scratch.mutable_lease(),
      {.hold_time = std::max(session_->hold_time.load(), session_->announced_hold_time.load())},
      lag_.silence_grace);
  scratch.set_may_list_ages(link_rate_ != LinkRate::kSlow);
  scratch.set_max_grace_ms(static_cast<std::uint32_t>(lag_.max_lease_grace / std::chrono::milliseconds(1)));
  scratch.set_is_loop_late(lag_.is_loop_late);
  scratch.set_train_rate_kbps(trains_.get_rate_kbps(now));
  scratch.set_has_seen_loss(now < lossy_until_);
  for (std::size_t first = 0; first == 0 || first < ages_.size(); first += kTaggedAgesPerDatagram) {
    const std::size_t end = std::min(first + kTaggedAgesPerDatagram, ages_.size());
    scratch.mutable_lease()->set_datagram_number(++sent_number_);
    scratch.mutable_ages()->Assign(ages_.data() + first, ages_.data() + end);
    scratch.mutable_tags()->Assign(tags_.data() + first, tags_.data() + end);
    datagrams.push_back({session_->id, scratch.SerializeAsString()});
    // Lost ages can expire on a long path before the next ones arrive. Copies would overflow a socket
    // further.
    if (has_peer_seen_loss_ && link_rate_ == LinkRate::kFast && ages_.size() <= kMaxRepeatedAgeCount) {
      datagrams.push_back(datagrams.back());
    }
  }
  ages_.clear();
  tags_.clear();
}

}  // namespace pomona
