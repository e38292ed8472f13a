#include "cli/common/constraint_names.h"

#include <fmt/core.h>

namespace pomona {

std::string format_unknown_name(std::string_view field, std::string_view name) {
  return fmt::format("{} names \"{}\", which the network does not have", field, name);
}

std::vector<std::string> list_unknown_names(const NetworkNames& names, const Constraints& constraints) {
  std::vector<std::string> messages;
  const auto check_names = [&](std::string_view field, const std::vector<std::string>& used_names,
                               const std::set<std::string>& known_names) {
    for (const std::string& name : used_names) {
      if (!known_names.contains(name)) {
        messages.push_back(format_unknown_name(field, name));
      }
    }
  };
  for (const ExplicitHop& hop : constraints.explicit_hops) {
    check_names("explicit_hops", {hop.router}, names.routers);
  }
  check_names("exclude_srlgs", constraints.exclude_srlgs, names.srlgs);
  check_names("include_admin_groups", constraints.include_admin_groups, names.admin_groups);
  check_names("exclude_admin_groups", constraints.exclude_admin_groups, names.admin_groups);
  return messages;
}

}  // namespace pomona
