// Reads a running network for the commands that answer "what if".
#pragma once

#include "cli/common/router_query.h"
#include "prediction/network_model.h"

namespace pomona {

inline constexpr std::string_view kIncompleteNetworkNote =
    "the prediction lacks the links and tunnels of the routers that were not read.";

// Adds the routers that do not answer, are not ready or are not in the inventory to `unanswered`.
ReportedNetwork read_live_network(Application& application, RouterErrors& unanswered);
// The same for only the routers that `links` has.
ReportedNetwork read_live_routers(Application& application, LinksByRouter links, RouterErrors& unanswered);
// Adds the database of the first router of `network` that answers.
void add_live_database(Application& application, ReportedNetwork& network);

}  // namespace pomona
