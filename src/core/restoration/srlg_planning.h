// Plans against herding: the ends of each link report its LSPs, one router for each SRLG plans bypasses that
// fit together, and the ends keep those. See docs/protocol/restoration.md.
#pragma once

#include "core/restoration/inventory_reporter.h"
#include "core/restoration/plan_table.h"
#include "core/restoration/srlg_planner.h"

namespace pomona {

class SrlgPlanning {
 public:
  SrlgPlanning(Context& context, const RouterSettings& settings, TeDatabase& network, const HopTable& hops);

  [[nodiscard]] PlanForwarder& get_forwarder() { return forwarder_; }
  [[nodiscard]] const PlanForwarder& get_forwarder() const { return forwarder_; }
  [[nodiscard]] const PlanTable& get_plans() const { return plans_; }
  [[nodiscard]] bool has_abandoned_lsps() const { return !abandoned_lsps_.empty(); }
  // Returns what other routers have sent to this one since the last call.
  [[nodiscard]] std::vector<wire::AbandonedLsps> take_abandoned_lsps() {
    return std::exchange(abandoned_lsps_, {});
  }

  void handle_message(wire::PlanMessage message) { forwarder_.forward_message(std::move(message)); }
  void handle_hops_changed() { reporter_.schedule_check(); }
  void handle_graph_changes(const GraphChanges& changes);

  void run_due_work();
  [[nodiscard]] TimePoint get_next_deadline() const;
  void fill_status(StatusView& status) const;

 private:
  void handle_payload(std::string bytes);
  [[nodiscard]] TimePoint get_resume_time() const;

  Context& context_;
  const RouterSettings& settings_;
  TeDatabase& network_;
  PlanForwarder forwarder_;
  InventoryReporter reporter_;
  SrlgPlanner planner_;
  PlanTable plans_;
  std::vector<wire::AbandonedLsps> abandoned_lsps_;
};

}  // namespace pomona
