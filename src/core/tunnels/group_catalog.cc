#include "core/tunnels/group_catalog.h"

#include <fmt/core.h>

#include <algorithm>
#include <tuple>

namespace pomona {

void GroupCatalog::handle_graph_changes(const GraphChanges& changes) {
  if (changes.has_attribute_change || !changes.gained_edges.empty()) {
    structure_version_.reset();
  }
}

std::optional<CommandError> GroupCatalog::find_exclusion_error(const Constraints& constraints,
                                                               const Tunnel* saved) {
  for (const auto& [field_name, field, groups] :
       {std::tuple{"exclude_srlgs", &Constraints::exclude_srlgs, &srlgs_},
        std::tuple{"exclude_admin_groups", &Constraints::exclude_admin_groups, &admin_groups_}}) {
    for (const std::string& name : constraints.*field) {
      update_groups();
      if (groups->contains(make_group_id(name)) ||
          (saved != nullptr && std::ranges::count(saved->saved->spec.constraints.*field, name) > 0)) {
        continue;
      }
      if (is_loading()) {
        return CommandError{
            ErrorCode::kNotReady,
            fmt::format("{} names \"{}\", and the database, which is still being loaded, does not have it",
                        field_name, name)};
      }
      return CommandError{ErrorCode::kInvalidRequest,
                          fmt::format("{} names \"{}\", which the network does not have", field_name, name)};
    }
  }
  return std::nullopt;
}

void GroupCatalog::update_groups() {
  const Graph& graph = network_.get_graph();
  if (std::exchange(structure_version_, graph.get_structure_version()) == graph.get_structure_version()) {
    return;
  }
  srlgs_.clear();
  admin_groups_.clear();
  for (const Node& node : graph.get_nodes()) {
    for (const EdgeIndex edge : node.out_edges) {
      srlgs_.insert(graph.get_srlgs(edge).begin(), graph.get_srlgs(edge).end());
      admin_groups_.insert(graph.get_admin_groups(edge).begin(), graph.get_admin_groups(edge).end());
    }
  }
  has_all_records_ = std::ranges::none_of(graph.get_edges(), [&](const Edge& edge) {
    return edge.to != kNoNode && graph.get_node(edge.to).out_edges.empty();
  });
}

// A router that never starts has no record either, so a missing one counts only while links are changing.
bool GroupCatalog::is_loading() const {
  return !has_all_records_ &&
         context_.now.monotonic < network_.get_last_link_change_time() + settings_.timers.request_timeout;
}

}  // namespace pomona
