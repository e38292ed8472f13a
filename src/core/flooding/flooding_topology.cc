#include "core/flooding/flooding_topology.h"

#include <algorithm>
#include <tuple>

namespace pomona {
namespace {

// A breadth-first forest over usable edges, which does not depend on local indexes.
class Forest {
 public:
  // The forest joins no pair of routers that `excluded` joins.
  explicit Forest(const Graph& graph, const Forest* excluded = nullptr)
      : graph_(graph), excluded_(excluded), entries_(graph.get_nodes().size()) {}

  // Adds the tree of `root`, unless an earlier tree has reached it. Returns its nodes by ascending depth.
  std::vector<NodeIndex> add_tree(NodeIndex root) {
    if (entries_[root].depth != kUnvisited) {
      return {};
    }
    entries_[root].depth = 0;
    std::vector<NodeIndex> queue{root};
    for (std::size_t head = 0; head < queue.size(); ++head) {
      graph_.prefetch_queue(queue, head);
      for (const EdgeIndex edge : graph_.get_node(queue[head]).out_edges) {
        if (visit_edge(edge)) {
          queue.push_back(graph_.get_edge(edge).to);
        }
      }
    }
    return queue;
  }

  [[nodiscard]] std::uint32_t get_depth(NodeIndex node) const { return entries_[node].depth; }

  [[nodiscard]] FloodingRole get_role(EdgeIndex index) const {
    const Edge& edge = graph_.get_edge(index);
    if (entries_[edge.to].parent_edge == index) {
      return FloodingRole::kChild;
    }
    return entries_[edge.from].parent_edge == edge.reverse ? FloodingRole::kParent : FloodingRole::kNone;
  }

 private:
  static constexpr std::uint32_t kUnvisited = std::numeric_limits<std::uint32_t>::max();

  struct Entry {
    std::uint32_t depth = kUnvisited;
    EdgeIndex parent_edge = kNoEdge;  // From the parent to this node.
  };

  // Returns whether the edge reaches a new node.
  bool visit_edge(EdgeIndex index) {
    const Edge& edge = graph_.get_edge(index);
    Entry& entry = entries_[edge.to];
    const std::uint32_t depth = entries_[edge.from].depth + 1;
    if (!edge.is_usable || entry.depth < depth || is_excluded(edge)) {
      return false;
    }
    const bool is_new = entry.depth == kUnvisited;
    if (is_new || get_tie_break_key(index) < get_tie_break_key(entry.parent_edge)) {
      entry = {.depth = depth, .parent_edge = index};
    }
    return is_new;
  }

  [[nodiscard]] std::pair<RouterId, LinkId> get_tie_break_key(EdgeIndex edge) const {
    return {graph_.get_node(graph_.get_edge(edge).from).id, graph_.get_details(edge).link};
  }

  [[nodiscard]] bool is_excluded(const Edge& edge) const {
    return excluded_ != nullptr &&
           (excluded_->is_parent(edge.from, edge.to) || excluded_->is_parent(edge.to, edge.from));
  }

  [[nodiscard]] bool is_parent(NodeIndex parent, NodeIndex child) const {
    const EdgeIndex edge = entries_[child].parent_edge;
    return edge != kNoEdge && graph_.get_edge(edge).from == parent;
  }

  const Graph& graph_;
  const Forest* excluded_;
  std::vector<Entry> entries_;
};

}  // namespace

FloodingRole FloodingTopology::get_role(LinkId link) const {
  const auto match = std::ranges::find(roles, link, &std::pair<LinkId, FloodingRole>::first);
  return match == roles.end() ? FloodingRole::kNone : match->second;
}

FloodingTopology compute_flooding_topology(const Graph& graph, NodeIndex own_node, FloodingPolicy policy) {
  // Counting configured rather than usable links keeps the root the same when links fail.
  const auto get_rank = [&graph](NodeIndex node) {
    return std::tuple(-std::ssize(graph.get_node(node).out_edges), graph.get_node(node).id);
  };
  // The best node of the whole graph is the root, unless it is in another partition.
  NodeIndex best_node = own_node;
  for (NodeIndex node = 0; node < graph.get_nodes().size(); ++node) {
    best_node = std::ranges::min(best_node, node, {}, get_rank);
  }
  Forest tree(graph);
  std::vector<NodeIndex> nodes = tree.add_tree(best_node);
  if (std::ranges::count(nodes, own_node) == 0) {
    nodes = tree.add_tree(std::ranges::min(Forest(graph).add_tree(own_node), {}, get_rank));
  }
  FloodingTopology topology{.own_depth = tree.get_depth(own_node), .max_depth = tree.get_depth(nodes.back())};

  Forest second_forest(graph, &tree);
  if (policy == FloodingPolicy::kBiconnected) {
    std::ranges::sort(nodes, {}, get_rank);
    for (const NodeIndex root : nodes) {
      second_forest.add_tree(root);
    }
  }
  for (const EdgeIndex edge : graph.get_node(own_node).out_edges) {
    if (!graph.get_edge(edge).is_usable) {
      continue;
    }
    const bool is_peer =
        policy == FloodingPolicy::kAllLinks || second_forest.get_role(edge) != FloodingRole::kNone;
    if (const FloodingRole role = is_peer ? FloodingRole::kPeer : tree.get_role(edge);
        role != FloodingRole::kNone) {
      topology.roles.emplace_back(graph.get_details(edge).link, role);
    }
  }
  return topology;
}

}  // namespace pomona
