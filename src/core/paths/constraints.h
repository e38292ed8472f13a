// A tunnel's constraints with identifiers in place of names, as searches and signaling use them.
#pragma once

#include <optional>
#include <vector>

#include "core/model/identifiers.h"
#include "core/model/requests.h"

namespace pomona {

struct ResolvedHop {
  RouterId router{};
  bool is_strict = true;

  bool operator==(const ResolvedHop&) const = default;
};

struct ResolvedConstraints {
  std::optional<Duration> max_delay;
  std::optional<std::uint32_t> max_hops;
  std::vector<GroupId> include_admin_groups;
  std::vector<GroupId> exclude_admin_groups;
  std::vector<GroupId> exclude_srlgs;
  std::vector<ResolvedHop> explicit_hops;

  bool operator==(const ResolvedConstraints&) const = default;
};

// `diverse_from` depends on another tunnel's path, so it becomes part of each PathQuery instead.
ResolvedConstraints resolve_constraints(const Constraints& constraints);

}  // namespace pomona
