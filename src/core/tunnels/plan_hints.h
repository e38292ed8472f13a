// What the planners of SRLGs advise this head-end to do if their conduit is cut. A hint reserves nothing, and
// may be stale or missing: the head-end checks it against its own database before it uses it.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <algorithm>

#include "core/paths/path_query.h"

namespace pomona {

struct PlanHint {
  TunnelId tunnel{};
  EdgeList edges;  // Empty if the plan has no room for the tunnel.
  bool needs_preemption = false;
  bool has_shortage = false;  // Of the whole plan.
};

class PlanHints {
 public:
  void replace(GroupId srlg, std::vector<PlanHint> hints) {
    if (hints.empty()) {
      hints_.erase(srlg);
      return;
    }
    std::ranges::sort(hints, {}, &PlanHint::tunnel);
    hints_[srlg] = std::move(hints);
  }

  // Returns the hint of the first of `srlgs` that has one for `tunnel`, or nullptr.
  [[nodiscard]] const PlanHint* find(std::span<const GroupId> srlgs, TunnelId tunnel) const {
    for (const GroupId srlg : srlgs) {
      const auto plan = hints_.find(srlg);
      if (plan == hints_.end()) {
        continue;
      }
      const auto hint = std::ranges::lower_bound(plan->second, tunnel, {}, &PlanHint::tunnel);
      if (hint != plan->second.end() && hint->tunnel == tunnel) {
        return &*hint;
      }
    }
    return nullptr;
  }

 private:
  absl::flat_hash_map<GroupId, std::vector<PlanHint>> hints_;
};

}  // namespace pomona
