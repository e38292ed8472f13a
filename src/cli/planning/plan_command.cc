#include <fmt/format.h>

#include "cli/network/prediction_output.h"
#include "cli/planning/plan_reports.h"
#include "cli/planning/planning_commands.h"

namespace pomona {
namespace {

struct WhatIfOptions {
  std::vector<std::string> targets;
  std::vector<std::string> failed_routers;
  FailureKinds kinds;
  bool is_by_link = false;
  PlanningOptions network;
  ReportOptions report;

  [[nodiscard]] bool has_one_failure() const { return !targets.empty() || !failed_routers.empty(); }
  [[nodiscard]] bool has_kinds() const { return kinds.has_srlgs || kinds.has_routers || kinds.has_links; }
};

std::vector<Failure> select_failures(const PlanningInput& input, const WhatIfOptions& options) {
  const FailureCatalog catalog(input.state);
  if (!options.has_one_failure()) {
    return catalog.list_single_failures(options.is_by_link && !options.has_kinds() ? kAllFailureKinds
                                                                                   : options.kinds);
  }
  std::vector<std::string> names = options.targets;
  for (const std::string& router : options.failed_routers) {
    names.push_back("router/" + router);
  }
  const std::optional<Failure> failure =
      resolve_elements(catalog, names, /*has_routers=*/false, input.unanswered);
  return failure ? std::vector{*failure} : std::vector<Failure>();
}

void print_plan(const WhatIfOptions& options, const Json& document) {
  if (!document["unplaced"].empty() || options.network.has_changes()) {
    print_placement(document);
    if (options.is_by_link || !document["cuts"].empty()) {
      print_line("");
    }
  }
  if (options.is_by_link) {
    print_link_demands(document, options.report);
  } else if (options.has_kinds()) {
    print_all_failures(document);
  } else {
    print_one_failure(document);
  }
}

ExitStatus run_plan(Application& application, const WhatIfOptions& options) {
  if (!options.has_one_failure() && !options.has_kinds() && !options.is_by_link &&
      !options.network.has_changes()) {
    throw CliError(
        ExitStatus::kUsage,
        "plan needs --cut, --fail-router, --all-srlgs, --all-links, --all-routers, --by-link, or a "
        "change of the network");
  }
  const PlanningInput input = read_planning_input(application, options.network);
  const Json placement = describe_placement(input, std::bind_front(&ReportOptions::selects, &options.report));
  if (!options.report.customer.empty() && input.unanswered.empty() && placement["tunnel_count"] == 0) {
    throw CliError(ExitStatus::kUsage,
                   fmt::format("no tunnel has the customer \"{:.80}\"", options.report.customer));
  }
  const std::vector<Failure> failures = select_failures(input, options);
  Json document = options.is_by_link ? describe_link_demands(input, failures, options.report)
                                     : describe_failures(input, failures, options.report);
  document.update(placement);
  return print_answers(application, std::move(document), input.unanswered,
                       [&](const Json& answer) { print_plan(options, answer); });
}

}  // namespace

void add_plan_command(Application& application) {
  const auto options = std::make_shared<WhatIfOptions>();
  CLI::App& command =
      application.add_command(application.get_root(), "plan",
                              "Predict which tunnels failures would leave down, and which links to upgrade",
                              [&application, options] { return run_plan(application, *options); });
  CLI::Option* cut = command.add_option("--cut", options->targets, "SRLGs or links that are cut together")
                         ->type_name("SRLG")
                         ->delimiter(',');
  CLI::Option* router =
      command
          .add_option("--fail-router", options->failed_routers, "Routers that fail together, and with --cut")
          ->type_name("ROUTER")
          ->delimiter(',');
  for (CLI::Option* flag :
       {command.add_flag("--all-srlgs", options->kinds.has_srlgs,
                         "Cut each SRLG, and each link without one, by itself; the worst come first"),
        command.add_flag("--all-links", options->kinds.has_links, "Cut each link by itself"),
        command.add_flag("--all-routers", options->kinds.has_routers, "Fail each router by itself")}) {
    flag->excludes(cut)->excludes(router);
  }
  command.add_flag("--by-link", options->is_by_link,
                   "Rank the links by the capacity that they lack in their worst failure");
  add_planning_options(command, options->network);
  command.add_option("--customer", options->report.customer,
                     "Count and list only the tunnels of this customer");
  command
      .add_option("--fullest", options->report.fullest_count,
                  "How many of the fullest link directions to list")
      ->check(CLI::Range(1, 1'000'000).description(""))
      ->capture_default_str();
}

}  // namespace pomona
