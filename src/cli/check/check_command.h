#pragma once

#include "cli/common/application.h"

namespace pomona {

// `pomona check`: audits the promises of a running network through its API alone.
void add_check_command(Application& application);

}  // namespace pomona
