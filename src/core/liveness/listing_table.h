// The liveness thread's copies of the established hops. Each tick reads all of them with cold caches, so
// those of one upstream session lie side by side, and each points to its evidence. See
// journal/cost-of-fixes.md.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <span>
#include <vector>

#include "core/liveness/liveness_channel.h"

namespace pomona {

struct ListingEntry : Listing {
  // Takes over what the downstream neighbor has listed since the last call.
  void update_evidence() {
    if (evidence_word != nullptr) {
      confirmed_at = std::max(confirmed_at, ReceivedEvidence::read_word(*evidence_word, source.tag));
    }
  }

  const ReceivedEvidence::Word* evidence_word = nullptr;  // Of `source`, while its session is open.
};

struct ListingGroup {
  LivenessSessionId in_session{};
  TimePoint due_time = kNever;  // No get_due_time of `entries` precedes it.
  std::vector<ListingEntry> entries;
  // A long list leaves in parts, from the last entry to the first, since a removal moves only the last one.
  std::size_t unlisted_count = 0;
  TimePoint part_time;  // Of the next part.
};

class ListingTable {
 public:
  // Returns nullptr if there is none. The result is valid until the table changes.
  [[nodiscard]] const ListingEntry* find_entry(Label label) const;
  // Replaces the entry of the same label.
  void set_entry(const ListingEntry& entry);
  void remove_entry(Label label);
  // Precedes the release of that session's evidence.
  void remove_source(LivenessSessionId session);
  [[nodiscard]] std::span<ListingGroup> get_groups() { return groups_; }

 private:
  struct Position {
    std::uint32_t group_index = 0;
    std::uint32_t entry_index = 0;
  };

  std::uint32_t find_or_add_group(LivenessSessionId in_session);
  void erase_entry(Position position);

  std::vector<ListingGroup> groups_;  // An empty one is reused for another session.
  absl::flat_hash_map<Label, Position> positions_;
};

}  // namespace pomona
