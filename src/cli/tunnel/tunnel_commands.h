// The `tunnel` commands. docs/cli.md describes them.
#pragma once

#include "cli/common/application.h"

namespace pomona {

inline CLI::App& add_tunnel_group(Application& application) {
  return application.add_group("tunnel", "Add, change and inspect tunnels");
}

void add_tunnel_add_command(Application& application);
// resize, set, delete, switch and reoptimize
void add_tunnel_change_commands(Application& application);
// list, show and trace
void add_tunnel_query_commands(Application& application);
// `tunnel apply`, which is also `apply`
void add_apply_commands(Application& application);
void add_export_command(Application& application);

}  // namespace pomona
