// Compares a recorded cut with the planner and the floor.
#pragma once

#include "testbed/driver/cut_recorder.h"

namespace pomona {

// Fills in everything except the figures that come from status sweeps.
CutReport evaluate_cut(const verify::NetworkGraph& graph, const CutRecord& record, bool has_link_delay);

}  // namespace pomona
