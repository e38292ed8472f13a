// When a connection sends padded frames that measure its rate. They form series, which end at the first
// queue.
#pragma once

#include <algorithm>
#include <cstdint>

#include "core/model/units.h"

namespace pomona {

class ProbeSchedule {
 public:
  // `nonce` is random, and keeps the probes of different links apart. The first series starts at once.
  explicit ProbeSchedule(std::uint64_t nonce) : nonce_(nonce) {}

  void disable_probes() { state_ = State::kDisabled; }
  void record_probe() { state_ = State::kProbing; }
  void postpone_probes(TimePoint time) { probe_time_ = std::max(probe_time_, time); }
  // Schedules the next series. On a slow link, the intervals between series double.
  void end_series(TimePoint now, Duration hold_time, Duration round_trip, bool is_link_fast);

  [[nodiscard]] bool is_probing() const { return state_ == State::kProbing; }
  [[nodiscard]] TimePoint get_probe_time() const { return state_ == State::kDisabled ? kNever : probe_time_; }

 private:
  enum class State : std::uint8_t { kProbing, kWaiting, kDisabled };

  std::uint64_t nonce_;
  State state_ = State::kProbing;
  TimePoint probe_time_;
  Duration interval_{};
};

}  // namespace pomona
