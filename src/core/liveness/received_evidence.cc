#include "core/liveness/received_evidence.h"

namespace pomona {

ReceivedEvidence::Word& ReceivedEvidence::get_or_add_word(Label label, LabelTag tag) {
  const std::size_t page_index = label / kLabelsPerPage;
  return root_.get_or_add_child(page_index / kDirectorySize)
      .get_or_add_child(page_index)[get_word_index(label, tag)];
}

void ReceivedEvidence::record_evidence(Label label, LabelTag tag, TimePoint time, bool may_replace_tag) {
  if (time < TimePoint(kTimeUnit)) {
    return;
  }
  Word& word = get_or_add_word(label, tag);
  const std::uint64_t old_value = word.load(std::memory_order_relaxed);
  const std::uint64_t value =
      std::uint64_t{tag} << kTimeBitCount | static_cast<std::uint64_t>(time.time_since_epoch() / kTimeUnit);
  if (old_value >> kTimeBitCount == tag ? value > old_value : may_replace_tag) {
    word.store(value, std::memory_order_relaxed);
  }
}

const ReceivedEvidence::Word* ReceivedEvidence::find_word(Label label, LabelTag tag) const {
  const std::size_t page_index = label / kLabelsPerPage;
  const auto* directory = root_.find_child(page_index / kDirectorySize);
  const Page* page = directory == nullptr ? nullptr : directory->find_child(page_index);
  return page == nullptr ? nullptr : &(*page)[get_word_index(label, tag)];
}

}  // namespace pomona
