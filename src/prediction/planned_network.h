// Builds the network that a plan assumes: one from a backup, with other links, with planned work, or with
// other tunnels.
#pragma once

#include "formats/workload/topology.h"
#include "formats/workload/tunnel_requests.h"
#include "prediction/network_model.h"

namespace pomona {

// Gives `state` the links of `topology`. One that it had before keeps its state, its load and its drain, and
// a new one is up. Only place_tunnels makes the paths valid again. Returns whether a link is new or has other
// settings.
bool replace_links(ReportedNetwork& state, const Topology& topology);

struct PlannedChanges {
  std::set<std::string> down_links;
  double growth_percent = 0;                 // Of the tunnels that exist.
  std::vector<TunnelRequest> added_tunnels;  // Each replaces a tunnel of the same name.
  bool reoptimizes = false;                  // As the head-ends do after a change of the links.
};

struct PlannedNetwork {
  ReportedNetwork state;
  // The grown and the added tunnels that have no path, and those with an end that the network lacks. Like
  // refused requests, they are not among the tunnels of `state`.
  std::vector<TunnelView> refused_tunnels;
};

// By priority, each tunnel keeps its path if that still fits. The others then search, the added ones last.
PlannedNetwork place_tunnels(ReportedNetwork state, const PlannedChanges& changes);

}  // namespace pomona
