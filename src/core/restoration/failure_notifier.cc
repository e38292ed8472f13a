#include "core/restoration/failure_notifier.h"

#include <algorithm>
#include <utility>

namespace pomona {

void FailureNotifier::handle_adjacency_down(LinkId link) {
  pending_.erase(link);
  const EdgeIndex edge = ted_.get_graph().find_edge(ted_.get_own_node(), link);
  if (edge != kNoEdge && ted_.get_graph().get_edge(edge).is_usable) {
    ted_.record_failure(edge);
    forward_failure(edge, kNoNode);
  }
}

void FailureNotifier::handle_frame(const wire::Frame& frame, LinkId arrival_link) {
  EdgeList forwarded_edges;
  EdgeList failed_edges;
  for (const wire::FailureNotification& notification : frame.failures()) {
    if (const EdgeIndex edge = find_failed_edge(notification); edge != kNoEdge) {
      failed_edges.push_back(edge);
      if (!is_explained(edge)) {
        forwarded_edges.push_back(edge);
      }
    }
  }
  for (const EdgeIndex edge : failed_edges) {
    ted_.record_failure(edge);
  }
  const Graph& graph = ted_.get_graph();
  for (const EdgeIndex edge : forwarded_edges) {
    const EdgeIndex arrival_edge = graph.find_edge(ted_.get_own_node(), arrival_link);
    forward_failure(edge, arrival_edge != kNoEdge ? graph.get_edge(arrival_edge).to : kNoNode);
  }
  for (const wire::FailureNotification& notification : frame.known_failures()) {
    if (const EdgeIndex edge = find_failed_edge(notification); edge != kNoEdge) {
      ted_.record_failure(edge);
    }
  }
}

void FailureNotifier::add_known_failures(LinkId link, wire::Frame& frame, std::size_t max_bytes) {
  const std::span<const LinkFailure> failures = ted_.get_failures();
  const std::uint64_t new_count =
      ted_.get_failure_count() - std::exchange(sent_failure_counts_[link], ted_.get_failure_count());
  std::size_t byte_count = 0;
  for (const LinkFailure& failure : failures.last(std::min<std::size_t>(new_count, failures.size()))) {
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
  const std::span<const LinkFailure> failures = ted_.get_failures();
  const auto first_parallel = std::ranges::find_if(failures, [&](const LinkFailure& failure) {
    const Edge& failed = graph.get_edge(failure.edge);
    return index.share_site(failed.from, own_node) && index.share_site(failed.to, far_end);
  });
  // The first failure tells the other neighbors of the far site that theirs have a common cause, and so do
  // those that make the site a suspect. A neighbor without such a failure passes none on, so the cut of a
  // conduit wakes few routers beyond its ends.
  const bool is_first = first_parallel != failures.end() && first_parallel->edge == edge;
  // A link without an SRLG more likely fails with the router at its far end.
  if (receivers.empty() || is_first) {
    for (const EdgeIndex sibling : graph.get_node(far_end).out_edges) {
      receivers.push_back(graph.get_edge(sibling).to);
    }
  }
  for (const GroupId site : first_parallel != failures.end() ? index.list_site_srlgs(edge) : SrlgList()) {
    if (index.encloses(site, far_end) &&
        (is_first || std::ranges::count(ted_.get_diagnosis().suspects, site) > 0)) {
      std::ranges::transform(index.find_edges(site), std::back_inserter(receivers),
                             [&](EdgeIndex member) { return graph.get_edge(member).from; });
    }
  }
  if (first_parallel != failures.end()) {
    receivers.push_back(own_node);
  }
  return receivers;
}

// The failures that have settled this router's diagnosis settle that of its receivers too.
bool FailureNotifier::is_explained(EdgeIndex edge) {
  const bool is_certain = ted_.get_diagnosis().evidence_deadline == TimePoint();
  return is_certain && (ted_.is_suspect(edge) || ted_.is_suspect(ted_.get_graph().get_edge(edge).reverse));
}

// Whether `sender` has notified `receiver` itself or, if that is in another site than this router, its site.
bool FailureNotifier::is_covered(NodeIndex receiver, NodeIndex sender) {
  const Graph& graph = ted_.get_graph();
  SrlgIndex& index = ted_.get_srlg_index();
  const NodeIndex own_node = ted_.get_own_node();
  const bool is_in_own_site = index.share_site(receiver, own_node);
  if (is_in_own_site && !index.share_site(sender, own_node)) {
    return false;
  }
  const auto reaches_receiver = [&](NodeIndex node) {
    return is_in_own_site ? node == receiver : index.share_site(node, receiver);
  };
  return reaches_receiver(sender) ||
         std::ranges::any_of(graph.get_node(sender).out_edges, [&](EdgeIndex edge) {
           return reaches_receiver(graph.get_edge(edge).to) && graph.get_edge(edge).is_usable &&
                  !ted_.has_failed(edge);
         });
}

// Sends on one link to each router of the own site, and to each other site. `sender` is kNoNode for an own
// link.
void FailureNotifier::forward_failure(EdgeIndex edge, NodeIndex sender) {
  const Graph& graph = ted_.get_graph();
  const std::uint64_t adjacency_id = graph.get_details(edge).adjacency_id;
  if (std::exchange(forwarded_adjacency_ids_[edge], adjacency_id) == adjacency_id) {
    return;
  }
  SrlgIndex& index = ted_.get_srlg_index();
  const NodeIndex own_node = ted_.get_own_node();
  std::vector<NodeIndex> receivers = list_receivers(edge);
  std::ranges::sort(receivers);
  receivers.erase(std::ranges::unique(receivers).begin(), receivers.end());
  std::vector<EdgeIndex> own_edges = graph.get_node(own_node).out_edges;
  // After a silent cut, another link of the same conduit may only seem to be up.
  const std::span<const GroupId> srlgs = graph.get_srlgs(edge);
  std::ranges::stable_sort(own_edges, {}, [&](EdgeIndex own_edge) {
    return std::pair(std::ranges::find_first_of(srlgs, graph.get_srlgs(own_edge)) != srlgs.end(),
                     graph.get_edge(own_edge).delay_us);
  });
  std::vector<NodeIndex> notified;
  for (const EdgeIndex own_edge : own_edges) {
    const NodeIndex neighbor = graph.get_edge(own_edge).to;
    const auto shares_site = [&](NodeIndex node) { return index.share_site(node, neighbor); };
    const bool is_notified = shares_site(own_node) ? std::ranges::count(notified, neighbor) > 0
                                                   : std::ranges::any_of(notified, shares_site);
    if (graph.get_edge(own_edge).is_usable && !is_notified && !ted_.has_failed(own_edge) &&
        std::ranges::any_of(receivers, shares_site) && (sender == kNoNode || !is_covered(neighbor, sender))) {
      notified.push_back(neighbor);
      pending_[graph.get_details(own_edge).link].push_back(make_notification(edge));
    }
  }
}

}  // namespace pomona
