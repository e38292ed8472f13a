#include "cli/tunnel/tunnel_commands.h"

#include <fmt/format.h>
#include <unistd.h>

#include <iostream>

#include "cli/common/decimal_mark_option.h"
#include "cli/network/live_network.h"
#include "cli/tunnel/backup_paths.h"
#include "cli/tunnel/change_report.h"
#include "cli/tunnel/change_submitter.h"
#include "cli/tunnel/drain_changes.h"
#include "cli/tunnel/dry_run.h"
#include "cli/tunnel/live_target.h"
#include "cli/tunnel/table_input.h"
#include "formats/backup/backup.h"
#include "formats/files/files.h"

namespace pomona {
namespace {

struct ApplyOptions {
  std::string path;
  std::string refused_path;
  std::optional<char> decimal_mark;
  bool is_dry_run = false;
  bool is_confirmed = false;
  ChangeOptions changes;
};

BackupRequests read_input(const ApplyOptions& options) {
  BackupRequests input =
      options.changes.is_backup
          ? require_value(read_backup_requests(options.path))
          : BackupRequests{.tunnels = read_input_table(options.path, options.decimal_mark)};
  if (options.changes.prunes && !input.missing_routers.empty()) {
    throw CliError(ExitStatus::kUsage,
                   fmt::format("--prune needs a complete backup; {} lacks the tunnels of {}", options.path,
                               input.missing_routers.begin()->first));
  }
  if (options.changes.returns_to_paths && input.paths.empty()) {
    throw CliError(ExitStatus::kUsage,
                   fmt::format("--return-to-paths needs a backup with paths; {} has none", options.path));
  }
  std::error_code ignored;
  const std::filesystem::path table_path = options.changes.is_backup
                                               ? options.path / std::filesystem::path("tunnels.csv")
                                               : std::filesystem::path(options.path);
  if (equivalent(table_path, options.refused_path, ignored)) {
    throw CliError(ExitStatus::kUsage,
                   fmt::format("--refused would replace the input, {}", table_path.string()));
  }
  return input;
}

NetworkState read_network_state(Application& application, const LinksByRouter& links,
                                RouterErrors& unanswered) {
  NetworkState network{.names = read_network_names(application, links),
                       .links = links,
                       .has_unread_links = !unanswered.empty()};
  network.unread_head_ends = network.names.routers;
  for (auto& [head_end, tunnels] :
       query_routers(application, list_answering_routers(links), make_tunnels_call(), unanswered)) {
    network.unread_head_ends.erase(head_end);
    for (TunnelView& tunnel : tunnels) {
      TunnelName name{head_end, tunnel.name};
      network.tunnels.emplace(std::move(name), std::move(tunnel));
    }
  }
  return network;
}

// Such a router may hold an uncommitted tunnel or change of a drain, which no read shows.
RouterErrors list_unready_routers(Application& application, const LinksByRouter& links) {
  RouterErrors errors;
  for (const auto& [router, status] :
       query_routers(application, list_answering_routers(links), make_status_call(), errors)) {
    if (!status.is_ready) {
      errors.emplace(router, CommandError{ErrorCode::kNotReady, status.not_ready_reason});
    }
  }
  return errors;
}

std::vector<std::string> list_input_warnings(const ApplyOptions& options, const BackupRequests& input) {
  std::vector<std::string> warnings;
  if (options.changes.is_backup && !input.is_verified) {
    warnings.emplace_back(
        "the backup is from release 0.1.0 and has no checksums, so missing rows are not detected");
  }
  std::ranges::move(list_table_warnings(input.tunnels), std::back_inserter(warnings));
  for (const auto& [router, error] : input.missing_routers) {
    warnings.push_back(fmt::format("the backup is partial, and lacks the tunnels of {}", router));
  }
  return warnings;
}

// Names everything that --prune removes, and at a terminal asks first.
void confirm_pruning(const ApplyOptions& options, const ChangePlan& plan, const DrainPlan& drains) {
  for (const TunnelName& tunnel : plan.deletions) {
    print_error_line(fmt::format("--prune deletes the tunnel {}/{}", tunnel.head_end, tunnel.name));
  }
  for (const auto& [drain, routers] : drains.removals) {
    print_error_line(
        fmt::format("--prune clears the drain of the {} {}", get_enum_name(drain.kind), drain.name));
  }
  if ((plan.deletions.empty() && drains.removals.empty()) || options.is_confirmed ||
      ::isatty(STDIN_FILENO) == 0) {
    return;
  }
  std::cerr << fmt::format("Delete {} tunnels and clear {} drains? [y/N] ", plan.deletions.size(),
                           drains.removals.size());
  std::string answer;
  std::getline(std::cin, answer);
  if (answer != "y" && answer != "Y" && answer != "yes") {
    throw CliError(ExitStatus::kFailed, "not confirmed, so nothing was changed");
  }
}

// The file has the columns of the input, since an absent column differs from an empty one.
void write_refused_rows(const std::string& path, const TunnelRequestTable& table,
                        const ChangeResults& results) {
  const std::vector<TunnelRow>& rows = table.rows;
  std::vector<TunnelRequest> requests;
  std::array<ExtraColumn, 2> columns{ExtraColumn{std::string(kRowColumn)},
                                     ExtraColumn{std::string(kRefusalColumn)}};
  for (const auto& [index, error] : results.row_errors) {
    requests.push_back(rows[index].request);
    columns[0].cells.push_back(std::to_string(rows[index].row_number));
    columns[1].cells.push_back(
        fmt::format("{}: {}", format_field("", encode_error(error)["code"]), error.message));
  }
  if (!path.empty()) {
    require_value(write_file(path, format_tunnel_columns(requests, table.columns, columns)),
                  ExitStatus::kFailed);
  }
}

// Whether the router's report that `link` is drained may be due to one of `drains`.
bool is_covered(const std::string& router, const LinkView& link, const DrainChanges& drains) {
  return drains.contains({DrainKind::kLink, link.name}) || drains.contains({DrainKind::kRouter, router}) ||
         std::ranges::any_of(
             link.srlgs, [&](const std::string& srlg) { return drains.contains({DrainKind::kSrlg, srlg}); });
}

ChangeResults execute_dry_run(Application& application, const ChangeJob& job,
                              const DrainChanges& cleared_drains, RouterErrors& unanswered) {
  ReportedNetwork reported{.links = job.network.links};
  for (const auto& [name, tunnel] : job.network.tunnels) {
    reported.tunnels.push_back(tunnel);
  }
  RequestModelOptions options{.has_cleared_drain = !cleared_drains.empty(),
                              .has_unread_tunnels = !job.network.unread_head_ends.empty()};
  for (const auto& [router, status] :
       query_routers(application, list_answering_routers(reported.links), make_status_call(), unanswered)) {
    std::ranges::copy_if(status.drains, std::inserter(reported.drains, reported.drains.end()),
                         [&](const Drain& drain) { return !cleared_drains.contains(drain); });
    if (status.max_tunnels) {
      options.max_tunnels.emplace(router, *status.max_tunnels);
    }
    for (LinkView& link : reported.links.at(router)) {
      link.is_drained = link.is_drained && !is_covered(router, link, cleared_drains);
    }
  }
  if (options.has_unread_tunnels) {
    add_live_database(application, reported);
  }
  return predict_changes(job, reported, std::move(options), unanswered);
}

// Returns whether a row or a deletion has failed, or a tunnel that was up in the backup is down, lacks its
// standby, or has failed to return to its paths.
bool report_failures(const ApplyOptions& options, const ChangePlan& plan, const ChangeResults& results) {
  const std::size_t lost_count = list_lost_rows(plan, options.changes, results).size();
  if (lost_count > 0) {
    print_error_line(fmt::format("pomona: {} of the tunnels that were up in the backup {} down", lost_count,
                                 options.is_dry_run ? "may stay" : "stayed"));
  }
  if (lost_count > 0 && !options.changes.returns_to_paths) {
    print_error_line(
        "pomona: if working tunnels must swap paths to make room, --return-to-paths allows that");
  }
  if (!results.standby_reasons.empty()) {
    print_error_line(fmt::format("pomona: {} of the tunnels that had a standby path in the backup {} none",
                                 results.standby_reasons.size(), options.is_dry_run ? "may get" : "have"));
  }
  if (const std::vector<TunnelName>& names = results.off_path_tunnels; !names.empty()) {
    print_error_line(fmt::format("pomona: {} tunnels did not return to their paths, such as {}/{}",
                                 names.size(), names.front().head_end, names.front().name));
  }
  return lost_count > 0 || !results.standby_reasons.empty() || !results.off_path_tunnels.empty() ||
         !results.row_errors.empty() || !results.deletion_errors.empty();
}

ExitStatus run_apply(Application& application, ApplyOptions options) {
  std::error_code ignored;
  options.changes.is_backup = std::filesystem::is_directory(options.path, ignored);
  options.changes.is_backup_table = is_backup_table(options.path);
  BackupRequests input = read_input(options);
  options.changes.paths = std::move(input.paths);
  options.changes.standby_paths = std::move(input.standby_paths);
  RouterErrors unanswered;
  // A plain table concerns only its own head-ends, so the inventory may lack other routers.
  const bool covers_network = options.changes.prunes || options.changes.is_backup;
  const LinksByRouter links = covers_network ? query_network_links(application, unanswered)
                                             : query_routers(application, select_routers(application),
                                                             make_links_call(false), unanswered);
  RouterErrors unready_routers = covers_network ? list_unready_routers(application, links) : RouterErrors();
  const NetworkState network = read_network_state(application, links, unanswered);
  const ChangePlan plan = require_value(
      plan_changes(input.tunnels, network, options.changes).map_error([&](const std::string& error) {
        return fmt::format("{}: {}", options.path, error);
      }));
  for (const TunnelRow& row : input.tunnels.rows) {
    if (!links.contains(row.request.head_end)) {
      add_unlisted_router(unanswered, row.request.head_end);
    }
  }
  if (plan.rows.empty() && !plan.deletions.empty()) {
    throw CliError(ExitStatus::kUsage, fmt::format("{} has no tunnels, so --prune would delete all {}",
                                                   options.path, plan.deletions.size()));
  }
  const DrainPlan drains = options.changes.is_backup ? plan_drain_changes(application, input, links,
                                                                          options.changes.prunes, unanswered)
                                                     : DrainPlan();
  if (options.changes.is_backup && !input.is_verified &&
      (!plan.deletions.empty() || !drains.removals.empty())) {
    throw CliError(
        ExitStatus::kUsage,
        fmt::format(
            "--prune would delete {1} tunnels and clear {2} drains, but {0} is from release 0.1.0 and has no "
            "checksums, so it may be truncated. Apply it without --prune. If it is complete, then "
            "prune by its table: `pomona apply {0}/tunnels.csv --prune`",
            options.path, plan.deletions.size(), drains.removals.size()));
  }
  std::vector<std::string> warnings = list_input_warnings(options, input);
  warnings.insert(warnings.end(), plan.warnings.begin(), plan.warnings.end());
  warnings.insert(warnings.end(), drains.warnings.begin(), drains.warnings.end());
  for (const std::string& warning : warnings) {
    print_error_line(escape_for_terminal("pomona: warning: " + warning));
  }
  write_refused_rows(options.refused_path, input.tunnels,
                     {});  // Finds an unwritable path before anything changes.

  // Drains are saved last, since a tunnel that could not leave a drained link needs that link again.
  std::size_t cleared_drain_count = drains.removals.size();
  std::size_t saved_drain_count = drains.additions.size();
  ChangeJob job{plan, network, options.changes};
  ChangeResults results;
  if (options.is_dry_run) {
    results = execute_dry_run(application, job, drains.removals, unanswered);
  } else {
    confirm_pruning(options, plan, drains);
    cleared_drain_count =
        submit_drain_changes(application, drains.removals, /*is_drained=*/false, unanswered);
    LiveTarget target(application);
    results = submit_changes(target, job, unanswered);
    saved_drain_count = submit_drain_changes(application, drains.additions, /*is_drained=*/true, unanswered);
  }
  write_refused_rows(options.refused_path, input.tunnels, results);

  unanswered.merge(unready_routers);
  Json document = describe_changes(network, plan, results);
  document.update({{"dry_run", options.is_dry_run}, {"warnings", warnings}});
  if (options.is_dry_run) {
    document["exact"] = results.uncertain_rows.empty() && unanswered.empty();
    document["may_be_preempted"] = std::exchange(document["preempted"], Json::array());
  }
  if (options.changes.is_backup) {
    document.update({{"drains_saved", saved_drain_count}, {"drains_cleared", cleared_drain_count}});
  }
  if (options.changes.returns_to_paths) {
    document["off_path"] = encode_json(results.off_path_tunnels);
  }
  const ExitStatus status = print_answers(application, std::move(document), unanswered, print_changes);
  return report_failures(options, plan, results) ? ExitStatus::kFailed : status;
}

}  // namespace

void add_apply_commands(Application& application) {
  for (CLI::App* parent : {&add_tunnel_group(application), &application.get_root()}) {
    const auto options = std::make_shared<ApplyOptions>();
    CLI::App& command = application.add_command(
        *parent, "apply", "Add and change tunnels from a CSV file, or restore a backup",
        [&application, options] { return run_apply(application, *options); });
    command.add_option("FILE", options->path, "A table of tunnels, or a directory that export wrote")
        ->required();
    command.add_flag("--dry-run", options->is_dry_run, "Show what would change, and change nothing");
    command
        .add_flag(
            "--return-to-paths", options->changes.returns_to_paths,
            "Move every tunnel to its paths in the backup. Tunnels that must swap paths go down briefly")
        ->excludes("--dry-run");
    command.add_flag("--prune", options->changes.prunes, "First delete every tunnel that FILE lacks");
    command.add_flag("--yes", options->is_confirmed, "Do not ask before --prune deletes");
    command
        .add_option("--refused", options->refused_path, "Write the refused rows, with their reasons, as CSV")
        ->type_name("FILE");
    add_decimal_mark_option(command, options->decimal_mark);
  }
}

}  // namespace pomona
