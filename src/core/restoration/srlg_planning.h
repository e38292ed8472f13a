// Per-SRLG plans against herding: link owners report their tunnels, one router for each SRLG plans paths that
// fit together, and head-ends keep those as hints. See docs/protocol/restoration.md.
#pragma once

#include "core/restoration/inventory_reporter.h"
#include "core/restoration/srlg_planner.h"
#include "core/tunnels/plan_hints.h"

namespace pomona {

class SrlgPlanning {
 public:
  SrlgPlanning(Context& context, const RouterSettings& settings, TeDatabase& network, const HopTable& hops);

  [[nodiscard]] PlanForwarder& get_forwarder() { return forwarder_; }
  [[nodiscard]] const PlanForwarder& get_forwarder() const { return forwarder_; }
  [[nodiscard]] const PlanHints& get_hints() const { return hints_; }

  void handle_message(wire::PlanMessage message) { forwarder_.forward_message(std::move(message)); }
  void handle_reservations_changed() { reporter_.schedule_check(); }
  void handle_graph_changes(const GraphChanges& changes);

  void run_due_work();
  [[nodiscard]] TimePoint get_next_deadline() const;
  void fill_status(StatusView& status) const;

 private:
  void handle_payload(std::string bytes);
  [[nodiscard]] TimePoint get_resume_time() const;

  Context& context_;
  const RouterSettings& settings_;
  const TeDatabase& network_;
  PlanForwarder forwarder_;
  InventoryReporter reporter_;
  SrlgPlanner planner_;
  PlanHints hints_;
};

}  // namespace pomona
