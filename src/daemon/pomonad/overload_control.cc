#include "daemon/pomonad/overload_control.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace pomona {
namespace {

using namespace std::chrono_literals;

// Most wake-ups of a busy router save the system call.
constexpr Duration kSampleInterval = 20ms;
constexpr Duration kDecayTime = 500ms;
// Above the queue delay of a restoration at 19 routers a core. That grows with the network, as searches and
// rounds of records make each slice longer.
constexpr Duration kMinToleratedDelay = 22ms;
constexpr Duration kMaxToleratedDelay = 50ms;
constexpr Duration kToleratedDelayPerRouter = 15us;
// Admission shortens every wait. Without this, the routers that it helps most would stop taking part.
constexpr Duration kOverloadHoldTime = 2s;

// At a queue delay of kTargetDelay, new work starts if at most kTargetLength threads wait for each core. A
// longer delay means longer slices, and lowers that limit in proportion. A shorter one raises it, up to a
// length that a restoration at 19 routers a core does not reach. That maximum is lower in a large network,
// where many routers may start a long slice at once.
constexpr Duration kTargetDelay = 70ms;
constexpr double kTargetLength = 8;
constexpr double kMaxLength = 20;
// The limit rises by one for each such interval that the work has waited, so the oldest work on the machine
// goes first and none starves.
constexpr Duration kAgingInterval = 25ms;
// One admission covers the slices and API handlers that start within this time.
constexpr Duration kAdmissionTime = 3ms;

// A retry follows when the queue may have drained, and backs off exponentially.
constexpr Duration kRetryIntervalPerThread = 2ms;
constexpr Duration kMaxRetryInterval = 100ms;

Duration get_tolerated_delay(std::size_t router_count) {
  return std::clamp(kToleratedDelayPerRouter * static_cast<Duration::rep>(router_count), kMinToleratedDelay,
                    kMaxToleratedDelay);
}

}  // namespace

bool OverloadControl::detect_overload(TimePoint now, std::size_t router_count) {
  if (now >= last_sample_time_ + kSampleInterval) {
    const Duration wait_time = run_queue_.read_wait_time();
    const Duration wait = wait_time - std::exchange(last_wait_time_, wait_time);
    const Seconds elapsed = now - std::exchange(last_sample_time_, now);
    queue_delay_ *= std::exp(-elapsed / kDecayTime);
    queue_delay_ = std::max<Seconds>(queue_delay_, (queue_delay_ + wait) / 2);
    tolerated_delay_ = get_tolerated_delay(router_count);
    if (queue_delay_ > tolerated_delay_) {
      overloaded_until_ = now + kOverloadHoldTime;
    }
  }
  return now < overloaded_until_;
}

double OverloadControl::compute_length_limit(Duration work_delay) const {
  const double load = queue_delay_ / kTargetDelay;
  const double min_load = kTargetLength / kMaxLength * (Seconds(tolerated_delay_) / kMinToleratedDelay);
  return kTargetLength / std::max(load, min_load) +
         Seconds(work_delay) / kAgingInterval / std::max(load, 1.0);
}

std::optional<Duration> OverloadControl::admit_work(TimePoint now) {
  if (now < admitted_until_) {
    return Duration{};
  }
  const Duration delay = now - waiting_since_.value_or(now);
  const double length = run_queue_.read_length();
  if (length <= compute_length_limit(delay)) {
    waiting_since_.reset();
    admitted_until_ = now + kAdmissionTime;
    return delay;
  }
  if (!waiting_since_) {
    waiting_since_ = now;
    ++pause_count_;
  }
  const auto interval =
      std::min<Seconds>(std::max<Seconds>(delay, length * kRetryIntervalPerThread), kMaxRetryInterval);
  const double jitter = std::uniform_real_distribution(0.5, 1.5)(random_);
  retry_time_ = now + std::chrono::floor<Duration>(interval * jitter);
  return std::nullopt;
}

}  // namespace pomona
