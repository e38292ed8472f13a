// Moves tunnels to shorter paths, in one paced pass for each external trigger, and once after a restoration.
// Nothing that a move causes is a trigger, so moves stop.
#pragma once

#include <deque>

#include "core/tunnels/path_selector.h"
#include "core/tunnels/review_queue.h"

namespace pomona {

class Reoptimizer : HeadEndPart {
 public:
  Reoptimizer(const HeadEndPart& part, SetupQueue& setups, ReviewQueue& reviews, LinkUpHoldDown& hold_down,
              const PathSelector& selector)
      : HeadEndPart(part), setups_(setups), reviews_(reviews), hold_down_(hold_down), selector_(selector) {}

  void handle_graph_changes(const GraphChanges& changes);
  void schedule_pass() { extend_pass(/*is_penalty_end=*/false); }
  // `tunnel` has a repaired or restored path, since its last one was lost at `loss_time`.
  void schedule_cleanup(const Tunnel& tunnel, TimePoint loss_time);
  // For an idle `tunnel` whose reoptimization_time has come.
  void start_move(Tunnel& tunnel);
  void run_due_work();
  [[nodiscard]] TimePoint get_next_deadline() const {
    return std::min({is_in_pass() ? next_step_time_ : kNever, penalty_retry_time_, get_cleanup_time()});
  }
  // A pass that only the end of a penalty has started belongs to the wait for that timer, which can end at
  // any time in a quiet network. It counts once it is overdue. The moves that it starts always count.
  [[nodiscard]] bool has_pending_work() const;
  void fill_status(StatusView& status) const;

  // In move_handover.cc. The import follows that of the tunnels.
  void export_state(wire::HandoverReoptimization& encoded) const;
  void import_state(const wire::HandoverReoptimization& encoded);

 private:
  [[nodiscard]] bool is_in_pass() const { return unvisited_count_ > 0; }
  void extend_pass(bool is_penalty_end);
  [[nodiscard]] TimePoint get_cleanup_time() const {
    return restored_tunnels_.empty()
               ? kNever
               : std::max(cleanup_time_, hold_down_.get_move_time(SetupKind::kReoptimization));
  }
  // Returns when the next step may run, if restorations or an overload delay it.
  [[nodiscard]] std::optional<TimePoint> find_resume_time() const;
  void continue_pass();
  void continue_cleanup();
  void schedule_review(Tunnel& tunnel);

  SetupQueue& setups_;
  ReviewQueue& reviews_;
  LinkUpHoldDown& hold_down_;
  const PathSelector& selector_;
  std::size_t unvisited_count_ = 0;          // The tunnels that the pass has yet to visit.
  std::uint64_t scheduled_visit_count_ = 0;  // Of all passes so far.
  bool is_pass_after_penalty_ = false;  // All of its triggers were ends of a link's or a tunnel's penalty.
  TunnelId last_visited_{};
  TimePoint first_trigger_time_;  // Of the pass.
  TimePoint last_trigger_time_;
  TimePoint next_step_time_;
  TimePoint penalty_retry_time_ = kNever;  // The next pass for the tunnels that a penalty held back.
  std::deque<std::pair<TimePoint, TunnelId>> restored_tunnels_;  // Each with the time of its restoration.
  TimePoint cleanup_time_;
  std::size_t cleanup_step_size_ = 0;
};

}  // namespace pomona
