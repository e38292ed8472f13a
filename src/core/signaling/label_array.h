// A value for each label of a router. LabelAllocator assigns runs of consecutive labels, so few pages have
// values.
#pragma once

#include <vector>

#include "core/model/forwarding.h"

namespace pomona {

template <typename Value>
class LabelArray {
 public:
  [[nodiscard]] bool contains(Label label) const {
    return label / kPageSize < pages_.size() && label % kPageSize < pages_[label / kPageSize].size();
  }
  // These require contains(label).
  Value& operator[](Label label) { return pages_[label / kPageSize][label % kPageSize]; }
  const Value& operator[](Label label) const { return pages_[label / kPageSize][label % kPageSize]; }

  void set_value(Label label, const Value& value) {
    if (!contains(label)) {
      pages_.resize(std::max<std::size_t>(pages_.size(), (label / kPageSize) + 1));
      pages_[label / kPageSize].resize((label % kPageSize) + 1);
    }
    (*this)[label] = value;
  }

 private:
  static constexpr Label kPageSize = 4096;

  std::vector<std::vector<Value>> pages_;
};

}  // namespace pomona
