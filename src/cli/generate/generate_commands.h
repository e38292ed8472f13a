// `workload generate` and `topology ring` (docs/workloads.md).
#pragma once

#include "cli/common/application.h"

namespace pomona {

void add_workload_command(Application& application);
void add_ring_command(Application& application);

}  // namespace pomona
