#include "core/forwarding/label_range.h"

#include <charconv>

namespace pomona {
namespace {

constexpr const char* kTable = "forwarding";
constexpr const char* kRangeEndKey = "label_range_end";

// The least number of unused labels before the stored end.
constexpr Label kMinHeadroom = 4096;
// A boot may have ended before its first write was synced, so two boots can read the same end.
constexpr Label kMaxRandomGap = 32'768;

std::optional<Label> read_range_end(const StoredState& stored_state) {
  const auto table = stored_state.find(kTable);
  if (table == stored_state.end() || !table->second.contains(kRangeEndKey)) {
    return std::nullopt;
  }
  const std::string& text = table->second.at(kRangeEndKey);
  Label end = 0;
  return std::from_chars(text.data(), text.data() + text.size(), end).ec == std::errc() ? std::optional(end)
                                                                                        : std::nullopt;
}

}  // namespace

LabelRange::LabelRange(Context& context, const StoredState& stored_state, std::uint64_t boot_id,
                       LabelAllocator& allocator)
    : context_(context), allocator_(allocator) {
  if (const std::optional<Label> end = read_range_end(stored_state)) {
    allocator.set_range_start(static_cast<Label>((*end + (boot_id % kMaxRandomGap)) % kLabelSpaceSize));
    allocator.enter_range();
  } else {
    // The whole range then lies above the small labels that this boot may assign first.
    constexpr Label kMinStart = LabelAllocator::kMaxRangeSize / 8;
    allocator.set_range_start(
        static_cast<Label>(kMinStart + (boot_id % (LabelAllocator::kMaxRangeSize - kMinStart))));
  }
  update_stored_end();
}

void LabelRange::update_stored_end() {
  if (const Label used_size = allocator_.get_range_size();
      allocator_.is_in_range() && used_size + kMinHeadroom > stored_size_) {
    stored_size_ = used_size + 2 * kMinHeadroom;
    const Label end = (allocator_.get_range_start() + stored_size_) % kLabelSpaceSize;
    context_.write_storage({{.table = kTable, .key = kRangeEndKey, .value = std::to_string(end)}});
  }
}

}  // namespace pomona
