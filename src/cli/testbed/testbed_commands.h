// The commands of the lab, the simulator and the workload generator. docs/lab.md, docs/simulator.md and
// docs/workloads.md describe them.
#pragma once

#include "cli/common/application.h"

namespace pomona {

void add_lab_commands(Application& application);
void add_sim_commands(Application& application);
void add_explore_command(Application& application, CLI::App& group);
void add_workload_command(Application& application);
void add_ring_command(Application& application);

}  // namespace pomona
