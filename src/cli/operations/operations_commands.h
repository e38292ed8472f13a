// The operator's daily commands. They use only the routers' HTTP APIs. docs/cli.md describes them.
#pragma once

#include "cli/common/application.h"

namespace pomona {

// tunnel add, resize, set, delete and reoptimize
void add_tunnel_change_commands(Application& application);
// tunnel list, show and trace
void add_tunnel_query_commands(Application& application);
// status, link and route
void add_router_query_commands(Application& application);
void add_database_commands(Application& application);
void add_events_command(Application& application);
// drain and undrain
void add_drain_commands(Application& application);

inline void add_operations_commands(Application& application) {
  add_tunnel_change_commands(application);
  add_tunnel_query_commands(application);
  add_router_query_commands(application);
  add_database_commands(application);
  add_events_command(application);
  add_drain_commands(application);
}

}  // namespace pomona
