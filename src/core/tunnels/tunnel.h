// A head-end's state of one tunnel.
#pragma once

#include <array>
#include <memory>
#include <optional>
#include <vector>

#include "core/model/decaying_penalty.h"

#include "core/model/move_cause.h"
#include "core/paths/path_query.h"
#include "core/tunnels/tunnel_state.h"

namespace pomona {

// A request together with the identifiers that path searches use. It never changes.
struct Demand {
  TunnelSpec spec;
  RouterId tail_end{};
  std::shared_ptr<const ResolvedConstraints> constraints;  // Null if there are none.
  std::optional<TunnelId> diverse_from;
};

std::shared_ptr<const Demand> make_demand(RouterId head_end, TunnelSpec spec);

// A path that has been signaled. Its edges are usable, unless its tunnel awaits a repair or a teardown.
struct Lsp {
  LspId id;
  std::shared_ptr<const Demand> demand;
  EdgeList edges;
  Route route;
  bool is_repairable = false;
  std::uint64_t delay_digest = 0;        // Of the declared delays for which its age limits were assigned.
  TimePoint limit_update_time = kNever;  // When to assign them once more.
};

// In the order of service.
enum class SetupPurpose : std::uint8_t {
  kRestore,  // The saved tunnel is down. Never gives up.
  kRequest,  // A client asks for a new or changed tunnel.
  kMove,     // The tunnel is up, and stays where it is if the setup fails.
};

// What a setup is asked for. It never changes, except that the last route replaces a planned one that fails.
struct SetupGoal {
  SetupPurpose purpose = SetupPurpose::kRestore;
  ChangeCause cause = ChangeCause::kRequest;
  std::shared_ptr<const Demand> demand;
  TimePoint preempt_from = kNever;  // Before this time a search may not preempt.
  TimePoint deadline = kNever;
  std::vector<LinkId> links_to_leave;        // For a move that link owners asked for.
  std::vector<LinkId> links_to_avoid;        // In both directions, because they are being removed.
  Route suggested_route;                     // Tried once, as soon as it is up and meets the constraints.
  bool keeps_path = false;                   // The route of the active LSP is the suggested one.
  bool allows_drained = false;               // As a last resort.
  bool follows_link_failure = false;         // So `suggested_route` is the route that has failed.
  TimePoint search_from = TimePoint::min();  // The setup waits until then.
  bool is_preview = false;
  bool is_planned = false;  // `suggested_route` is from the plan of the failure.
};

enum class SetupPhase : std::uint8_t {
  kQueued,           // Waits for its next search step.
  kSignaling,        // Waits for a Resv, a PathErr or its timeout.
  kAwaitingPartner,  // Its LSP becomes diverse, or its path gets room, once the partner has moved.
  kAwaitingMove,  // A request lets the running move of its tunnel finish, and then starts from the new path.
  kAwaitingOwners,  // Waits for the reports on its `unconfirmed_edges`.
  kBackingOff,      // Waits for its timer.
  kBlocked,         // Found no path, and waits for the TED to improve.
};

enum class SearchStage : std::uint8_t {
  kSuggestion,
  kUnreserved,
  kUndrainedPartnerMove,  // If the search has found only a drained path. Then kUnreserved again, with
                          // index 1.
  kPartnerMove,
  kPreemption,
  kPreemptionWithPartnerMove,
  kExhausted,
  kExplanation
};

// The next step of a path selection. Each step is a bounded search, so a slice can end between two.
struct SearchCursor {
  SearchStage stage = SearchStage::kUnreserved;
  std::size_t index = 0;  // Of the step within the stage.
};

struct PartnerMove {
  TunnelId partner{};
  Route route;
};

// A partner has been sent out of the way of a request, or of another setup that had no LSP yet.
struct Displacement {
  PartnerMove move;
  Route old_route;  // Empty once the partner has been sent back.
  // By then the partner's teardown has reached every hop. kNever until the move has succeeded.
  TimePoint release_time = kNever;
};

// The attempts to signal one new LSP.
struct Setup : SetupGoal {
  SetupPhase phase = SetupPhase::kQueued;
  TimePoint timer = kNever;
  SearchCursor cursor;
  std::uint64_t first_step_version = 0;   // SetupEngine's count of improvements when the selection began.
  std::vector<EdgeIndex> refusing_edges;  // Refusals that free bandwidth does not explain (RFC 4920).
  std::vector<EdgeIndex> full_edges;      // All that have ever refused it for their bandwidth.
  std::uint32_t consecutive_failure_count = 0;
  std::uint32_t partner_move_count = 0;  // Since the setup was last blocked.
  bool was_blocked = false;
  bool has_tried_suggestion = false;
  bool has_timed_out = false;
  bool has_truncated_search = false;   // Of the current selection, whose failure then proves nothing.
  bool needs_topology_change = false;  // No free bandwidth would give it a path.
  TimePoint postponed_since = kNever;  // Since then its next search has waited for returning links.
  TimePoint explain_at = kNever;       // When to compute the reason for which the tunnel stays down.

