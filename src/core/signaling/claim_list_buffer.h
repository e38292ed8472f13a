// Keeps the ClaimLists that have arrived on one link until their Paths do.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "core/signaling/message_codec.h"

namespace pomona {

class ClaimListBuffer {
 public:
  void add_lists(const wire::SignalingBatch& batch) {
    for (const wire::ClaimList& list : batch.claim_lists()) {
      last_lsp_ = decode_lsp(list);
      append_victims(victims_[last_lsp_], decode_ids<std::vector<TunnelId>>(list.victims()));
    }
  }

  [[nodiscard]] PathMessage complete_path(PathMessage path) {
    if (const auto entry = victims_.extract(path.lsp)) {
      append_victims(path.victims, entry.mapped());
    }
    return path;
  }

  // A sender has one unfinished Path at a time, so after a batch the setups of all other lists have ended.
  void drop_abandoned_lists() {
    absl::erase_if(victims_, [this](const auto& entry) { return entry.first != last_lsp_; });
  }

 private:
  static void append_victims(std::vector<TunnelId>& victims, const std::vector<TunnelId>& added_victims) {
    victims.insert(victims.end(), added_victims.begin(), added_victims.end());
    victims.resize(std::min(victims.size(), kMaxVictimCount));
  }

  absl::flat_hash_map<LspId, std::vector<TunnelId>> victims_;
  LspId last_lsp_;
};

}  // namespace pomona
