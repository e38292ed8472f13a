// `tunnel apply`, which is also `apply` (docs/import-export.md).
#pragma once

#include "cli/common/application.h"

namespace pomona {

void add_apply_commands(Application& application);

}  // namespace pomona
