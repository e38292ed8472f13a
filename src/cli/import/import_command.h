// `topology import` (docs/import-export.md).
#pragma once

#include "cli/common/application.h"

namespace pomona {

void add_import_command(Application& application);

}  // namespace pomona
