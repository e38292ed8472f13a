// Finds the routers that do not run the output of `config generate`, because an installation or a reload was
// missed.
#pragma once

#include "cli/common/application.h"
#include "formats/deployment/deployment_plan.h"

namespace pomona {

// Returns a message for each of `statuses` whose links, or number of secrets, differ from its generated file.
// Each step of a rotation changes that number, which unlike a digest reveals nothing about the secrets.
std::vector<std::string> list_outdated_routers(Application& application, const DeploymentPlan& plan,
                                               const std::map<std::string, StatusView>& statuses);

}  // namespace pomona
