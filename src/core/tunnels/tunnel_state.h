// The states of a tunnel at its head-end, and the record of a transition. docs/architecture.md has the table.
#pragma once

#include <variant>

#include "core/database/graph.h"
#include "core/model/events.h"
#include "core/signaling/messages.h"

namespace pomona {

struct LastPath {
  Route route;
  std::vector<std::string> link_names;  // Empty if they are unknown.
};

// Why the active LSP of a tunnel ends.
struct LspLoss {
  ChangeCause cause = ChangeCause::kLinkFailure;
  Reason reason;
  std::optional<LinkId> link;
  TimePoint evidence_time = TimePoint::min();  // The last evidence for the LSP, if the notice has it.
  PlannedRoute planned_route;
};

namespace tunnel_state {

// No request is committed, so clients do not see the tunnel.
struct Unsaved {};

struct Down {
  Reason reason;
  LastPath last_path;
};

struct Up {};

// The TED shows a link of the active LSP as lost. The tunnel reads up while its evidence lasts.
struct AwaitingRepair {
  EdgeRef edge;
  TimePoint deadline;
};

// The evidence for the active LSP has expired. The tunnel reads down, and keeps its reservation.
struct Unconfirmed {
  TimePoint since;
  std::optional<AwaitingRepair> repair;
};

// The tunnel reads down. Its event, its teardown and its restoration wait for the work budget.
struct TeardownPending {
  LspLoss loss;
};

using Variant = std::variant<Unsaved, Down, Up, AwaitingRepair, Unconfirmed, TeardownPending>;

// The alternatives of Variant, in the same order.
enum class Kind : std::uint8_t { kUnsaved, kDown, kUp, kAwaitingRepair, kUnconfirmed, kTeardownPending };

constexpr bool is_up(Kind kind) {
  return kind == Kind::kUp || kind == Kind::kAwaitingRepair;
}

bool is_valid_transition(Kind from, Kind to);

}  // namespace tunnel_state

// The start of a period in which a tunnel may carry no traffic.
struct Outage {
  std::optional<LinkId> link;  // Whose failure or preemption ended the path, once that is known.
  TimePoint failure_time;      // The earliest time at which the path may have failed.
  UnixTime detection_time;     // When the head-end first learned of it.
  ChangeCause cause = ChangeCause::kLinkFailure;  // Of that first notice.
};

// Events and histories derive from these records alone.
struct TunnelTransition {
  UnixTime time;
  tunnel_state::Kind from{};
  tunnel_state::Kind to{};  // Equal to `from` after a move, or a change of the saved request.
  ChangeCause cause = ChangeCause::kRequest;
  std::optional<Outage> outage;  // Which the transition starts, continues or ends.
  std::string message;

  // Clients learn of a lost LSP from the transition that takes the tunnel down, or that ends the repair.
  [[nodiscard]] bool is_reported() const {
    return to == tunnel_state::Kind::kDown ||
           (cause != ChangeCause::kLinkFailure && cause != ChangeCause::kPreemption);
  }
};

Reason make_unconfirmed_reason();

inline constexpr std::size_t kMaxHistorySize = 16;

// Returns the history that a tunnel's reported `transitions` give. Each outage starts with one entry.
std::vector<HistoryEntry> make_history(std::span<const TunnelTransition> transitions);

// Holds the state of a tunnel, which only TunnelLifecycle::apply_transition replaces.
class TunnelStateSlot {
 public:
  [[nodiscard]] tunnel_state::Kind get_kind() const {
    return static_cast<tunnel_state::Kind>(state_.index());
  }
  // These return nullptr in another state.
  template <typename State>
  [[nodiscard]] const State* find() const {
    return std::get_if<State>(&state_);
  }
  [[nodiscard]] const tunnel_state::AwaitingRepair* find_repair() const;

  // Why a saved tunnel reads down.
  [[nodiscard]] std::optional<Reason> make_reason() const;
  // Requires the state Down. Failed searches refine the reason, which is no transition.
  [[nodiscard]] Reason& get_down_reason() { return std::get<tunnel_state::Down>(state_).reason; }

 private:
  friend class TunnelLifecycle;

  tunnel_state::Variant state_;
  std::optional<Outage> outage_;  // From the first notice of a loss until the state Up.
};

}  // namespace pomona
