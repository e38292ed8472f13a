// A head-end's state of one tunnel.
#pragma once

#include <array>
#include <memory>
#include <optional>
#include <vector>

#include "core/model/decaying_penalty.h"
#include "core/model/events.h"
#include "core/model/move_cause.h"
#include "core/paths/path_query.h"
#include "core/signaling/messages.h"

namespace pomona {

// A request together with the identifiers that path searches use. It never changes.
struct Demand {
  TunnelSpec spec;
  RouterId tail_end{};
  std::shared_ptr<const ResolvedConstraints> constraints;  // Null if there are none.
  std::optional<TunnelId> diverse_from;
};

std::shared_ptr<const Demand> make_demand(RouterId head_end, TunnelSpec spec);

// A path that has been signaled. Its edges are usable, unless it awaits a repair.
struct Lsp {
  LspId id;
  std::shared_ptr<const Demand> demand;
  EdgeList edges;
  Route route;
  bool is_repairable = false;
  EdgeIndex lost_edge = kNoEdge;  // Set while it awaits a repair.
  TimePoint repair_deadline = kNever;
};

// In the order of service.
enum class SetupPurpose : std::uint8_t {
  kRestore,  // The saved tunnel is down. Never gives up.
  kRequest,  // A client asks for a new or changed tunnel.
  kMove,     // The tunnel is up, and stays where it is if the setup fails.
};

// What a setup is asked for. It never changes.
struct SetupGoal {
  SetupPurpose purpose = SetupPurpose::kRestore;
  ChangeCause cause = ChangeCause::kRequest;
  std::shared_ptr<const Demand> demand;
  TimePoint preempt_from = kNever;  // Before this time a search may not preempt.
  TimePoint deadline = kNever;
  std::vector<LinkId> links_to_leave;        // For a move that link owners asked for.
  Route suggested_route;                     // Tried once, as soon as it is up and meets the constraints.
  bool allows_drained = false;               // As a last resort.
  bool follows_link_failure = false;         // So `suggested_route` is the route that has failed.
  TimePoint search_from = TimePoint::min();  // The setup waits until then.
  bool is_planned = false;                   // `suggested_route` is from the plan of the failure.
};

enum class SetupPhase : std::uint8_t {
  kQueued,           // Waits for its next search step.
  kSignaling,        // Waits for a Resv, a PathErr or its timeout.
  kAwaitingPartner,  // Its LSP is reserved, and becomes diverse once the partner has moved.
  kBackingOff,       // Waits for its timer.
  kBlocked,          // Found no path, and waits for the TED to improve.
};

enum class SearchStage : std::uint8_t {
  kSuggestion,
  kUnreserved,
  kPartnerMove,
  kPreemption,
  kExhausted,
  kExplanation
};

// The next step of a path selection. Each step is a bounded search, so a slice can end between two.
struct SearchCursor {
  SearchStage stage = SearchStage::kUnreserved;
  std::size_t index = 0;  // Of the partner, or of the step of the explanation.
};

// A diverse path exists once `partner` has moved to `route`.
struct PartnerMove {
  TunnelId partner{};
  Route route;
};

// The attempts to signal one new LSP.
struct Setup : SetupGoal {
  SetupPhase phase = SetupPhase::kQueued;
  TimePoint timer = kNever;
  SearchCursor cursor;
  std::uint64_t first_step_version = 0;   // SetupEngine's count of improvements when the selection began.
  std::vector<EdgeIndex> refusing_edges;  // Refusals that free bandwidth does not explain (RFC 4920).
  std::uint32_t consecutive_failure_count = 0;
  std::uint32_t partner_move_count = 0;  // Since the setup was last blocked.
  bool was_blocked = false;
  bool has_tried_suggestion = false;
  TimePoint explain_at = kNever;  // When to compute the reason for which the tunnel stays down.

  // The current attempt.
  std::optional<Lsp> lsp;
  EdgeList pending_edges;  // Where the TED counts `lsp` until its answer arrives.
  ReserveMode admission = ReserveMode::kUnreservedOnly;
  std::optional<PartnerMove> partner_move;
  std::vector<TunnelName> victims;

