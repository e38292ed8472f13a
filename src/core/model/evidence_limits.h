// The time limits that promise P3 puts on the evidence for an LSP, and so on the length of its path. See
// docs/protocol/evidence.md.
#pragma once

#include <algorithm>

#include "core/model/units.h"

namespace pomona {

// P3: a tunnel that has lost a link is reported up for at most this long.
inline constexpr Duration kFailureReportDeadline = std::chrono::seconds(2);
// The longest delay of a wake-up that the limits below allow for.
inline constexpr Duration kMaxWakeupDelay = std::chrono::milliseconds(100);
// A head-end reports a tunnel up only while its evidence is younger.
inline constexpr Duration kMaxEvidenceAge = kFailureReportDeadline - kMaxWakeupDelay;
// The age that the routers of a working path keep the head-end's evidence below.
inline constexpr Duration kTargetEvidenceAge = kMaxEvidenceAge - 2 * kMaxWakeupDelay;
// What remains of that for the hops and the round trip, after the tail-end has waited for a keepalive.
inline constexpr Duration kPathAgeBudget = kTargetEvidenceAge - std::chrono::milliseconds(200);

// A listed age has the label in its upper 20 bits, and age_ms in the others.
inline constexpr std::uint32_t kAgeBitCount = 12;
inline constexpr std::uint32_t kUnconfirmedAgeMs = (1U << kAgeBitCount) - 1;

// Covers the rounding of an age and the drift between two clocks.
inline constexpr Duration kAgeMargin = std::chrono::milliseconds(1);

// Two ages for the same evidence can differ by this much.
inline constexpr Duration kAgeRoundingError = 2 * kAgeMargin;

// An age counts back from the arrival of the message that the outgoing one echoes. The neighbor subtracts it
// from the time at which it sent that message, so the clocks of the two routers need not agree.
constexpr std::uint32_t compute_age_ms(TimePoint evidence_time, TimePoint received_at) {
  using std::chrono::milliseconds;
  if (evidence_time < received_at - milliseconds(kUnconfirmedAgeMs) + 2 * kAgeMargin) {
    return kUnconfirmedAgeMs;
  }
  return static_cast<std::uint32_t>(
      std::chrono::ceil<milliseconds>(received_at - evidence_time + kAgeMargin).count());
}

constexpr TimePoint compute_confirmation_time(TimePoint echoed_at, std::uint32_t age_ms) {
  return age_ms < kUnconfirmedAgeMs ? echoed_at - std::chrono::milliseconds(age_ms) : TimePoint::min();
}

// Tells the assignments of one label apart. It is 0 for an assignment from before the link's connection.
using LabelTag = std::uint16_t;

// The early keepalives that are due within this time share one wake-up. It is below kMaxHopAllowance.
inline constexpr Duration kEarlyTickInterval = std::chrono::milliseconds(50);
// Between two looks for evidence that is late, and two parts of a list that exceeds the send window.
inline constexpr Duration kMinAgeRetryInterval = std::chrono::milliseconds(20);
// From the highest limit of a head-end until the expiry.
inline constexpr Duration kEvidenceSlack = kMaxEvidenceAge - kTargetEvidenceAge;

// The time for which one hop may hold evidence before it passes it on.
inline constexpr Duration kMinHopAllowance = std::chrono::milliseconds(5);
inline constexpr Duration kMaxHopAllowance = std::chrono::milliseconds(60);

// Returns the largest one-way delay of a path of `hop_count` links.
constexpr Duration get_max_path_delay(std::size_t hop_count) {
  return (kPathAgeBudget - kMinHopAllowance * static_cast<Duration::rep>(hop_count)) / 2;
}

// What a neighbor's frames have shown about its link, on this router's clock.
struct LinkTiming {
  TimePoint received_at;              // When the newest frame or datagram arrived.
  TimePoint echoed_at;                // When this router sent what the latest frame of the stream echoes.
  Duration round_trip{};              // The measured one, or twice the declared delay if that is more.
  std::uint64_t signaling_count = 0;  // It rises with each frame that has signaling.
};

// What the ages of a datagram refer to.
struct AgeOrigin {
  TimePoint echoed_at;
  std::uint64_t signaling_count = 0;  // That of LinkTiming after the frames that were sent before it.
};

// The age at which a router sends its evidence for an LSP upstream, without waiting for its next keepalive.
struct AgeLimit {
  Duration age{};
  Duration hop_allowance{};

  // `hop_count` is at least 1.
  static constexpr AgeLimit compute_for_tail_end(std::size_t hop_count, Duration round_trip) {
    const auto count = static_cast<Duration::rep>(hop_count);
    const Duration allowance =
        std::clamp((kPathAgeBudget - round_trip) / count, kMinHopAllowance, kMaxHopAllowance);
    return {kTargetEvidenceAge - std::min(kPathAgeBudget, count * allowance + round_trip), allowance};
  }

  // Returns the limit of the router that is `link_count` links upstream, which take `round_trip` together.
  // It stays within the target, because a round trip that a queue has inflated is never measured again.
  [[nodiscard]] constexpr AgeLimit extend(Duration round_trip, Duration::rep link_count = 1) const {
    return {std::min(age + link_count * hop_allowance + round_trip, kTargetEvidenceAge), hop_allowance};
  }
};

}  // namespace pomona
