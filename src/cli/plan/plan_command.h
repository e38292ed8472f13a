// `plan`: what a cut would do to the network as it is now (docs/cli.md).
#pragma once

#include "cli/common/application.h"

namespace pomona {

void add_plan_command(Application& application);

}  // namespace pomona
