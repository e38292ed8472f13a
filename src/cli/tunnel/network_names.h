// The names that a tunnel's constraints may use, so that a misspelling is found before anything is submitted.
#pragma once

#include <set>

#include "cli/common/link_selection.h"
#include "cli/common/router_query.h"

namespace pomona {

struct NetworkNames {
  std::set<std::string> routers;
  std::set<std::string> srlgs;
  std::set<std::string> admin_groups;
};

// Reads one router's database, which also has the routers beyond the inventory. `links` adds the links that
// are down.
NetworkNames read_network_names(Application& application, const LinksByRouter& links,
                                const std::string& router = {});

std::string format_unknown_name(std::string_view field, std::string_view name);
// Follows that message if a router did not answer.
inline constexpr std::string_view kUnreadNamesSuffix = " on a link that is up or whose router answered";

// Returns one message for each name in `constraints` that the network lacks.
std::vector<std::string> list_unknown_names(const NetworkNames& names, const Constraints& constraints);

// Ends the command if the network lacks a name in `constraints`. It only warns if the name may belong to a
// router that does not answer.
void require_known_names(Application& application, const std::string& head_end, Constraints constraints);

}  // namespace pomona
