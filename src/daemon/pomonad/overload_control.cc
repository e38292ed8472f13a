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
// At this fraction more, a pause is as long as its work. The ratio grows with the cube of the excess.
constexpr double kUnitExcess = 2.0 / 11;

struct PauseLimits {
  Duration min_debt;
  Duration max_pause;
};

constexpr PauseLimits kRoutingLimits{.min_debt = 0us, .max_pause = 1500ms};
// Such a pause always ends with a wake-up, which less debt is not worth. A request and its answer may each
// wait for one, on top of the request's timeout.
constexpr PauseLimits kApiLimits{.min_debt = 700us, .max_pause = 400ms};

}  // namespace

TimePoint OverloadControl::begin_work(WorkKind kind, TimePoint now) {
  update_queue_delay(now);
  const std::optional<WorkKind> finished_kind = std::exchange(running_kind_, std::nullopt);
  const Account& account = get_account(kind);
  if (queue_delay_ <= get_tolerated_delay() || (!finished_kind && now < account.resume_time)) {
    return account.resume_time;
  }
  const Duration cpu_time = clocks_.read_cpu_time();
  if (finished_kind) {
    charge_work(*finished_kind, cpu_time - start_cpu_time_, now);
  }
  if (account.resume_time <= now) {
    running_kind_ = kind;
    start_cpu_time_ = cpu_time;
  }
  return account.resume_time;
}

Duration OverloadControl::get_tolerated_delay() const {
  return std::clamp(kToleratedDelayPerRouter * static_cast<Duration::rep>(router_count_), kMinToleratedDelay,
                    kMaxToleratedDelay);
}

void OverloadControl::update_queue_delay(TimePoint now) {
  if (now < last_sample_time_ + kSampleInterval) {
    return;
  }
  const Duration run_queue_time = clocks_.read_run_queue_time();
  const Duration wait = run_queue_time - std::exchange(last_run_queue_time_, run_queue_time);
  const Seconds elapsed = now - std::exchange(last_sample_time_, now);
  queue_delay_ *= std::exp(-elapsed / kDecayTime);
  queue_delay_ = std::max<Seconds>(queue_delay_, (queue_delay_ + wait) / 2);
}

void OverloadControl::charge_work(WorkKind kind, Duration cpu_time, TimePoint now) {
  const PauseLimits& limits = kind == WorkKind::kApi ? kApiLimits : kRoutingLimits;
  Account& account = get_account(kind);
  account.debt += cpu_time;
  if (account.debt <= limits.min_debt) {
    return;
  }
  const double ratio = std::pow((queue_delay_ / get_tolerated_delay() - 1) / kUnitExcess, 3);
  const auto pause = std::min<Seconds>(std::exchange(account.debt, {}) * ratio, limits.max_pause);
  // Routers that reach the limit together must not resume together.
  const double jitter = std::uniform_real_distribution(0.7, 1.3)(random_);
  account.resume_time = now + std::chrono::floor<Duration>(pause * jitter);
  ++pause_count_;
}

}  // namespace pomona
