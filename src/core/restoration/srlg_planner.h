// Keeps a plan for each SRLG that this router is elected for, and sends each head-end its hints. A plan is
// computed again when its tunnels, or the free bandwidth that it counts on, have drifted.
#pragma once

#include "core/restoration/plan_computation.h"
#include "core/restoration/plan_courier.h"

namespace pomona {

class SrlgPlanner {
 public:
  SrlgPlanner(Context& context, NetworkView& network, PlanCourier& courier);

  // `payload` is the encoded PlanPayload that holds `inventory`.
  void handle_inventory(GroupId srlg, const wire::LinkInventory& inventory, std::string payload);

  void run();
  [[nodiscard]] TimePoint get_next_deadline() const;
  [[nodiscard]] std::uint64_t get_plan_count() const { return plan_count_; }

 private:
  struct Plan {
    // Kept encoded, which takes a third of the memory.
    std::map<std::pair<RouterId, LinkId>, std::string> inventories;
    TimePoint due_time = kNever;

    // What the last computation assumed.
    std::uint64_t structure_version = 0;
    Mbps total_mbps = 0;
    Mbps changed_mbps = 0;
    bool is_short_of_room = false;
    std::vector<EdgeAssumption> assumptions;
    std::vector<EdgeIndex> unusable_edges;

    std::map<RouterId, std::size_t> sent_hint_hashes;
  };

  void schedule_if_drifted(Plan& plan);
  [[nodiscard]] bool has_drifted(const Plan& plan) const;
  void start_computation(GroupId srlg, Plan& plan);
  void append_tunnels(const std::string& payload, std::vector<PlannedTunnel>& tunnels) const;
  void finish_computation(Plan& plan);
  void send_hints(Plan& plan, bool is_contended);

  Context& context_;
  NetworkView& network_;
  PlanCourier& courier_;
  std::map<GroupId, Plan> plans_;
  std::optional<PlanComputation> computation_;
  TimePoint next_drift_check_;
  std::uint64_t plan_count_ = 0;
};

}  // namespace pomona
