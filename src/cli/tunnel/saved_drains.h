// The drains that the routers have saved, under the names that their links have now.
#pragma once

#include "cli/common/link_selection.h"
#include "cli/common/router_query.h"

namespace pomona {

struct RouterDrain {
  std::string router;
  Drain saved;
  // The drains that would have the same effect. They differ from `saved` if its link was renamed.
  std::set<Drain> equivalents;
};

// `links` has an entry for each router that answers.
std::vector<RouterDrain> read_router_drains(Application& application, const LinksByRouter& links,
                                            RouterErrors& unanswered);

}  // namespace pomona
