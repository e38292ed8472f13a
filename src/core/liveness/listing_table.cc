#include "core/liveness/listing_table.h"

#include <algorithm>

namespace pomona {

const ListingEntry* ListingTable::find_entry(Label label) const {
  const auto match = positions_.find(label);
  return match == positions_.end() ? nullptr
                                   : &groups_[match->second.group_index].entries[match->second.entry_index];
}

void ListingTable::set_entry(const ListingEntry& entry) {
  const auto [match, is_new] = positions_.try_emplace(entry.label);
  Position& position = match->second;
  if (is_new || groups_[position.group_index].in_session != entry.in_session) {
    if (!is_new) {
      erase_entry(position);
    }
    position.group_index = find_or_add_group(entry.in_session);
    position.entry_index = static_cast<std::uint32_t>(groups_[position.group_index].entries.size());
    groups_[position.group_index].entries.emplace_back();
  }
  ListingGroup& group = groups_[position.group_index];
  group.entries[position.entry_index] = entry;
  group.due_time = std::min(group.due_time, entry.get_due_time());
}

void ListingTable::remove_entry(Label label) {
  if (const auto match = positions_.find(label); match != positions_.end()) {
    erase_entry(match->second);
    positions_.erase(match);
  }
}

void ListingTable::remove_source(LivenessSessionId session) {
  for (ListingGroup& group : groups_) {
    for (ListingEntry& entry : group.entries) {
      if (entry.source.session == session) {
        entry.evidence_word = nullptr;
      }
    }
  }
}

std::uint32_t ListingTable::find_or_add_group(LivenessSessionId in_session) {
  auto group = std::ranges::find(groups_, in_session, &ListingGroup::in_session);
  if (group == groups_.end()) {
    group = std::ranges::find_if(groups_, [](const ListingGroup& other) { return other.entries.empty(); });
    group = group == groups_.end() ? groups_.emplace(group) : group;
    group->in_session = in_session;
  }
  return static_cast<std::uint32_t>(group - groups_.begin());
}

void ListingTable::erase_entry(Position position) {
  ListingGroup& group = groups_[position.group_index];
  positions_.at(group.entries.back().label) = position;
  group.entries[position.entry_index] = group.entries.back();
  group.entries.pop_back();
  if (group.entries.empty()) {
    group = {.in_session = group.in_session};
  }
}

}  // namespace pomona
