#include "core/flooding/flooding_topology.h"

#include <algorithm>
#include <functional>

namespace pomona {

// A breadth-first forest over usable edges, which does not depend on local indexes.
class FloodingTopologySearch::Forest {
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

  // Each tree's nodes are in ascending order of depth.
  [[nodiscard]] const std::vector<NodeIndex>& get_nodes() const { return queue_; }
  [[nodiscard]] bool contains(NodeIndex node) const { return entries_[node].depth != kUnvisited; }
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
  std::vector<NodeIndex> queue_;
  std::size_t head_ = 0;
};

FloodingRole FloodingTopology::get_role(LinkId link) const {
  const auto match = std::ranges::find(roles, link, &std::pair<LinkId, FloodingRole>::first);
  return match == roles.end() ? FloodingRole::kNone : match->second;
}

// The best node of the whole graph is the root, unless it is in another partition.
FloodingTopologySearch::FloodingTopologySearch(const Graph& graph, NodeIndex own_node, FloodingPolicy policy)
    : graph_(graph), own_node_(own_node), policy_(policy), second_forest_(std::make_unique<Forest>(graph)) {
  NodeIndex best_node = own_node;
  for (NodeIndex node = 0; node < graph.get_nodes().size(); ++node) {
    best_node = get_rank(node) < get_rank(best_node) ? node : best_node;
  }
  start_first_tree(Phase::kBestTree, best_node);
}

FloodingTopologySearch::~FloodingTopologySearch() = default;

std::optional<FloodingTopology> FloodingTopologySearch::advance_search(WorkBudget& budget) {
  tree_->cover_new_nodes();
  second_forest_->cover_new_nodes();
  for (WorkShare share(budget, kNodeVisitUnits); share.take_step();) {
    if (Forest& forest = phase_ == Phase::kSecondForest ? *second_forest_ : *tree_;
        !forest.is_tree_finished()) {
      forest.expand_node();
    } else if (!start_next_tree()) {
      return make_topology();
    }
  }
  return std::nullopt;
}

bool FloodingTopologySearch::start_next_tree() {
  const auto get_node_rank = [this](NodeIndex node) { return get_rank(node); };
  if (phase_ == Phase::kBestTree && !tree_->contains(own_node_)) {
    start_first_tree(Phase::kOwnPartition, own_node_);
  } else if (phase_ == Phase::kOwnPartition) {
    start_first_tree(Phase::kOwnTree, std::ranges::min(tree_->get_nodes(), {}, get_node_rank));
  } else if (phase_ != Phase::kSecondForest && policy_ == FloodingPolicy::kBiconnected) {
    phase_ = Phase::kSecondForest;
    second_forest_ = std::make_unique<Forest>(graph_, tree_.get());
    remaining_roots_ = tree_->get_nodes();
    std::ranges::sort(remaining_roots_, std::greater{}, get_node_rank);
  } else if (!remaining_roots_.empty()) {
    second_forest_->start_tree(remaining_roots_.back());
    remaining_roots_.pop_back();
  } else {
    return false;
  }
  return true;
}

void FloodingTopologySearch::start_first_tree(Phase phase, NodeIndex root) {
  phase_ = phase;
  tree_ = std::make_unique<Forest>(graph_);
  tree_->start_tree(root);
}

// Counting configured rather than usable links keeps the root the same when links fail.
std::pair<std::ptrdiff_t, RouterId> FloodingTopologySearch::get_rank(NodeIndex node) const {
  return {-std::ssize(graph_.get_node(node).out_edges), graph_.get_node(node).id};
}

FloodingTopology FloodingTopologySearch::make_topology() const {
  const std::uint32_t max_depth = tree_->get_depth(tree_->get_nodes().back());
  FloodingTopology topology{.own_depth = std::min(tree_->get_depth(own_node_), max_depth),
                            .max_depth = max_depth};
  for (const EdgeIndex edge : graph_.get_node(own_node_).out_edges) {
    if (!graph_.get_edge(edge).is_usable) {
      continue;
    }
    const bool is_peer =
        policy_ == FloodingPolicy::kAllLinks || second_forest_->get_role(edge) != FloodingRole::kNone;
    if (const FloodingRole role = is_peer ? FloodingRole::kPeer : tree_->get_role(edge);
        role != FloodingRole::kNone) {
      topology.roles.emplace_back(graph_.get_details(edge).link, role);
    }
  }
  return topology;
}

}  // namespace pomona
