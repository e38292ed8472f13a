// Tells the routers that may have lost a link to the same failure that an adjacency has ended. No router sees
// all links of a conduit, and each must name the failed SRLG to choose its plan. Nobody else is woken: the
// other routers learn of the failure from the repairs, and from the topology records that follow.
// Only after the loss of a region do the notifications flood. See RegionRepair.
#pragma once

#include <map>

#include "core/feedback/te_database.h"
#include "core/wire/frame.pb.h"

namespace pomona {

class FailureNotifier {
 public:
  FailureNotifier(Context& context, TeDatabase& ted) : context_(context), ted_(ted) {}

  // `get_version` returns the protocol version of the adjacency on an own link.
  void set_version_source(std::function<std::uint32_t(LinkId)> get_version) {
    get_version_ = std::move(get_version);
  }

  void handle_adjacency_down(LinkId link);
  void handle_frame(const wire::Frame& frame, LinkId arrival_link);

  // Until `end_time`, more leases of a silent failure may expire.
  void extend_silence(TimePoint end_time) { silence_end_time_ = std::max(silence_end_time_, end_time); }
  [[nodiscard]] bool is_silence_open() const { return context_.now.monotonic < silence_end_time_; }

  // Whether the TED has several independent failures that no recent flood has carried.
  [[nodiscard]] bool has_failures_to_flood();
  // Between these two calls, the failures of the TED and all further ones go to every neighboring site.
  void start_flooding();
  // Adds the failures of the TED that have arrived in topology records.
  void flood_recorded_failures();
  void stop_flooding() { is_flooding_ = false; }
  void run_due_work();
  [[nodiscard]] TimePoint get_next_deadline() const {
    return unflooded_failures_.empty() ? kNever : flood_time_;
  }

  [[nodiscard]] bool has_notifications_for(LinkId link) const {
    return !pending_.empty() && pending_.contains(link);
  }
  // Drops the notifications beyond `max_bytes`, since the topology records follow anyway.
  void fill_frame(LinkId link, wire::Frame& frame, std::size_t max_bytes);
  // Adds the failures that the database does not show yet, unless `link` has carried them already.
  void add_known_failures(LinkId link, wire::Frame& frame, std::size_t max_bytes);

 private:
  // Returns kNoEdge if a record has superseded `notification`.
  [[nodiscard]] EdgeIndex find_failed_edge(const wire::FailureNotification& notification) const;
  [[nodiscard]] NodeIndex find_neighbor(LinkId link) const;
  [[nodiscard]] wire::FailureNotification make_notification(EdgeIndex edge) const;
  [[nodiscard]] std::vector<NodeIndex> list_receivers(EdgeIndex edge);
  [[nodiscard]] bool is_explained(EdgeIndex edge);
  [[nodiscard]] bool is_covered(NodeIndex receiver, NodeIndex sender);
  void forward_failure(EdgeIndex edge, NodeIndex sender);
  // `sender` is kNoNode unless a neighbor has flooded the failure. Returns whether it is new to the flood.
  bool flood_failure(EdgeIndex edge, NodeIndex sender);
  // Returns the working own edge of the least delay to each router of the own site, and to each other site,
  // of those for which `is_receiver` holds. Links that share one of `srlgs` come last.
  [[nodiscard]] EdgeList list_notified_edges(std::span<const GroupId> srlgs,
                                             const std::function<bool(NodeIndex)>& is_receiver);
  void add_silence(wire::Frame& frame) const;
  // A neighbor of protocol version 3 takes each notification for a proof, so it gets none while some failures
  // may be links that were only silent.
  [[nodiscard]] bool accepts_failures(LinkId link);

  Context& context_;
  TeDatabase& ted_;
  std::function<std::uint32_t(LinkId)> get_version_ = [](LinkId /*link*/) {
    return wire::PROTOCOL_VERSION_0_4;
  };
  TimePoint silence_end_time_;
  absl::flat_hash_map<LinkId, std::vector<wire::FailureNotification>> pending_;
  // The TED keeps only its latest failures, so it cannot stop a notification from circling.
  absl::flat_hash_map<EdgeIndex, std::uint64_t> forwarded_adjacency_ids_;
  absl::flat_hash_map<LinkId, std::uint64_t> sent_failure_counts_;

  bool is_flooding_ = false;
  TimePoint flood_time_ = TimePoint::min();  // Of the next frames, and so just after the last ones.
  absl::flat_hash_map<EdgeIndex, std::uint64_t> flooded_adjacency_ids_;
  // With the neighbors that have sent each.
  std::map<EdgeIndex, absl::InlinedVector<NodeIndex, 4>> unflooded_failures_;
};

}  // namespace pomona
