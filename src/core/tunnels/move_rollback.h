// Returns a tunnel to the paths that it has left for a change which then fails: a reload of another router,
// or the request of a diverse partner.
//
// A head-end does not learn that a reload was refused. So it tries the old paths until the database shows the
// new capacities, and the owners refuse those attempts while the reload is pending.
#pragma once

#include "core/tunnels/review_queue.h"
#include "core/tunnels/setup_queue.h"

namespace pomona {

namespace wire {
class HandoverReoptimization;
}

class MoveRollback : HeadEndPart {
 public:
  MoveRollback(const HeadEndPart& part, SetupQueue& setups, ReviewQueue& reviews)
      : HeadEndPart(part), setups_(setups), reviews_(reviews) {}

  // For a move whose LSP is about to be activated.
  void handle_move_reserved(const Setup& move);
  // The owner of a link has asked for a move, so its reload is still pending.
  void handle_capacity_request();
  void run_due_work();
  [[nodiscard]] TimePoint get_next_deadline() const {
    return reviews_.rollback_times.empty() ? kNever : reviews_.rollback_times.begin()->first;
  }

  // In move_handover.cc.
  void export_state(wire::HandoverReoptimization& encoded) const;
  void import_state(const wire::HandoverReoptimization& encoded);

 private:
  // Returns the sum of the reservable bandwidths of the known links of `routes`.
  [[nodiscard]] Mbps sum_reservable_mbps(std::span<const Route> routes) const;
  [[nodiscard]] bool is_valid(const Tunnel& tunnel, const Rollback& rollback) const;
  [[nodiscard]] bool may_start_attempt(const Rollback& rollback);
  // Returns false if `tunnel` is on the routes of `rollback`.
  bool start_move(Tunnel& tunnel, const Rollback& rollback);

  SetupQueue& setups_;
  ReviewQueue& reviews_;
  // Each attempt during a pending reload is in vain, so only one a second starts until one has succeeded.
  // A restart derives both times again.
  TimePoint next_probe_time_ = TimePoint::min();
  TimePoint success_time_ = TimePoint::min();
};

}  // namespace pomona
