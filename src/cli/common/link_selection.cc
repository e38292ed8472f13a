#include "cli/common/link_selection.h"

#include <fmt/core.h>

namespace pomona {
namespace {

bool is_part_of(const std::string& router, const LinkView& link, const Drain& element) {
  switch (element.kind) {
    case DrainKind::kLink:
      return link.name == element.name;
    case DrainKind::kRouter:
      return router == element.name || link.neighbor == element.name;
    case DrainKind::kSrlg:
      return std::ranges::find(link.srlgs, element.name) != link.srlgs.end();
  }
  return false;
}

}  // namespace

LinkSelection select_links(const LinksByRouter& links, const Drain& element) {
  LinkSelection selection;
  for (const auto& [router, own_links] : links) {
    for (const LinkView& link : own_links) {
      if (is_part_of(router, link, element)) {
        selection.links.insert(link.name);
        selection.routers.insert(router);
        selection.link_ends.insert({router, link.neighbor});
        // An SRLG may be configured at one end only. A neighbor that has answered is selected by its own
        // links.
        if (!links.contains(link.neighbor)) {
          selection.routers.insert(link.neighbor);
        }
      }
    }
  }
  return selection;
}

CliError describe_unknown_element(const Drain& element) {
  return {ExitStatus::kUsage,
          fmt::format("the network has no {} \"{}\"", get_enum_name(element.kind), element.name)};
}

}  // namespace pomona