  TimePoint started;
  TimePoint first_attempt;
  TimePoint last_attempt;
  SetupTrace trace;
};

// Holds a setup, which only SetupEngine creates, changes and destroys.
class SetupSlot {
 public:
  explicit operator bool() const { return setup_ != nullptr; }
  const Setup* operator->() const { return setup_.get(); }

 private:
  friend class SetupEngine;

  std::unique_ptr<Setup> setup_;
};

enum class LspRole : std::uint8_t {
  kActive,
  kUncommitted,
  kReroute,  // The attempt of Tunnel::reroute.
  kChange,   // The attempt of Tunnel::change.
};

inline bool is_attempt(LspRole role) {
  return role == LspRole::kReroute || role == LspRole::kChange;
}

// The owner of `link` asks the tunnel to leave its direction `edge`.
struct MoveRequest {
  LinkId link{};
  EdgeIndex edge = kNoEdge;
  MoveCause cause = MoveCause::kCongestion;
};

// The bandwidth of a tunnel's own LSPs that have been torn down, while the TED may still count it.
class ReleasedBandwidth {
 public:
  void add_lsp(const Lsp& lsp, TimePoint now, const Timers& timers);
  void clear() { credits_ = std::vector<Credit>(); }
  [[nodiscard]] std::span<const Credit> get_credits(TimePoint now) const {
    return now < expiry_ ? credits_ : std::span<const Credit>();
  }

 private:
  std::vector<Credit> credits_;
  TimePoint expiry_;
};

// By this time after a ledger changed, every TED shows it: the change waits up to one pacing interval for its
// record, and flooding takes less than half of one.
inline Duration get_max_ted_lag(const Timers& timers) {
  return timers.bandwidth_pacing_interval * 3 / 2;
}

// A setup that finds no path for this long has seen a current TED, and has had time to preempt.
inline Duration get_refusal_delay(const Timers& timers) {
  return 2 * timers.bandwidth_pacing_interval;
}

// A client's change and a reroute run side by side, so restoration never waits for a disk or a replica.
struct Tunnel {
  TunnelId id{};
  std::string name;
  std::shared_ptr<const Demand> saved;  // Null until the first request is committed.
  std::uint64_t revision = 0;

  std::optional<Lsp> active;
  TimePoint unconfirmed_since = kNever;  // When the evidence for `active` expired.
  std::unique_ptr<Lsp> uncommitted;      // Reserved for a client's request that is being saved.
  SetupSlot reroute;                     // A restoration or a move, for `saved`.
  SetupSlot change;                      // A client's request.
  ReleasedBandwidth released;
  std::vector<MoveRequest> move_requests;
  // Of its last two moves away from congestion, oldest first.
  std::array<TimePoint, 2> congestion_move_times{TimePoint::min(), TimePoint::min()};
  DecayingPenalty congestion_move_penalty;

  Route last_route;
  UnixTime path_changed;
  std::optional<Reason> reason;
  std::vector<HistoryEntry> history;

  [[nodiscard]] bool is_up() const { return active && unconfirmed_since == kNever; }
  // Whether it has an active LSP, and no other LSP is on its way.
  [[nodiscard]] bool is_idle() const {
    return active && active->lost_edge == kNoEdge && !uncommitted && !reroute && !change;
  }
  // Returns nullptr if no LSP has `role`.
  [[nodiscard]] const Lsp* find_lsp(LspRole role) const;
  [[nodiscard]] std::optional<LspRole> find_role(LspId lsp) const;

  // Calls `visit` with each LSP and its role, the active one last. `visit` may end any of them.
  template <typename Visit>
  void for_each_lsp(const Visit& visit) const {
    for (const LspRole role :
         {LspRole::kChange, LspRole::kReroute, LspRole::kUncommitted, LspRole::kActive}) {
      if (const Lsp* lsp = find_lsp(role)) {
        visit(*lsp, role);
      }
    }
  }
};

}  // namespace pomona
