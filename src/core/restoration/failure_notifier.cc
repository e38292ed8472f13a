#include "core/restoration/failure_notifier.h"

#include <algorithm>
#include <utility>

namespace pomona {
namespace {

// This many independent silent failures start a flood. No single conduit, router or site causes two.
constexpr std::size_t kMinSilentCauseCount = 3;
// Late routers keep passing on the failures of a flood for seconds, which must not start another one.
constexpr Duration kFloodMemoryTime = std::chrono::seconds(10);
// The failures that arrive within this time share the frames of a flood.
constexpr Duration kFloodInterval = std::chrono::milliseconds(5);
constexpr int kNotificationsPerWorkUnit = 2;

// After a record has withdrawn `edge`, that of a lost far end still has the ID.
std::uint64_t get_last_adjacency_id(const Graph& graph, EdgeIndex edge) {
  const std::uint64_t adjacency_id = graph.get_details(edge).adjacency_id;
  const EdgeIndex reverse = graph.get_edge(edge).reverse;
  return adjacency_id != 0 || reverse == kNoEdge ? adjacency_id : graph.get_details(reverse).adjacency_id;
}

}  // namespace

void FailureNotifier::handle_adjacency_down(LinkId link) {
  pending_.erase(link);
  const EdgeIndex edge = ted_.get_graph().find_edge(ted_.get_own_node(), link);
  if (edge != kNoEdge && ted_.get_graph().get_edge(edge).is_usable) {
    ted_.record_failure(edge);
    if (is_flooding_) {
      flood_failure(edge, kNoNode);
    } else {
      forward_failure(edge, kNoNode);
    }
  }
}

void FailureNotifier::handle_frame(const wire::Frame& frame, LinkId arrival_link) {
  context_.budget.charge(frame.failures_size() / kNotificationsPerWorkUnit);
  if (is_flooding_) {
    const NodeIndex sender = find_neighbor(arrival_link);
    for (const auto* notifications : {&frame.failures(), &frame.known_failures()}) {
      for (const wire::FailureNotification& notification : *notifications) {
        if (const EdgeIndex edge = find_failed_edge(notification);
            edge != kNoEdge && flood_failure(edge, sender)) {
          ted_.record_failure(edge);
        }
      }
    }
    return;
  }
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
  // The flood that RegionRepair is about to start carries them.
  if (!forwarded_edges.empty() && frame.repair_feedback().silence_us() > 0 && has_failures_to_flood()) {
    forwarded_edges.clear();
  }
  for (const EdgeIndex edge : forwarded_edges) {
    forward_failure(edge, find_neighbor(arrival_link));
  }
  for (const wire::FailureNotification& notification : frame.known_failures()) {
    if (const EdgeIndex edge = find_failed_edge(notification); edge != kNoEdge) {
      ted_.record_failure(edge);
    }
  }
}

bool FailureNotifier::has_failures_to_flood() {
  const Graph& graph = ted_.get_graph();
  if (context_.now.monotonic >= flood_time_ + kFloodMemoryTime) {
    flooded_adjacency_ids_.clear();
  }
  std::vector<LinkFailure> failures;
  std::ranges::copy_if(ted_.get_failures(), std::back_inserter(failures), [&](const LinkFailure& failure) {
    const auto entry = flooded_adjacency_ids_.find(failure.edge);
    return entry == flooded_adjacency_ids_.end() ||
           entry->second != get_last_adjacency_id(graph, failure.edge);
  });
  return has_independent_failures(graph, ted_.get_srlg_index(), failures, kMinSilentCauseCount);
}

void FailureNotifier::start_flooding() {
  is_flooding_ = true;
  flooded_adjacency_ids_.clear();
  for (const LinkFailure& failure : ted_.get_failures()) {
    flood_failure(failure.edge, kNoNode);
    // The far end's record may have lost the link since its report.
    if (const EdgeIndex reverse = ted_.get_graph().get_edge(failure.edge).reverse;
        failure.has_both_reports && reverse != kNoEdge) {
      flood_failure(reverse, kNoNode);
    }
  }
}

// The records may be deferred on their further way.
void FailureNotifier::flood_recorded_failures() {
  for (const LinkFailure& failure : ted_.get_failures()) {
    if (!ted_.get_graph().get_edge(failure.edge).is_usable) {
      flood_failure(failure.edge, kNoNode);
    }
  }
}

bool FailureNotifier::flood_failure(EdgeIndex edge, NodeIndex sender) {
  const std::uint64_t adjacency_id = get_last_adjacency_id(ted_.get_graph(), edge);
  if (std::exchange(flooded_adjacency_ids_[edge], adjacency_id) != adjacency_id) {
    unflooded_failures_[edge].push_back(sender);
    return true;
  }
  if (const auto entry = unflooded_failures_.find(edge); entry != unflooded_failures_.end()) {
    entry->second.push_back(sender);
  }
  return false;
}

void FailureNotifier::run_due_work() {
  if (context_.now.monotonic < get_next_deadline()) {
    return;
  }
  flood_time_ = context_.now.monotonic + kFloodInterval;
  const Graph& graph = ted_.get_graph();
  const auto failures = std::exchange(unflooded_failures_, {});
  for (const EdgeIndex own_edge : list_notified_edges({}, [](NodeIndex /*neighbor*/) { return true; })) {
    absl::flat_hash_map<NodeIndex, bool> is_covered_by{{kNoNode, false}};
    const auto has_notified_neighbor = [&](NodeIndex sender) {
      const auto [entry, is_new] = is_covered_by.try_emplace(sender);
      entry->second = is_new ? is_covered(graph.get_edge(own_edge).to, sender) : entry->second;
      return entry->second;
    };
    for (const auto& [edge, senders] : failures) {
      if (std::ranges::none_of(senders, has_notified_neighbor)) {
        pending_[graph.get_details(own_edge).link].push_back(make_notification(edge));
      }
    }
  }
}

void FailureNotifier::add_silence(wire::Frame& frame) const {
  if (is_silence_open()) {
    frame.mutable_repair_feedback()->set_silence_us(
        static_cast<std::uint32_t>((silence_end_time_ - context_.now.monotonic).count()));
  }
}

bool FailureNotifier::accepts_failures(LinkId link) {
  return get_version_(link) >= wire::PROTOCOL_VERSION_0_4 || !ted_.has_unproven_failures();
}

void FailureNotifier::add_known_failures(LinkId link, wire::Frame& frame, std::size_t max_bytes) {
  add_silence(frame);
  const std::span<const LinkFailure> failures = ted_.get_failures();
  const std::uint64_t new_count =
      ted_.get_failure_count() - std::exchange(sent_failure_counts_[link], ted_.get_failure_count());
  if (is_flooding_ || new_count == 0 || !accepts_failures(link)) {
    return;
  }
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

NodeIndex FailureNotifier::find_neighbor(LinkId link) const {
  const EdgeIndex edge = ted_.get_graph().find_edge(ted_.get_own_node(), link);
  return edge != kNoEdge ? ted_.get_graph().get_edge(edge).to : kNoNode;
}

wire::FailureNotification FailureNotifier::make_notification(EdgeIndex edge) const {
  const Graph& graph = ted_.get_graph();
  wire::FailureNotification result;
  result.set_router(to_integer(graph.get_node(graph.get_edge(edge).from).id));
  result.set_link(to_integer(graph.get_details(edge).link));
  result.set_adjacency_id(get_last_adjacency_id(graph, edge));
  return result;
}

void FailureNotifier::fill_frame(LinkId link, wire::Frame& frame, std::size_t max_bytes) {
  add_silence(frame);
  auto entry = pending_.extract(link);
  if (!accepts_failures(link)) {
    return;
  }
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

// `sender` is kNoNode for an own link.
void FailureNotifier::forward_failure(EdgeIndex edge, NodeIndex sender) {
  const Graph& graph = ted_.get_graph();
  const std::uint64_t adjacency_id = graph.get_details(edge).adjacency_id;
  if (std::exchange(forwarded_adjacency_ids_[edge], adjacency_id) == adjacency_id) {
    return;
  }
  std::vector<NodeIndex> receivers = list_receivers(edge);
  std::ranges::sort(receivers);
  receivers.erase(std::ranges::unique(receivers).begin(), receivers.end());
  const auto is_receiver = [&](NodeIndex neighbor) {
    // Any neighbor may have lost another link to the same region.
    if (sender == kNoNode && is_silence_open()) {
      return true;
    }
    return std::ranges::any_of(
               receivers, [&](NodeIndex node) { return ted_.get_srlg_index().share_site(node, neighbor); }) &&
           (sender == kNoNode || !is_covered(neighbor, sender));
  };
  // After a silent cut, another link of the same conduit may only seem to be up.
  for (const EdgeIndex own_edge : list_notified_edges(graph.get_srlgs(edge), is_receiver)) {
    pending_[graph.get_details(own_edge).link].push_back(make_notification(edge));
  }
}

EdgeList FailureNotifier::list_notified_edges(std::span<const GroupId> srlgs,
                                              const std::function<bool(NodeIndex)>& is_receiver) {
  const Graph& graph = ted_.get_graph();
  SrlgIndex& index = ted_.get_srlg_index();
  const NodeIndex own_node = ted_.get_own_node();
  std::vector<EdgeIndex> own_edges = graph.get_node(own_node).out_edges;
  std::ranges::stable_sort(own_edges, {}, [&](EdgeIndex own_edge) {
    return std::pair(std::ranges::find_first_of(srlgs, graph.get_srlgs(own_edge)) != srlgs.end(),
                     graph.get_edge(own_edge).delay_us);
  });
  std::vector<NodeIndex> notified;
  EdgeList edges;
  for (const EdgeIndex own_edge : own_edges) {
    const NodeIndex neighbor = graph.get_edge(own_edge).to;
    const auto shares_site = [&](NodeIndex node) { return index.share_site(node, neighbor); };
    const bool is_notified = shares_site(own_node) ? std::ranges::count(notified, neighbor) > 0
                                                   : std::ranges::any_of(notified, shares_site);
    if (graph.get_edge(own_edge).is_usable && !is_notified && !ted_.has_failed(own_edge) &&
        is_receiver(neighbor)) {
      notified.push_back(neighbor);
      edges.push_back(own_edge);
    }
  }
  return edges;
}

}  // namespace pomona
