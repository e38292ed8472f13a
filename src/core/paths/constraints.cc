#include "core/paths/constraints.h"

#include <algorithm>

namespace pomona {
namespace {

std::vector<GroupId> resolve_groups(const std::vector<std::string>& names) {
  std::vector<GroupId> groups(names.size());
  std::ranges::transform(names, groups.begin(), make_group_id);
  return groups;
}

}  // namespace

ResolvedConstraints resolve_constraints(const Constraints& constraints) {
  ResolvedConstraints resolved{.max_delay = constraints.max_delay,
                               .max_hops = constraints.max_hops,
                               .include_admin_groups = resolve_groups(constraints.include_admin_groups),
                               .exclude_admin_groups = resolve_groups(constraints.exclude_admin_groups),
                               .exclude_srlgs = resolve_groups(constraints.exclude_srlgs)};
  for (const ExplicitHop& hop : constraints.explicit_hops) {
    resolved.explicit_hops.push_back({make_router_id(hop.router), hop.strict});
  }
  return resolved;
}

}  // namespace pomona
