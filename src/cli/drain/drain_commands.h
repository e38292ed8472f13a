// `drain` and `undrain`. docs/cli.md describes them.
#pragma once

#include "cli/common/application.h"

namespace pomona {

void add_drain_commands(Application& application);

}  // namespace pomona
