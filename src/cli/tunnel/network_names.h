// The names that a tunnel's constraints may use, so that a misspelling is found before anything is submitted.
#pragma once

#include "cli/common/constraint_names.h"
#include "cli/common/router_query.h"

namespace pomona {

// Reads one router's database, which also has the routers beyond the inventory. `links` adds the links that
// are down.
NetworkNames read_network_names(Application& application, const LinksByRouter& links,
                                const std::string& router = {});

// Ends the command if the network lacks a name in `constraints`. It only warns if the name may belong to a
// router that does not answer.
void require_known_names(Application& application, const std::string& head_end, Constraints constraints);

}  // namespace pomona
