// The links that a link, a router or an SRLG stands for. They come from the routers' own link lists, since
// the database lacks the links that are down.
#pragma once

#include <map>
#include <set>

#include "cli/common/cli_error.h"

namespace pomona {

using LinksByRouter = std::map<std::string, std::vector<LinkView>>;

struct LinkSelection {
  std::set<std::string> links;
  std::set<std::string> routers;    // The ends that list the element, and those that did not answer.
  std::set<std::string> link_ends;  // Both ends of each link.
};

LinkSelection select_links(const LinksByRouter& links, const Drain& element);

CliError describe_unknown_element(const Drain& element);

}  // namespace pomona
