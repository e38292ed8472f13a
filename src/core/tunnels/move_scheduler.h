// Decides when a tunnel that is up moves, make-before-break.
//
// A tunnel must move when its path breaks a constraint or crosses a drained element, and is asked to by the
// owner of a congested or shrinking link. Optional moves to better paths happen in one paced pass for each
// external trigger. Nothing that a move causes is a trigger, so moves stop.
#pragma once

#include "core/tunnels/drain_order.h"
#include "core/tunnels/tunnel_lifecycle.h"

namespace pomona {

class MoveScheduler : HeadEndPart {
 public:
  MoveScheduler(const HeadEndPart& part, Signaling& signaling, PathSelector& selector, SetupQueue& queue,
                LinkUpHoldDown& hold_down, TunnelLifecycle& lifecycle)
      : HeadEndPart(part),
        signaling_(signaling),
        selector_(selector),
        queue_(queue),
        hold_down_(hold_down),
        lifecycle_(lifecycle),
        drain_order_(context_, ted_) {}

  void handle_graph_changes(const GraphChanges& changes);
  void handle_move_request(Tunnel& tunnel, MoveRequest request);
  // A sustained overload cancels a pass only if `is_cancellable` was true for all of its triggers.
  void schedule_reoptimization(bool is_cancellable = false);
  // A tunnel that stays unconfirmed for one hold time gets a new LSP, so no lost release leaves it down.
  void schedule_replacement(const Tunnel& tunnel);

  void handle_move_failed(Tunnel& tunnel, SetupResult result);
  // For when an attempt that may have been in their way has failed. They must precede the next priority.
  void retry_unsignaled_drain_moves();

  void run_due_work();
  [[nodiscard]] TimePoint get_next_deadline() const;
  [[nodiscard]] bool has_pending_work() const {
    return !due_reviews_.empty() || !deferred_reviews_.empty() || unvisited_count_ > 0;
  }
  void fill_status(StatusView& status) const;

 private:
  [[nodiscard]] bool has_expired(TimePoint expiry) const;
  void remove_expired_requests(Tunnel& tunnel) const;
  [[nodiscard]] TimePoint get_drain_retry_time() const;
  void start_drain_move(Tunnel& tunnel);
  [[nodiscard]] TimePoint get_replacement_time(const Tunnel& tunnel) const;
  // Starts the move that `tunnel` needs most, if it can move.
  void review_tunnel(Tunnel& tunnel);
  void update_age_limits(Tunnel& tunnel);
  void handle_violation(Tunnel& tunnel);
  void start_requested_move(Tunnel& tunnel);
  void decline_move(Tunnel& tunnel, LinkId link);
  void start_move(Tunnel& tunnel, SetupKind kind, std::vector<LinkId> links_to_leave = {},
                  TimePoint deadline = kNever);
  void continue_reoptimization();
  void start_reoptimization(Tunnel& tunnel);

  Signaling& signaling_;
  PathSelector& selector_;
  SetupQueue& queue_;
  LinkUpHoldDown& hold_down_;
  TunnelLifecycle& lifecycle_;

  std::set<TunnelId> due_reviews_;
  TimePoint backlog_since_ = kNever;  // Since then, every slice has begun with due reviews or setups.
  // Unconfirmed tunnels, those that let higher priorities leave a drain first, those whose change is being
  // signaled, and those that repeat their reoptimization.
  std::set<std::pair<TimePoint, TunnelId>> deferred_reviews_;

  DrainOrder drain_order_;
  std::set<TunnelId> drain_blocked_tunnels_;   // They found no way off a drained element.
  std::set<TunnelId> unsignaled_drain_moves_;  // Those of them that sent no Path.
  std::map<LinkId, TimePoint> closing_links_;  // They are being removed, as far as is known until that time.
  bool has_ted_improved_ = false;
  TimePoint last_drain_retry_;

  std::size_t unvisited_count_ = 0;          // The tunnels that the reoptimization pass has yet to visit.
  std::uint64_t scheduled_visit_count_ = 0;  // Of all passes so far.
  bool is_pass_cancellable_ = false;
  TunnelId last_visited_{};
  TimePoint first_trigger_time_;  // Of the pass.
  TimePoint last_trigger_time_;
  TimePoint next_pass_step_;
  TimePoint penalty_retry_time_ = kNever;  // The next pass for the tunnels that a penalty held back.
};

}  // namespace pomona
