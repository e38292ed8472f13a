#pragma once

#include "cli/common/application.h"

namespace pomona {

void add_explore_command(Application& application, CLI::App& group);

}  // namespace pomona
