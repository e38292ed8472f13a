// What a head-end keeps for the standby path of a protected tunnel. docs/protocol/protection.md has the
// states.
#pragma once

#include "core/tunnels/setup.h"

namespace pomona {

namespace standby_state {

struct Missing {
  Reason reason{ReasonCode::kStarting, "the standby path has not been signaled yet"};
  // kNever after a build has failed, and the minimum once its retry is due.
  TimePoint build_time;
};

struct Ready {
  Lsp lsp;
};

// Its evidence has expired. It keeps its reservation, and cannot take over.
struct Unconfirmed {
  Lsp lsp;
  TimePoint since;
};

using Variant = std::variant<Missing, Ready, Unconfirmed>;

}  // namespace standby_state

struct Standby {
  standby_state::Variant state;  // TunnelLifecycle changes the alternative.
  // A setup of two paths keeps its standby here, from its Path until the other LSP becomes active.
  std::optional<Lsp> change_lsp;
  std::optional<Lsp> reroute_lsp;
  Route suggested_route;   // From a path hint or a backup. The next build tries it first.
  bool is_pinned = false;  // An operator has chosen the active path, so no reoptimization leaves it.

  [[nodiscard]] Lsp* find_lsp() {
    auto* ready = std::get_if<standby_state::Ready>(&state);
    auto* unconfirmed = std::get_if<standby_state::Unconfirmed>(&state);
    return ready != nullptr ? &ready->lsp : unconfirmed != nullptr ? &unconfirmed->lsp : nullptr;
  }
  [[nodiscard]] std::optional<Lsp>& get_reserved_lsp(const SetupGoal& setup) {
    return setup.is_request() ? change_lsp : reroute_lsp;
  }
};

}  // namespace pomona