  std::vector<Displacement> displacements;
  TimePoint displacement_time = kNever;  // When partners last began to move, unless they failed a request.

  // Before a preemption or a refusal. Only the replies to queries from `confirmation_start` on count.
  TimePoint confirmation_start = kNever;
  TimePoint last_query_time;
  std::vector<EdgeIndex> unconfirmed_edges;
  std::uint32_t refusal_confirmation_count = 0;
  bool ignores_pending = false;  // The replies may already count the head-end's unanswered Paths.

  // The current attempt.
  std::optional<Lsp> lsp;
  EdgeList pending_edges;  // Where the TED counts `lsp` until its answer arrives.
  ReserveMode admission = ReserveMode::kUnreservedOnly;
  std::vector<PartnerMove> partner_moves;  // They make `lsp` diverse.

  TimePoint started;
  TimePoint first_attempt;
  TimePoint last_attempt;
  SetupTrace trace;

  [[nodiscard]] bool has_waited() const { return was_blocked || search_from != TimePoint::min(); }
};

SearchCursor make_first_cursor(const Setup& setup);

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
  TimePoint expiry;  // When the owner stops waiting for the move.
};

// The bandwidth of a tunnel's own LSPs that have been torn down, while the TED may still count it.
class ReleasedBandwidth {
 public:
  void add_lsp(const Lsp& lsp, TimePoint now, const Timers& timers);
  void add_credit(const Credit& credit, TimePoint now, const Timers& timers);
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

inline constexpr Duration kMaxPostponement = std::chrono::seconds(3);

// The links of a conduit, and routers that start together, return one by one. A search in between would take
// bandwidth from last paths that are about to return, also from those of other head-ends. So it waits for a
// quiet time, which exceeds the 1 s after which a starting router without a quorum signals its tunnels.
inline TimePoint get_postponement_end(TimePoint postponed_since, TimePoint last_link_return_time) {
  constexpr Duration kLinkUpHoldDown = std::chrono::milliseconds(1250);
  return std::min(last_link_return_time + kLinkUpHoldDown, postponed_since + kMaxPostponement);
}

// The links and SRLGs of all partners of a tunnel.
struct PartnerRisks {
  Risks risks;
  std::uint64_t structure_version = 0;  // Of the graph that had the SRLGs.
};

// A client's change and a reroute run side by side, so restoration never waits for a disk or a replica.
struct Tunnel {
  TunnelId id{};
  std::string name;
  TimePoint creation_time;
  std::shared_ptr<const Demand> saved;  // Null until the first request is committed.
  std::uint64_t revision = 0;

  TunnelStateSlot state;
  std::optional<Lsp> active;         // In every state but Unsaved and Down.
  std::unique_ptr<Lsp> uncommitted;  // Reserved for a client's request that is being saved.
  SetupSlot reroute;                 // A restoration or a move, for `saved`.
  SetupSlot change;                  // A client's request.
  ReleasedBandwidth released;
  std::vector<MoveRequest> move_requests;
  // Of its last two moves away from congestion, oldest first.
  std::array<TimePoint, 2> congestion_move_times{TimePoint::min(), TimePoint::min()};
  DecayingPenalty congestion_move_penalty;
  TimePoint reoptimization_time = kNever;  // From then on it is due to look for a shorter path.
  TimePoint earliest_drain_move = TimePoint::min();
  TimePoint latest_drain_move = kNever;  // While it waits for its turn, which no later drain postpones.

  // A cache for partners that try to move this tunnel, of which there may be thousands.
  std::unique_ptr<PartnerRisks> partner_risks;
  bool has_waiting_partner = false;  // A partner could not move it, because it was not idle.

  UnixTime path_changed;
  std::vector<TunnelTransition> transitions;  // The latest reported ones, oldest first.
  EdgeList indexed_edges;                     // See TunnelTable::update_edge_index.

  [[nodiscard]] bool is_up() const { return tunnel_state::is_up(state.get_kind()); }
  // Whether it has an active LSP that nothing repairs or replaces, except for a client's change.
  [[nodiscard]] bool can_move() const {
    return active && state.find_repair() == nullptr && !is_teardown_pending() && !reroute;
  }
  [[nodiscard]] bool is_teardown_pending() const {
    return state.get_kind() == tunnel_state::Kind::kTeardownPending;
  }
  [[nodiscard]] bool is_moving() const { return reroute && reroute->purpose == SetupPurpose::kMove; }
  // Whether it can move, and no other LSP is on its way.
  [[nodiscard]] bool is_idle() const { return can_move() && !uncommitted && !(change && change->lsp); }
  // Whether a change to `demand` first tries the present path.
  [[nodiscard]] bool keeps_path(const Demand& demand) const {
    return active && demand.spec.bandwidth_mbps <= saved->spec.bandwidth_mbps;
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
