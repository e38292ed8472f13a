// `pomona router replace-replica` and `pomona router recover`: what an operator does when replicas of a
// router's request log will not return.
#pragma once

#include "cli/common/application.h"

namespace pomona {

void add_replica_commands(Application& application);

}  // namespace pomona
