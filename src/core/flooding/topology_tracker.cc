#include "core/flooding/topology_tracker.h"

namespace pomona {
namespace {

// An update after a withdrawal is deferred once it has cost a quarter of a whole search, within these bounds.
constexpr WorkUnits kMinImmediateUnits = 64;
constexpr WorkUnits kMaxImmediateUnits = 1500;

}  // namespace

void TopologyTracker::reconfigure(const RouterSettings& settings) {
  timers_ = settings.timers;
  policy_ = settings.flooding;
  topology_versions_ = forest_versions_ = std::nullopt;
  forest_schedule_ = {};
  forest_search_.reset();
  peer_links_.clear();
}

bool TopologyTracker::update_topology(bool has_withdrawal, bool may_defer) {
  if (has_withdrawal && policy_ == FloodingPolicy::kBiconnected) {
    forest_schedule_.handle_withdrawal(context_, timers_);
  }
  if (may_defer) {
    update_tree(has_withdrawal);
  } else {
    context_.budget.charge(database_.get_tree().advance_update(std::numeric_limits<WorkUnits>::max()));
  }
  const SpanningTree& tree = database_.get_tree();
  if (!tree.is_current()) {
    return false;
  }
  resume_time_ = kNever;
  const Graph& graph = database_.get_graph();
  const bool has_new_peers = policy_ == FloodingPolicy::kBiconnected && update_second_forest();
  if (std::exchange(topology_versions_, graph.get_versions()) == graph.get_versions() && !has_new_peers) {
    return false;
  }
  topology_ = make_flooding_topology(graph, tree, get_own_node(), policy_, peer_links_);
  return true;
}

TimePoint TopologyTracker::get_next_deadline() const {
  if (database_.get_tree().is_current()) {
    return is_update_deferred() ? context_.now.monotonic : forest_schedule_.get_start_time();
  }
  return is_update_deferred() ? resume_time_ : context_.now.monotonic;
}

// The update has a budget of its own, since the records that make it necessary may have spent that of the
// slice. Further withdrawals do not postpone one that is deferred.
void TopologyTracker::update_tree(bool has_withdrawal) {
  SpanningTree& tree = database_.get_tree();
  const TimePoint now = context_.now.monotonic;
  if (!is_update_deferred() && has_withdrawal) {
    context_.budget.charge(
        tree.advance_update(std::clamp(kNodeVisitUnits * database_.get_graph().get_nodes().size() / 4,
                                       kMinImmediateUnits, kMaxImmediateUnits)));
    if (!tree.is_current()) {
      resume_time_ = now + get_restoration_time(timers_) + context_.draw_jitter(get_round_interval(timers_));
    }
  } else if (!is_update_deferred() || resume_time_ <= now) {
    context_.budget.charge(tree.advance_update(WorkBudget::kSliceUnits));
  }
}

bool TopologyTracker::update_second_forest() {
  const Graph& graph = database_.get_graph();
  if (forest_versions_ != graph.get_versions()) {
    forest_schedule_.schedule_search(context_, timers_);
  }
  if (context_.now.monotonic < forest_schedule_.get_start_time()) {
    return false;
  }
  if (!forest_search_) {
    forest_search_.emplace(graph, database_.get_tree(), get_own_node());
    forest_versions_ = graph.get_versions();
  }
  auto links = forest_schedule_.run_search_step(
      context_, [this] { return forest_search_->advance_search(context_.budget); });
  if (!links) {
    return false;
  }
  peer_links_ = std::move(*links);
  forest_search_.reset();
  forest_schedule_.finish_search(context_.now.monotonic);
  if (forest_versions_ != graph.get_versions()) {
    forest_schedule_.schedule_search(context_, timers_);
  }
  return true;
}

NodeIndex TopologyTracker::get_own_node() const {
  return database_.get_graph().find_node(database_.get_own_router());
}

}  // namespace pomona
