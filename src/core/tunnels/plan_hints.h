// What the planners of SRLGs advise this head-end to do if their conduit is cut. A hint reserves nothing, and
// may be stale or missing: the head-end checks it against its own database before it uses it.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <algorithm>

#include "core/signaling/messages.h"

namespace pomona {

struct PlanHint {
  TunnelId tunnel{};
  Route route;  // Empty if the plan has no room for the tunnel.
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

  [[nodiscard]] const PlanHint* find(GroupId srlg, TunnelId tunnel) const {
    const auto plan = hints_.find(srlg);
    if (plan == hints_.end()) {
      return nullptr;
    }
    const auto hint = std::ranges::lower_bound(plan->second, tunnel, {}, &PlanHint::tunnel);
    return hint != plan->second.end() && hint->tunnel == tunnel ? &*hint : nullptr;
  }

 private:
  absl::flat_hash_map<GroupId, std::vector<PlanHint>> hints_;
};

}  // namespace pomona
