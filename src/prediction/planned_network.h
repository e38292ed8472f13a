// Builds the network that a plan assumes: one from a backup, with other links, with planned work, or with
// other tunnels (cli/planning/planned_table.h).
#pragma once

#include "formats/workload/topology.h"
#include "formats/workload/tunnel_requests.h"
#include "prediction/head_end_model.h"

namespace pomona {

// Gives `state` the links of `topology`. One that it had before keeps its state, its load and its drain, and
// a new one is up. Only place_tunnels makes the paths valid again. Returns whether a link is new or has other
// settings.
bool replace_links(ReportedNetwork& state, const Topology& topology);

struct PlannedChanges {
  std::set<std::string> down_links;
  bool reoptimizes = false;  // As the head-ends do after a change of the links.
};

// The outcome of the nominal run of each change.
struct PlannedNetwork {
  ReportedNetwork state;
  // The requests that are refused, and the tunnels with an end that the network lacks. A refused change
  // leaves its tunnel in `state` as it was.
  std::map<TunnelName, TunnelView> refused_tunnels;
  std::map<TunnelName, TunnelView> uncertain_tunnels;  // Timing decides whether they get a path.
  bool is_exact = true;                                // No other tunnel may be uncertain, and none is.
  bool has_exact_paths = true;                         // Timing decides no path either.
};

// Compares the random runs of one change with its nominal run, and records the differences in a
// PlannedNetwork.
class OutcomeRecorder {
 public:
  explicit OutcomeRecorder(PlannedNetwork& network) : network_(network) {}

  // Returns false for the first run, which is the nominal one.
  bool record_run(HeadEndModel& head_ends);

 private:
  PlannedNetwork& network_;
  std::optional<NetworkModel> nominal_;
  std::set<TunnelIndex> nominal_changes_;
};

// By priority, each tunnel keeps its paths if they still fit. The others then search.
PlannedNetwork place_tunnels(ReportedNetwork state, const PlannedChanges& changes);

}  // namespace pomona
