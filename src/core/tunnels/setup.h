// A setup: the attempts to signal one new LSP for a tunnel.
#pragma once

#include <memory>
#include <variant>

#include "core/model/events.h"
#include "core/model/link_state_timing.h"
#include "core/model/setup_policy.h"
#include "core/paths/path_query.h"
#include "core/signaling/messages.h"

namespace pomona {

struct Tunnel;

// A request together with the identifiers that path searches use. It never changes.
struct Demand {
  TunnelSpec spec;
  RouterId tail_end{};
  std::shared_ptr<const ResolvedConstraints> constraints;  // Null if there are none.
  std::optional<TunnelId> diverse_from;

  [[nodiscard]] bool is_protected() const { return spec.protection == Protection::kStandby; }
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
  TimePoint limit_update_time = kNever;  // When to assign the age limits once more.
  bool is_swap = false;  // It is diverse only from the LSPs that its partners activate in the same step.
};

// A setup that finds no path for this long has seen a current TED, and has had time to preempt.
inline Duration get_refusal_delay(const Timers& timers) {
  return 2 * timers.bandwidth_pacing_interval;
}

enum class RouteSource : std::uint8_t {
  kOther,
  kActiveLsp,  // The route is that of the active LSP when the attempt starts.
  kFailedLsp,  // The route has just failed, so the setup tries it only after a wait.
  kPlan,       // The plan of the failure has the route. If it fails, the tunnel's last route replaces it.
};

struct SetupGoal {
  SetupKind kind = SetupKind::kRestoration;
  std::shared_ptr<const Demand> demand;  // By default the saved one.
  TimePoint preempt_from = kNever;       // Before this time the setup does not preempt.
  TimePoint deadline = kNever;           // For a move, the policy's timeout applies too.
  TimePoint arrival_time = kNever;       // Of a request, whose two times above count from here.
  TimePoint search_from = TimePoint::min();
  TimePoint min_deadline = TimePoint::min();  // Of a request whose tunnel may be a claimed victim.
  Route suggested_route;                      // Tried once, as soon as it is up and meets the constraints.
  Route suggested_standby_route;              // For a restore that needs a pair.
  RouteSource route_source = RouteSource::kOther;
  std::vector<LinkId> links_to_leave;  // For a move that link owners asked for.
  std::vector<LinkId> links_to_avoid;  // In both directions, because they are being removed.
  std::optional<LspId> swap_lsp;       // For a partner's move that is activated together with that LSP.
  bool is_preview = false;
  bool requires_free_path = false;  // See RestoreOptions.
  bool moves_standby = false;       // The active path changes only if that is the way to a pair.

  [[nodiscard]] const SetupPolicy& get_policy() const { return get_setup_policy(kind); }
  [[nodiscard]] bool is_restoration() const { return get_policy().work_class == WorkClass::kRestoration; }
  [[nodiscard]] bool is_request() const { return get_policy().work_class == WorkClass::kRequest; }
  [[nodiscard]] bool is_move() const { return get_policy().work_class == WorkClass::kMove; }
  [[nodiscard]] bool is_optional() const { return get_policy().admission == PathAdmission::kUncongested; }
  void set_request_waits(Duration preemption_wait, Duration refusal_wait) {
    preempt_from = arrival_time + preemption_wait;
    deadline = std::max(arrival_time + refusal_wait, min_deadline);
  }
  [[nodiscard]] bool allows_drained() const { return get_policy().drain_use != DrainUse::kNoDrains; }
};

enum class SearchStage : std::uint8_t {
  kSuggestion,
  kUnreserved,
  kUndrainedPartnerMove,  // If the search has found only a drained path. kUnreserved follows, with index 1.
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

