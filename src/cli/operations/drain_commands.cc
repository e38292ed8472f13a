#include <fmt/core.h>

#include <thread>

#include "cli/common/router_query.h"
#include "cli/operations/drain_prediction.h"
#include "cli/operations/link_selection.h"
#include "cli/operations/operations_commands.h"

namespace pomona {
namespace {

using Clock = std::chrono::steady_clock;

constexpr Duration kPollInterval = std::chrono::milliseconds(50);
// A move that failed on a stale view is retried once the bandwidth records arrive, which takes at most two
// pacing intervals. A tunnel that stays longer while no other leaves has nowhere to go.
constexpr Duration kMaxTimeWithoutProgress = std::chrono::seconds(3);

struct DrainOptions {
  SetDrain command;
  bool waits = false;
  bool is_dry_run = false;
  std::uint32_t timeout_s = 60;
};

// The links that a drain covers, and the routers that save it.
struct DrainScope {
  std::set<std::string> links;
  std::vector<std::string> routers;
};

using TunnelBandwidths = std::map<TunnelName, Mbps>;

DrainScope find_scope(Application& application, const SetDrain& command, RouterErrors& unanswered) {
  const Drain& drain = command.drain;
  const bool is_router = drain.kind == DrainKind::kRouter;
  const std::vector<std::string> routers = select_routers(application, is_router ? drain.name : "");
  RouterErrors errors;
  LinkSelection selection =
      select_links(query_routers(application, routers, make_links_call(false), errors), drain);
  if (is_router) {
    selection.routers = {drain.name};
  } else if (!command.is_drained) {  // A router keeps the drain of a link that has left its configuration.
    for (const auto& [router, status] : query_routers(application, routers, make_status_call(), errors)) {
      if (std::ranges::count(status.drains, drain) > 0) {
        selection.routers.insert(router);
      }
    }
  }
  if (selection.routers.empty() && errors.empty()) {
    throw describe_unknown_element(drain);
  }
  // A link between two routers that both did not answer is unknown.
  if (selection.routers.empty() || (drain.kind == DrainKind::kSrlg && errors.size() > 1)) {
    unanswered.merge(errors);
  }
  return {std::move(selection.links), {selection.routers.begin(), selection.routers.end()}};
}

// A drained router's own tunnels stay. Those that end at it have no reservation on its directions.
TunnelBandwidths find_tunnels(Application& application, const Drain& drain, const DrainScope& scope,
                              RouterErrors& unanswered) {
  TunnelBandwidths tunnels;
  for (const auto& [router, links] :
       query_routers(application, scope.routers, make_links_call(), unanswered)) {
    for (const LinkView& link : links) {
      for (const ReservationView& reservation : link.reservations) {
        const bool is_own = drain.kind == DrainKind::kRouter && reservation.tunnel.head_end == router;
        if (scope.links.contains(link.name) && !is_own) {
          tunnels.emplace(reservation.tunnel, reservation.bandwidth_mbps);
        }
      }
    }
  }
  return tunnels;
}

// Returns the tunnels that remain.
TunnelBandwidths wait_until_drained(Application& application, const Drain& drain, const DrainScope& scope,
                                    Clock::time_point deadline, RouterErrors& unanswered) {
  std::size_t smallest_count = SIZE_MAX;
  Clock::time_point last_progress;
  while (true) {
    TunnelBandwidths tunnels = find_tunnels(application, drain, scope, unanswered);
    if (tunnels.size() < smallest_count) {
      smallest_count = tunnels.size();
      last_progress = Clock::now();
    }
    if (tunnels.empty() || Clock::now() >= std::min(deadline, last_progress + kMaxTimeWithoutProgress)) {
      return tunnels;
    }
    std::this_thread::sleep_for(kPollInterval);
  }
}

// Returns whether each router that answers was seen with a changed topology and without a pending move. Under
// churn the routers are never idle together, so each needs to be idle only once.
bool wait_until_reoptimized(Application& application, std::map<std::string, StatusView> pending,
                            Clock::time_point deadline) {
  const Clock::time_point flooding_deadline = Clock::now() + kMaxTimeWithoutProgress;
  while (!pending.empty() && Clock::now() < deadline) {
    std::this_thread::sleep_for(kPollInterval);
    std::vector<std::string> routers;
    std::ranges::transform(pending, std::back_inserter(routers),
                           [](const auto& entry) { return entry.first; });
    RouterErrors errors;
    const auto statuses = query_routers(application, routers, make_status_call(), errors);
    std::erase_if(pending, [&](const auto& entry) {
      const auto status = statuses.find(entry.first);
      // The topology stays the same if another drain covers the same links, or if none was saved.
      return status == statuses.end() || (!status->second.has_pending_work &&
                                          (status->second.topology_digest != entry.second.topology_digest ||
                                           Clock::now() >= flooding_deadline));
    });
  }
  return pending.empty();
}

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

Json encode_tunnels(const TunnelBandwidths& tunnels) {
  Json rows = Json::array();
  for (const auto& [tunnel, bandwidth_mbps] : tunnels) {
    rows.emplace_back(encode_json(tunnel))["bandwidth_mbps"] = bandwidth_mbps;
  }
  return rows;
}

ExitStatus preview_drain(Application& application, const DrainOptions& options) {
  RouterErrors unanswered;
  const DrainScope scope = find_scope(application, options.command, unanswered);
  const TunnelBandwidths tunnels = find_tunnels(application, options.command.drain, scope, unanswered);
  const std::set<TunnelName> leaving = predict_leaving_tunnels(application, scope.links, tunnels, unanswered);
  Json document = describe_scope(options, scope);
  document["initial_tunnel_count"] = tunnels.size();
  for (Json& row : document["tunnels"] = encode_tunnels(tunnels)) {
    row["can_leave"] = leaving.contains({row["head_end"], row["name"]});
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
                                      {"CAN LEAVE", "/can_leave"}});
    print_line(
        fmt::format("\n{} of {} tunnels could not leave", tunnels.size() - leaving.size(), tunnels.size()));
  });
  return leaving.size() < tunnels.size() ? ExitStatus::kFailed : status;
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
  document["tunnels"] = encode_tunnels(tunnels);
  const bool has_failed_wait = options.waits && !tunnels.empty();
  const ExitStatus status = print_answers(application, document, unanswered, [&](const Json& /*document*/) {
    const std::string_view progress = tunnels.empty() && unanswered.empty() ? "Drained" : "Draining";
    print_scope(document, is_saved ? progress : "Did not drain");
    if (has_failed_wait) {
      print_line("\nThese tunnels could not leave:");
      print_table(document["tunnels"],
                  {{"HEAD-END", "/head_end"}, {"NAME", "/name"}, {"BANDWIDTH", "/bandwidth_mbps"}});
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
