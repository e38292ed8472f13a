#include "cli/network/network_commands.h"

#include <fmt/core.h>

#include "cli/network/drain_prediction.h"
#include "cli/network/drain_wait.h"

namespace pomona {
namespace {

using Clock = std::chrono::steady_clock;

struct DrainOptions {
  SetDrain command;
  bool waits = false;
  bool is_dry_run = false;
  std::uint32_t timeout_s = 60;
};

Json describe_scope(const DrainOptions& options, const DrainScope& scope) {
  Json document = encode_json(options.command.drain);
  document.update({{"dry_run", options.is_dry_run}, {"routers", scope.routers}, {"links", scope.links}});
  return document;
}

void print_scope(const Json& document, std::string_view verb) {
  print_line(
      fmt::format("{} {} {}", verb, format_field("", document["kind"]), format_field("", document["name"])));
  print_fields(document,
               {{"Routers", "/routers"}, {"Links", "/links"}, {"Tunnels before", "/initial_tunnel_count"}});
}

Json encode_tunnels(const TunnelBandwidths& tunnels, const TunnelReasons& reasons) {
  Json rows = Json::array();
  for (const auto& [tunnel, bandwidth_mbps] : tunnels) {
    Json& row = rows.emplace_back(encode_json(tunnel));
    row["bandwidth_mbps"] = bandwidth_mbps;
    if (const auto reason = reasons.find(tunnel); reason != reasons.end()) {
      row["reason"] = encode_json(reason->second);
    }
  }
  return rows;
}

TunnelReasons explain_remaining_tunnels(Application& application, const DrainScope& scope,
                                        const TunnelBandwidths& tunnels, RouterErrors& unanswered) {
  TunnelReasons reasons = find_blocked_tunnels(application, scope.links, tunnels, unanswered);
  for (const auto& [tunnel, bandwidth_mbps] : tunnels) {
    reasons.try_emplace(tunnel,
                        Reason{ReasonCode::kSetupTimeout,
                               "another path has room, but the move had not finished when the wait ended"});
  }
  return reasons;
}

ExitStatus preview_drain(Application& application, const DrainOptions& options) {
  RouterErrors unanswered;
  const DrainScope scope = find_scope(application, options.command, unanswered);
  const TunnelBandwidths tunnels = find_tunnels(application, options.command.drain, scope, unanswered);
  const TunnelReasons reasons = find_blocked_tunnels(application, scope.links, tunnels, unanswered);
  Json document = describe_scope(options, scope);
  document["initial_tunnel_count"] = tunnels.size();
  for (Json& row : document["tunnels"] = encode_tunnels(tunnels, reasons)) {
    row["can_leave"] = !row.contains("reason");
  }
  // The tunnels that need attention go last, beside the total, since a conduit carries thousands.
  std::ranges::stable_partition(document["tunnels"].get_ref<Json::array_t&>(),
                                [](const Json& row) { return row["can_leave"].get<bool>(); });
  const ExitStatus status = print_answers(application, document, unanswered, [&](const Json& /*document*/) {
    print_scope(document, "Dry run for");
    print_line("");
    print_table(document["tunnels"], {{"HEAD-END", "/head_end"},
                                      {"NAME", "/name"},
                                      {"BANDWIDTH", "/bandwidth_mbps"},
                                      {"CAN LEAVE", "/can_leave"},
                                      {"REASON", "/reason/message"}});
    print_line(fmt::format("\n{} of {} tunnels could not leave", reasons.size(), tunnels.size()));
  });
  return reasons.empty() ? status : ExitStatus::kFailed;
}

ExitStatus drain_element(Application& application, const DrainOptions& options) {
  if (options.is_dry_run) {
    return preview_drain(application, options);
  }
  const Clock::time_point deadline = Clock::now() + std::chrono::seconds(options.timeout_s);
  const Drain& drain = options.command.drain;
  RouterErrors unanswered;
  const DrainScope scope = find_scope(application, options.command, unanswered);
  TunnelBandwidths tunnels = find_tunnels(application, drain, scope, unanswered);
  Json document = describe_scope(options, scope);
  document["initial_tunnel_count"] = tunnels.size();
  const bool is_saved =
      !query_routers(application, scope.routers, make_command_call(options.command), unanswered).empty();
  if (is_saved && options.waits) {
    tunnels = wait_until_drained(application, drain, scope, deadline, unanswered);
  }
  const bool has_failed_wait = is_saved && options.waits && !tunnels.empty();
  document["tunnels"] = encode_tunnels(
      tunnels,
      has_failed_wait ? explain_remaining_tunnels(application, scope, tunnels, unanswered) : TunnelReasons());
  const ExitStatus status = print_answers(application, document, unanswered, [&](const Json& /*document*/) {
    const std::string_view progress = tunnels.empty() && unanswered.empty() ? "Drained" : "Draining";
    print_scope(document, is_saved ? progress : "Did not drain");
    if (has_failed_wait) {
      print_line("\nThese tunnels could not leave:");
      print_table(document["tunnels"], {{"HEAD-END", "/head_end"},
                                        {"NAME", "/name"},
                                        {"BANDWIDTH", "/bandwidth_mbps"},
                                        {"REASON", "/reason/message"}});
    }
  });
  return has_failed_wait ? ExitStatus::kFailed : status;
}

ExitStatus undrain_element(Application& application, const DrainOptions& options) {
  const Clock::time_point deadline = Clock::now() + std::chrono::seconds(options.timeout_s);
  RouterErrors unanswered;
  const DrainScope scope = find_scope(application, options.command, unanswered);
  RouterErrors ignored;  // A router outside the scope that does not answer moves no tunnel.
  auto statuses =
      query_routers(application, options.waits ? select_routers(application) : std::vector<std::string>{},
                    make_status_call(), ignored);
  const bool is_saved =
      !options.is_dry_run &&
      !query_routers(application, scope.routers, make_command_call(options.command), unanswered).empty();
  if (is_saved && !wait_until_reoptimized(application, std::move(statuses), deadline)) {
    throw CliError(
        {ErrorCode::kTimeout,
         fmt::format("the drain is cleared, but tunnels still move after {} s", options.timeout_s)});
  }
  return print_answers(application, describe_scope(options, scope), unanswered, [&](const Json& document) {
    print_scope(document, is_saved ? "Undrained" : "Did not undrain");
  });
}

ExitStatus list_drains(Application& application) {
  RouterErrors unanswered;
  std::map<Drain, std::vector<std::string>> routers_by_drain;
  for (const auto& [router, drains] :
       query_routers(application, select_routers(application), make_drains_call(), unanswered)) {
    for (const Drain& drain : drains) {
      routers_by_drain[drain].push_back(router);
    }
  }
  Json rows = Json::array();
  for (const auto& [drain, routers] : routers_by_drain) {
    rows.emplace_back(encode_json(drain))["routers"] = routers;
  }
  return print_answers(application, {{"drains", std::move(rows)}}, unanswered, [](const Json& document) {
    print_table(document["drains"], {{"KIND", "/kind"}, {"NAME", "/name"}, {"SAVED AT", "/routers"}});
  });
}

void add_element_commands(Application& application, CLI::App& group, bool is_drained) {
  for (const auto& [kind, noun] : {std::pair(DrainKind::kLink, "one link"),
                                   std::pair(DrainKind::kRouter, "one router, for transit tunnels"),
                                   std::pair(DrainKind::kSrlg, "every link of one SRLG")}) {
    const auto options =
        std::make_shared<DrainOptions>(DrainOptions{.command = {{.kind = kind}, is_drained}});
    CLI::App& command = application.add_command(
        group, std::string(get_enum_name(kind)), fmt::format("{} {}", is_drained ? "Drain" : "Undrain", noun),
        [&application, options] {
          return (options->command.is_drained ? drain_element : undrain_element)(application, *options);
        });
    command.add_option("NAME", options->command.drain.name, "Its name in the topology")
        ->required()
        ->check([](const std::string& name) {
          return is_valid_name(name) ? "" : fmt::format("\"{}\" does not match {}", name, kNamePattern);
        });
    CLI::Option* wait = command.add_flag("--wait", options->waits, "Return once the tunnels have moved");
    command.add_option("--timeout", options->timeout_s, "The longest wait in seconds")
        ->needs(wait)
        ->capture_default_str();
    command.add_flag("--dry-run", options->is_dry_run, "Show what is affected, and change nothing")
        ->excludes(wait);
  }
}

}  // namespace

void add_drain_commands(Application& application) {
  CLI::App& drain = application.add_group("drain", "Move tunnels away from a link, a router or an SRLG");
  add_element_commands(application, drain, /*is_drained=*/true);
  application.add_command(drain, "list", "List the saved drains",
                          [&application] { return list_drains(application); });
  add_element_commands(application, application.add_group("undrain", "Clear a drain"), /*is_drained=*/false);
}

}  // namespace pomona
