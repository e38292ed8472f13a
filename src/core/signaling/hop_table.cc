#include "core/signaling/hop_table.h"

#include "core/model/invariant.h"

namespace pomona {

Hop& HopTable::insert(PathMessage path, LinkId in_link, LinkId out_link) {
  if (free_slot_indexes_.empty()) {
    free_slot_indexes_.push_back(static_cast<std::uint32_t>(slots_.size()));
    slots_.emplace_back();
  }
  const std::uint32_t slot_index = free_slot_indexes_.front();
  free_slot_indexes_.pop_front();
  const bool is_new = slot_indexes_.emplace(path.lsp, slot_index).second;
  POMONA_CHECK(is_new, "LSP {} of {}/{} already has a hop", path.lsp.lsp_id, path.name.head_end,
               path.name.name);
  return slots_[slot_index] = {.phase = HopPhase::kPathQueued,
                               .in_label = slot_index + kFirstLabel,
                               .in_link = in_link,
                               .out_link = out_link,
                               .path = std::move(path)};
}

void HopTable::erase(Hop& hop) {
  slot_indexes_.erase(hop.path.lsp);
  free_slot_indexes_.push_back(hop.in_label - kFirstLabel);
  hop = {};
}

Hop* HopTable::find(LspId lsp) {
  const auto match = slot_indexes_.find(lsp);
  return match == slot_indexes_.end() ? nullptr : &slots_[match->second];
}

Hop* HopTable::find_by_label(std::uint32_t in_label) {
  const std::size_t slot_index = in_label - kFirstLabel;  // A reserved label wraps to a large index.
  return slot_index < slots_.size() && slots_[slot_index].phase != HopPhase::kUnused ? &slots_[slot_index]
                                                                                     : nullptr;
}

}  // namespace pomona
