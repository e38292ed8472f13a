// Changes the topology of a running lab.
#pragma once

#include "testbed/lab/reload.h"

namespace pomona {

struct ReconfigurationResult {
  std::vector<std::string> added_routers;
  std::vector<std::string> changed_routers;
  std::vector<std::string> removed_routers;
  std::vector<std::string> postponed_owners;  // They keep their replicas until the next call.
  std::vector<ReloadRefusal> refusals;  // If there is one, every router is back at the previous topology.
};

struct ChangeConsent {
  bool permits_outages = false;    // A router whose tunnels cannot move is restarted with its new links.
  bool permits_deletions = false;  // So is a removed router, if those tunnels all go with their head-ends.
};

// Starts the routers that a killed reconfigure_lab has left stopped. It must precede the next call.
Lab finish_interrupted_starts(Lab lab);

// Starts the new local routers, reloads the changed ones, moves replicas, and then stops the removed ones,
// whose data directories stay. Cuts and loads stay in force.
//
// Meanwhile the directory records the routers and links of both topologies, and LabSettings::is_changing. So
// after a failure at any step, a call with any topology completes the change or undoes it.
ReconfigurationResult reconfigure_lab(const Lab& lab, Topology topology, ChangeConsent consent);

}  // namespace pomona
