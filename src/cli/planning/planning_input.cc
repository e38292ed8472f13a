#include "cli/planning/planning_input.h"

#include <fmt/format.h>

#include "cli/common/decimal_mark_option.h"
#include "cli/network/live_network.h"
#include "cli/tunnel/change_plan.h"
#include "cli/tunnel/table_input.h"

namespace pomona {
namespace {

constexpr double kMinGrowthPercent = -99;
constexpr double kMaxGrowthPercent = 10'000;

void print_input_warning(const std::string& path, const std::string& warning) {
  print_error_line(escape_for_terminal(fmt::format("pomona: warning: {}: {}", path, warning)));
}

ReportedNetwork read_backup_network(const PlanningOptions& options, RouterErrors& unanswered) {
  const std::string& directory = options.backup_directory;
  BackupRequests backup = require_value(read_backup_requests(directory));
  if (backup.topology.routers.empty() && options.topology_path.empty()) {
    throw CliError(ExitStatus::kUsage,
                   fmt::format("{} has no valid topology.json; pass --topology FILE", directory));
  }
  if (!backup.is_verified) {
    print_input_warning(directory, "a backup of release 0.1.0 has no paths, so the plan chooses them");
  }
  for (const auto& [router, error] : backup.missing_routers) {
    unanswered.emplace(router, CommandError{ErrorCode::kUnavailable, "the backup lacks its tunnels"});
  }
  ReportedNetwork state{.drains = std::move(backup.drains)};
  replace_links(state, backup.topology);
  for (TunnelRow& row : backup.tunnels.rows) {
    auto& [name, head_end, spec] = row.request;
    std::vector<std::string> path = std::move(backup.paths[{head_end, name}]);
    std::vector<std::string> standby_path = std::move(backup.standby_paths[{head_end, name}]);
    state.tunnels.push_back({.name = std::move(name),
                             .head_end = std::move(head_end),
                             .spec = std::move(spec),
                             .path = std::move(path),
                             .standby_path = std::move(standby_path)});
  }
  return state;
}

// The rows are checked and completed as in `apply`.
std::vector<TunnelRequest> resolve_added_tunnels(const std::string& path, const TunnelRequestTable& table,
                                                 const ReportedNetwork& state, bool has_unread_routers) {
  NetworkState network{.links = state.links, .has_unread_links = has_unread_routers};
  for (const auto& [router, links] : state.links) {
    network.names.routers.insert(router);
    for (const LinkView& link : links) {
      network.names.routers.insert(link.neighbor);
      network.names.add_link_groups(link);
    }
  }
  for (const TunnelView& tunnel : state.tunnels) {
    network.tunnels.emplace(TunnelName{tunnel.head_end, tunnel.name}, tunnel);
  }
  ChangePlan plan = require_value(plan_changes(table, network, {}).map_error([&](const std::string& error) {
    return fmt::format("{}: {}", path, error);
  }));
  for (const std::vector<std::string>& warnings : {list_table_warnings(table), plan.warnings}) {
    std::ranges::for_each(warnings, std::bind_front(print_input_warning, path));
  }
  std::vector<TunnelRequest> requests;
  requests.reserve(plan.rows.size());
  for (TunnelRow& row : plan.rows) {
    requests.push_back(std::move(row.request));
  }
  return requests;
}

}  // namespace

void add_planning_options(CLI::App& command, PlanningOptions& options) {
  command.add_option("--backup", options.backup_directory, "Use this backup in place of the live network")
      ->type_name("DIR");
  command.add_option("--topology", options.topology_path, "Use the routers and links of this topology file")
      ->type_name("FILE");
  command
      .add_option("--assume-down", options.down_elements,
                  "Links, SRLGs or routers that are out of service, as in planned work")
      ->type_name("NAME")
      ->delimiter(',')
      ->allow_extra_args(false);
  command.add_option("--growth", options.growth_percent, "Raise every tunnel's bandwidth by this percentage")
      ->type_name("PERCENT")
      ->transform(
          [](const std::string& text) { return text.substr(0, text.size() - (text.ends_with('%') ? 1 : 0)); })
      ->check(CLI::Validator(
          [](const std::string& text) {
            double percent = 0;
            return CLI::detail::lexical_cast(text, percent) && percent >= kMinGrowthPercent &&
                           percent <= kMaxGrowthPercent
                       ? std::string()
                       : fmt::format("\"{:.80}\" is not a number from {} to {}", text, kMinGrowthPercent,
                                     kMaxGrowthPercent);
          },
          ""));
  command.add_option("--add", options.added_tunnels_path, "Add the tunnels of this table, as apply would")
      ->type_name("FILE");
  add_decimal_mark_option(command, options.decimal_mark);
}

PlanningInput read_planning_input(Application& application, const PlanningOptions& options) {
  const std::optional<Topology> topology =
      options.topology_path.empty() ? std::nullopt
                                    : std::optional(require_value(read_topology(options.topology_path)));
  const TunnelRequestTable table = options.added_tunnels_path.empty()
                                       ? TunnelRequestTable()
                                       : read_input_table(options.added_tunnels_path, options.decimal_mark);
  RouterErrors unanswered;
  ReportedNetwork state = options.backup_directory.empty() ? read_live_network(application, unanswered)
                                                           : read_backup_network(options, unanswered);
  if (options.is_live_network()) {
    return {{std::move(state)}, std::move(unanswered)};
  }
  PlannedChanges changes{.growth_percent = options.growth_percent.value_or(0)};
  if (topology) {
    changes.reoptimizes = replace_links(state, *topology);
  }
  std::optional<Failure> work =
      resolve_elements(FailureCatalog(state), options.down_elements, /*has_routers=*/true, unanswered);
  if (!work) {
    throw CliError(ExitStatus::kFailed, "--assume-down names an element that was not read");
  }
  changes.down_links = std::move(work->links);
  if (!options.added_tunnels_path.empty()) {
    changes.added_tunnels =
        resolve_added_tunnels(options.added_tunnels_path, table, state, !unanswered.empty());
  }
  return {place_tunnels(std::move(state), changes), std::move(unanswered)};
}

std::optional<Failure> resolve_elements(const FailureCatalog& catalog, std::span<const std::string> names,
                                        bool has_routers, const RouterErrors& unanswered) {
  Failure failure{.name = fmt::to_string(fmt::join(names, ","))};
  for (const std::string& name : names) {
    std::optional<Failure> element = require_value(catalog.find_element(name, has_routers));
    if (!element) {
      const std::string description =
          name.starts_with("router/")
              ? fmt::format("router \"{:.80}\"", name.substr(name.find('/') + 1))
              : fmt::format("{}SRLG or link \"{:.80}\"", has_routers ? "router, " : "", name);
      if (unanswered.empty()) {
        throw CliError(ExitStatus::kUsage, "the network has no " + description);
      }
      print_error_line("pomona: no router that answered has the " + description);
      return std::nullopt;
    }
    failure.links.merge(element->links);
    failure.routers.merge(element->routers);
  }
  return failure;
}

}  // namespace pomona
