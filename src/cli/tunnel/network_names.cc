#include "cli/tunnel/network_names.h"

#include <fmt/format.h>

namespace pomona {

NetworkNames read_network_names(Application& application, const LinksByRouter& links,
                                const std::string& router) {
  const std::vector<std::string> routers = select_routers(application);
  NetworkNames names{.routers = {routers.begin(), routers.end()}};
  for (const DatabaseLinkView& link :
       query_one_router(application, router, make_database_call()).second.links) {
    names.routers.insert(link.from);
    names.add_link_groups(link);
  }
  for (const auto& [owner, own_links] : links) {
    for (const LinkView& link : own_links) {
      names.add_link_groups(link);
    }
  }
  return names;
}

void require_known_names(Application& application, const std::string& head_end, Constraints constraints) {
  // The head-end checks these itself.
  constraints.exclude_srlgs.clear();
  constraints.exclude_admin_groups.clear();
  // Most requests name nothing, and the head-end knows most names, so asking every router comes last.
  if (list_unknown_names({}, constraints).empty() ||
      list_unknown_names(read_network_names(application, {}, head_end), constraints).empty()) {
    return;
  }
  RouterErrors unanswered;
  const LinksByRouter links = query_network_links(application, unanswered);
  const NetworkNames names = read_network_names(application, links, head_end);
  for (const std::string& message : list_unknown_names(names, constraints)) {
    if (unanswered.empty()) {
      throw CliError(ExitStatus::kUsage, message);
    }
    print_error_line(escape_for_terminal(fmt::format("pomona: warning: {}{}", message, kUnreadNamesSuffix)));
  }
}

}  // namespace pomona
