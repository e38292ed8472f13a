#include "core/liveness/received_evidence.h"

namespace pomona {
namespace {

constexpr unsigned kTimeBitCount = 48;
constexpr Duration kTimeUnit{16};  // The bits then last for 142 years.

}  // namespace

void ReceivedEvidence::record_evidence(Label label, LabelTag tag, TimePoint time, bool may_replace_tag) {
  if (time < TimePoint(kTimeUnit)) {
    return;
  }
  const std::size_t page_index = label / kLabelsPerPage;
  std::atomic<std::uint64_t>& word = root_.get_or_add_child(page_index / kDirectorySize)
                                         .get_or_add_child(page_index)[get_word_index(label, tag)];
  const std::uint64_t old_value = word.load(std::memory_order_relaxed);
  const std::uint64_t value =
      std::uint64_t{tag} << kTimeBitCount | static_cast<std::uint64_t>(time.time_since_epoch() / kTimeUnit);
  if (old_value >> kTimeBitCount == tag ? value > old_value : may_replace_tag) {
    word.store(value, std::memory_order_relaxed);
  }
}

TimePoint ReceivedEvidence::find_evidence(Label label, LabelTag tag) const {
  const std::size_t page_index = label / kLabelsPerPage;
  const auto* directory = root_.find_child(page_index / kDirectorySize);
  const Page* page = directory == nullptr ? nullptr : directory->find_child(page_index);
  const std::uint64_t value =
      page == nullptr ? 0 : (*page)[get_word_index(label, tag)].load(std::memory_order_relaxed);
  if (value == 0 || value >> kTimeBitCount != tag) {
    return TimePoint::min();
  }
  return TimePoint(kTimeUnit * static_cast<Duration::rep>(value % (std::uint64_t{1} << kTimeBitCount)));
}

}  // namespace pomona
