#include "cli/network/network_commands.h"

#include <fmt/core.h>
#include <unistd.h>

#include <csignal>

#include "cli/common/link_selection.h"
#include "cli/network/drain_outlook.h"
#include "cli/network/drain_wait.h"
#include "cli/network/live_network.h"

namespace pomona {
namespace {

using Clock = std::chrono::steady_clock;

// From benchmarks/prediction: see journal/predictions.md.
constexpr std::string_view kDrainRaceNote =
    "moves of one priority will race for the remaining bandwidth. In measured drains with a race, "
    "37% to 81% as many tunnels stayed as predicted, mostly other ones, with 54% to 100% of the predicted "
    "bandwidth.";

constexpr std::string_view kPendingTunnelNote = "a setup or teardown has not finished. Repeat the command.";

using DrainObstacles = std::map<TunnelName, DrainObstacle>;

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

Json encode_tunnels(const TunnelBandwidths& tunnels, const DrainObstacles& obstacles = {}) {
  Json rows = Json::array();
  for (const auto& [tunnel, bandwidth_mbps] : tunnels) {
    Json& row = rows.emplace_back(encode_json(tunnel));
    row["bandwidth_mbps"] = bandwidth_mbps;
    if (const auto obstacle = obstacles.find(tunnel); obstacle != obstacles.end()) {
      row["reason"] = encode_json(obstacle->second.reason);
      row["blocking_tunnels"] = encode_json(obstacle->second.blocking_tunnels);
    }
  }
  return rows;
}

DrainObstacles explain_remaining_tunnels(Application& application, const Drain& drain,
                                         const DrainScope& scope, const TunnelBandwidths& tunnels,
                                         RouterErrors& unanswered) {
  DrainObstacles obstacles =
      predict_live_drain(application, drain, scope, tunnels, unanswered).prediction.staying_tunnels;
  for (const auto& [tunnel, bandwidth_mbps] : tunnels) {
    obstacles.try_emplace(
        tunnel, DrainObstacle{{ReasonCode::kSetupTimeout,
                               "another path has room, but the move had not finished when the wait ended"}});
  }
  return obstacles;
}

void report_drain_interruption(int signal_number) {
  constexpr std::string_view kMessage =
      "pomona: interrupted. A drain is in force while any router has saved it, which `pomona drain list` "
      "shows. "
      "Repeat the command to complete it.\n";
  std::ignore = write(STDERR_FILENO, kMessage.data(), kMessage.size());
  std::signal(signal_number, SIG_DFL);
  std::raise(signal_number);
}

// Returns whether any router has saved the change.
bool submit_drain(Application& application, const SetDrain& command, const DrainScope& scope,
                  RouterErrors& unanswered) {
  std::signal(SIGINT, report_drain_interruption);
  std::signal(SIGTERM, report_drain_interruption);
  return !query_routers(application, scope.routers, make_command_call(command), unanswered).empty();
}

// For a change that no router has confirmed.
bool may_take_effect(const DrainScope& scope, const RouterErrors& unanswered) {
  return std::ranges::any_of(scope.routers, [&](const std::string& router) {
    return unanswered.contains(router) && is_outcome_unknown(unanswered.at(router).code);
  });
}

void print_preview(const Json& document, std::string_view inexact_note) {
  print_scope(document, "Dry run for");
  print_table_unless_empty(document["tunnels"], {{"HEAD-END", "/head_end"},
                                                 {"NAME", "/name"},
                                                 {"CUSTOMER", "/customer", /*is_optional=*/true},
                                                 {"BANDWIDTH", "/bandwidth_mbps"},
                                                 {"CAN LEAVE", "/can_leave"},
                                                 {"REASON", "/reason/message"}});
  const Json& terminating = document["terminating_tunnels"];
  print_table_unless_empty(terminating, {{"HEAD-END", "/head_end"},
                                         {"STARTS OR ENDS THERE", "/name"},
                                         {"CUSTOMER", "/customer", /*is_optional=*/true},
                                         {"BANDWIDTH", "/bandwidth_mbps"}});
  print_line(fmt::format(
      "\n{} of {} tunnels could not leave",
      std::ranges::count_if(document["tunnels"], [](const Json& row) { return row.contains("reason"); }),
      document["tunnels"].size()));
  if (!terminating.empty()) {
    print_line(
        fmt::format("{} more start or end at the router, and are down while it is", terminating.size()));
  }
  print_table_unless_empty(
      document["may_be_preempted"],
      {{"HEAD-END", "/head_end"}, {"MAY BE PREEMPTED BY A TUNNEL THAT IS DOWN NOW", "/name"}});
  if (!document["exact"].get<bool>()) {
    print_line(
        fmt::format("Not exact: {}", document["unanswered"].empty() ? inexact_note : kIncompleteNetworkNote));
  }
  if (document.contains("staying_range")) {
    print_line(fmt::format("So {} to {} tunnels may stay.",
                           document["staying_range"]["min"].get<std::size_t>(),
                           document["staying_range"]["max"].get<std::size_t>()));
  }
}

ExitStatus preview_drain(Application& application, const DrainOptions& options) {
  const Drain& drain = options.command.drain;
  RouterErrors unanswered;
  const DrainScope scope = find_drain_scope(application, drain, unanswered);
  const TunnelBandwidths tunnels = find_tunnels(application, drain, scope, unanswered);
  const DrainOutlook outlook = predict_live_drain(application, drain, scope, tunnels, unanswered);
  Json document = describe_scope(options, scope);
  document.update(
      {{"initial_tunnel_count", tunnels.size()},
       {"exact", !outlook.prediction.has_race && !outlook.has_pending_tunnels && unanswered.empty()},
       {"terminating_tunnels", encode_tunnels(outlook.terminating_tunnels)}});
  Json& victims = document["may_be_preempted"] = Json::array();
  for (const TunnelName& victim : outlook.prediction.victims) {
    victims.push_back({{"head_end", victim.head_end}, {"name", victim.name}});
  }
  if (outlook.prediction.has_race) {
    const auto certain_count =
        std::ranges::count_if(outlook.prediction.staying_tunnels, [](const auto& entry) {
          const ReasonCode code = entry.second.reason.code;
          return code != ReasonCode::kInsufficientBandwidth && code != ReasonCode::kDiversity &&
                 code != ReasonCode::kSetupTimeout;
        });
    document["staying_range"] = {{"min", certain_count}, {"max", tunnels.size()}};
  }
  for (Json& row : document["tunnels"] = encode_tunnels(tunnels, outlook.prediction.staying_tunnels)) {
    row["can_leave"] = !row.contains("reason");
  }
  for (const char* list : {"tunnels", "terminating_tunnels"}) {
    for (Json& row : document[list]) {
      if (const auto customer = outlook.customers.find({row["head_end"], row["name"]});
          customer != outlook.customers.end()) {
        row["customer"] = customer->second;
      }
    }
  }
  // The tunnels that need attention go last, beside the total, since a conduit carries thousands.
  std::ranges::stable_partition(document["tunnels"].get_ref<Json::array_t&>(),
                                [](const Json& row) { return row["can_leave"].get<bool>(); });
  const ExitStatus status = print_answers(application, document, unanswered, [&](const Json& answer) {
    print_preview(answer, outlook.has_pending_tunnels ? kPendingTunnelNote : kDrainRaceNote);
  });
  return outlook.prediction.staying_tunnels.empty() && outlook.prediction.victims.empty()
             ? status
             : ExitStatus::kFailed;
}

ExitStatus drain_element(Application& application, const DrainOptions& options) {
  if (options.is_dry_run) {
    return preview_drain(application, options);
  }
  const Clock::time_point deadline = Clock::now() + std::chrono::seconds(options.timeout_s);
  const Drain& drain = options.command.drain;
  RouterErrors unanswered;
  const DrainScope scope = find_drain_scope(application, drain, unanswered);
  TunnelBandwidths tunnels = find_tunnels(application, drain, scope, unanswered);
  Json document = describe_scope(options, scope);
  document["initial_tunnel_count"] = tunnels.size();
  const bool is_saved = submit_drain(application, options.command, scope, unanswered);
  if (is_saved && options.waits) {
    tunnels = wait_until_drained(application, drain, scope, deadline, unanswered);
  }
  const bool has_failed_wait = is_saved && options.waits && !tunnels.empty();
  document["tunnels"] = encode_tunnels(
      tunnels, has_failed_wait ? explain_remaining_tunnels(application, drain, scope, tunnels, unanswered)
                               : DrainObstacles());
  const ExitStatus status = print_answers(application, document, unanswered, [&](const Json& /*document*/) {
    const std::string_view progress = tunnels.empty() && unanswered.empty() ? "Drained" : "Draining";
    const std::string_view failure = may_take_effect(scope, unanswered)
                                         ? "The outcome is unknown, so repeat the drain of"
                                         : "Did not drain";
    print_scope(document, is_saved ? progress : failure);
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
  const Drain& drain = options.command.drain;
  SavedDrains saved = query_saved_drains(application);
  const std::set<std::string>& saved_at = saved.routers_by_drain[drain];
  RouterErrors unanswered;
  const DrainScope scope = find_undrain_scope(application, drain, saved_at, saved.unread_routers, unanswered);
  const bool has_unread_router = std::ranges::any_of(
      scope.routers, [&](const std::string& router) { return saved.unread_routers.contains(router); });
  if (options.is_dry_run && has_unread_router) {
    unanswered.merge(saved.unread_routers);
  }
  const bool is_cleared =
      !options.is_dry_run && submit_drain(application, options.command, scope, unanswered);
  if (is_cleared && options.waits &&
      !wait_until_reoptimized(application, scope, saved.statuses, deadline, unanswered)) {
    throw CliError(
        {ErrorCode::kTimeout,
         fmt::format("the drain is cleared, but tunnels still move after {} s", options.timeout_s)});
  }
  Json document = describe_scope(options, scope);
  document["was_drained"] = !saved_at.empty();
  document["cleared"] = is_cleared;
  Json& other_drains = document["other_drains"] = Json::array();
  for (const auto& [other, routers] : saved.routers_by_drain) {
    if (other != drain && std::ranges::find_first_of(routers, scope.routers) != routers.end()) {
      other_drains.push_back(encode_json(other));
    }
  }
  return print_answers(application, document, unanswered, [&](const Json& /*document*/) {
    if (saved_at.empty() && unanswered.empty() && !has_unread_router) {
      print_scope(document, "No drain is saved for");
    } else if (is_cleared) {
      print_scope(document, unanswered.empty() ? "Undrained" : "At the routers that answered, undrained");
    } else {
      print_scope(document, !options.is_dry_run && may_take_effect(scope, unanswered)
                                ? "The outcome is unknown, so repeat the undrain of"
                                : "Did not undrain");
    }
    print_table_unless_empty(other_drains, {{"STILL DRAINED AT THESE ROUTERS", "/kind"}, {"NAME", "/name"}});
  });
}

ExitStatus list_drains(Application& application) {
  RouterErrors unanswered;
  const LinksByRouter links = query_network_links(application, unanswered);
  SavedDrains saved = query_saved_drains(application);
  unanswered.merge(saved.unread_routers);
  std::set<std::string> routers;
  for (const auto& [drain, saved_at] : saved.routers_by_drain) {
    routers.insert(saved_at.begin(), saved_at.end());
  }
  std::map<Drain, DrainView> explained_drains;
  for (const auto& [router, views] :
       query_routers(application, {routers.begin(), routers.end()}, make_drain_views_call(), unanswered)) {
    for (const DrainView& view : views) {
      if (!view.reason.empty()) {
        DrainView& latest = explained_drains[view.drain];
        latest = view.time > latest.time ? view : latest;
      }
    }
  }
  Json rows = Json::array();
  for (const auto& [drain, saved_at] : saved.routers_by_drain) {
    const auto explained = explained_drains.find(drain);
    Json& row = rows.emplace_back(explained == explained_drains.end() ? encode_json(drain)
                                                                      : encode_json(explained->second));
    row["routers"] = saved_at;
    for (const std::string& router : select_links(links, drain).routers) {
      if (!saved_at.contains(router) && (drain.kind != DrainKind::kRouter || router == drain.name)) {
        row["missing_routers"].push_back(router);
      }
    }
  }
  return print_answers(application, {{"drains", std::move(rows)}}, unanswered, [](const Json& document) {
    print_table(document["drains"], {{"KIND", "/kind"},
                                     {"NAME", "/name"},
                                     {"SAVED AT", "/routers"},
                                     {"NOT SAVED AT", "/missing_routers"},
                                     {"SINCE", "/time_unix_us", /*is_optional=*/true},
                                     {"USER", "/user", /*is_optional=*/true},
                                     {"REASON", "/reason", /*is_optional=*/true}});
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
    command
        .add_option("--reason", options->command.reason, "Free text, which `drain list` and `changes` show")
        ->check([](const std::string& reason) {
          return reason.size() <= kMaxReasonBytes ? "" : fmt::format("it exceeds {} bytes", kMaxReasonBytes);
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
