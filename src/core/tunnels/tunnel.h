// A head-end's state of one tunnel.
#pragma once

#include "core/model/commands.h"
#include "core/model/decaying_penalty.h"
#include "core/tunnels/standby.h"
#include "core/tunnels/tunnel_state.h"

namespace pomona {

enum class LspRole : std::uint8_t {
  kActive,
  kUncommitted,
  kReroute,  // The attempt of Tunnel::reroute.
  kChange,   // The attempt of Tunnel::change.
  kStandby,
  kRerouteStandby,  // Standby::reroute_lsp.
  kChangeStandby,   // Standby::change_lsp.
};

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

// A tunnel's path changes are one series until it has kept its paths for this long.
inline constexpr Duration kPathSettlingTime = std::chrono::seconds(30);

// The paths that a tunnel had before its last series of path changes. Those of all tunnels fitted together.
struct EarlierPaths {
  std::vector<Route> routes;  // The active one first. Empty if nothing has changed since the last request.
  TimePoint change_time;      // Of the last change.
};

// What DiversityCoordinator keeps of a tunnel.
class PartnerCache {
  friend class DiversityCoordinator;

  std::unique_ptr<Risks> risks_;         // Of all its partners, of which there may be thousands.
  std::uint64_t structure_version_ = 0;  // Of the graph that had the SRLGs of `risks_`.
  bool has_waiting_partner_ = false;     // A partner waits for its setup to end.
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
  std::unique_ptr<Setup> reroute;    // A restoration or a move, for `saved`.
  std::unique_ptr<Setup> change;     // A client's request.
  std::unique_ptr<Standby> standby;  // Null unless the tunnel is protected, or a request has asked for that.
  ReleasedBandwidth released;
  EarlierPaths earlier_paths;
  std::vector<MoveRequest> move_requests;
  // Of its last two moves away from congestion, oldest first.
  std::array<TimePoint, 2> congestion_move_times{TimePoint::min(), TimePoint::min()};
  DecayingPenalty congestion_move_penalty;
  TimePoint reoptimization_time = kNever;         // From then on it is due to look for a shorter path.
  std::uint32_t reoptimization_gain_percent = 0;  // By which that path must be shorter.
  std::uint64_t reoptimization_visit = 0;         // The number of the visit of a pass that has made it due.
  TimePoint earliest_drain_move = TimePoint::min();
  TimePoint latest_drain_move = kNever;  // When its waiting move starts. No later drain postpones it.
  PartnerCache partner_cache;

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
  [[nodiscard]] bool is_protected() const { return saved && saved->is_protected(); }
  // Also returns an unconfirmed one.
  [[nodiscard]] Lsp* find_standby() const { return standby ? standby->find_lsp() : nullptr; }
  // Returns the standby LSP that clients see.
  [[nodiscard]] const Lsp* find_ready_standby() const {
    return standby && is_up() && std::holds_alternative<standby_state::Ready>(standby->state) ? find_standby()
                                                                                              : nullptr;
  }
  Standby& get_or_add_standby();
  // Call this before the active or the standby LSP appears, ends or changes its path.
  void record_path_change(TimePoint now);
  // Whether the active or the standby LSP has `route`.
  [[nodiscard]] bool holds_route(const Route& route) const;
  [[nodiscard]] bool lacks_standby() const { return is_protected() && find_standby() == nullptr; }
  // Why a protected tunnel that is up has no ready standby.
  [[nodiscard]] std::optional<Reason> make_standby_reason() const;
  // Returns the active or the standby LSP if it uses `link`, or else nullptr.
  [[nodiscard]] const Lsp* find_lsp_on(LinkId link) const;
  [[nodiscard]] bool is_moving() const { return reroute && reroute->is_move(); }
  // Whether its move has reserved an LSP that is activated together with `lsp` of a partner.
  [[nodiscard]] bool is_ready_to_swap(LspId lsp) const {
    return reroute && reroute->swap_lsp == lsp && reroute->is_in<setup_state::AwaitingSwap>();
  }
  // Whether it can move, and no other LSP is on its way.
  [[nodiscard]] bool is_idle() const { return can_move() && !uncommitted && !(change && change->lsp); }

  // Returns the running setup whose attempt has an LSP of `role`, or nullptr.
  [[nodiscard]] Setup* find_setup(LspRole role) const {
    if (role == LspRole::kChange || role == LspRole::kChangeStandby) {
      return change.get();
    }
    return role == LspRole::kReroute || role == LspRole::kRerouteStandby ? reroute.get() : nullptr;
  }
  // Returns nullptr if no LSP has `role`.
  [[nodiscard]] const Lsp* find_lsp(LspRole role) const;
  [[nodiscard]] std::optional<LspRole> find_role(LspId lsp) const;

  // Calls `visit` with each LSP and its role, the active one last. `visit` may end any of them.
  template <typename Visit>
  void for_each_lsp(const Visit& visit) const {
    if (standby) {
      for (const LspRole role : {LspRole::kChangeStandby, LspRole::kRerouteStandby, LspRole::kStandby}) {
        if (const Lsp* lsp = find_lsp(role)) {
          visit(*lsp, role);
        }
      }
    }
    for (const LspRole role :
         {LspRole::kChange, LspRole::kReroute, LspRole::kUncommitted, LspRole::kActive}) {
      if (const Lsp* lsp = find_lsp(role)) {
        visit(*lsp, role);
      }
    }
  }
};

// Returns the paths that a request for `demand`, and its preview, prefer and permit. `tunnel` may be null.
SetupGoal make_request_goal(const Tunnel* tunnel, std::shared_ptr<const Demand> demand,
                            const std::optional<RestoreOptions>& restore);

}  // namespace pomona
