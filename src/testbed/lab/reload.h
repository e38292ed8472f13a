// Gives the running routers of a lab new configuration files.
#pragma once

#include "testbed/lab/lab.h"

namespace pomona {

struct ReloadRefusal {
  std::string router;
  CommandError error;
};

// Writes `configs`, and makes the running routers among them reload, all at once.
std::vector<ReloadRefusal> reload_routers(const Lab& lab, const RouterConfigs& configs);

// By owner: the replicas that it is to have, with their addresses.
using ReplicaTargets = std::map<std::string, std::map<std::string, Endpoint>>;

// A router gives up only one replica at a time, so this takes a reload for each, and waits in between until
// the new replicas have caught up. It throws if a router refuses.
void replace_replicas(const Lab& lab, ReplicaTargets targets);

}  // namespace pomona
