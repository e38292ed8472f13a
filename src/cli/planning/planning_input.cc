#include "cli/planning/planning_input.h"

#include <fmt/format.h>

#include "cli/common/decimal_mark_option.h"
#include "cli/network/live_network.h"
#include "cli/network/prediction_output.h"
#include "cli/planning/planned_table.h"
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
  PlannedChanges changes;
  if (topology) {
    changes.reoptimizes = replace_links(state, *topology);
  }
  std::optional<Failure> work =
      resolve_elements(FailureCatalog(state), options.down_elements, /*has_routers=*/true, unanswered);
  if (!work) {
    throw CliError(ExitStatus::kFailed, "--assume-down names an element that was not read");
  }
  changes.down_links = std::move(work->links);
  PlannedNetwork network = place_tunnels(std::move(state), changes);
  if (options.growth_percent) {
    require_value(apply_planned_table(network, make_growth_table(network.state, *options.growth_percent),
                                      !unanswered.empty()));
  }
  if (const std::string& path = options.added_tunnels_path; !path.empty()) {
    const std::vector<std::string> row_warnings = require_value(
        apply_planned_table(network, table, !unanswered.empty()).map_error([&](const std::string& error) {
          return fmt::format("{}: {}", path, error);
        }));
    for (const std::vector<std::string>& warnings : {list_table_warnings(table), row_warnings}) {
      std::ranges::for_each(warnings, std::bind_front(print_input_warning, path));
    }
  }
  return {std::move(network), std::move(unanswered)};
}

Json describe_placement(const PlanningInput& input,
                        const std::function<bool(const TunnelView&)>& is_selected) {
  std::map<TunnelName, const TunnelView*> tunnels;
  std::map<TunnelName, Mbps> kept_mbps;
  for (const TunnelView& tunnel : input.state.tunnels) {
    tunnels[{tunnel.head_end, tunnel.name}] = &tunnel;
  }
  for (const auto& [name, request] : input.refused_tunnels) {
    if (const TunnelView* saved = std::exchange(tunnels[name], &request);
        saved != nullptr && !saved->path.empty()) {
      kept_mbps[name] = saved->spec.bandwidth_mbps;
    }
  }
  std::erase_if(tunnels, [&](const auto& entry) { return !is_selected(*entry.second); });
  std::vector<std::pair<TunnelName, const TunnelView*>> sorted(tunnels.begin(), tunnels.end());
  std::ranges::stable_sort(sorted, {}, [](const auto& entry) {
    return std::pair(entry.second->spec.priority, -entry.second->spec.bandwidth_mbps);
  });
  Json unplaced = Json::array();
  Json at_risk = Json::array();
  for (const auto& [name, tunnel] : sorted) {
    if (tunnel->path.empty()) {
      unplaced.push_back(summarize_tunnel(*tunnel));
      if (kept_mbps.contains(name)) {
        unplaced.back()["kept_mbps"] = kept_mbps.at(name);
      }
    } else if (input.uncertain_tunnels.contains(name)) {
      at_risk.push_back(summarize_tunnel(*tunnel));
    }
  }
  return {{"tunnel_count", tunnels.size()},
          {"unplaced", std::move(unplaced)},
          {"at_risk", std::move(at_risk)},
          {"exact", input.is_exact && input.unanswered.empty()}};
}

void print_placement(const Json& document) {
  print_line(fmt::format("{} of {} tunnels have no path even without a failure", document["unplaced"].size(),
                         document["tunnel_count"].get<std::size_t>()));
  print_tunnel_summaries(document["unplaced"], "UNPLACED TUNNEL",
                         {{"KEEPS", "/kept_mbps", /*is_optional=*/true}});
  print_tunnel_summaries(document["at_risk"], "TUNNEL AT RISK");
  if (!document["exact"].get<bool>() && document["unanswered"].empty()) {
    print_line(
        "Not exact: tunnels will race for bandwidth in the assumed change, so timing decides the outcome.");
  }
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
