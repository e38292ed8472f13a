// The options that select a flooding policy and the restoration measures, for the lab and the simulator.
#pragma once

#include <CLI/CLI.hpp>

#include "core/model/settings.h"

namespace pomona {

// Adds --flooding, --no-feedback, --no-detours and --no-plans. They write to `defaults`, which must outlive
// `command`.
void add_policy_options(CLI::App& command, RouterSettings& defaults);

}  // namespace pomona
