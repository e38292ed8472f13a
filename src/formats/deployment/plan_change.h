// Changes the plan of a network that may not run it. Generated files can be rolled out late, in part or
// never, so a change is judged against every state that may be in force. See journal/deployment-consent.md.
#pragma once

#include <functional>

#include "formats/deployment/deployment_plan.h"

namespace pomona {

// The status of one running process.
struct RouterReport {
  ApiLocation api;
  std::uint64_t boot_id = 0;
  bool is_ready = false;
  std::optional<std::size_t> link_count;  // nullopt if its links are unknown.
  std::map<std::string, bool> is_caught_up_by_replica;
  std::vector<std::string> neighbors;
};

// Both are by router.
using RouterApis = std::multimap<std::string, ApiLocation>;
using RouterReports = std::multimap<std::string, RouterReport>;

// Returns a report for each of the APIs at which that router answers.
using ReportFetcher = std::function<RouterReports(const RouterApis&)>;

struct PlanChange {
  DeploymentPlan plan;
  std::vector<std::string> reused_names;  // New routers with the name of a removed one.
  std::optional<std::string> data_loss;   // Why the change needs the operator's consent.
};

// `link_counts` are those of the routers' files under `previous`. Calls `fetch_reports` only if the change
// moves a copy or adds a router.
tl::expected<PlanChange, std::string> make_plan_change(const DeploymentPlan& previous,
                                                       const PlanOptions& options, const Topology& topology,
                                                       const std::map<std::string, std::size_t>& link_counts,
                                                       const ReportFetcher& fetch_reports);

// Returns a message if `after` newly puts three copies of a log on one host, whose loss can then lose an
// acknowledged write. A network that has never had a second host is exempt.
std::optional<std::string> find_concentrated_copies(const DeploymentPlan& before,
                                                    const DeploymentPlan& after);

// Call this before the replicas of `owner` are changed in another way.
void add_planned_state(DeploymentPlan& plan, const std::string& owner);

// Returns whether an earlier plan may still be in force.
bool has_unconfirmed_rollout(const DeploymentPlan& plan);
// Returns `plan` without the earlier states of the routers that run it with all copies current.
DeploymentPlan confirm_rollout(const DeploymentPlan& plan, const ReportFetcher& fetch_reports);

}  // namespace pomona
