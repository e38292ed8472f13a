// `pomona lab` and `pomona config generate` (docs/lab.md).
#pragma once

#include "cli/common/application.h"

namespace pomona {

void add_lab_commands(Application& application);

}  // namespace pomona
