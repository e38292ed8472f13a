// A head-end's state of one tunnel.
#pragma once

#include <array>
#include <memory>
#include <optional>
#include <vector>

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

// A path that has been signaled. Its edges are usable: an LSP ends when one of them leaves the database.
struct Lsp {
  LspId id;
  std::shared_ptr<const Demand> demand;
  EdgeList edges;
  Route route;
};

// In the order of service.
enum class SetupPurpose : std::uint8_t {
  kRestore,  // The saved tunnel is down. Never gives up.
  kRequest,  // A client asks for a new or changed tunnel.
  kMove,     // The tunnel is up, and stays where it is if the setup fails.
};

enum class SetupPhase : std::uint8_t {
  kQueued,      // Waits for its search.
  kSignaling,   // Waits for a Resv, a PathErr or its timeout.
  kBackingOff,  // Waits for its timer.
  kBlocked,     // Found no path, and waits for the map to improve.
  kFinished,    // Needs no more attempts. That of a request stays while the request is being saved.
};

// The attempts to signal one new LSP.
struct Setup {
  SetupPurpose purpose = SetupPurpose::kRestore;
  ChangeCause cause = ChangeCause::kRequest;
  std::shared_ptr<const Demand> demand;
  TimePoint preempt_from = kNever;  // Before this time a search may not preempt.
  TimePoint deadline = kNever;
  std::vector<LinkId> links_to_leave;  // For a move that link owners asked for.
  EdgeList suggested_edges;            // Tried once, before any search.
  EdgeList lost_edges;                 // For a restoration: the path that failed, until the first attempt.
  bool may_use_plan = false;           // For a restoration: until a hint of the failed SRLG has been read.

  SetupPhase phase = SetupPhase::kQueued;
  TimePoint timer = kNever;
  std::optional<Lsp> lsp;
  EdgeList pending_edges;                 // Where the view counts `lsp` until its answer arrives.
  std::vector<EdgeIndex> refusing_edges;  // Refusals that free bandwidth does not explain (RFC 4920).
  std::uint32_t consecutive_failure_count = 0;
  std::uint32_t partner_move_count = 0;  // Since the setup was last blocked.
  bool is_unplanned = false;             // The plan has no room for it, so a detour would find none either.
  TimePoint explain_at = kNever;         // When to compute the reason for which the tunnel stays down.
  ReserveMode admission = ReserveMode::kUnreservedOnly;  // That of the last attempt.
  std::vector<TunnelName> victims;

  TimePoint started;
  TimePoint first_attempt;
  TimePoint last_attempt;
  SetupTrace trace;
};

struct MoveRequest {
  LinkId link{};
  MoveCause cause = MoveCause::kCongestion;
};

// A client's change and a reroute run side by side, so restoration never waits for a disk or a replica.
struct Tunnel {
  TunnelId id{};
  std::string name;
  std::shared_ptr<const Demand> saved;  // Null until the first request is committed.
  std::uint64_t revision = 0;

  std::optional<Lsp> active;       // The tunnel is up exactly while it has one.
  std::unique_ptr<Setup> reroute;  // A restoration or a move, for `saved`.
  std::unique_ptr<Setup> change;   // A client's request.
  std::vector<MoveRequest> move_requests;
  // Of its last two moves away from congestion, oldest first.
  std::array<TimePoint, 2> congestion_move_times{TimePoint::min(), TimePoint::min()};

  Route last_route;
  UnixTime path_changed;
  std::optional<Reason> reason;
  std::vector<HistoryEntry> history;

  [[nodiscard]] std::unique_ptr<Setup>& get_setup(SetupPurpose purpose) {
    return purpose == SetupPurpose::kRequest ? change : reroute;
  }

  // Calls `visit` with the active LSP and with those of both setups.
  template <typename Visit>
  void for_each_lsp(const Visit& visit) const {
    if (active) {
      visit(*active);
    }
    for (const Setup* setup : {reroute.get(), change.get()}) {
      if (setup != nullptr && setup->lsp) {
        visit(*setup->lsp);
      }
    }
  }
};

}  // namespace pomona
