// The plan of one SRLG, and one update of it in short steps: it applies the inventories that have arrived,
// places the tunnels, and sends each link's changed entries.
#pragma once

#include <deque>
#include <map>

#include "core/datagram/datagram_forwarder.h"
#include "core/feedback/te_database.h"
#include "core/placement/placement.h"

namespace pomona {

struct InventoryTunnel : PlannedTunnel {
  std::uint32_t route_hash = 0;
  std::uint32_t usable_edge_count = 0;  // At its choice. With more links, a shorter bypass may exist.
};

// The tunnels that arrive on one link.
struct LinkInventory {
  std::uint64_t adjacency_id = 0;           // The link's, when the last payload arrived.
  std::deque<std::string> queued_payloads;  // Encoded DatagramPayloads, which wait for the next computation.
  std::size_t queued_byte_count = 0;
  std::optional<std::uint32_t> sequence;  // Of the last payload, unless `tunnels` lacks some before it.
  bool needs_resending = false;           // The next plan message asks for the complete inventory.

  std::map<TunnelId, InventoryTunnel> tunnels;
  std::vector<TunnelId> removed_tunnels;  // Since the last plan message.
  bool needs_complete_plan = true;
  std::uint32_t plan_sequence = 0;
};

struct SrlgPlan {
  std::map<std::pair<RouterId, LinkId>, LinkInventory> links;  // By the router that receives on the link.
  // The tunnels and their choices are valid for this structure of the graph, and this last return of a link.
  std::uint64_t structure_version = 0;
  TimePoint link_gain_time;

  // Of the last complete computation.
  std::vector<EdgeAssumption> assumptions;
  std::size_t tunnel_count = 0;
  Mbps total_mbps = 0;
  Mbps largest_mbps = 0;
  bool has_restricted_tunnels = false;  // Some have no bypass, or one that is a last resort.
};

// Valid while the graph's structure stays the same. It may be dropped after any step. Meanwhile `plan` may
// gain links and queued payloads, and must otherwise stay unchanged.
class PlanComputation {
 public:
  PlanComputation(TeDatabase& ted, GroupId srlg, SrlgPlan& plan, std::uint32_t usable_edge_count);

  // Works while `budget` lasts. Returns whether the whole plan has been sent.
  bool run_step(WorkBudget& budget);

  [[nodiscard]] GroupId get_srlg() const { return srlg_; }

 private:
  struct PlannedLink {
    EdgeIndex edge = kNoEdge;  // The direction on which the LSPs arrive.
    LinkInventory* inventory = nullptr;
  };

  void apply_next_payload(LinkInventory& link, WorkBudget& budget);
  void start_placement(WorkBudget& budget);
  // Drops the choice of `tunnel` if the graph has outdated it. Returns false if its path is gone.
  bool validate_tunnel(InventoryTunnel& tunnel) const;
  void summarize_placement();
  void send_link_plan(const PlannedLink& link, WorkBudget& budget);

  TeDatabase& ted_;
  GroupId srlg_;
  SrlgPlan& plan_;
  std::uint32_t usable_edge_count_;
  std::vector<PlannedLink> unsent_links_;
  std::vector<LinkInventory*> outdated_links_;  // They have queued payloads.
  std::optional<Placement> placement_;
  bool is_placed_ = false;
  wire::LinkPlan::Residuals residuals_;
};

}  // namespace pomona
