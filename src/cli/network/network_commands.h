// The commands that show, audit and drain a running network. docs/cli.md describes them.
#pragma once

#include "cli/common/application.h"

namespace pomona {

void add_status_command(Application& application);
void add_link_command(Application& application);
void add_route_command(Application& application);
void add_database_commands(Application& application);
void add_events_command(Application& application);
void add_drain_commands(Application& application);
void add_check_command(Application& application);
void add_dashboard_command(Application& application);
void add_forward_command(Application& application);

}  // namespace pomona
