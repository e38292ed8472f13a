// Tells the planner of each SRLG which LSPs arrive on this router's links in it. After the first inventory it
// sends only the changes, once they are a noticeable share of the link's tunnels.
#pragma once

#include <set>

#include "core/datagram/datagram_forwarder.h"
#include "core/feedback/te_database.h"
#include "core/signaling/hop_table.h"

namespace pomona {

class InventoryReporter {
 public:
  InventoryReporter(Context& context, TeDatabase& ted, const HopTable& hops);

  // Hops may have changed.
  void schedule_check();
  // Planners may have changed.
  void handle_topology_change();
  // The planner of `srlg` lacks a part of the inventory of `link`, or this router a part of its plan.
  void resend_inventory(LinkId link, GroupId srlg);

  void run_due_work();
  [[nodiscard]] TimePoint get_next_deadline() const;

 private:
  struct TunnelVersion {
    TunnelId id{};
    std::uint32_t digest = 0;  // Changes with the LSP and with its route.
    std::int32_t bandwidth_mbps = 0;
  };

  // The messages for one link to the planner of one SRLG.
  struct Stream {
    std::uint64_t identity = 0;  // See compute_identity.
    std::uint32_t sequence = 0;  // Of the last message.
    bool needs_complete_inventory = true;
  };

  struct LinkReport {
    std::vector<TunnelVersion> tunnels;  // As reported, sorted by ID.
    std::uint64_t change_count = 0;      // The hop table's, at the last comparison.
    std::map<GroupId, Stream> streams;
  };

  enum class Change : std::uint8_t { kNone, kAdded, kModified };

  struct ListedTunnel {
    Change change = Change::kNone;
    wire::LinkInventory::Tunnel message;
    EdgeList later_edges;  // Those after the reported link.
  };

  // What the planners of one link are about to get, one in each step.
  struct UnsentReport {
    LinkId link{};
    SrlgList srlgs;
    bool is_complete = false;  // `tunnels` includes the unchanged ones.
    std::vector<ListedTunnel> tunnels;
    std::vector<TunnelId> removed_tunnels;
  };

  void start_check();
  void check_next_link();
  void update_streams(EdgeIndex edge, LinkReport& report);
  [[nodiscard]] std::vector<const PathMessage*> list_paths(LinkId link) const;
  // Fills `unsent_` if the link must be reported.
  void compare_tunnels(LinkId link, LinkReport& report, bool needs_all_tunnels);
  void send_next_inventory();
  [[nodiscard]] bool is_checking() const { return !unchecked_links_.empty() || !unsent_.srlgs.empty(); }
  [[nodiscard]] std::uint64_t compute_identity(EdgeIndex edge, GroupId srlg) const;

  Context& context_;
  TeDatabase& ted_;
  const HopTable& hops_;
  std::map<LinkId, LinkReport> reports_;
  std::set<LinkId> unchecked_links_;  // A check takes several slices.
  bool needs_full_check_ = true;      // The next check includes the links whose hops have not changed.
  UnsentReport unsent_;
  TimePoint first_change_ = kNever;
  TimePoint last_change_;
};

}  // namespace pomona
