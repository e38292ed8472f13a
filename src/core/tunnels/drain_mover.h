// Moves tunnels off drained elements. Head-ends share no order of their moves, so each priority that has
// reservations on a drained element gets an interval before the lower ones.
#pragma once

#include "core/tunnels/link_up_hold_down.h"
#include "core/tunnels/review_queue.h"
#include "core/tunnels/setup_queue.h"

namespace pomona {

class DrainMover : HeadEndPart {
 public:
  DrainMover(const HeadEndPart& part, SetupQueue& setups, ReviewQueue& reviews,
             const LinkUpHoldDown& hold_down)
      : HeadEndPart(part), setups_(setups), reviews_(reviews), hold_down_(hold_down) {}

  void handle_graph_changes(const GraphChanges& changes);
  // For an idle `tunnel` on a drained element. Returns false if it is known to have no way off.
  bool schedule_move(Tunnel& tunnel);
  void handle_move_ended(const Setup& move);
  // Whether only the timer has just made the tunnel search again for a way off its drain.
  [[nodiscard]] bool is_periodic_retry(TunnelId id) const {
    return get_now() < last_retry_time_ + kMoveTimeout && retried_tunnels_.contains(id);
  }
  void run_due_work();
  [[nodiscard]] TimePoint get_next_deadline() const;

 private:
  // While the owners of the drained links are being queried, returns an upper bound, until
  // `next_check_time_`.
  [[nodiscard]] TimePoint get_start_time(Priority priority);
  [[nodiscard]] std::vector<EdgeIndex> list_drained_edges() const;
  void compute_start_times(std::span<const EdgeIndex> drained_edges);

  SetupQueue& setups_;
  ReviewQueue& reviews_;
  const LinkUpHoldDown& hold_down_;
  TimePoint drain_time_;
  TimePoint query_time_ = kNever;
  TimePoint next_check_time_ = kNever;  // kNever once `start_times_` are valid.
  std::array<TimePoint, kPriorityCount> start_times_{};
  std::set<TunnelId> blocked_tunnels_;     // Their moves have failed.
  std::set<TunnelId> unsignaled_tunnels_;  // The blocked tunnels whose moves sent no Path.
  std::set<TunnelId> retried_tunnels_;     // By the last retry, if only the timer has caused it.
  bool has_ted_improved_ = false;
  TimePoint last_retry_time_;
};

}  // namespace pomona