  [[nodiscard]] bool moves_partners() const {
    return stage == SearchStage::kUndrainedPartnerMove || stage == SearchStage::kPartnerMove ||
           stage == SearchStage::kPreemptionWithPartnerMove;
  }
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

// What a setup waits for. Its timer also ends each state but Queued.
namespace setup_state {

struct Queued {
  SearchCursor cursor;
};

// For a Resv or a PathErr.
struct Signaling {
  ReserveMode admission = ReserveMode::kUnreservedOnly;
  EdgeList pending_edges;            // Where the TED counts the LSPs until the first answer arrives.
  std::size_t unanswered_count = 1;  // 2 for both LSPs of a protected tunnel.
};

// For the reports on Setup::unconfirmed_edges.
struct AwaitingLedgerReports {
  TimePoint query_time;
};

struct AwaitingPartner {};  // For partners to move out of its way, or back.
struct AwaitingMove {};  // A request lets the move of its tunnel finish, and then starts from the new path.
struct Backoff {};       // For a random time, after attempts that have failed.
struct HoldDown {};      // For a fixed time, in which other tunnels have the first claim on the bandwidth.

struct AwaitingSwap {};  // Setup::lsp is reserved, and waits for the activation of Setup::swap_lsp.

// For the TED to improve.
struct Blocked {
  bool needs_topology_change = false;  // No free bandwidth would give the setup a path.
  bool is_unreachable = false;         // The same for a lost link, since no live links lead to the tail-end.
  bool needs_free_path = false;        // It has a path that preempts, and waits for the time to take it.
};

using Variant = std::variant<Queued, Signaling, AwaitingLedgerReports, AwaitingPartner, AwaitingMove, Backoff,
                             HoldDown, AwaitingSwap, Blocked>;

}  // namespace setup_state

// A setup backs off once more attempts than this have failed in a row.
inline constexpr std::uint32_t kMaxImmediateRetries = 6;

// What a setup has learned since it was last blocked.
struct SetupRound {
  std::uint32_t failure_count = 0;
  std::uint32_t new_full_edge_count = 0;  // The failures that have added to Setup::full_edges.
  std::uint32_t partner_move_count = 0;
  std::vector<EdgeIndex> refusing_edges;  // Refusals that free bandwidth does not explain (RFC 4920).
  TimePoint confirmation_start = kNever;  // Only the replies to ledger queries from this time on count.
  TimePoint confirmation_end;             // From then on, only a refusal waits for replies.
  bool ignores_pending = false;           // Those replies may already count the head-end's unanswered Paths.
};

struct Setup : SetupGoal {
  Tunnel* tunnel = nullptr;
  TimePoint started;

  // Of a tunnel's setup, only SetupQueue writes these.
  setup_state::Variant state;
  TimePoint timer = kNever;
  bool needs_search = true;  // False while the suggested route is the next step.
  bool was_blocked = false;

  SetupRound round;
  std::uint64_t improvement_count = 0;  // That of SetupQueue when the current path selection began.
  bool has_truncated_search = false;    // Of that selection, whose failure then proves nothing.
  bool has_tried_suggestion = false;
  bool has_timed_out = false;
  // The preempting attempts that have had neither a Resv nor a refusal. Their victims may have left
  // unreported.
  std::uint32_t unanswered_preemption_count = 0;
  std::vector<EdgeIndex> full_edges;         // All that have ever refused an attempt for their bandwidth.
  std::vector<EdgeIndex> unconfirmed_edges;  // Those of the latest ledger queries.
  std::uint32_t refusal_confirmation_count = 0;
  std::string refusal_message;  // About the latest refusal, if the bandwidth of the link does not explain it.
  TimePoint explain_at = kNever;  // When to compute the reason for which the tunnel stays down.
  std::optional<std::uint64_t> explained_topology;  // SetupQueue's count of topology changes at that time.
  TimePoint claiming_since = kNever;                // See LinkUpHoldDown::set_claim.

  std::vector<Displacement> displacements;
  TimePoint displacement_time = kNever;  // When partners last began to move, unless they failed a request.

  // Of the current attempt: from its Path until it is permitted or has failed. Standby holds the second LSP
  // of an attempt that has two.
  std::optional<Lsp> lsp;
  std::vector<PartnerMove> partner_moves;  // The moves that make `lsp` diverse.
  bool signals_standby = false;            // `lsp` is to be the standby.
  TimePoint last_attempt;
  SetupTrace trace;

  template <typename State>
  [[nodiscard]] bool is_in() const {
    return std::holds_alternative<State>(state);
  }
  [[nodiscard]] bool has_waited() const { return was_blocked || search_from != TimePoint::min(); }
  [[nodiscard]] SearchCursor make_first_cursor() const {
    const bool has_suggestion = route_source == RouteSource::kActiveLsp || !suggested_route.empty();
    const bool is_due = !has_tried_suggestion && (route_source != RouteSource::kFailedLsp || has_waited());
    return {has_suggestion && is_due ? SearchStage::kSuggestion : SearchStage::kUnreserved};
  }
};

}  // namespace pomona
