#include "core/restoration/failure_notifier.h"

#include <algorithm>
#include <utility>

namespace pomona {

void FailureNotifier::handle_adjacency_down(LinkId link) {
  pending_.erase(link);
  const EdgeIndex edge = ted_.get_graph().find_edge(ted_.get_own_node(), link);
  if (edge != kNoEdge && ted_.get_graph().get_edge(edge).is_usable) {
    ted_.record_failure(edge);
    forward_failure(edge, link);
  }
}

void FailureNotifier::handle_frame(const wire::Frame& frame, LinkId arrival_link) {
  for (const wire::FailureNotification& notification : frame.failures()) {
    if (const EdgeIndex edge = find_failed_edge(notification); edge != kNoEdge) {
      ted_.record_failure(edge);
      forward_failure(edge, arrival_link);
    }
  }
  for (const wire::FailureNotification& notification : frame.known_failures()) {
    if (const EdgeIndex edge = find_failed_edge(notification); edge != kNoEdge) {
      ted_.record_failure(edge);
    }
  }
}

void FailureNotifier::add_known_failures(LinkId link, wire::Frame& frame, std::size_t max_bytes) {
  if (std::exchange(sent_failure_counts_[link], ted_.get_failure_count()) == ted_.get_failure_count()) {
    return;
  }
  std::size_t byte_count = 0;
  for (const LinkFailure& failure : ted_.get_failures()) {
    if (byte_count < max_bytes && ted_.get_graph().get_edge(failure.edge).is_usable) {
      byte_count += (*frame.add_known_failures() = make_notification(failure.edge)).ByteSizeLong();
    }
  }
}

EdgeIndex FailureNotifier::find_failed_edge(const wire::FailureNotification& notification) const {
  const Graph& graph = ted_.get_graph();
  const EdgeIndex edge =
      graph.find_edge(graph.find_node(RouterId{notification.router()}), LinkId{notification.link()});
  return edge != kNoEdge && graph.get_edge(edge).is_usable &&
                 graph.get_details(edge).adjacency_id == notification.adjacency_id()
             ? edge
             : kNoEdge;
}

wire::FailureNotification FailureNotifier::make_notification(EdgeIndex edge) const {
  const Graph& graph = ted_.get_graph();
  wire::FailureNotification result;
  result.set_router(to_integer(graph.get_node(graph.get_edge(edge).from).id));
  result.set_link(to_integer(graph.get_details(edge).link));
  result.set_adjacency_id(graph.get_details(edge).adjacency_id);
  return result;
}

void FailureNotifier::fill_frame(LinkId link, wire::Frame& frame, std::size_t max_bytes) {
  auto entry = pending_.extract(link);
  std::size_t byte_count = 0;
  for (wire::FailureNotification& notification : entry.mapped()) {
    if (byte_count >= max_bytes) {
      break;
    }
    byte_count += notification.ByteSizeLong();
    *frame.add_failures() = std::move(notification);
  }
}

// Returns routers of the sites that must learn of the failure of `edge`. Some are listed more than once.
std::vector<NodeIndex> FailureNotifier::list_receivers(EdgeIndex edge) {
  const Graph& graph = ted_.get_graph();
  SrlgIndex& index = ted_.get_srlg_index();
  const NodeIndex own_node = ted_.get_own_node();
  const NodeIndex far_end = graph.get_edge(edge).to;
  std::vector<NodeIndex> receivers;
  for (const GroupId srlg : graph.get_srlgs(edge)) {
    for (const EdgeIndex member : graph.find_srlg_edges(srlg)) {
      receivers.push_back(graph.get_edge(member).from);
    }
  }
  const auto parallel_count = std::ranges::count_if(ted_.get_failures(), [&](const LinkFailure& failure) {
    const Edge& failed = graph.get_edge(failure.edge);
    return index.share_site(failed.from, own_node) && index.share_site(failed.to, far_end);
  });
  // One failure tells the other neighbors of the far site that theirs have a common cause. Those that have
  // none pass it no further, so the cut of a conduit wakes few routers beyond its ends.
  const bool is_first = parallel_count == 1 && index.share_site(graph.get_edge(edge).from, own_node);
  // A link without an SRLG more likely fails with the router at its far end.
  if (receivers.empty() || is_first) {
    for (const EdgeIndex sibling : graph.get_node(far_end).out_edges) {
      receivers.push_back(graph.get_edge(sibling).to);
    }
  }
  for (const GroupId site : is_first ? index.list_site_srlgs(edge) : SrlgList()) {
    for (const EdgeIndex member :
         index.encloses(site, far_end) ? index.find_edges(site) : std::span<const EdgeIndex>()) {
      receivers.push_back(graph.get_edge(member).from);
    }
  }
  if (parallel_count > 0) {
    receivers.push_back(own_node);
  }
  return receivers;
}

void FailureNotifier::forward_failure(EdgeIndex edge, LinkId arrival_link) {
  const Graph& graph = ted_.get_graph();
  const std::uint64_t adjacency_id = graph.get_details(edge).adjacency_id;
  if (std::exchange(forwarded_adjacency_ids_[edge], adjacency_id) == adjacency_id) {
    return;
  }
  SrlgIndex& index = ted_.get_srlg_index();
  std::vector<NodeIndex> ends = list_receivers(edge);
  std::ranges::sort(ends);
  ends.erase(std::ranges::unique(ends).begin(), ends.end());
  const wire::FailureNotification notification = make_notification(edge);
  for (const EdgeIndex own_edge : graph.get_node(ted_.get_own_node()).out_edges) {
    const LinkId link = graph.get_details(own_edge).link;
    const NodeIndex neighbor = graph.get_edge(own_edge).to;
    if (link != arrival_link && graph.get_edge(own_edge).is_usable && !ted_.has_failed(own_edge) &&
        std::ranges::any_of(ends, [&](NodeIndex end) { return index.share_site(end, neighbor); })) {
      pending_[link].push_back(notification);
    }
  }
}

}  // namespace pomona
