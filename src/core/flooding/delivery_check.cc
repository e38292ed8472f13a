#include "core/flooding/delivery_check.h"

#include "core/flooding/flood_timing.h"

namespace pomona {
namespace {

// Bounds the cost of a check, whatever the size of the network.
constexpr std::size_t kMaxSampleCount = 128;
// The duration doubles with each failed check, since records are late again until the next one.
constexpr Duration kMinFallbackDuration = std::chrono::seconds(10);
constexpr Duration kMaxFallbackDuration = std::chrono::minutes(5);

}  // namespace

void DeliveryCheck::handle_equal_digests(Database& database, SendQueue& queue) {
  cancel_sample(queue);
  queue.keep_only_pending(database.get_unreachable_origins());
}

void DeliveryCheck::handle_different_digests(const Database& database, SendQueue& queue, TimePoint now,
                                             const Timers& timers) {
  different_since_ = std::min(different_since_, now);
  if (!sample_.empty() || now < different_since_ + get_digest_persistence_time(timers)) {
    return;
  }
  for (const OriginIndex index : queue.take_pending(kMaxSampleCount)) {
    if (const Origin& origin = database.get_origins()[index]; origin.records.bandwidth.is_present()) {
      sample_.push_back({index, origin.router, origin.records.bandwidth.version});
    }
  }
  announce_at_ = now + get_delivery_timeout(timers);
}

bool DeliveryCheck::fill_frame(wire::Frame& frame, TimePoint now, std::ptrdiff_t max_bytes) {
  if (sample_.empty() || now < announce_at_ || max_bytes <= 0) {
    return false;
  }
  for (; !sample_.empty() && max_bytes > 0; sample_.pop_back()) {
    add_announcement(*frame.mutable_flooding()->mutable_bandwidth(), sample_.back().router,
                     sample_.back().version);
    max_bytes -= kMaxHeaderBytes;
  }
  announced_at_ = now;
  return true;
}

void DeliveryCheck::handle_request(TimePoint now, const Timers& timers) {
  if (now > announced_at_ + get_delivery_timeout(timers) || is_fallback_active(now)) {
    return;
  }
  const bool is_repeated = now < fallback_ends_at_ + kMinFallbackDuration;
  fallback_duration_ =
      is_repeated ? std::min(2 * fallback_duration_, kMaxFallbackDuration) : kMinFallbackDuration;
  fallback_ends_at_ = now + fallback_duration_;
}

void DeliveryCheck::cancel_sample(SendQueue& queue) {
  different_since_ = kNever;
  for (const SampledRecord& record : std::exchange(sample_, {})) {
    queue.add_pending(record.origin);
  }
}

}  // namespace pomona
