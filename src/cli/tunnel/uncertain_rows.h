// A dry run tries each row without the others. This finds the rows whose verdict the others can change.
#pragma once

#include "cli/tunnel/change_submitter.h"
#include "prediction/network_model.h"

namespace pomona {

// Returns the indexes of the rows that a dry run searched a path for, if the plan has more than one change or
// leaves a tunnel down. Otherwise the result is empty, since a preview runs the code of the real request.
std::set<std::size_t> list_interacting_rows(const ChangePlan& plan, const NetworkState& network,
                                            const ChangeResults& results);

// Returns those of list_interacting_rows whose verdict in `results` may differ from that of the real run.
// A refusal is certain if the row has no path after everything that can move has left. An admission is
// certain if the row has a path after everything that can move has arrived. It errs toward uncertainty.
std::set<std::size_t> list_uncertain_rows(const ChangePlan& plan, const NetworkState& network,
                                          const ChangeOptions& options, const ChangeResults& results,
                                          ReportedNetwork live_network);

}  // namespace pomona
