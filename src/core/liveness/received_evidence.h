// The evidence that one neighbor has listed, by its labels and tags. The liveness thread writes it, and the
// event loop reads it. It includes labels whose Resv the loop has not handled yet, so a late Resv finds
// recent evidence.
#pragma once

#include <array>
#include <atomic>

#include "core/model/evidence_limits.h"
#include "core/model/forwarding.h"

namespace pomona {

class ReceivedEvidence {
 public:
  using Word = std::atomic<std::uint64_t>;  // A tag and a time.

  // Returns TimePoint::min() unless `word` has evidence for `tag`.
  [[nodiscard]] static TimePoint read_word(const Word& word, LabelTag tag) {
    const std::uint64_t value = word.load(std::memory_order_relaxed);
    const auto time = static_cast<Duration::rep>(value % (std::uint64_t{1} << kTimeBitCount));
    return value == 0 || value >> kTimeBitCount != tag ? TimePoint::min() : TimePoint(kTimeUnit * time);
  }

  // For the thread. The result is valid until clear_evidence.
  Word& get_or_add_word(Label label, LabelTag tag);
  // Only the newest datagram `may_replace_tag`.
  void record_evidence(Label label, LabelTag tag, TimePoint time, bool may_replace_tag);
  // Returns nullptr if there is none.
  [[nodiscard]] const Word* find_word(Label label, LabelTag tag) const;
  // Frees the memory in the thread that has allocated it. No reader may remain.
  void clear_evidence() { root_.clear_children(); }

 private:
  template <typename Child, std::size_t kCount>
  class Directory {
   public:
    Directory() = default;
    ~Directory() { clear_children(); }
    Directory(const Directory&) = delete;
    Directory& operator=(const Directory&) = delete;

    [[nodiscard]] Child* find_child(std::size_t index) const {
      return children_[index % kCount].load(std::memory_order_acquire);
    }
    Child& get_or_add_child(std::size_t index) {
      if (find_child(index) == nullptr) {
        children_[index % kCount].store(new Child{}, std::memory_order_release);
      }
      return *find_child(index);
    }
    void clear_children() {
      for (std::atomic<Child*>& child : children_) {
        delete child.exchange(nullptr);
      }
    }

   private:
    std::array<std::atomic<Child*>, kCount> children_{};
  };

  static constexpr unsigned kTimeBitCount = 48;
  static constexpr Duration kTimeUnit{16};  // The bits then last for 142 years.
  static constexpr std::size_t kLabelsPerPage = 64;
  static constexpr std::size_t kDirectorySize = 128;
  static_assert(kLabelsPerPage * kDirectorySize * kDirectorySize == kLabelSpaceSize);

  // A label has one word for even tags and one for odd tags, so the evidence for the
  // old route of a repair stays until the loop has handled the RepairResv.
  using Page = std::array<Word, 2 * kLabelsPerPage>;

  static std::size_t get_word_index(Label label, LabelTag tag) {
    return (2 * (label % kLabelsPerPage)) + (tag % 2U);
  }

  Directory<Directory<Page, kDirectorySize>, kDirectorySize> root_;
};

}  // namespace pomona
