// A token bucket that stores only the time at which it is full again, so it needs no refill timer.
#pragma once

#include <algorithm>

#include "core/model/units.h"

namespace pomona {

class TokenBucket {
 public:
  // Starts with `capacity` tokens, and gains one in each `refill_interval`.
  TokenBucket(std::int64_t capacity, Duration refill_interval)
      : capacity_(capacity), refill_interval_(refill_interval) {}

  // `token_count` may exceed the available tokens, for work whose cost is known only afterwards.
  void take_tokens(TimePoint now, std::int64_t token_count) {
    full_time_ = std::max(full_time_, now) + token_count * refill_interval_;
  }

  // The earliest time at which the bucket holds `token_count` tokens. It may be in the past.
  [[nodiscard]] TimePoint get_refill_time(std::int64_t token_count) const {
    return full_time_ - (capacity_ - token_count) * refill_interval_;
  }

 private:
  std::int64_t capacity_;
  Duration refill_interval_;
  TimePoint full_time_;
};

}  // namespace pomona
