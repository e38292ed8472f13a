// The network that `plan` and `capacity` work on: the live one or a backup, with the changes that options
// name.
#pragma once

#include "cli/common/router_query.h"
#include "prediction/failure_catalog.h"
#include "prediction/planned_network.h"

namespace pomona {

inline constexpr std::string_view kUncertainPathsNote =
    "timing decides which paths the tunnels take in the assumed change, and later repairs may race too.";

struct PlanningOptions {
  std::string backup_directory;
  std::string topology_path;
  std::string added_tunnels_path;
  std::optional<char> decimal_mark;
  std::optional<double> growth_percent;
  std::vector<std::string> down_elements;

  [[nodiscard]] bool has_changes() const {
    return !topology_path.empty() || !added_tunnels_path.empty() || growth_percent || !down_elements.empty();
  }
  [[nodiscard]] bool is_live_network() const { return backup_directory.empty() && !has_changes(); }
};

struct PlanningInput : PlannedNetwork {
  RouterErrors unanswered;  // Also those whose tunnels the backup lacks.
};

void add_planning_options(CLI::App& command, PlanningOptions& options);
PlanningInput read_planning_input(Application& application, const PlanningOptions& options);

// Returns the tunnels that have no path even without a failure, and those that may have none.
Json describe_placement(const PlanningInput& input,
                        const std::function<bool(const TunnelView&)>& is_selected);
void print_placement(const Json& document);

// Returns the elements with these names as one failure. A name without a prefix may be a router only with
// `has_routers`. The result is nullopt if a name is unknown, but may belong to one of the `unanswered`
// routers.
std::optional<Failure> resolve_elements(const FailureCatalog& catalog, std::span<const std::string> names,
                                        bool has_routers, const RouterErrors& unanswered);

}  // namespace pomona
