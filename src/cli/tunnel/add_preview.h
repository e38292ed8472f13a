// `tunnel add --dry-run`: the head-end's path, and what the tunnel would do to the others.
#pragma once

#include "cli/common/application.h"

namespace pomona {

// `directions` has the name, the head-end and the request of one tunnel, or of it and its reverse.
ExitStatus preview_addition(Application& application, std::vector<TunnelView> directions, bool must_survive);

}  // namespace pomona
