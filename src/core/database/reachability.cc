#include "core/database/reachability.h"

#include "core/model/invariant.h"

namespace pomona {
namespace {

constexpr std::size_t kMaxChangedEdgeCount = 1024;

}  // namespace

Reachability::Search::Search(const Graph& graph, NodeIndex source)
    : flags(graph.get_nodes().size()), queue{source} {
  flags[source] = true;
}

void Reachability::Search::expand_node(const Graph& graph) {
  graph.prefetch_queue(queue, head);
  for (const EdgeIndex index : graph.get_node(queue[head++]).out_edges) {
    if (const Edge& edge = graph.get_edge(index); edge.is_usable && !flags[edge.to]) {
      flags[edge.to] = true;
      queue.push_back(edge.to);
    }
  }
}

void Reachability::handle_changed_edges(std::span<const EdgeIndex> edges) {
  if (changed_edges_.size() + edges.size() > kMaxChangedEdgeCount) {
    structure_version_.reset();
  } else {
    changed_edges_.insert(changed_edges_.end(), edges.begin(), edges.end());
  }
}

UpdateProgress Reachability::advance_update(WorkBudget& budget) {
  if (!search_) {
    if (is_current(budget)) {
      return UpdateProgress::kCurrent;
    }
    const NodeIndex source = graph_.find_node(source_);
    POMONA_CHECK(source != kNoNode, "the database lacks the own topology record");
    search_.emplace(graph_, source);
    structure_version_ = graph_.get_structure_version();
    changed_edges_.clear();
  } else if (structure_version_ != graph_.get_structure_version()) {
    search_.reset();
    return UpdateProgress::kOutdated;
  }
  for (WorkShare share(budget, kNodeVisitUnits); !search_->is_finished(); search_->expand_node(graph_)) {
    if (!share.take_step()) {
      return UpdateProgress::kRunning;
    }
  }
  version_ += search_->flags != reachable_nodes_ ? 1 : 0;
  reachable_nodes_ = std::move(search_->flags);
  reachable_count_ = search_->queue.size();
  search_.reset();
  return is_current(budget) ? UpdateProgress::kCurrent : UpdateProgress::kOutdated;
}

bool Reachability::is_reachable(NodeIndex node) {
  finish_update();
  return node < reachable_nodes_.size() && reachable_nodes_[node];
}

std::size_t Reachability::get_reachable_count() {
  finish_update();
  return reachable_count_;
}

std::uint64_t Reachability::get_version() {
  finish_update();
  return version_;
}

void Reachability::finish_update() {
  for (WorkBudget budget; advance_update(budget) != UpdateProgress::kCurrent;) {
    budget.begin_slice();
  }
}

// The set is the same if no usable edge leaves it, and each lost edge within it has a replacement path. The
// searches for those paths give up when they have cost a quarter of a full search.
bool Reachability::is_current(WorkBudget& budget) {
  if (structure_version_ != graph_.get_structure_version()) {
    return false;
  }
  std::size_t remaining_count = reachable_count_ / 4;
  const auto has_path = [&](NodeIndex source, NodeIndex target) {
    Search search(graph_, source);
    while (!search.flags[target] && !search.is_finished() && search.queue.size() < remaining_count) {
      search.expand_node(graph_);
    }
    remaining_count -= std::min(remaining_count, search.queue.size());
    budget.charge(kNodeVisitUnits * search.head);
    return static_cast<bool>(search.flags[target]);
  };
  for (const EdgeIndex index : changed_edges_) {
    const Edge& edge = graph_.get_edge(index);
    const bool is_from_reachable = reachable_nodes_[edge.from];
    const bool is_to_reachable = reachable_nodes_[edge.to];
    // Both directions of a link are listed, and one search serves both.
    if (edge.is_usable
            ? is_from_reachable != is_to_reachable
            : edge.from < edge.to && is_from_reachable && is_to_reachable && !has_path(edge.from, edge.to)) {
      structure_version_.reset();
      return false;
    }
  }
  changed_edges_.clear();
  return true;
}

}  // namespace pomona
