// Decides when a tunnel that is up moves, make-before-break. In order: its LSP stays unconfirmed, its path
// breaks a constraint, the owner of a congested or shrinking link asks, its path is drained, it lacks its
// standby, or a shorter one exists.
#pragma once

#include "core/tunnels/drain_mover.h"
#include "core/tunnels/move_rollback.h"
#include "core/tunnels/reoptimizer.h"
#include "core/tunnels/standby_builder.h"
#include "core/tunnels/tunnel_lifecycle.h"

namespace pomona {

class MoveScheduler : HeadEndPart {
 public:
  MoveScheduler(const HeadEndPart& part, Signaling& signaling, const PathSelector& selector,
                SetupQueue& setups, ReviewQueue& reviews, LinkUpHoldDown& hold_down,
                TunnelLifecycle& lifecycle)
      : HeadEndPart(part),
        signaling_(signaling),
        selector_(selector),
        setups_(setups),
        reviews_(reviews),
        lifecycle_(lifecycle),
        drain_mover_(part, setups, reviews, hold_down),
        rollback_(part, setups, reviews),
        reoptimizer_(part, setups, reviews, hold_down, selector),
        standby_builder_(part, signaling, setups, reviews, hold_down, selector, lifecycle) {}

  void handle_graph_changes(const GraphChanges& changes);
  void handle_move_request(Tunnel& tunnel, MoveRequest request);
  void schedule_reoptimization() { reoptimizer_.schedule_pass(); }
  void schedule_cleanup(const Tunnel& tunnel, TimePoint loss_time) {
    reoptimizer_.schedule_cleanup(tunnel, loss_time);
  }
  // A tunnel whose expired evidence stalls for one hold time gets a new LSP, so no lost release leaves it
  // down.
  void schedule_replacement(const Tunnel& tunnel);
  [[nodiscard]] const Reoptimizer& get_reoptimizer() const { return reoptimizer_; }
  [[nodiscard]] Reoptimizer& get_reoptimizer() { return reoptimizer_; }
  [[nodiscard]] const MoveRollback& get_rollback() const { return rollback_; }
  [[nodiscard]] MoveRollback& get_rollback() { return rollback_; }
  void finish_move(SetupResult result);

  void run_due_work();
  [[nodiscard]] TimePoint get_next_deadline() const;
  [[nodiscard]] bool has_pending_work() const {
    return !std::ranges::all_of(reviews_.due, [this](TunnelId id) { return is_periodic_retry(id); }) ||
           !reviews_.deferred.empty() || reoptimizer_.has_pending_work();
  }
  [[nodiscard]] bool is_periodic_retry(TunnelId id) const { return drain_mover_.is_periodic_retry(id); }
  void fill_status(StatusView& status) const { reoptimizer_.fill_status(status); }

 private:
  // No move request expires while reviews or setups wait for CPU time.
  [[nodiscard]] bool has_expired(TimePoint expiry) const {
    return expiry <= std::min(get_now(), backlog_since_);
  }
  [[nodiscard]] TimePoint get_replacement_time(const Tunnel& tunnel) const;
  // Starts the move that `tunnel` needs most, if it can move.
  void review_tunnel(Tunnel& tunnel);
  void update_age_limits(Lsp& lsp);
  void handle_violation(Tunnel& tunnel);
  void start_requested_move(Tunnel& tunnel);
  void leave_links(Tunnel& tunnel, SetupKind kind, std::vector<LinkId> links);
  void decline_move(Tunnel& tunnel, LinkId link);

  Signaling& signaling_;
  const PathSelector& selector_;
  SetupQueue& setups_;
  ReviewQueue& reviews_;
  TunnelLifecycle& lifecycle_;
  DrainMover drain_mover_;
  MoveRollback rollback_;
  Reoptimizer reoptimizer_;
  StandbyBuilder standby_builder_;
  TimePoint backlog_since_ = kNever;  // Since then, every slice has begun with due reviews or setups.
  std::map<LinkId, TimePoint> closing_links_;  // The links being removed, with the expiry of each notice.
};

}  // namespace pomona
