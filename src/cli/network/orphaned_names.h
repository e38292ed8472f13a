// Saved constraints and drains refer to SRLGs, groups and routers by name. One whose name the network no
// longer has is an orphan: it has no effect, although the renamed element may still exist.
#pragma once

#include "formats/workload/topology.h"
#include "prediction/network_model.h"

namespace pomona {

struct Orphan {
  std::string message;
  std::optional<TunnelName> tunnel;  // nullopt for a drain.
};

// Returns the constraints and the drains of SRLGs that `network` has saved, and that name nothing in it. The
// drain of a link follows a rename, and that of a router ends with its retirement.
std::vector<Orphan> list_orphans(const ReportedNetwork& network);

// Returns those that a change to `topology` would add. A drain whose links are all removed has served its
// purpose, and does not count. Unless `is_complete`, `current` lacks routers, which may have any name.
std::vector<Orphan> list_new_orphans(const ReportedNetwork& current, bool is_complete,
                                     const Topology& topology);

// Returns an SRLG or a group that `topology` lacks, although it still joins the ends of a link that has that
// name in `current`. A router that cannot be read may have saved a constraint or a drain with it.
std::optional<std::string> find_renamed_group(const Topology& current, const Topology& topology);

}  // namespace pomona
