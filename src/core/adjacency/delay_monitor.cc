#include "core/adjacency/delay_monitor.h"

#include <algorithm>
#include <utility>

#include "core/model/evidence_limits.h"

namespace pomona {
namespace {

using std::chrono::milliseconds;
using std::chrono::seconds;

constexpr Duration kDelayAllowance = milliseconds(5);
// What transmission, and the queues of other links behind the same bottleneck, add to the least delay.
constexpr Duration kSlowLinkAllowance = milliseconds(25);
constexpr int kProbesPerPaddedProbe = 4;
// Half of the time that the padding takes at 500 kbit/s.
constexpr Duration kLowRatePaddingDelay = milliseconds(8);
constexpr Duration kExcessTime = seconds(10);
// A probe wakes both ends, and a link whose keepalives wait unread needs one in every idle interval.
constexpr Duration kIdleProbeInterval = seconds(5);
constexpr Duration kExcessProbeInterval = milliseconds(500);

// A new delay makes every head-end review its tunnels, so a smaller change is not advertised.
Duration get_hysteresis(Duration measured_delay) {
  return measured_delay / 16 + milliseconds(1);
}

}  // namespace

void DelayMonitor::set_declared_delay(Duration delay) {
  if (std::exchange(declared_delay_, delay) != delay) {
    measured_delay_ = measured_delay_ > get_tolerated_delay() ? measured_delay_ : Duration{};
    excess_.reset();
  }
}

void DelayMonitor::restart_measurement(std::uint64_t nonce) {
  random_.seed(nonce);
  excess_.reset();
  is_unconfirmed_ = has_low_rate_ = false;
  next_probe_time_ = {};
  first_sample_time_ = kNever;
  probe_time_ = kNever;
}

void DelayMonitor::record_sample(const RoundTripSample& sample, TimePoint now) {
  const bool is_probe = sample.sent_at >= probe_time_;
  probe_time_ = is_probe ? kNever : probe_time_;
  // Each direction takes half of the round trip, unless the opposite one is declared to take more.
  const Duration delay = std::clamp(std::min(sample.round_trip / 2, sample.round_trip - reverse_delay_),
                                    Duration{}, kFailureReportDeadline);
  if (delay < measured_delay_ - get_hysteresis(measured_delay_)) {
    measured_delay_ = delay > get_tolerated_delay() ? delay : Duration{};
  }
  const bool is_excessive = is_delay_excessive(delay, sample.may_be_slow || has_low_rate_);
  // Only a probe can show that a measured delay has become too long.
  is_unconfirmed_ = is_excessive || measured_delay_ > Duration{};
  if (!is_excessive || sample.has_waited) {
    excess_.reset();
  } else if (excess_) {
    excess_->least_delay = std::min(excess_->least_delay, delay);
    if (is_probe && is_probe_padded_) {
      excess_->least_padded_delay = std::min(excess_->least_padded_delay, delay);
    }
  } else if (is_probe) {
    excess_ = {now, delay};
  }
  if (is_probe && excess_ && now >= excess_->start + kExcessTime) {
    finish_excess();
  }
  first_sample_time_ = std::min(first_sample_time_, now);
  if (is_probe || !is_unconfirmed_) {
    // The idle interval starts short, since a new connection proves its rate within a few round trips.
    const Duration idle_interval =
        std::clamp(now - first_sample_time_, kExcessProbeInterval, kIdleProbeInterval);
    next_probe_time_ =
        now + (excess_ ? kExcessProbeInterval / 2 + Duration(random_()) % (kExcessProbeInterval / 2)
                       : idle_interval);
  }
}

bool DelayMonitor::take_probe(TimePoint now) {
  if (!is_probe_due(now)) {
    return false;
  }
  probe_time_ = now;
  // A link that has proven a high rate may have lost it since.
  is_probe_padded_ = excess_ && !is_delay_excessive(excess_->least_delay, /*may_be_slow=*/true) &&
                     ++excess_->probe_count % kProbesPerPaddedProbe == 0;
  return true;
}

void DelayMonitor::finish_excess() {
  const Excess excess = *std::exchange(excess_, std::nullopt);
  has_low_rate_ |= excess.least_padded_delay != Duration::max() &&
                   excess.least_padded_delay > excess.least_delay + kLowRatePaddingDelay;
  if (is_delay_excessive(excess.least_delay, has_low_rate_)) {
    measured_delay_ = excess.least_delay;
  }
}

bool DelayMonitor::is_delay_excessive(Duration delay, bool may_be_slow) const {
  return delay - (may_be_slow ? kSlowLinkAllowance : Duration{}) >
         std::max(get_tolerated_delay(), measured_delay_ + get_hysteresis(measured_delay_));
}

Duration DelayMonitor::get_tolerated_delay() const {
  return 2 * declared_delay_ + kDelayAllowance;
}

}  // namespace pomona
