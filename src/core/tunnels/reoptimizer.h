// Moves tunnels to shorter paths, in one paced pass for each external trigger. Nothing that a move causes is
// a trigger, so moves stop.
#pragma once

#include "core/tunnels/path_selector.h"
#include "core/tunnels/review_queue.h"

namespace pomona {

class Reoptimizer : HeadEndPart {
 public:
  Reoptimizer(const HeadEndPart& part, SetupQueue& setups, ReviewQueue& reviews, LinkUpHoldDown& hold_down,
              const PathSelector& selector)
      : HeadEndPart(part), setups_(setups), reviews_(reviews), hold_down_(hold_down), selector_(selector) {}

  void handle_graph_changes(const GraphChanges& changes);
  // A sustained overload cancels a pass only if `is_cancellable` was true for all of its triggers.
  void schedule_pass(bool is_cancellable = false);
  // For an idle `tunnel` whose reoptimization_time has come.
  void start_move(Tunnel& tunnel);
  void run_due_work();
  [[nodiscard]] TimePoint get_next_deadline() const {
    return std::min(is_in_pass() ? next_step_time_ : kNever, penalty_retry_time_);
  }
  [[nodiscard]] bool is_in_pass() const { return unvisited_count_ > 0; }
  void fill_status(StatusView& status) const {
    status.counters["reoptimizations_scheduled"] = scheduled_visit_count_;
    status.counters["reoptimizations_started"] = scheduled_visit_count_ - unvisited_count_;
  }

 private:
  void continue_pass();

  SetupQueue& setups_;
  ReviewQueue& reviews_;
  LinkUpHoldDown& hold_down_;
  const PathSelector& selector_;
  std::size_t unvisited_count_ = 0;          // The tunnels that the pass has yet to visit.
  std::uint64_t scheduled_visit_count_ = 0;  // Of all passes so far.
  bool is_pass_cancellable_ = false;
  TunnelId last_visited_{};
  TimePoint first_trigger_time_;  // Of the pass.
  TimePoint last_trigger_time_;
  TimePoint next_step_time_;
  TimePoint penalty_retry_time_ = kNever;  // The next pass for the tunnels that a penalty held back.
};

}  // namespace pomona
