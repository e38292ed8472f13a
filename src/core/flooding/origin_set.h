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

  // Removes origins in ascending order and passes each to `consume`, for as long as it returns true.
  void drain(auto consume) {
    bool has_capacity = true;
    for (std::size_t origin = 0; has_capacity && size_ != 0;) {
      origin = bits_.test(origin) ? origin : bits_.find_next(origin);
      erase(static_cast<OriginIndex>(origin));
      has_capacity = consume(static_cast<OriginIndex>(origin));
    }
  }

  [[nodiscard]] std::size_t size() const { return size_; }
  [[nodiscard]] bool empty() const { return size_ == 0; }

 private:
  boost::dynamic_bitset<> bits_;
  std::size_t size_ = 0;
};

}  // namespace pomona
