// `workload generate` and `topology ring` (docs/workloads.md).
#pragma once

#include "cli/common/application.h"

namespace pomona {

void add_generate_commands(Application& application);

}  // namespace pomona
