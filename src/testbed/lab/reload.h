// Gives the running routers of a lab new configuration files.
#pragma once

#include "testbed/lab/lab.h"

namespace pomona {

struct ReloadRefusal {
  std::string router;
  CommandError error;
};

// Writes `configs`, and makes the running routers among them reload, all at once. One that refuses gets its
// previous file back, so that the files show what runs.
std::vector<ReloadRefusal> reload_routers(const Lab& lab, const RouterConfigs& configs);

// Waits until the links that `after` has and `before` lacks are up. It gives up on a link without an error.
void wait_for_new_links(const Lab& lab, const RouterConfigs& before, const RouterConfigs& after);

// Throws, with the cause, if a router does not become ready.
void wait_until_ready(const Lab& lab, const std::vector<std::string>& routers);

// By owner: the replicas that it is to have, with their addresses.
using ReplicaTargets = std::map<std::string, std::map<std::string, Endpoint>>;

// Removes from `targets`, and returns, each owner that would lose its quorum until other hosts start new
// routers, and that can keep its present replicas in `next`.
std::vector<std::string> postpone_unstarted_replicas(const Lab& lab, const Lab& next,
                                                     ReplicaTargets& targets);

// A router gives up only one replica at a time, so this takes a reload for each, and waits in between until
// the new replicas have caught up. An owner's last step stays pending if it needs only one router that
// another host has yet to start. It throws if a router refuses.
void replace_replicas(const Lab& lab, ReplicaTargets targets);

// Returns once no router of another host would lose its quorum with the routers that `next` lacks.
void wait_for_remote_owners(const Lab& lab, const Lab& next);

// Returns the links whose drains the running ones of `routers` have saved.
std::set<std::string> query_drained_links(const Lab& lab, std::vector<std::string> routers);

}  // namespace pomona
