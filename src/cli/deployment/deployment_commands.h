// The commands that prepare and repair a deployment. docs/operations.md describes them.
#pragma once

#include "cli/common/router_query.h"

namespace pomona {

void add_config_command(Application& application);
void add_import_command(Application& application);
void add_replica_commands(Application& application);
void add_restart_command(Application& application);

// Erases the copies of the log of `owner` on `replicas`, and returns the failures.
RouterErrors erase_log_copies(Application& application, const std::string& owner,
                              const std::vector<std::string>& replicas);

}  // namespace pomona
