// Keeps a plan for each SRLG that this router is elected for, and sends the ends of its links their parts. A
// plan is computed again when its tunnels, or the free bandwidth that it counts on, have drifted.
#pragma once

#include "core/restoration/plan_computation.h"
#include "core/restoration/token_bucket.h"

namespace pomona {

class SrlgPlanner {
 public:
  SrlgPlanner(Context& context, TeDatabase& ted);

  // `payload` is the encoded DatagramPayload that holds `inventory`.
  void handle_inventory(GroupId srlg, const wire::LinkInventory& inventory, std::string payload);

  void run_due_work();
  [[nodiscard]] TimePoint get_next_deadline() const;
  [[nodiscard]] std::uint64_t get_plan_count() const { return plan_count_; }

 private:
  struct Plan {
    Inventories inventories;
    Mbps changed_mbps = 0;  // Of the tunnels that came or went since the last computation.

    // When to compute, unless the drift has kept growing since `scheduled_drift_mbps`.
    TimePoint due_time = kNever;
    Mbps scheduled_drift_mbps = 0;
    int postponement_count = 0;
    // A cut and its repair are followed closely, and heavy churn costs a bounded share of the CPU.
    TokenBucket computation_budget{5, std::chrono::seconds(2)};

    std::optional<std::uint64_t> structure_version;  // Of the graph to which `result` refers.
    bool has_new_link = false;
    PlanResult result;
  };

  void continue_computation();
  void check_plans();
  void schedule_if_drifted(Plan& plan);
  void schedule_computation(Plan& plan, Mbps drift_mbps);
  [[nodiscard]] Mbps measure_drift(const Plan& plan) const;
  void handle_due_plan(GroupId srlg, Plan& plan);
  void start_computation(GroupId srlg, Plan& plan);

  Context& context_;
  TeDatabase& ted_;
  std::map<GroupId, Plan> plans_;
  std::optional<PlanComputation> computation_;
  TokenBucket expansion_budget_;  // For the searches of all plans.
  TimePoint next_drift_check_;
  std::uint64_t plan_count_ = 0;
};

}  // namespace pomona
