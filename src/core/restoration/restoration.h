// Chooses the bypasses of the hops that a failure has detached. core/signaling/segment_repair.h signals them,
// and docs/protocol/restoration.md has the sequence.
//
// 1. The routers near the failure exchange notifications until they can name the failed SRLG.
// 2. The router after the failure takes the LSP's bypass from the plan of that SRLG, or searches one. A
// refusal
//    detaches the hop of the merge point, which searches again.
// 3. Without a bypass it abandons the LSP, and tells the router before the failure, which sends a PathErr.
#pragma once

#include <deque>

#include "core/restoration/failure_notifier.h"
#include "core/restoration/plan_table.h"
#include "core/signaling/signaling.h"

namespace pomona {

class Restoration {
 public:
  Restoration(Context& context, const RouterSettings& settings, TeDatabase& ted, Signaling& signaling,
              const PlanTable& plans, DatagramForwarder& datagrams);

  // Follows Signaling::handle_adjacency_down. `is_silent` if a lease has expired.
  void handle_adjacency_down(LinkId link, bool is_silent);
  [[nodiscard]] FailureNotifier& get_notifier() { return notifier_; }
  [[nodiscard]] const FailureNotifier& get_notifier() const { return notifier_; }

  // How long the record of a lost link should wait for the repairs. Flooding it wakes every router.
  [[nodiscard]] Duration get_withdrawal_delay() const;

  void run_due_work();
  [[nodiscard]] TimePoint get_next_deadline() const;
  void fill_status(StatusView& status) const;

 private:
  void take_detached_hops();
  [[nodiscard]] TimePoint get_diagnosis_deadline() const;
  void repair_detached_hops();
  // Returns false if no plan has a usable entry for the hop.
  bool follow_plan(Hop& hop);
  bool admit_planned_route(const PathMessage& path, const PlanEntry& entry);
  void search_bypass(Hop& hop, const DetachedHop& detached);
  void learn_from_refusal(const RepairErrMessage& refusal);
  [[nodiscard]] Duration compute_undeclared_round_trip(const Hop& hop) const;
  void start_repair(Hop& hop, const Bypass& bypass, RepairDelays delays, bool is_planned);
  void abandon_lsp(Hop& hop, const PlannedRoute& planned_route);
  [[nodiscard]] std::vector<EdgeIndex> list_excluded_edges();

  Context& context_;
  const RouterSettings& settings_;
  TeDatabase& ted_;
  Signaling& signaling_;
  SegmentRepair& repair_;
  const PlanTable& plans_;
  FailureNotifier notifier_;

  std::deque<DetachedHop> detached_hops_;    // Not looked up in the plans yet.
  std::deque<DetachedHop> unplanned_hops_;   // They wait for a search.
  TimePoint diagnosis_deadline_;             // `detached_hops_` wait no longer for further notifications.
  TimePoint silence_ends_at_;                // Until then, more leases of a silent failure may expire.
  std::vector<EdgeIndex> excluded_edges_;    // For the repairs of this slice.
  std::vector<const LinkPlan*> used_plans_;  // In this slice.
  std::map<RouterId, wire::DatagramPayload> abandoned_lsps_;

  std::uint64_t planned_repair_count_ = 0;
  std::uint64_t searched_repair_count_ = 0;
  std::uint64_t abandoned_count_ = 0;
};

}  // namespace pomona
