// What happens to an LSP after one of its links has failed. docs/protocol/restoration.md has the sequence.
//
// 1. The router upstream of the link keeps the prefix, and waits. The router downstream keeps the suffix.
// 2. The routers near the failure exchange notifications until they can name the failed SRLG.
// 3. The downstream router takes the LSP's bypass from the plan of that SRLG, or searches one, and starts a
//    repair (core/signaling/signaling_repair.cc). A refusal returns to the merge point, which searches again.
// 4. Without a bypass it releases the suffix, and tells the upstream router. That router then sends a
//    PathErr, as it does after its timeout, and the head-end signals a new LSP (core/tunnels/setup_engine.h).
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
  // LSPs that began to wait together.
  struct Wait {
    std::shared_ptr<TimePoint> start;  // Common to the waits of one failure.
    std::vector<LspId> lsps;
    bool has_been_checked = false;
  };

  void take_changes();
  void repair_detached_hops();
  // Returns false if no plan has a usable entry for the hop.
  bool follow_plan(Hop& hop, LinkId lost_link);
  bool admit_planned_route(const PathMessage& path, const PlanEntry& entry);
  void search_bypass(Hop& hop, const DetachedHop& detached);
  void learn_from_refusal(const RepairErrMessage& refusal);
  [[nodiscard]] Duration compute_undeclared_round_trip(const Hop& hop) const;
  void start_repair(Hop& hop, const Bypass& bypass, RepairDelays delays, bool is_planned);
  void abandon_lsp(Hop& hop, const PlannedRoute& planned_route);
  [[nodiscard]] std::vector<EdgeIndex> list_excluded_edges();
  void expire_broken_hops();
  // How long a repair of `hop` may take before it counts as lost.
  [[nodiscard]] Duration get_repair_timeout(const Hop& hop) const;

  Context& context_;
  const RouterSettings& settings_;
  TeDatabase& ted_;
  Signaling& signaling_;
  const PlanTable& plans_;
  FailureNotifier notifier_;

  std::deque<DetachedHop> detached_hops_;    // Not looked up in the plans yet.
  std::deque<DetachedHop> unplanned_hops_;   // They wait for a search.
  TimePoint diagnosis_deadline_;             // `detached_hops_` wait no longer for further notifications.
  TimePoint silence_ends_at_;                // Until then, more leases of a silent failure may expire.
  std::vector<EdgeIndex> excluded_edges_;    // For the repairs of this slice.
  std::vector<const LinkPlan*> used_plans_;  // In this slice.
  std::map<RouterId, wire::DatagramPayload> abandoned_lsps_;
  std::vector<wire::AbandonedLsps> received_abandoned_lsps_;
  std::multimap<TimePoint, Wait> broken_lsps_;  // By the time of their next check.
  std::deque<LspId> expired_lsps_;              // Their repair has timed out, and their PathErr is due.
  std::multimap<TimePoint, std::vector<LspId>> merged_lsps_;

  std::uint64_t planned_repair_count_ = 0;
  std::uint64_t searched_repair_count_ = 0;
  std::uint64_t abandoned_count_ = 0;
  std::uint64_t timeout_count_ = 0;
};

}  // namespace pomona
