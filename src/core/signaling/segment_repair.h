// Segment repair (RFC 4873): an LSP keeps its hops before and after a failure, and a bypass joins them.
//
//   head-end ... branch point ... Broken x Detached ... Merging ... tail-end
//                                          Splice -->
//   <-------------- RepairResv (reserves the bypass) -----
//
// A router of the bypass whose next link is full or down becomes Detached too. This class handles the
// messages and the timeouts, and core/restoration ends each Detached state with splice_hop or abandon_hop. So
// a lost or outdated message costs time, and leaks nothing.
#pragma once

#include "core/signaling/hop_lifecycle.h"
#include "core/signaling/transit_router.h"

namespace pomona {

struct RepairResvMessage;

// A limit that is too high by less than this is not worth a LimitUpdate.
inline constexpr Duration kAgeLimitTolerance = kMaxWakeupDelay / 2;

// A hop has become Detached.
struct DetachedHop {
  Label label = 0;
  LspId lsp;
  LinkSample full_link;  // For DetachCause::kBypassBlocked: the incoming link that has no room.
};

// An LSP has ended downstream of a failure, before which a router still waits for its repair.
struct EndedRepair {
  LspId lsp;
  RouterId head_end{};
  RepairContext context;
};

// Returns what the repair of the Detached `hop` starts from.
RepairContext make_repair_context(const Hop& hop);

// After each call that can release a hop, Signaling::resume_waiting_hops passes the bandwidth on.
class SegmentRepair {
 public:
  SegmentRepair(Context& context, const RouterSettings& settings, const Ledger& ledger, HopTable& hops,
                EvidenceTable& evidence, HopLifecycle& lifecycle, const TransitRouter& transit_router);

  // Keeps each hop of `link` for a repair, or ends it.
  void handle_adjacency_down(LinkId link);
  // These handle the SegmentTears, Splices and RepairErrs of `batch`, and its RepairResvs and RouteUpdates.
  void handle_releases(const wire::SignalingBatch& batch, LinkId link, TimePoint arrival_time);
  void handle_routes(const wire::SignalingBatch& batch, LinkId link, TimePoint arrival_time);
  // Reports the repairs of own LSPs whose evidence has become recent enough.
  void report_repairs();

  [[nodiscard]] std::vector<DetachedHop> take_detached_hops() { return std::exchange(detached_hops_, {}); }
  [[nodiscard]] std::vector<EndedRepair> take_ended_repairs() { return std::exchange(ended_repairs_, {}); }
  // A PathErr is about to end `hop`.
  void record_path_error(const Hop& hop);
  // Returns nullptr unless the hop is still Detached.
  [[nodiscard]] Hop* find_detached_hop(const DetachedHop& detached);
  // Continues the LSP of `hop` along splice.route. The merge point is this router or lies downstream.
  void splice_hop(Hop& hop, SpliceMessage splice);
  // What the owner of the incoming `link` can still admit for a repair of `priority`, by the hops that arrive
  // on it.
  [[nodiscard]] Mbps estimate_incoming_free_mbps(LinkId link, Priority priority) const;
  void abandon_hop(Hop& hop) { lifecycle_.tear_down_hop(hop); }
  // A router beyond `lost_links` has abandoned `lsp`, which ends unless a repair has taken it off them.
  // Returns false if this router has no hop that could tell the head-end.
  bool handle_abandoned_lsp(LspId lsp, std::span<const LinkId> lost_links, PlannedRoute planned_route);
  // The timeouts of Broken hops count from `time` at the earliest.
  void postpone_timeouts(TimePoint time) { wait_start_ = std::max(wait_start_, time); }
  // Ends each Broken hop for which `is_lost` holds, without waiting for its timeout.
  void fail_broken_hops(const std::function<bool(const Hop&)>& is_lost);
  // A message is about to end the state of `hop`. If that is Broken, the repairs of the other Broken hops are
  // more likely queued than lost.
  void record_progress(const Hop& hop);

  void run_due_work();
  [[nodiscard]] TimePoint get_next_deadline() const;
  void fill_status(StatusView& status) const;

 private:
  // When to check which hop. One that is early only sends an update too soon.
  struct HopTimer {
    TimePoint time;
    Label label = 0;
    TunnelId tunnel{};  // A released label may belong to another tunnel by then.

    auto operator<=>(const HopTimer&) const = default;
  };

  void handle_message(SegmentTearMessage tear, LinkId link);
  void handle_message(SpliceMessage splice, LinkId link);
  void handle_message(const RepairErrMessage& error, LinkId link);
  void handle_message(RouteUpdateMessage update, LinkId link);

  [[nodiscard]] bool is_repairable(const Hop& hop) const;
  void detach_hop(Hop& hop, upstream::Detached state, LinkSample full_link = {});
  void merge_hop(Hop& hop, SpliceMessage splice);
  // Returns `link` and its free bandwidth if it is down, or if its owner would refuse `bandwidth_mbps` more.
  [[nodiscard]] std::optional<LinkSample> check_incoming_link(LinkId link, Mbps bandwidth_mbps,
                                                              Priority priority) const;

  void extend_bypass(const RepairResvMessage& resv, const wire::SignalingBatch& batch, LinkId link);
  void join_bypass(Hop& hop, const RepairResvMessage& resv, LinkId link);
  void update_prefix(const RepairResvMessage& resv, LinkId link);
  // Releases the outgoing link of the branch point `hop`, and tears down the hops from there to `lost_link`.
  void release_old_segment(const Hop& hop, LinkId lost_link, bool is_planned);
  void send_held_tears();
  [[nodiscard]] bool admit_repair(const PathMessage& path, const wire::RepairResv& resv, LinkId link);
  void refuse_repair(const wire::RepairResv& resv, LinkId link, ReasonCode reason, Mbps free_mbps = 0);
  // Takes the label and the evidence of `resv`, which has arrived on `link`.
  void accept_repair(Hop& hop, const wire::RepairResv& resv, LinkId link, bool needs_route_update);
  void queue_repair_resv(Hop& hop, const QueuedRepair& repair);
  void report_repair(const Hop& hop, TimePoint evidence_time);
  void send_route_update(const Hop& hop);

  void start_timer(const Hop& hop, TimePoint time);
  void expire_timeouts(Hop& hop);
  [[nodiscard]] Duration compute_repair_timeout(const Hop& hop) const;

  Context& context_;
  const RouterSettings& settings_;
  const Ledger& ledger_;
  HopTable& hops_;
  EvidenceTable& evidence_;
  HopLifecycle& lifecycle_;
  const TransitRouter& transit_router_;

  std::vector<DetachedHop> detached_hops_;
  std::vector<EndedRepair> ended_repairs_;
  std::vector<std::pair<LinkId, SegmentTearMessage>> held_tears_;
  TimePoint tear_time_ = kNever;  // When `held_tears_` leave.
  absl::btree_set<HopTimer> timers_;
  TimePoint wait_start_;

  std::uint64_t refusal_count_ = 0;
  std::uint64_t timeout_count_ = 0;
};

}  // namespace pomona
