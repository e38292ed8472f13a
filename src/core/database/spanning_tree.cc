#include "core/database/spanning_tree.h"

#include <algorithm>

#include "core/model/invariant.h"

namespace pomona {
namespace {

// An election reads the nodes in sequence, and none of their edges.
constexpr std::size_t kElectedNodesPerUnit = 32;

}  // namespace

void SpanningTree::handle_changed_node(NodeIndex node) {
  labels_.resize(graph_.get_nodes().size());
  if (graph_.get_node(node).id == own_router_) {
    own_node_ = node;
  }
  needs_election_ |=
      node == root_ ? get_rank(node) != root_rank_ : contains(node) && get_rank(node) < root_rank_;
}

void SpanningTree::handle_changed_edges(std::span<const EdgeIndex> edges) {
  for (const EdgeIndex index : edges) {
    const Edge& edge = graph_.get_edge(index);
    if (!contains(edge.from)) {
      continue;
    }
    if (edge.is_usable) {
      offer_depth(edge);
    } else {
      recompute_offer(edge.to);
    }
  }
}

bool SpanningTree::is_current() const {
  return queue_.empty() && !needs_election_ && contains(own_node_);
}

WorkUnits SpanningTree::advance_update(WorkUnits max_units) {
  POMONA_CHECK(own_node_ != kNoNode, "the database lacks the own topology record");
  WorkUnits spent_units = 0;
  while (!is_current() && spent_units < max_units) {
    if (queue_.empty()) {
      spent_units += choose_root();
      continue;
    }
    const auto [key, node] = queue_.top();
    queue_.pop();
    if (const auto [depth, offered_depth] = labels_[node];
        depth != offered_depth && key == std::min(depth, offered_depth)) {
      offered_depth < depth ? lower_node(node) : raise_node(node);
      spent_units += kNodeVisitUnits;
    }
  }
  return spent_units;
}

EdgeIndex SpanningTree::find_parent_edge(NodeIndex node) const {
  const auto get_tie_break_key = [this](EdgeIndex edge) {
    return std::pair(graph_.get_node(graph_.get_edge(edge).to).id, graph_.get_details(edge).link);
  };
  EdgeIndex best_edge = kNoEdge;
  for (const EdgeIndex index : graph_.get_node(node).out_edges) {
    if (const Edge& edge = graph_.get_edge(index);
        edge.is_usable && labels_[edge.to].depth < labels_[node].depth &&
        (best_edge == kNoEdge || get_tie_break_key(index) < get_tie_break_key(best_edge))) {
      best_edge = index;
    }
  }
  return best_edge;
}

// A tree from the own node first finds the partition, if the old root has left it.
WorkUnits SpanningTree::choose_root() {
  NodeIndex best_node = own_node_;
  if (contains(own_node_)) {
    for (NodeIndex node = 0; node < labels_.size(); ++node) {
      best_node = contains(node) && get_rank(node) < get_rank(best_node) ? node : best_node;
    }
  }
  needs_election_ = false;
  root_rank_ = get_rank(best_node);
  if (best_node != root_) {
    restart_from(best_node);
  }
  return 1 + labels_.size() / kElectedNodesPerUnit;
}

void SpanningTree::restart_from(NodeIndex root) {
  root_ = root;
  std::ranges::fill(labels_, Label{});
  level_sizes_.clear();
  node_count_ = 0;
  labels_[root].offered_depth = 0;
  queue_node(root);
}

void SpanningTree::lower_node(NodeIndex node) {
  set_depth(node, labels_[node].offered_depth);
  needs_election_ |= get_rank(node) < root_rank_;
  for (const EdgeIndex index : graph_.get_node(node).out_edges) {
    if (const Edge& edge = graph_.get_edge(index); edge.is_usable) {
      offer_depth(edge);
    }
  }
}

// The node leaves the tree, so that no cycle of its descendants can support it. It returns by lower_node.
void SpanningTree::raise_node(NodeIndex node) {
  const std::uint32_t child_depth = labels_[node].depth + 1;
  set_depth(node, kUnreached);
  queue_node(node);
  for (const EdgeIndex index : graph_.get_node(node).out_edges) {
    if (const Edge& edge = graph_.get_edge(index);
        edge.is_usable && labels_[edge.to].offered_depth == child_depth) {
      recompute_offer(edge.to);
    }
  }
}

void SpanningTree::set_depth(NodeIndex node, std::uint32_t depth) {
  const std::uint32_t old_depth = std::exchange(labels_[node].depth, depth);
  if (old_depth != kUnreached) {
    --level_sizes_[old_depth];
    --node_count_;
  }
  if (depth != kUnreached) {
    level_sizes_.resize(std::max<std::size_t>(level_sizes_.size(), depth + 1));
    ++level_sizes_[depth];
    ++node_count_;
  }
  while (!level_sizes_.empty() && level_sizes_.back() == 0) {
    level_sizes_.pop_back();
  }
  membership_version_ += old_depth == kUnreached || depth == kUnreached ? 1 : 0;
}

void SpanningTree::offer_depth(const Edge& edge) {
  if (const std::uint32_t depth = labels_[edge.from].depth + 1; depth < labels_[edge.to].offered_depth) {
    labels_[edge.to].offered_depth = depth;
    queue_node(edge.to);
  }
}

void SpanningTree::recompute_offer(NodeIndex node) {
  std::uint32_t offered_depth = node == root_ ? 0 : kUnreached;
  for (const EdgeIndex index : graph_.get_node(node).out_edges) {
    if (const Edge& edge = graph_.get_edge(index); edge.is_usable && contains(edge.to)) {
      offered_depth = std::min(offered_depth, labels_[edge.to].depth + 1);
    }
  }
  if (std::exchange(labels_[node].offered_depth, offered_depth) != offered_depth) {
    queue_node(node);
  }
}

void SpanningTree::queue_node(NodeIndex node) {
  if (const auto [depth, offered_depth] = labels_[node]; depth != offered_depth) {
    queue_.emplace(std::min(depth, offered_depth), node);
  }
}

}  // namespace pomona
