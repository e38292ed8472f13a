// Tells the routers that may have lost a link to the same failure that an adjacency has ended. No router sees
// all links of a conduit, and each must name the failed SRLG to choose its plan. Nobody else is woken: the
// other routers learn of the failure from the repairs, and from the topology records that follow.
#pragma once

#include "core/feedback/te_database.h"
#include "core/wire/frame.pb.h"

namespace pomona {

class FailureNotifier {
 public:
  explicit FailureNotifier(TeDatabase& ted) : ted_(ted) {}

  void handle_adjacency_down(LinkId link);
  void handle_frame(const wire::Frame& frame, LinkId arrival_link);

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
  [[nodiscard]] wire::FailureNotification make_notification(EdgeIndex edge) const;
  [[nodiscard]] std::vector<NodeIndex> list_receivers(EdgeIndex edge);
  [[nodiscard]] bool is_explained(EdgeIndex edge);
  [[nodiscard]] bool is_covered(NodeIndex receiver, NodeIndex sender);
  void forward_failure(EdgeIndex edge, NodeIndex sender);

  TeDatabase& ted_;
  absl::flat_hash_map<LinkId, std::vector<wire::FailureNotification>> pending_;
  // The TED keeps only its latest failures, so it cannot stop a notification from circling.
  absl::flat_hash_map<EdgeIndex, std::uint64_t> forwarded_adjacency_ids_;
  absl::flat_hash_map<LinkId, std::uint64_t> sent_failure_counts_;
};

}  // namespace pomona
