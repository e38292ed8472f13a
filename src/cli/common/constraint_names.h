// The names that a tunnel's constraints may use.
#pragma once

#include "cli/common/link_selection.h"

namespace pomona {

struct NetworkNames {
  std::set<std::string> routers;
  std::set<std::string> srlgs;
  std::set<std::string> admin_groups;

  void add_link_groups(const auto& link) {
    srlgs.insert(link.srlgs.begin(), link.srlgs.end());
    admin_groups.insert(link.admin_groups.begin(), link.admin_groups.end());
  }
};

std::string format_unknown_name(std::string_view field, std::string_view name);
// Follows that message if a router did not answer.
inline constexpr std::string_view kUnreadNamesSuffix = " on a link that is up or whose router answered";

// Returns one message for each name in `constraints` that the network lacks.
std::vector<std::string> list_unknown_names(const NetworkNames& names, const Constraints& constraints);

}  // namespace pomona
