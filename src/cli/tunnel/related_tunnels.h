// Names the tunnels that belong with a changed or deleted one, and that the command has left as they were.
#pragma once

#include "cli/common/application.h"

namespace pomona {

// Prints a note if `tunnel` has a reverse direction, and now differs from it.
void note_unchanged_reverse(Application& application, const TunnelView& tunnel);

// Prints a note for the reverse direction and for each diverse partner of `deleted`.
void note_remaining_partners(Application& application, const TunnelView& deleted);

}  // namespace pomona
