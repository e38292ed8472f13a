#include "core/router/record_census.h"

namespace pomona {

// If no configured link leaves the reachable routers, they are the whole network. A poll then shows that each
// of them has run since this router's start, and that its record is the one in the database.
void RecordCensus::advance_census() {
  constexpr Duration kCensusPollInterval = std::chrono::milliseconds(300);
  const Graph& graph = link_state_.get_graph();
  report_witness_neighbors();
  std::vector<std::string> reachable_witnesses;
  if (log_.needs_census()) {
    for (const std::string& witness : log_.list_unread_witnesses()) {
      if (const NodeIndex node = graph.find_node(make_router_id(witness)); is_adjacent(node)) {
        log_.handle_witness_read(witness);
      } else if (link_state_.is_reachable(node)) {
        reachable_witnesses.push_back(witness);
      }
    }
  }
  if (!log_.needs_census()) {
    next_poll_time_ = kNever;
    return;
  }
  if (const std::pair versions(graph.get_versions(), log_.get_answered_neighbors().size());
      input_versions_ != versions) {
    input_versions_ = versions;
    log_.set_unread_routers(find_unread_routers());
  }
  const TimePoint now = context_.now.monotonic;
  if (!log_.can_complete_census() && reachable_witnesses.empty()) {
    next_poll_time_ = kNever;
  } else if (std::exchange(checked_result_count_, poll_.get_result_count()) != poll_.get_result_count() &&
             poll_.are_records_confirmed(start_time_)) {
    next_poll_time_ = kNever;
    if (log_.can_complete_census()) {
      log_.handle_census_completed();
    } else {
      log_.handle_witness_read(reachable_witnesses.front());
    }
  } else if (next_poll_time_ == kNever || next_poll_time_ <= now) {
    next_poll_time_ = now + kCensusPollInterval;
    poll_.request_poll(now);
  }
}

void RecordCensus::report_witness_neighbors() {
  const Graph& graph = link_state_.get_graph();
  // It keeps following that witness, since the second one may be removed.
  const std::string* only_witness = log_.find_only_witness();
  const std::string* witness =
      only_witness == nullptr && witness_input_ ? &witness_input_->second : only_witness;
  if (witness == nullptr || witness_input_ == std::pair(graph.get_versions(), *witness)) {
    return;
  }
  const std::string name = *witness;
  witness_input_.emplace(graph.get_versions(), name);
  if (const NodeIndex node = graph.find_node(make_router_id(name)); node != kNoNode) {
    std::set<std::string> names;
    for (const EdgeIndex edge : graph.get_node(node).out_edges) {
      names.emplace(graph.get_router_name(graph.get_edge(edge).to));
    }
    log_.set_witness_neighbors(name, {names.begin(), names.end()});
  }
}

// A record that has an adjacency of this process is from after its start.
bool RecordCensus::is_adjacent(NodeIndex node) const {
  const Graph& graph = link_state_.get_graph();
  return std::ranges::any_of(graph.get_node(link_state_.get_own_node()).out_edges, [&](EdgeIndex edge) {
    return graph.get_edge(edge).is_usable && graph.get_edge(edge).to == node;
  });
}

UnreadRouters RecordCensus::find_unread_routers() {
  const Graph& graph = link_state_.get_graph();
  UnreadRouters routers{.adjacent = list_unreachable_neighbors()};
  routers.all = routers.adjacent;
  std::set<std::string, std::less<>> visited_names(routers.all.begin(), routers.all.end());
  for (std::size_t index = 0; index < routers.all.size(); ++index) {
    const NodeIndex node = graph.find_node(make_router_id(routers.all[index]));
    if (node == kNoNode || graph.get_node(node).out_edges.empty()) {
      ++routers.missing_record_count;
      continue;
    }
    for (const EdgeIndex edge : graph.get_node(node).out_edges) {
      if (const NodeIndex neighbor = graph.get_edge(edge).to;
          !link_state_.is_reachable(neighbor) &&
          visited_names.emplace(graph.get_router_name(neighbor)).second) {
        routers.all.emplace_back(graph.get_router_name(neighbor));
      }
    }
  }
  return routers;
}

std::vector<std::string> RecordCensus::list_unreachable_neighbors() {
  const Graph& graph = link_state_.get_graph();
  std::set<std::string> names;
  for (NodeIndex node = 0; node < graph.get_nodes().size(); ++node) {
    for (const EdgeIndex edge : graph.get_node(node).out_edges) {
      if (const NodeIndex neighbor = graph.get_edge(edge).to;
          link_state_.is_reachable(node) && !link_state_.is_reachable(neighbor)) {
        names.emplace(graph.get_router_name(neighbor));
      }
    }
  }
  const auto is_reachable = [&](const std::string& name) {
    return link_state_.is_reachable(graph.find_node(make_router_id(name)));
  };
  for (const auto& [replica, neighbors] : log_.get_answered_neighbors()) {
    if (!is_reachable(replica)) {
      std::ranges::remove_copy_if(neighbors, std::inserter(names, names.end()), is_reachable);
    }
  }
  std::erase_if(names, [&](const std::string& name) { return log_.get_answered_neighbors().contains(name); });
  context_.budget.charge(graph.get_nodes().size() * kNodeVisitUnits);
  return {names.begin(), names.end()};
}

}  // namespace pomona
