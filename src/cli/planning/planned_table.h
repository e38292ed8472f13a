// Changes a planned network as `apply` would change the routers.
#pragma once

#include "prediction/planned_network.h"

namespace pomona {

// Runs the dry run of `table`, and leaves its nominal outcome in `network`. Returns the warnings, or the
// invalid rows.
tl::expected<std::vector<std::string>, std::string> apply_planned_table(PlannedNetwork& network,
                                                                        const TunnelRequestTable& table,
                                                                        bool has_unread_routers);

// Returns a table that resizes each tunnel of `state` by `growth_percent`.
TunnelRequestTable make_growth_table(const ReportedNetwork& state, double growth_percent);

}  // namespace pomona
