// The commands that prepare and repair a deployment. docs/operations.md describes them.
#pragma once

#include "cli/common/application.h"

namespace pomona {

void add_config_command(Application& application);
void add_import_command(Application& application);
void add_replica_commands(Application& application);

}  // namespace pomona
