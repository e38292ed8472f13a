// The --wait option of `drain` and `undrain`.
#pragma once

#include "cli/network/drain_scope.h"

namespace pomona {

// Returns the tunnels that remain.
TunnelBandwidths wait_until_drained(Application& application, const Drain& drain, const DrainScope& scope,
                                    std::chrono::steady_clock::time_point deadline, RouterErrors& unanswered);

// `statuses` are from before the undrain. Returns whether each router that answers has finished the
// reoptimization pass that followed, and has set up the missing standby paths that fit.
bool wait_until_reoptimized(Application& application, const DrainScope& scope,
                            const std::map<std::string, StatusView>& statuses,
                            std::chrono::steady_clock::time_point deadline, RouterErrors& unanswered);

}  // namespace pomona
