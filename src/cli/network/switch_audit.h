// The checks of `pomona check` on switches and forwarders.
#pragma once

#include "prediction/network_model.h"
#include "verify/checks/violations.h"

namespace pomona {

std::vector<verify::Violation> list_unverified_switches(const std::map<std::string, StatusView>& statuses);

// A router that has never had a forwarder, or has lost its disk, cannot know that it needs one. It does if it
// is on the path of a tunnel with prefixes, in a network with switches.
std::vector<verify::Violation> list_missing_forwarders(const std::map<std::string, StatusView>& statuses,
                                                       const ReportedNetwork& network);

}  // namespace pomona
