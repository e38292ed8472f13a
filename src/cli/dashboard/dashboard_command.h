// `pomona dashboard`: serves the live map on loopback until it is interrupted.
#pragma once

#include "cli/common/application.h"

namespace pomona {

void add_dashboard_command(Application& application);

}  // namespace pomona
