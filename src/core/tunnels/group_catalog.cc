#include "core/tunnels/group_catalog.h"

#include <fmt/core.h>

#include <algorithm>
#include <tuple>

#include "core/model/link_state_timing.h"

namespace pomona {
namespace {

// After the restoration, and long before a record ages out.
constexpr Duration kGroupCopyDelay = kMinRecordMaxAge / 4;

}  // namespace

void GroupCatalog::handle_graph_changes(const GraphChanges& changes) {
  if (!changes.lost_edges.empty() || !changes.gained_edges.empty()) {
    copy_time_ = std::min(copy_time_, context_.now.monotonic + kGroupCopyDelay);
  }
}

void GroupCatalog::run_due_work() {
  // At once, since the reachable routers may change.
  if (TopologyPoll& poll = ted_.get_topology_poll(); has_unchecked_result()) {
    awaited_result_count_ = UINT64_MAX;
    if (poll.are_groups_confirmed(poll.get_result_request_time())) {
      confirmed_time_ = poll.get_result_request_time();
    }
  }
  if (context_.now.monotonic < copy_time_) {
    return;
  }
  copy_time_ = kNever;
  if (!unreachable_groups_.empty() && list_missing_routers().empty()) {
    unreachable_groups_.clear();
  }
  const PathFinder& finder = ted_.get_finder();
  absl::erase_if(unreachable_groups_,
                 [&](const auto& entry) { return finder.is_reachable(graph_.find_node(entry.first)); });
  for (NodeIndex index = 0; index < graph_.get_nodes().size(); ++index) {
    if (const Node& node = graph_.get_node(index); !finder.is_reachable(index) && !node.out_edges.empty()) {
      Groups& groups = unreachable_groups_[node.id] = {};
      for (const EdgeIndex edge : node.out_edges) {
        groups.srlgs.insert(graph_.get_srlgs(edge).begin(), graph_.get_srlgs(edge).end());
        groups.admin_groups.insert(graph_.get_admin_groups(edge).begin(),
                                   graph_.get_admin_groups(edge).end());
      }
    }
  }
}

std::optional<CommandError> GroupCatalog::find_exclusion_error(const Constraints& constraints,
                                                               const Tunnel* saved) {
  for (const auto& [field_name, field, is_srlg] :
       {std::tuple{"exclude_srlgs", &Constraints::exclude_srlgs, true},
        std::tuple{"exclude_admin_groups", &Constraints::exclude_admin_groups, false}}) {
    for (const std::string& name : constraints.*field) {
      const GroupId group = make_group_id(name);
      if ((saved != nullptr && std::ranges::count(saved->saved->spec.constraints.*field, name) > 0) ||
          (is_srlg ? !graph_.find_srlg_edges(group).empty() : has_admin_group(group))) {
        continue;
      }
      if (auto error = find_missing_group_error(field_name, name, is_srlg)) {
        return error;
      }
    }
  }
  return std::nullopt;
}

// A poll through a router of release 0.3.0 compares no groups, so the usual lag of the TED must pass too.
bool GroupCatalog::must_await_records(const CommandError& error, TimePoint arrival_time) {
  if (error.code == ErrorCode::kInvalidRequest && confirmed_time_ < arrival_time) {
    TopologyPoll& poll = ted_.get_topology_poll();
    awaited_result_count_ = std::min(awaited_result_count_, poll.get_result_count() + 1);
    poll.request_poll(arrival_time);
    return true;
  }
  return context_.now.monotonic < arrival_time + get_max_ted_lag(settings_.timers);
}

bool GroupCatalog::has_admin_group(GroupId group) const {
  return std::ranges::any_of(graph_.get_nodes(), [&](const Node& node) {
    context_.budget.charge(kNodeVisitUnits);
    return std::ranges::any_of(node.out_edges, [&](EdgeIndex edge) {
      return std::ranges::count(graph_.get_admin_groups(edge), group) > 0;
    });
  });
}

std::vector<NodeIndex> GroupCatalog::list_missing_routers() const {
  std::vector<NodeIndex> routers;
  context_.budget.charge(graph_.get_nodes().size() * kNodeVisitUnits);
  for (const Node& node : graph_.get_nodes()) {
    for (const EdgeIndex edge : node.out_edges) {
      if (const NodeIndex neighbor = graph_.get_edge(edge).to; graph_.get_node(neighbor).out_edges.empty()) {
        routers.push_back(neighbor);
      }
    }
  }
  return routers;
}

std::optional<CommandError> GroupCatalog::find_missing_group_error(std::string_view field_name,
                                                                   const std::string& name,
                                                                   bool is_srlg) const {
  const std::vector<NodeIndex> missing_routers = list_missing_routers();
  const auto has_group = [is_srlg, group = make_group_id(name)](const auto& entry) {
    return (is_srlg ? entry.second.srlgs : entry.second.admin_groups).contains(group);
  };
  if (!missing_routers.empty() && std::ranges::any_of(unreachable_groups_, has_group)) {
    return std::nullopt;
  }
  for (const NodeIndex router : missing_routers) {
    if (!unreachable_groups_.contains(graph_.get_node(router).id)) {
      return CommandError{
          ErrorCode::kNotReady,
          fmt::format("{} names \"{}\", which no known link has; the links of router {} are not known yet",
                      field_name, name, graph_.get_router_name(router))};
    }
  }
  return CommandError{ErrorCode::kInvalidRequest,
                      fmt::format("{} names \"{}\", which the network does not have", field_name, name)};
}

}  // namespace pomona
