#include "core/flooding/flooding_topology.h"

#include <algorithm>
#include <functional>

namespace pomona {

// A breadth-first forest over usable edges, which does not depend on local indexes.
class SecondForestSearch::Forest {
 public:
  // The forest joins no pair of routers that `excluded` joins.
  explicit Forest(const Graph& graph, const Forest* excluded = nullptr) : graph_(graph), excluded_(excluded) {
    cover_new_nodes();
  }

  void cover_new_nodes() { entries_.resize(graph_.get_nodes().size()); }

  // Starts the tree of `root`, unless an earlier tree has reached it.
  void start_tree(NodeIndex root) {
    if (!contains(root)) {
      entries_[root].depth = 0;
      queue_.push_back(root);
    }
  }

  [[nodiscard]] bool is_tree_finished() const { return head_ == queue_.size(); }

  void expand_node() {
    graph_.prefetch_queue(queue_, head_);
    for (const EdgeIndex edge : graph_.get_node(queue_[head_++]).out_edges) {
      if (visit_edge(edge)) {
        queue_.push_back(graph_.get_edge(edge).to);
      }
    }
  }

  [[nodiscard]] bool contains(NodeIndex node) const { return entries_[node].depth != kUnvisited; }

  [[nodiscard]] bool has_link(EdgeIndex index) const {
    const Edge& edge = graph_.get_edge(index);
    return entries_[edge.to].parent_edge == index || entries_[edge.from].parent_edge == edge.reverse;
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
  std::vector<NodeIndex> queue_;
  std::size_t head_ = 0;
};

FloodingRole FloodingTopology::get_role(LinkId link) const {
  const auto match = std::ranges::find(roles, link, &std::pair<LinkId, FloodingRole>::first);
  return match == roles.end() ? FloodingRole::kNone : match->second;
}

FloodingTopology make_flooding_topology(const Graph& graph, const SpanningTree& tree, NodeIndex own_node,
                                        FloodingPolicy policy, std::span<const LinkId> peer_links) {
  FloodingTopology topology{.own_depth = tree.get_depth(own_node), .max_depth = tree.get_max_depth()};
  const EdgeIndex parent_edge = tree.find_parent_edge(own_node);
  for (const EdgeIndex index : graph.get_node(own_node).out_edges) {
    const Edge& edge = graph.get_edge(index);
    const LinkId link = graph.get_details(index).link;
    if (!edge.is_usable) {
      continue;
    }
    const bool is_child =
        tree.get_depth(edge.to) > topology.own_depth && tree.find_parent_edge(edge.to) == edge.reverse;
    if (policy != FloodingPolicy::kAllLinks && (is_child || index == parent_edge)) {
      topology.roles.emplace_back(link, is_child ? FloodingRole::kChild : FloodingRole::kParent);
    } else if (policy == FloodingPolicy::kAllLinks || std::ranges::count(peer_links, link) > 0) {
      topology.roles.emplace_back(link, FloodingRole::kPeer);
    }
  }
  return topology;
}

SecondForestSearch::SecondForestSearch(const Graph& graph, const SpanningTree& tree, NodeIndex own_node)
    : graph_(graph),
      own_node_(own_node),
      first_forest_(std::make_unique<Forest>(graph)),
      second_forest_(std::make_unique<Forest>(graph, first_forest_.get())) {
  first_forest_->start_tree(tree.get_root());
  for (NodeIndex node = 0; node < graph.get_nodes().size(); ++node) {
    if (tree.contains(node)) {
      remaining_roots_.push_back(node);
    }
  }
  std::ranges::sort(remaining_roots_, std::greater{}, [&](NodeIndex node) { return tree.get_rank(node); });
}

SecondForestSearch::~SecondForestSearch() = default;

std::optional<std::vector<LinkId>> SecondForestSearch::advance_search(WorkBudget& budget) {
  first_forest_->cover_new_nodes();
  second_forest_->cover_new_nodes();
  for (WorkShare share(budget, kNodeVisitUnits); share.take_step();) {
    if (Forest& forest = first_forest_->is_tree_finished() ? *second_forest_ : *first_forest_;
        !forest.is_tree_finished()) {
      forest.expand_node();
    } else if (!remaining_roots_.empty()) {
      second_forest_->start_tree(remaining_roots_.back());
      remaining_roots_.pop_back();
    } else {
      std::vector<LinkId> links;
      for (const EdgeIndex edge : graph_.get_node(own_node_).out_edges) {
        if (graph_.get_edge(edge).is_usable && second_forest_->has_link(edge)) {
          links.push_back(graph_.get_details(edge).link);
        }
      }
      return links;
    }
  }
  return std::nullopt;
}

}  // namespace pomona
