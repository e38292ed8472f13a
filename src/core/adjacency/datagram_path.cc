#include "core/adjacency/datagram_path.h"

#include <algorithm>
#include <iterator>

namespace pomona {
namespace {

constexpr std::uint64_t kMaxUnacknowledgedCount = 32;  // Further datagrams are kRetryInterval apart.
constexpr Duration kRetryInterval = std::chrono::seconds(5);
constexpr Duration kLossMemoryTime = std::chrono::minutes(1);
constexpr std::size_t kMaxEarlyDatagramCount = 32;  // Two whole lists.

}  // namespace

std::uint64_t DatagramPath::record_sending(TimePoint now) {
  ++sent_number_;
  last_send_time_ = now;
  if (timed_send_time_ == kNever) {
    timed_number_ = sent_number_;
    timed_send_time_ = now;
  }
  return sent_number_;
}

void DatagramPath::record_arrival(std::uint64_t number, TimePoint now) {
  if (received_number_ > 0 && number > received_number_ + 1) {
    lossy_until_ = now + kLossMemoryTime;
  }
  received_number_ = std::max(received_number_, number);
}

void DatagramPath::handle_acknowledgment(std::uint64_t number, TimePoint peer_time, Duration read_interval) {
  acknowledged_number_ = std::max(acknowledged_number_, number);
  if (acknowledged_number_ >= timed_number_) {
    timed_send_time_ = kNever;
  } else if (timed_send_time_ < peer_time - read_interval * 5 / 4) {
    revoke_confirmation();
    timed_send_time_ = kNever;
  }
}

void DatagramPath::hold_ages(const AgeOrigin& origin, std::span<const std::uint32_t> ages) {
  if (early_ages_.size() == kMaxEarlyDatagramCount) {
    early_ages_.erase(early_ages_.begin());
  }
  early_ages_.push_back({origin, {ages.begin(), ages.end()}});
}

std::vector<EarlyAges> DatagramPath::take_ages(std::uint64_t signaling_count) {
  const auto ready = std::ranges::partition(
      early_ages_, [=](const EarlyAges& early) { return early.origin.signaling_count > signaling_count; });
  std::vector<EarlyAges> result(std::move_iterator{ready.begin()}, std::move_iterator{ready.end()});
  early_ages_.erase(ready.begin(), ready.end());
  return result;
}

bool DatagramPath::is_blocked() const {
  return sent_number_ >= acknowledged_number_ + kMaxUnacknowledgedCount;
}

bool DatagramPath::is_worth_sending(TimePoint now) const {
  return !is_blocked() || now >= last_send_time_ + kRetryInterval;
}

}  // namespace pomona
