// Chooses the bypasses of the hops that a failure has detached. core/signaling/segment_repair.h signals them,
// and docs/protocol/restoration.md has the sequence.
//
// 1. The routers near the failure exchange notifications until they can name the failed SRLG.
// 2. The router after the failure takes the LSP's bypass from the plan of that SRLG.
// 3. BypassRouter searches one for each other LSP, and for each repair that is blocked.
//
// After the loss of a region, RegionRepair replaces the first two steps.
#pragma once

#include <deque>

#include "core/restoration/bypass_router.h"
#include "core/restoration/failure_notifier.h"
#include "core/restoration/plan_table.h"
#include "core/restoration/region_repair.h"
#include "core/signaling/signaling.h"

namespace pomona {

class Restoration {
 public:
  Restoration(Context& context, const RouterSettings& settings, TeDatabase& ted, Signaling& signaling,
              const PlanTable& plans, DatagramForwarder& datagrams);

  // Follows Signaling::handle_adjacency_down. `is_silent` if a lease has expired.
  void handle_adjacency_down(LinkId link, bool is_silent);
  void set_silence_source(std::function<bool(LinkId)> is_silent) {
    region_.set_silence_source(std::move(is_silent));
  }
  void set_version_source(std::function<std::uint32_t(LinkId)> get_version) {
    notifier_.set_version_source(std::move(get_version));
  }
  [[nodiscard]] FailureNotifier& get_notifier() { return notifier_; }
  [[nodiscard]] const FailureNotifier& get_notifier() const { return notifier_; }

  void handle_feedback(const wire::RepairFeedback& feedback);
  // Adds the known failures and full links to a frame whose receiver may have to search a bypass.
  void add_feedback(LinkId link, wire::Frame& frame, std::size_t max_bytes);

  // How long the record of a lost link should wait for the repairs. Flooding it wakes every router.
  [[nodiscard]] Duration get_withdrawal_delay() const;

  void run_due_work();
  [[nodiscard]] TimePoint get_next_deadline() const;
  void fill_status(StatusView& status) const;

 private:
  void take_detached_hops();
  [[nodiscard]] TimePoint get_batch_time() const;
  void repair_detached_hops();
  void start_planned_batch();
  // Returns false if no plan has a usable entry for the hop.
  bool follow_plan(Hop& hop);
  bool admit_planned_route(const PathMessage& path, const PlanEntry& entry);
  [[nodiscard]] std::vector<EdgeIndex> list_excluded_edges();

  Context& context_;
  const RouterSettings& settings_;
  TeDatabase& ted_;
  Signaling& signaling_;
  SegmentRepair& repair_;
  const PlanTable& plans_;
  FailureNotifier notifier_;
  BypassRouter router_;
  RegionRepair region_;

  std::deque<DetachedHop> detached_hops_;     // Not looked up in the plans yet.
  TimePoint diagnosis_deadline_;              // `detached_hops_` wait no longer for further notifications.
  std::optional<TimePoint> next_batch_time_;  // Once the first of `detached_hops_` have started.
  std::vector<EdgeIndex> excluded_edges_;     // For the repairs of this slice.
  std::vector<const LinkPlan*> used_plans_;   // In this slice.

  std::uint64_t planned_repair_count_ = 0;
};

}  // namespace pomona
