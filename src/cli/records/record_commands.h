// The commands that query the records of the past.
#pragma once

#include "cli/common/application.h"

namespace pomona {

void add_outages_command(Application& application);
void add_availability_command(Application& application);
void add_changes_command(Application& application);

}  // namespace pomona
