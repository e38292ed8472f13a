// What the commands that predict failures print in the same way.
#pragma once

#include "cli/common/output.h"
#include "prediction/predictor_pool.h"

namespace pomona {

// Prints a line to standard error once a second, and nothing in the first second.
ProgressHandler make_progress_printer();

Json summarize_tunnel(const TunnelView& tunnel);
// Prints the first rows of an array of such summaries, if there are any. `title` heads the tunnels' names.
void print_tunnel_summaries(const Json& tunnels, const std::string& title,
                            const std::vector<Column>& extra_columns = {});

}  // namespace pomona
