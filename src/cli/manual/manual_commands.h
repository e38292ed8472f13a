// Hidden commands that derive the man pages and the shell completion from the parser's own definitions, so
// that neither can fall behind the commands.
#pragma once

#include "cli/common/application.h"

namespace pomona {

// `man-pages DIR` writes pomona.1, and pomona-NAME.1 for each top-level command.
void add_man_pages_command(Application& application);
// `complete -- WORD...` prints the candidates for the last word. packaging/pomona.bash calls it.
void add_complete_command(Application& application);

// Returns the subcommands that --help lists.
std::vector<const CLI::App*> list_visible_commands(const CLI::App& parent);

}  // namespace pomona
