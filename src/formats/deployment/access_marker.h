// Tells from their access times that the generated files of a new network have never been installed.
#pragma once

#include "formats/deployment/deployment_plan.h"

namespace pomona {

// Marks nothing on a file system that does not record reads.
void mark_host_files_unread(const std::filesystem::path& root, const DeploymentPlan& plan);

// Returns whether no router's file and no host's directory has been read since mark_host_files_unread. A
// copy, a router's start and the gate all read them.
bool are_host_files_unread(const std::filesystem::path& root, const DeploymentPlan& plan);

}  // namespace pomona
