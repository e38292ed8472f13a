// The options that `config generate` and the lab share.
#pragma once

#include "cli/common/application.h"
#include "formats/deployment/deployment_plan.h"

namespace pomona {

// `options` must outlive `command`.
void add_base_port_option(CLI::App& command, PlanOptions& options);
void add_plan_options(CLI::App& command, PlanOptions& options);

}  // namespace pomona
