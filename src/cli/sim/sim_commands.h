// `pomona sim run` and `pomona sim explore`.
#pragma once

#include "cli/common/application.h"

namespace pomona {

void add_sim_commands(Application& application);

}  // namespace pomona
