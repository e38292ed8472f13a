// An ordered set of labels, with one bit for each. LabelAllocator assigns runs of consecutive labels, so a
// set of a thousand has a few cache lines.
#pragma once

#include <absl/container/btree_map.h>

#include <bit>
#include <vector>

#include "core/model/forwarding.h"

namespace pomona {

class LabelSet {
 public:
  void insert(Label label) { words_[label / kWordBitCount] |= get_mask(label); }

  // Requires that the set contains `label`.
  void erase(Label label) {
    const auto word = words_.find(label / kWordBitCount);
    word->second &= ~get_mask(label);
    if (word->second == 0) {
      words_.erase(word);
    }
  }

  // In ascending order.
  [[nodiscard]] std::vector<Label> list_labels() const {
    std::vector<Label> labels;
    for (auto [index, bits] : words_) {
      for (; bits != 0; bits &= bits - 1) {
        labels.push_back((index * kWordBitCount) + std::countr_zero(bits));
      }
    }
    return labels;
  }

 private:
  static constexpr Label kWordBitCount = 64;

  static std::uint64_t get_mask(Label label) { return std::uint64_t{1} << (label % kWordBitCount); }

  absl::btree_map<Label, std::uint64_t> words_;  // No word is 0.
};

}  // namespace pomona
