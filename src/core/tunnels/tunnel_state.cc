#include "core/tunnels/tunnel_state.h"

#include <fmt/core.h>

#include "core/model/evidence_limits.h"

namespace pomona {

using tunnel_state::Kind;

bool tunnel_state::is_valid_transition(Kind from, Kind to) {
  if (from == to || to == Kind::kUnsaved || to == Kind::kDown) {
    return true;
  }
  const bool has_working_lsp = is_up(from) || from == Kind::kUnconfirmed;
  return has_working_lsp || (to == Kind::kUp && from != Kind::kTeardownPending);
}

Reason make_unconfirmed_reason() {
  return {ReasonCode::kUnconfirmed, fmt::format("the path has not been confirmed for {} ms",
                                                kMaxEvidenceAge / std::chrono::milliseconds(1))};
}

std::vector<HistoryEntry> make_history(std::span<const TunnelTransition> transitions) {
  std::vector<HistoryEntry> history;
  for (const TunnelTransition& transition : transitions) {
    const bool is_up = tunnel_state::is_up(transition.to);
    if (transition.outage && transition.to == Kind::kUp && tunnel_state::is_up(transition.from)) {
      // The tunnel has not been reported down, so only its history shows the outage that has ended.
      const UnixTime time =
          std::max(transition.outage->detection_time, history.empty() ? UnixTime() : history.back().time);
      history.push_back(
          {time, false, ChangeCause::kLinkFailure,
           time < transition.time
               ? "a link failed"
               : "a link failed; its repair was the first notice, so this time is the end of the outage"});
    }
    HistoryEntry entry{transition.time, is_up, transition.cause, transition.message};
    if (transition.to == Kind::kDown && transition.from != Kind::kDown && !history.empty() &&
        !history.back().is_up && history.back().cause == ChangeCause::kUnconfirmed) {
      entry.time = history.back().time;  // The outage began when the evidence expired.
      history.pop_back();
    }
    history.push_back(std::move(entry));
  }
  history.erase(history.begin(),
                history.end() - std::min<std::ptrdiff_t>(std::ssize(history), kMaxHistorySize));
  return history;
}

const tunnel_state::AwaitingRepair* TunnelStateSlot::find_repair() const {
  const auto* unconfirmed = find<tunnel_state::Unconfirmed>();
  return unconfirmed != nullptr && unconfirmed->repair ? &*unconfirmed->repair
                                                       : find<tunnel_state::AwaitingRepair>();
}

std::optional<Reason> TunnelStateSlot::make_reason() const {
  switch (get_kind()) {
    case Kind::kDown:
      return find<tunnel_state::Down>()->reason;
    case Kind::kTeardownPending:
      return find<tunnel_state::TeardownPending>()->loss.reason;
    case Kind::kUnconfirmed:
      return make_unconfirmed_reason();
    default:
      return std::nullopt;
  }
}

}  // namespace pomona
