// GET /metrics. The values are read at each scrape, so metrics cost nothing in between.
#pragma once

#include "core/model/link_summary.h"

namespace pomona {

// Returns the Prometheus text format, version 0.0.4.
std::string format_metrics(const StatusView& status, const std::vector<LinkSummary>& links,
                           UnixTime start_time);

}  // namespace pomona
