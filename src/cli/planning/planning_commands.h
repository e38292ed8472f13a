// The commands that predict failures and sales. docs/cli.md describes them.
#pragma once

#include "cli/common/application.h"

namespace pomona {

void add_plan_command(Application& application);
void add_capacity_command(Application& application);

}  // namespace pomona
