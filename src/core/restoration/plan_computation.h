// One computation of an SRLG's plan, in short steps: it decodes the inventories, places their tunnels, and
// sends each link's entries. A tunnel keeps its previous bypass while that fits, so the searches follow the
// size of the change.
#pragma once

#include <map>

#include "core/datagram/datagram_forwarder.h"
#include "core/feedback/te_database.h"
#include "core/placement/placement.h"

namespace pomona {

struct EncodedInventory {
  std::shared_ptr<const std::string> payload;  // A DatagramPayload. Encoded, it takes a third of the memory.
  std::size_t hop_count = 0;                   // Of all its tunnels.
};

// By the router that receives on the link.
using Inventories = std::map<std::pair<RouterId, LinkId>, EncodedInventory>;

// What a computation leaves for the next one. It is valid while the graph's structure stays the same.
struct PlanResult {
  struct Entry {
    std::uint32_t route_hash = 0;
    std::uint32_t usable_edge_count = 0;  // At its search. With more links, a shorter bypass may exist.
    BypassChoice choice;
  };

  absl::flat_hash_map<TunnelId, Entry> entries;
  std::vector<EdgeAssumption> assumptions;
  Mbps total_mbps = 0;
  Mbps largest_mbps = 0;
  bool has_unplaced_tunnels = false;
  // If a tunnel has a last resort: for each drained, loaded or full edge, the preferred bandwidth with which
  // it may offer a better route.
  std::vector<std::pair<EdgeIndex, Mbps>> relief_thresholds_mbps;
};

class PlanComputation {
 public:
  PlanComputation(TeDatabase& ted, GroupId srlg, const Inventories& inventories, PlanResult previous);

  // Works while `budget` lasts. Returns whether the whole plan has been sent.
  bool run_step(WorkBudget& budget);

  [[nodiscard]] GroupId get_srlg() const { return srlg_; }
  [[nodiscard]] PlanResult take_result() { return std::move(result_); }

 private:
  void append_tunnels(const std::string& payload, WorkBudget& budget);
  [[nodiscard]] const PlanResult::Entry* find_previous_entry(const PlannedTunnel& tunnel) const;
  void summarize_placement();
  void send_link_plan(EdgeIndex edge, WorkBudget& budget);

  TeDatabase& ted_;
  GroupId srlg_;
  std::uint32_t usable_edge_count_;
  PlanResult previous_;
  PlanResult result_;
  std::vector<std::shared_ptr<const std::string>> undecoded_payloads_;
  std::vector<PlannedTunnel> tunnels_;  // Until the placement takes them.
  std::optional<Placement> placement_;
  bool is_placed_ = false;
  std::vector<EdgeIndex> unsent_edges_;  // The directions on which the LSPs arrive.
};

}  // namespace pomona
