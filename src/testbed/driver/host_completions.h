// Finds when each host of a lab on several machines finished a phase, which shows a slow machine.
#pragma once

#include "testbed/driver/cut_recorder.h"
#include "testbed/driver/driver.h"
#include "testbed/driver/request_client.h"

namespace pomona {

// Counts the acknowledged requests, from `start` on.
HostCompletions find_request_completions(const verify::NetworkGraph& graph, const DriverOptions& options,
                                         std::span<const RequestSample> samples, UnixTime start);

// Counts the restored tunnels.
HostCompletions find_cut_completions(const verify::NetworkGraph& graph, const DriverOptions& options,
                                     const CutRecord& record);

}  // namespace pomona
