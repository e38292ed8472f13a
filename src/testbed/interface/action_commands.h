// The events of a workload that are operators' commands rather than faults.
#pragma once

#include "core/model/commands.h"
#include "formats/workload/workload.h"

namespace pomona {

struct RouterCommand {
  std::string router;
  Command command;
};

// Returns the commands of a tunnel request or a drain. Any other action has none, and is for
// Testbed::apply_action.
std::vector<RouterCommand> make_action_commands(const WorkloadAction& action, const Topology& topology,
                                                const TopologyIndex& index);

}  // namespace pomona
