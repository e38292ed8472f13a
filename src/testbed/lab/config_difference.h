// How the files of a lab's local routers must change, and the configurations of the steps in between.
#pragma once

#include "testbed/lab/reload.h"

namespace pomona {

struct ConfigDifference {
  RouterConfigs added;
  RouterConfigs changed;
  RouterConfigs changed_before;
  RouterConfigs removed;
  ReplicaTargets replicas;
};

// Compares the files of the routers of `current` with what `next` needs. While an earlier change is
// unfinished a router may not have loaded its file, so all running routers count as changed.
ConfigDifference compare_labs(const Lab& current, const Lab& next, const FaultState& faults);

// Returns the difference that takes the routers from their present files back to those before `difference`.
ConfigDifference reverse_difference(const ConfigDifference& difference, const Lab& transition);

// Returns the files of the local routers. A router without one has never been started.
RouterConfigs read_local_configs(const Lab& lab);

// Returns `difference` without each new link that has the neighbor of a removed link of `drained_links`. A
// router takes such a link for the renamed one only if a single reload makes both changes.
ConfigDifference omit_renamed_links(ConfigDifference difference, const std::set<std::string>& drained_links);

// Returns the routers that get new links or more reservable bandwidth, with no other change.
RouterConfigs make_extending_configs(const ConfigDifference& difference);

// Returns the configurations of a step that empties the links to remove, and ends no adjacency. So a refusal
// at one router flaps no link at the others.
RouterConfigs make_emptying_configs(const ConfigDifference& difference, const Lab& next);

}  // namespace pomona
