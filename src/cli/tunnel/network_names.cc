#include "cli/tunnel/network_names.h"

#include <fmt/format.h>

namespace pomona {

NetworkNames read_network_names(Application& application, const LinksByRouter& links,
                                const std::string& router) {
  const std::vector<std::string> routers = select_routers(application);
  NetworkNames names{.routers = {routers.begin(), routers.end()}};
  const auto add_groups = [&](const auto& link) {
    names.srlgs.insert(link.srlgs.begin(), link.srlgs.end());
    names.admin_groups.insert(link.admin_groups.begin(), link.admin_groups.end());
  };
  for (const DatabaseLinkView& link :
       query_one_router(application, router, make_database_call()).second.links) {
    names.routers.insert(link.from);
    add_groups(link);
  }
  for (const auto& [owner, own_links] : links) {
    std::ranges::for_each(own_links, add_groups);
  }
  return names;
}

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
