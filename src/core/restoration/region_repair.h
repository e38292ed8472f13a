// Orders the repairs after the silent loss of a region, such as all routers of one machine. See
// journal/machine-loss-repairs.md.
//
// No plan covers such a loss, most of its LSPs have lost an end, and the others compete for the links around
// it. So all routers flood their failed and their silent links, and a router holds its Detached hops until
// those enclose the region. It then releases the LSPs that have an end there, and repairs the others in
// rounds, by priority and largest first.
#pragma once

#include "core/restoration/bypass_router.h"
#include "core/restoration/failure_notifier.h"

namespace pomona {

class RegionRepair {
 public:
  RegionRepair(Context& context, const RouterSettings& settings, TeDatabase& ted, SegmentRepair& repair,
               FailureNotifier& notifier, BypassRouter& router)
      : context_(context),
        settings_(settings),
        ted_(ted),
        repair_(repair),
        notifier_(notifier),
        router_(router) {}

  // `is_silent` tells whether the neighbor on an own link has missed two keepalives.
  void set_silence_source(std::function<bool(LinkId)> is_silent) { is_silent_ = std::move(is_silent); }
  void handle_adjacency_down() { has_new_broken_hops_ = true; }

  // Follows the failures of the TED.
  void update_state();
  // Whether all Detached hops go to add_hop, and not to a plan or the BypassRouter.
  [[nodiscard]] bool is_active() const { return state_ != State::kIdle; }
  void add_hop(const DetachedHop& detached) { new_hops_.push_back(detached); }

  // Passes the hops whose round is due to the BypassRouter.
  void run_due_work();
  [[nodiscard]] TimePoint get_next_deadline() const;
  void fill_status(StatusView& status) const;

 private:
  enum class State : std::uint8_t { kIdle, kAwaitingFailures, kRepairing };

  void start_flooding();
  void handle_new_failures();
  void assume_released_bandwidth();
  void start_rounds();
  // Returns false while the far end of an own failed link may be alive, and has not reported the failure.
  bool update_lost_routers();
  [[nodiscard]] bool is_lost(RouterId router) const;
  void sort_new_hops();
  void start_round();

  Context& context_;
  const RouterSettings& settings_;
  TeDatabase& ted_;
  SegmentRepair& repair_;
  FailureNotifier& notifier_;
  BypassRouter& router_;
  std::function<bool(LinkId)> is_silent_ = [](LinkId /*link*/) { return false; };

  State state_ = State::kIdle;
  TimePoint start_time_;
  TimePoint deadline_ = kNever;      // Of the wait for the failures, of the next round, or of the state.
  std::uint64_t failure_count_ = 0;  // That of the TED, as of update_state.
  bool is_region_large_ = false;     // See kMinRegionCauseCount.
  std::vector<NodeIndex> lost_routers_;
  bool has_new_broken_hops_ = false;
  std::vector<DetachedHop> new_hops_;
  std::priority_queue<BypassRouter::QueuedHop> held_hops_;
  std::size_t remaining_round_count_ = 0;

  std::uint64_t region_loss_count_ = 0;
};

}  // namespace pomona
