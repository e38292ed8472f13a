#include "core/database/reachability.h"

#include "core/model/invariant.h"

namespace pomona {
namespace {

constexpr std::size_t kMaxChangedEdgeCount = 1024;

struct VisitedNodes {
  std::vector<bool> flags;
  std::size_t count = 0;
};

// Ends early once it has visited `target` or `max_count` nodes.
VisitedNodes search_breadth_first(const Graph& graph, NodeIndex source, NodeIndex target,
                                  std::size_t max_count) {
  std::vector<bool> flags(graph.get_nodes().size());
  flags[source] = true;
  std::vector<NodeIndex> queue{source};
  for (std::size_t head = 0;
       head < queue.size() && queue.size() < max_count && (target == kNoNode || !flags[target]); ++head) {
    graph.prefetch_queue(queue, head);
    for (const EdgeIndex index : graph.get_node(queue[head]).out_edges) {
      if (const Edge& edge = graph.get_edge(index); edge.is_usable && !flags[edge.to]) {
        flags[edge.to] = true;
        queue.push_back(edge.to);
      }
    }
  }
  return {std::move(flags), queue.size()};
}

}  // namespace

void Reachability::handle_changed_edges(std::span<const EdgeIndex> edges) {
  if (changed_edges_.size() + edges.size() > kMaxChangedEdgeCount) {
    structure_version_.reset();
  } else {
    changed_edges_.insert(changed_edges_.end(), edges.begin(), edges.end());
  }
}

bool Reachability::is_reachable(NodeIndex node) {
  update_nodes();
  return node < reachable_nodes_.size() && reachable_nodes_[node];
}

std::size_t Reachability::get_reachable_count() {
  update_nodes();
  return reachable_count_;
}

std::uint64_t Reachability::get_version() {
  update_nodes();
  return version_;
}

void Reachability::update_nodes() {
  if (structure_version_ != graph_.get_structure_version() || !is_unaffected_by_changes()) {
    const NodeIndex source = graph_.find_node(source_);
    POMONA_CHECK(source != kNoNode, "the database lacks the own topology record");
    VisitedNodes visited = search_breadth_first(graph_, source, kNoNode, graph_.get_nodes().size());
    version_ += visited.flags != reachable_nodes_ ? 1 : 0;
    reachable_nodes_ = std::move(visited.flags);
    reachable_count_ = visited.count;
    structure_version_ = graph_.get_structure_version();
  }
  changed_edges_.clear();
}

// The set is the same if no usable edge leaves it, and each lost edge within it has a replacement path. The
// searches for those paths give up when they have cost a quarter of a full search.
bool Reachability::is_unaffected_by_changes() const {
  std::size_t remaining_count = reachable_count_ / 4;
  for (const EdgeIndex index : changed_edges_) {
    const Edge& edge = graph_.get_edge(index);
    if (edge.is_usable && reachable_nodes_[edge.from] != reachable_nodes_[edge.to]) {
      return false;
    }
    // Both directions of a link are listed, and one search serves both.
    if (!edge.is_usable && edge.from < edge.to && reachable_nodes_[edge.from] && reachable_nodes_[edge.to]) {
      const VisitedNodes visited = search_breadth_first(graph_, edge.from, edge.to, remaining_count);
      if (!visited.flags[edge.to]) {
        return false;
      }
      remaining_count -= std::min(remaining_count, visited.count);
    }
  }
  return true;
}

}  // namespace pomona
