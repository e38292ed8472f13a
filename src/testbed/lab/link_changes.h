// Cuts and loads as one router sees them. They reach it through its API now, and through its configuration
// after a restart or a pause.
#pragma once

#include "testbed/lab/lab.h"

namespace pomona {

// New values for the link ends of one router, by link name.
struct LinkChanges {
  std::map<std::string, EmulationState> states;
  std::map<std::string, Mbps> loads_mbps;
};

// Adds `later` to `changes`, where it replaces the values for the same link.
void merge_link_changes(LinkChanges& changes, const LinkChanges& later);

// Puts `changes` in the router's configuration, which each start and each reload applies.
void save_link_changes(const LabDirectory& directory, const std::string& router, const LinkChanges& changes);

}  // namespace pomona
