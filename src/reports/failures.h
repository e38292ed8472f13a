// Groups the outages of many head-ends by the failure that caused them.
#pragma once

#include <span>

#include "core/model/records.h"
#include "formats/api/json.h"

namespace pomona {

// Returns an array of {"start_unix_us", "end_unix_us", "cause", "links", "srlgs", "head_ends",
// "tunnel_count", "bandwidth_mbps", "down_tunnel_count", "median_us", "p99_us", "curve"}, oldest first. The
// end and the percentiles are null while the tunnels that they need are down. Each point of the curve is
// {"elapsed_us", "down_tunnel_count", "down_mbps"}, after the outages that had ended by then.
// The SRLGs are those that explain every outage.
Json summarize_failures(std::span<const OutageView> outages);

}  // namespace pomona
