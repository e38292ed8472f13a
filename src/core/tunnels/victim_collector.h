// Gathers the victims of one request from the VictimLists and Resvs of all its attempts.
#pragma once

#include <absl/container/btree_set.h>

#include "core/signaling/messages.h"

namespace pomona {

class VictimCollector {
 public:
  void add_victims(const VictimListMessage& list) {
    add_names(list.lsp, list.victims, -std::ssize(list.victims));
  }
  void add_victims(const ResvMessage& resv) {
    resv_names_ = resv.victims;
    add_names(resv.lsp, {}, resv.victim_count);
  }

  [[nodiscard]] bool has_victims() const { return !names_.empty() || count_pending_names() > 0; }
  [[nodiscard]] std::vector<TunnelName> list_names() const { return {names_.begin(), names_.end()}; }
  // The names that the Resv of the last attempt has overtaken.
  [[nodiscard]] std::uint32_t count_pending_names() const {
    return static_cast<std::uint32_t>(std::max<std::int64_t>(pending_count_, 0));
  }

 private:
  void add_names(LspId lsp, std::span<const TunnelName> names, std::int64_t pending_change) {
    names_.insert(names.begin(), names.end());
    pending_count_ = (std::exchange(lsp_, lsp) == lsp ? pending_count_ : 0) + pending_change;
    if (pending_count_ <= 0) {
      names_.insert(resv_names_.begin(), resv_names_.end());
      resv_names_.clear();
    }
  }

  absl::btree_set<TunnelName> names_;
  std::vector<TunnelName> resv_names_;  // Not listed while they may be among the pending names.
  LspId lsp_;
  std::int64_t pending_count_ = 0;  // Negative until the Resv has arrived.
};

}  // namespace pomona
