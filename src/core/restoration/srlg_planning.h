// Plans against herding: the ends of each link report its LSPs, one router for each SRLG plans bypasses that
// fit together, and the ends keep those. See docs/protocol/restoration.md.
#pragma once

#include "core/restoration/inventory_reporter.h"
#include "core/restoration/plan_table.h"
#include "core/restoration/srlg_planner.h"

namespace pomona {

class SrlgPlanning {
 public:
  SrlgPlanning(Context& context, const RouterSettings& settings, TeDatabase& ted, const HopTable& hops,
               DatagramForwarder& datagrams);

  [[nodiscard]] const PlanTable& get_plans() const { return plans_; }

  void handle_hops_changed() { reporter_.schedule_check(); }
  void handle_graph_changes(const GraphChanges& changes);

  void run_due_work();
  [[nodiscard]] TimePoint get_next_deadline() const;
  void fill_status(StatusView& status) const;

 private:
  [[nodiscard]] TimePoint get_resume_time() const;

  Context& context_;
  const RouterSettings& settings_;
  TeDatabase& ted_;
  const DatagramForwarder& datagrams_;
  InventoryReporter reporter_;
  SrlgPlanner planner_;
  PlanTable plans_;
  // After the loss of a region.
  TimePoint reporter_resume_time_ = TimePoint::min();
  TimePoint planner_resume_time_ = TimePoint::min();
};

}  // namespace pomona
