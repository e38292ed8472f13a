// Keeps a plan for each SRLG that this router is elected for. It decides when a plan is updated: after a
// change of its tunnels, of the bandwidth that it counts on, or of what could give a tunnel a better entry.
#pragma once

#include "core/restoration/plan_computation.h"
#include "core/restoration/token_bucket.h"

namespace pomona {

class SrlgPlanner {
 public:
  SrlgPlanner(Context& context, TeDatabase& ted);

  // `payload` is the encoded DatagramPayload that holds `inventory`.
  void handle_inventory(GroupId srlg, const wire::LinkInventory& inventory, std::string payload);
  // Bandwidth has been freed, or a route opened.
  void handle_improvement() { ++improvement_count_; }

  void run_due_work();
  [[nodiscard]] TimePoint get_next_deadline() const;
  [[nodiscard]] std::uint64_t get_plan_count() const { return plan_count_; }

 private:
  struct Plan : SrlgPlan {
    TimePoint due_time = kNever;
    // Of the tunnels in the queued payloads.
    std::size_t changed_count = 0;
    Mbps changed_mbps = 0;
    Mbps shortfall_mbps = 0;  // At the last check.
    // The restricted tunnels are tried again after a further improvement, but not before `retry_time`.
    std::uint64_t improvement_count = 0;
    TimePoint retry_time;
  };

  void check_plans();
  [[nodiscard]] Mbps measure_shortfall(const Plan& plan) const;
  void schedule_computation(Plan& plan);
  void start_computation(GroupId srlg, Plan& plan);
  void continue_computation();

  Context& context_;
  TeDatabase& ted_;
  std::map<GroupId, Plan> plans_;
  std::optional<PlanComputation> computation_;
  std::uint64_t computed_structure_version_ = 0;  // The graph's, when `computation_` started.
  WorkUnits computation_units_ = 0;
  TokenBucket expansion_budget_;  // For the searches of all plans.
  TimePoint next_check_;
  std::uint64_t improvement_count_ = 0;
  std::optional<GraphVersions> counted_versions_;  // Of the graph that has `usable_edge_count_`.
  std::uint32_t usable_edge_count_ = 0;
  std::uint64_t plan_count_ = 0;
};

}  // namespace pomona
