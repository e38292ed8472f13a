// A set of origins, one bit each, with a constant-time size.
#pragma once

#include <boost/dynamic_bitset.hpp>

#include "core/database/database.h"

namespace pomona {

class OriginSet {
 public:
  void insert(OriginIndex origin) {
    if (origin >= bits_.size()) {
      bits_.resize(origin + 1);
    }
    size_ += bits_.test_set(origin) ? 0 : 1;
  }

  void erase(OriginIndex origin) {
    if (origin < bits_.size() && bits_.test_set(origin, false)) {
      --size_;
    }
  }

  // Removes origins and passes each to `consume`, for as long as it returns true. The next call continues
  // after the last one, so origins that keep returning starve no other.
  void drain(auto consume) {
    for (bool has_capacity = true; has_capacity && size_ != 0;) {
      const std::size_t next = bits_.find_next(last_drained_);
      last_drained_ = next == Bits::npos ? bits_.find_first() : next;
      erase(static_cast<OriginIndex>(last_drained_));
      has_capacity = consume(static_cast<OriginIndex>(last_drained_));
    }
  }

  void intersect(std::span<const OriginIndex> origins) {
    if (empty()) {
      return;
    }
    Bits kept_bits(bits_.size());
    for (const OriginIndex origin : origins) {
      if (origin < bits_.size()) {
        kept_bits.set(origin);
      }
    }
    size_ = (bits_ &= kept_bits).count();
  }

  [[nodiscard]] bool contains(OriginIndex origin) const {
    return origin < bits_.size() && bits_.test(origin);
  }
  [[nodiscard]] std::size_t size() const { return size_; }
  [[nodiscard]] bool empty() const { return size_ == 0; }

 private:
  using Bits = boost::dynamic_bitset<>;

  Bits bits_;
  std::size_t last_drained_ = Bits::npos;
  std::size_t size_ = 0;
};

}  // namespace pomona
