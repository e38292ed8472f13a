// Tells the planner of each SRLG which LSPs arrive on this router's links in it. A link is reported again
// only when a noticeable share of its tunnels has changed, so churn costs little and idleness nothing.
#pragma once

#include <set>

#include "core/datagram/datagram_forwarder.h"
#include "core/feedback/te_database.h"
#include "core/signaling/hop_table.h"

namespace pomona {

class InventoryReporter {
 public:
  InventoryReporter(Context& context, TeDatabase& ted, const HopTable& hops);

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

  void start_check();
  void check_next_link();
  void send_next_inventory();
  // Leaves the link's inventory in `unsent_payload_` if it must be reported.
  void check_link(EdgeIndex edge, std::vector<const PathMessage*> paths, LinkReport& report);
  [[nodiscard]] bool is_reported(EdgeIndex edge) const;
  [[nodiscard]] bool is_checking() const { return !unchecked_links_.empty() || !unsent_srlgs_.empty(); }
  [[nodiscard]] std::uint64_t get_identity(RouterId planner, GroupId srlg) const;

  Context& context_;
  TeDatabase& ted_;
  const HopTable& hops_;
  std::map<LinkId, LinkReport> reports_;
  std::set<LinkId> unchecked_links_;  // A check takes several slices.
  wire::DatagramPayload unsent_payload_;
  SrlgList unsent_srlgs_;  // Those whose planners still lack `unsent_payload_`.
  TimePoint first_change_ = kNever;
  TimePoint last_change_;
};

}  // namespace pomona
