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

// Returns the routers that get new links, with those links and no other change.
RouterConfigs make_extending_configs(const ConfigDifference& difference);

// Returns the configurations of a step that empties the links to remove, and ends no adjacency. So a refusal
// at one router flaps no link at the others.
RouterConfigs make_emptying_configs(const ConfigDifference& difference, const Lab& next);

}  // namespace pomona
