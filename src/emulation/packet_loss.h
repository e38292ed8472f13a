// Random packet loss in one direction of an emulated link. A datagram disappears, and TCP repeats a segment.
#pragma once

#include <random>

#include "core/model/units.h"

namespace pomona {

class PacketLoss {
 public:
  PacketLoss() = default;
  // `probability` is from 0 to 1.
  PacketLoss(double probability, std::uint64_t seed) : probability_(probability), random_(seed) {}

  bool draw_loss() { return probability_ > 0 && std::bernoulli_distribution(probability_)(random_); }

  // Returns how much later a write of `byte_count` bytes arrives. Each repetition waits for TCP's timeout,
  // which doubles. Fast retransmission would be sooner.
  Duration draw_retransmission_delay(std::size_t byte_count, Duration round_trip) {
    constexpr std::size_t kSegmentBytes = 1448;
    constexpr Duration kMinTimeout = std::chrono::milliseconds(200);
    constexpr int kMaxLossCount = 3;
    int max_loss_count = 0;
    for (std::size_t offset = 0; probability_ > 0 && offset < byte_count; offset += kSegmentBytes) {
      int loss_count = 0;
      while (loss_count < kMaxLossCount && draw_loss()) {
        ++loss_count;
      }
      max_loss_count = std::max(max_loss_count, loss_count);
    }
    return (kMinTimeout + round_trip) * ((1 << max_loss_count) - 1);
  }

 private:
  double probability_ = 0;
  std::minstd_rand random_;  // NOLINT(cert-msc32-c,cert-msc51-cpp): unused unless it is seeded.
};

}  // namespace pomona
