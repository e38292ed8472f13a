// Gathers the victims of one request from the VictimLists and Resvs of all its attempts.
#pragma once

#include <absl/container/btree_set.h>

#include "core/signaling/messages.h"

namespace pomona {

class VictimCollector {
 public:
  // An attempt of a protected tunnel has two LSPs.
  void add_victims(const VictimListMessage& list, bool is_standby) {
    add_names(is_standby ? standby_ : active_, list.lsp, list.victims, -std::ssize(list.victims));
  }
  void add_victims(const ResvMessage& resv, bool is_standby) {
    LspProgress& progress = is_standby ? standby_ : active_;
    progress.resv_names = resv.victims;
    add_names(progress, resv.lsp, {}, resv.victim_count);
  }

  [[nodiscard]] bool has_victims() const { return !names_.empty() || count_pending_names() > 0; }
  [[nodiscard]] std::vector<TunnelName> list_names() const { return {names_.begin(), names_.end()}; }
  // The names that the Resvs of the last attempt have overtaken.
  [[nodiscard]] std::uint32_t count_pending_names() const {
    return static_cast<std::uint32_t>(std::max<std::int64_t>(active_.pending_count, 0) +
                                      std::max<std::int64_t>(standby_.pending_count, 0));
  }

 private:
  struct LspProgress {
    LspId lsp;
    std::vector<TunnelName> resv_names;  // Not listed while they may be among the pending names.
    std::int64_t pending_count = 0;      // Negative until the Resv has arrived.
  };

  void add_names(LspProgress& progress, LspId lsp, std::span<const TunnelName> names,
                 std::int64_t pending_change) {
    names_.insert(names.begin(), names.end());
    progress.pending_count =
        (std::exchange(progress.lsp, lsp) == lsp ? progress.pending_count : 0) + pending_change;
    if (progress.pending_count <= 0) {
      names_.insert(progress.resv_names.begin(), progress.resv_names.end());
      progress.resv_names.clear();
    }
  }

  absl::btree_set<TunnelName> names_;
  LspProgress active_;
  LspProgress standby_;
};

}  // namespace pomona
