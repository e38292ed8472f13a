// Gives a Detached hop a bypass, or abandons its LSP. The hop is the first one after a failure, or that of a
// bypass whose next link is full or down (crankback, RFC 4920). Both are handled alike.
#pragma once

#include <map>
#include <queue>

#include "core/restoration/bypass_tree.h"
#include "core/restoration/full_links.h"
#include "core/restoration/plan_table.h"
#include "core/signaling/signaling.h"
#include "core/wire/datagram.pb.h"

namespace pomona {

class BypassRouter {
 public:
  struct QueuedHop {
    Priority priority = kLowestPriority;
    Mbps bandwidth_mbps = 0;
    DetachedHop detached;

    // Whether `other` goes first: by priority, and then the larger one, which packs better.
    bool operator<(const QueuedHop& other) const {
      return std::tuple(other.priority, bandwidth_mbps, other.detached.label) <
             std::tuple(priority, other.bandwidth_mbps, detached.label);
    }
  };

  BypassRouter(Context& context, const RouterSettings& settings, TeDatabase& ted, Signaling& signaling);

  // The calls below, until the next one of this, avoid `edges`.
  void set_excluded_edges(std::vector<EdgeIndex> edges) { excluded_edges_ = std::move(edges); }

  // Repairs that start at an own link may wait for each other, as long as they reach their head-ends by
  // `time`.
  void set_target_time(TimePoint time) { target_time_ = time; }

  void start_planned_repair(Hop& hop, const Bypass& bypass, RepairDelays delays);
  void abandon_lsp(Hop& hop, const PlannedRoute& planned_route);
  // Tells the router before the failure that no repair will come.
  void report_abandoned_lsp(LspId lsp, RouterId head_end, const RepairContext& context,
                            const PlannedRoute& planned_route);
  void handle_abandoned_lsps(const wire::AbandonedLsps& abandoned);
  // Sends what the three calls above have to tell other routers.
  void send_abandoned_lsps();
  [[nodiscard]] bool has_abandoned_lsps() const { return !abandoned_lsps_.empty(); }

  // Queues a hop for a search.
  void add_hop(const DetachedHop& detached);
  [[nodiscard]] bool has_queued_hops() const { return !queue_.empty(); }
  // Serves the queue, which is not empty, by priority while the budget lasts, and until get_message_count()
  // has risen by `max_message_count`.
  void route_queued_hops(std::size_t max_message_count);
  // The RepairResvs that the repairs which this router has started need, over all their hops.
  [[nodiscard]] std::size_t get_message_count() const { return message_count_; }

  [[nodiscard]] FullLinks& get_full_links() { return full_links_; }
  void fill_status(StatusView& status) const;

 private:
  void update_incoming_edges();
  // `blocking_link` is the link that was full or down, if any.
  void route_hop(Hop& hop, LinkId blocking_link);
  [[nodiscard]] bool is_overdue(const Hop& hop, const RepairContext& context) const;
  // Returns nullopt unless the TED knows the head-end and the links from `hop` on.
  [[nodiscard]] std::optional<BrokenPath> resolve_path(const Hop& hop, const Route& old_route) const;
  [[nodiscard]] std::optional<Bypass> search_exactly(const PathMessage& message, const BrokenPath& path);
  [[nodiscard]] bool is_worth_exact_search(const Hop& hop, const RepairContext& context,
                                           std::span<const EdgeIndex> repaired_path) const;
  // Returns the edges of `old_route` before its first failure.
  [[nodiscard]] EdgeList resolve_prefix(RouterId head_end, const Route& old_route) const;
  // Lets the router that is `link_count` links downstream search instead.
  void pass_search(Hop& hop, RepairContext context, std::size_t link_count);
  // `splice` has its route up to the merge point, which the last `suffix_size` links of `hop` follow.
  void start_repair(Hop& hop, SpliceMessage splice, std::size_t suffix_size, RepairDelays delays);
  // For a `splice` that has its whole route.
  [[nodiscard]] Duration estimate_repair_time(const Hop& hop, const SpliceMessage& splice,
                                              RepairDelays delays) const;
  [[nodiscard]] Duration compute_undeclared_round_trip(const Hop& hop) const;

  Context& context_;
  const RouterSettings& settings_;
  TeDatabase& ted_;
  Signaling& signaling_;
  SegmentRepair& repair_;
  FullLinks full_links_;
  BypassTree tree_;

  std::priority_queue<QueuedHop> queue_;
  // Of the hops that were ever queued.
  Mbps queued_mbps_ = 0;
  Mbps queued_count_ = 0;
  TimePoint target_time_;
  std::size_t message_count_ = 0;
  std::vector<EdgeIndex> excluded_edges_;  // Sorted.
  std::map<RouterId, wire::DatagramPayload> abandoned_lsps_;

  std::uint64_t searched_count_ = 0;
  std::uint64_t rerouted_count_ = 0;
  std::uint64_t abandoned_count_ = 0;
};

}  // namespace pomona
