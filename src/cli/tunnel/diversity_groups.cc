#include "cli/tunnel/diversity_groups.h"

namespace pomona {

DiversityGroups find_diversity_groups(const ChangePlan& plan, const NetworkState& network) {
  DiversityGroups groups;
  std::vector<std::pair<TunnelName, std::string>> references;
  const auto add_tunnel = [&](const TunnelName& name, const TunnelSpec& spec) {
    groups.partners.try_emplace(name);
    references.emplace_back(name, spec.constraints.diverse_from);
  };
  for (const auto& [name, tunnel] : network.tunnels) {
    add_tunnel(name, tunnel.spec);
  }
  for (const TunnelRow& row : plan.rows) {
    add_tunnel({row.request.head_end, row.request.name}, row.request.spec);
  }
  for (const auto& [name, diverse_from] : references) {
    if (const auto partner = groups.partners.find({name.head_end, diverse_from});
        partner != groups.partners.end()) {
      partner->second.insert(name);
      groups.partners.at(name).insert(partner->first);
    }
  }
  for (const auto& [first_name, first_partners] : groups.partners) {
    if (groups.group_indexes.contains(first_name)) {
      continue;
    }
    for (std::vector pending{first_name}; !pending.empty();) {
      const TunnelName name = std::move(pending.back());
      pending.pop_back();
      if (groups.group_indexes.emplace(name, groups.group_count).second) {
        std::ranges::copy(groups.partners.at(name), std::back_inserter(pending));
      }
    }
    ++groups.group_count;
  }
  return groups;
}

}  // namespace pomona
