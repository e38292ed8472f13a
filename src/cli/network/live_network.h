// Reads a running network for the commands that answer "what if".
#pragma once

#include "cli/common/router_query.h"
#include "prediction/network_model.h"

namespace pomona {

// Adds the routers that do not answer to `unanswered`.
ReportedNetwork read_live_network(Application& application, RouterErrors& unanswered);

}  // namespace pomona
