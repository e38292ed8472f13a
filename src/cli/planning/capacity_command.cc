#include <fmt/format.h>

#include "cli/network/live_network.h"
#include "cli/network/prediction_output.h"
#include "cli/planning/planning_commands.h"
#include "cli/planning/planning_input.h"
#include "prediction/capacity_search.h"

namespace pomona {
namespace {

struct CapacityOptions {
  std::string head_end;
  std::string tail_end;
  unsigned priority = kLowestPriority;
  bool must_survive = false;
  PlanningOptions network;
};

void require_known_ends(const PlanningInput& input, const CapacityOptions& options) {
  const FailureCatalog catalog(input.state);
  for (const std::string& router : {options.head_end, options.tail_end}) {
    if (catalog.find_element("router/" + router, /*has_routers=*/true).value()) {
      continue;
    }
    if (const auto error = input.unanswered.find(router); error != input.unanswered.end()) {
      throw CliError(ExitStatus::kFailed, fmt::format("{} was not read: {}", router, error->second.message));
    }
    throw CliError(ExitStatus::kUsage, fmt::format("the network has no router \"{:.80}\"", router));
  }
}

std::vector<std::string> fetch_preview_path(Application& application, const std::string& head_end,
                                            const TunnelSpec& spec) {
  // The preview of a saved tunnel would count its reservation as free.
  const Reply reply = submit_command(application, head_end, PreviewTunnel{"pomona-capacity-preview", spec});
  return reply ? std::get<PathPreview>(*reply).path : std::vector<std::string>();
}

void print_capacity(const Json& document) {
  print_fields(document, {{"Capacity", "/bandwidth_mbps"},
                          {"Without --survive", "/unprotected_mbps"},
                          {"Path", "/path"},
                          {"Limiting failure", "/limiting_failure"},
                          {"Limiting links", "/limiting_links"}});
  print_tunnel_summaries(document["limiting_tunnels"], "MORE WOULD EXPOSE");
  if (!document["unplaced"].empty() || !document["at_risk"].empty()) {
    print_line("");
    print_placement(document);
  }
  if (!document["unanswered"].empty()) {
    print_line(fmt::format("\nNot reliable: {}", kIncompleteNetworkNote));
  } else if (!document["exact_paths"].get<bool>()) {
    print_line(fmt::format("\nNot exact: {}", kUncertainPathsNote));
  }
}

ExitStatus run_capacity(Application& application, const CapacityOptions& options) {
  if (options.head_end == options.tail_end) {
    throw CliError(ExitStatus::kUsage,
                   fmt::format("FROM and TO are both \"{:.80}\"; expected two routers", options.head_end));
  }
  PlanningInput input = read_planning_input(application, options.network);
  CapacityQuery query{
      .head_end = options.head_end,
      .spec = {.tail_end = options.tail_end, .priority = static_cast<Priority>(options.priority)},
      .must_survive = options.must_survive,
      .report_progress = make_progress_printer()};
  if (options.network.is_live_network() && !input.unanswered.empty()) {
    add_live_database(application, input.state);
  }
  if (options.network.is_live_network() && !input.unanswered.contains(options.head_end)) {
    query.preview_path = std::bind_front(fetch_preview_path, std::ref(application), options.head_end);
  }
  require_known_ends(input, options);
  const Capacity capacity = find_capacity(input.state, query);
  Json document{{"bandwidth_mbps", capacity.bandwidth_mbps},
                {"limiting_links", capacity.limiting_links},
                {"path", capacity.path},
                {"limiting_tunnels", Json::array()},
                {"exact_paths", input.has_exact_paths}};
  document.update(describe_placement(input, [](const TunnelView& /*tunnel*/) { return true; }));
  document["exact"] = input.has_exact_paths && input.unanswered.empty();
  if (options.must_survive) {
    document["unprotected_mbps"] = capacity.unprotected_mbps;
  }
  if (capacity.limiting_failure) {
    document["limiting_failure"] = *capacity.limiting_failure;
  }
  for (const TunnelView* tunnel : capacity.limiting_tunnels) {
    document["limiting_tunnels"].push_back(summarize_tunnel(*tunnel));
  }
  return print_answers(application, std::move(document), input.unanswered, print_capacity);
}

}  // namespace

void add_capacity_command(Application& application) {
  const auto options = std::make_shared<CapacityOptions>();
  CLI::App& command = application.add_command(
      application.get_root(), "capacity", "Show the most that one new tunnel can reserve without preempting",
      [&application, options] { return run_capacity(application, *options); });
  command.add_option("FROM", options->head_end, "The head-end")->required();
  command.add_option("TO", options->tail_end, "The tail-end")->required();
  command
      .add_option("--priority", options->priority, "0 (highest) to 7 (default); it matters after a failure")
      ->check(CLI::Range(0, int{kLowestPriority}).description(""))
      ->type_name("N");
  command.add_flag(
      "--survive", options->must_survive,
      "No single link, SRLG or router failure may leave it down, or a tunnel that survives today");
  add_planning_options(command, options->network);
}

}  // namespace pomona
