// Measures the rate of a link from the spacing of datagrams that were sent together, as a packet train does.
// That tells a queue of the link's own ages from a longer path. See
// journal/bugs/many_tunnels_hide_link_delay.md.
#pragma once

#include <algorithm>
#include <cstdint>
#include <utility>

#include "core/model/units.h"

namespace pomona {

class TrainMeter {
 public:
  // No rate exceeds it, since no list leaves faster.
  static constexpr std::uint32_t kFastRateKbps = 32'000;

  // The datagrams of one train have the same `timestamp_us`.
  void record_datagram(std::uint64_t timestamp_us, std::int64_t byte_count, TimePoint arrival_time) {
    if (std::exchange(timestamp_us_, timestamp_us) != timestamp_us) {
      start_time_ = arrival_time;
      byte_count_ = 0;
      return;
    }
    if (std::exchange(byte_count_, byte_count_ + byte_count) == 0) {
      previous_rate_kbps_ = arrival_time < expiry_ ? rate_kbps_ : 0;
    }
    rate_kbps_ = compute_rate_kbps(byte_count_, arrival_time - start_time_);
    expiry_ = arrival_time + kMemoryTime;
  }

  // The higher rate of the last two trains, since a pause of either host can split one. 0 if none is recent.
  [[nodiscard]] std::uint32_t get_rate_kbps(TimePoint now) const {
    return now < expiry_ ? std::max(rate_kbps_, previous_rate_kbps_) : 0;
  }

  static constexpr std::uint32_t compute_rate_kbps(std::int64_t byte_count, Duration time) {
    return static_cast<std::uint32_t>(std::min<std::int64_t>(
        8 * byte_count * Duration(std::chrono::milliseconds(1)) / std::max(time, Duration(1)),
        kFastRateKbps));
  }

 private:
  static constexpr Duration kMemoryTime = std::chrono::seconds(1);

  std::uint64_t timestamp_us_ = 0;
  TimePoint start_time_;
  TimePoint expiry_ = TimePoint::min();
  std::int64_t byte_count_ = 0;  // After the first datagram.
  std::uint32_t rate_kbps_ = 0;
  std::uint32_t previous_rate_kbps_ = 0;
};

}  // namespace pomona
