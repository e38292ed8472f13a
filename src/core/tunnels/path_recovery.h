// Returns tunnels to their earlier paths once links are back, where that brings a tunnel or a standby path
// up.
//
// While routers or links are missing, restorations, standby paths and moves take the bandwidth of the absent
// tunnels. So a tunnel whose earlier path is complete, but full, claims its full links. The tunnels that have
// come onto those links return to their own earlier paths, make-before-break, and claim in turn what those
// lack. Each such move leaves one LSP fewer off its earlier path, so the moves end. See
// journal/earlier-paths.md.
#pragma once

#include "core/tunnels/tunnel_lifecycle.h"

namespace pomona {

class PathRecovery : HeadEndPart {
 public:
  PathRecovery(const HeadEndPart& part, LinkClaims& claims, SetupQueue& setups, ReviewQueue& reviews,
               TunnelLifecycle& lifecycle)
      : HeadEndPart(part), claims_(claims), setups_(setups), reviews_(reviews), lifecycle_(lifecycle) {}

  // Links have returned, or the saved tunnels are being loaded.
  void start_recovery();
  // For a restart.
  [[nodiscard]] TimePoint get_end_time() const { return end_time_; }
  void set_end_time(TimePoint time) {
    end_time_ = time;
    next_pass_time_ = get_now() < time ? get_now() : kNever;
  }
  void run_due_work();
  [[nodiscard]] TimePoint get_next_deadline() const;

 private:
  // An earlier path that the tunnel does not hold, and that only bandwidth may keep it from.
  struct Target {
    Route route;
    EdgeList edges;
    EdgeList full_edges;
    bool is_degraded = false;  // A link is drained, unstable or would be congested, so no LSP moves to it.
  };

  void start_pass();
  // `ids` are the tunnels on the claimed `edges`.
  void send_offers(std::span<const EdgeIndex> edges, std::span<const TunnelId> ids);
  // The tunnel keeps these, as far as the database has them, since it has taken them from no other one.
  [[nodiscard]] EdgeList list_earlier_edges(const Tunnel& tunnel) const;
  // Whether the LSP of `role`, which is displaced, is known to be able to leave `edge`.
  [[nodiscard]] bool can_vacate(const Tunnel& tunnel, LspRole role, EdgeIndex edge) const;
  // Whether a protected tunnel may give up the LSP of `role` for a tunnel of `priority`.
  [[nodiscard]] bool can_release(const Tunnel& tunnel, LspRole role, Priority priority) const;
  // Whether the assured offers cover what `tunnel` lacks on each link of `target`.
  [[nodiscard]] bool is_assured(const Tunnel& tunnel, const Target& target) const;
  // These two return whether the tunnel needs another visit.
  [[nodiscard]] bool visit_lost_tunnel(Tunnel& tunnel);
  [[nodiscard]] bool visit_displaced_tunnel(Tunnel& tunnel);
  [[nodiscard]] std::vector<Target> list_targets(const Tunnel& tunnel) const;
  [[nodiscard]] bool is_diverse_from_active(const Tunnel& tunnel, const Target& target) const;
  // Whether the present standby, or another one of `targets`, can protect an active LSP on `target`.
  [[nodiscard]] bool keeps_standby(const Tunnel& tunnel, const Target& target,
                                   std::span<const Target> targets) const;
  // The same, or `claim` permits the loss of the standby.
  [[nodiscard]] bool can_move_active(const Tunnel& tunnel, const Target& target,
                                     std::span<const Target> targets, const LinkClaim& claim) const;
  // Returns the covered claim for a link of `lsp` that is not among `kept_edges`, or nullptr.
  [[nodiscard]] LinkClaim* find_claim(const Lsp& lsp, std::span<const EdgeIndex> kept_edges) const;
  void recover_down_tunnel(Tunnel& tunnel, std::span<const Target> targets);
  // Moves the tunnel to `target`, or else makes `claim` for its full links.
  void move_or_claim(Tunnel& tunnel, const Target& target, bool moves_standby, const LinkClaim& claim);
  void claim_full_edges(const Tunnel& tunnel, const Target& target, LinkClaim claim, bool needs_release);
  // Returns whether the LSP of `role` leaves a link on which a claim needs a release.
  [[nodiscard]] bool leave_claimed_link(Tunnel& tunnel, LspRole role);
  // Whether the standby path, which must exist, has a drained, unstable or congested element.
  [[nodiscard]] bool is_standby_degraded(const Tunnel& tunnel) const;
  void start_move(Tunnel& tunnel, Route route, bool moves_standby);
  void schedule_reoptimization(Tunnel& tunnel, TimePoint time);

  LinkClaims& claims_;
  SetupQueue& setups_;
  ReviewQueue& reviews_;
  TunnelLifecycle& lifecycle_;
  TimePoint end_time_ = TimePoint::min();  // Until then, the tunnels that have lost a path make claims.
  TimePoint next_pass_time_ = kNever;
  absl::btree_set<TunnelId> displaced_;  // They use claimed links.
  std::vector<TunnelId> unvisited_;      // Of the running pass.
};

}  // namespace pomona
