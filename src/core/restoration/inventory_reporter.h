// Tells the planner of each SRLG which LSPs arrive on this router's links in it. A link is reported again
// only when a noticeable share of its tunnels has changed, so churn costs little and idleness nothing.
#pragma once

#include "core/restoration/plan_forwarder.h"
#include "core/signaling/hop_table.h"

namespace pomona {

class InventoryReporter {
 public:
  InventoryReporter(Context& context, TeDatabase& network, const HopTable& hops, PlanForwarder& forwarder);

  // Hops changed, or planners may have.
  void schedule_check();
  void run_due_work();
  [[nodiscard]] TimePoint get_next_deadline() const;

 private:
  struct ReportedLsp {
    std::uint64_t identity;  // Changes with its ID and with its route.
    Mbps bandwidth_mbps;

    auto operator<=>(const ReportedLsp&) const = default;
  };

  struct LinkReport {
    std::vector<ReportedLsp> lsps;  // Sorted.
    std::map<GroupId, std::uint64_t> planner_identities;
  };

  void check_link(EdgeIndex edge, std::vector<const PathMessage*> paths, LinkReport& report);
  [[nodiscard]] std::uint64_t get_identity(RouterId planner, GroupId srlg) const;

  Context& context_;
  TeDatabase& network_;
  const HopTable& hops_;
  PlanForwarder& forwarder_;
  std::map<LinkId, LinkReport> reports_;
  TimePoint first_change_ = kNever;
  TimePoint last_change_;
};

}  // namespace pomona
