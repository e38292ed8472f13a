#include "cli/network/network_commands.h"

#include <fmt/format.h>

#include <cmath>
#include <nlohmann/json.hpp>

#include "cli/network/live_network.h"
#include "prediction/cut_prediction.h"
#include "verify/checks/parallel.h"

namespace pomona {
namespace {

constexpr std::size_t kMaxPrintedTunnelCount = 20;
constexpr std::string_view kCutRaceNote =
    "repairs will race for the remaining bandwidth, so other tunnels than the listed ones may stay down.";

struct WhatIfOptions {
  std::vector<std::string> targets;
  bool covers_all_srlgs = false;
  std::size_t fullest_count = 10;
  std::string customer;
};

struct Cut {
  std::string name;
  std::set<std::string> links;
};

struct CutTargets {
  std::map<std::string, std::set<std::string>> links_by_srlg;
  std::map<std::string, bool> has_srlg_by_link;
};

CutTargets list_cut_targets(const ReportedNetwork& state) {
  CutTargets targets;
  for (const auto& [router, links] : state.links) {
    for (const LinkView& link : links) {
      targets.has_srlg_by_link[link.name] |= !link.srlgs.empty();
      for (const std::string& srlg : link.srlgs) {
        targets.links_by_srlg[srlg].insert(link.name);
      }
    }
  }
  return targets;
}

// Returns the links of NAME, link/NAME or srlg/NAME. The result is empty if the name is unknown.
std::set<std::string> resolve_cut_target(const CutTargets& targets, const std::string& target) {
  const bool is_link = target.starts_with("link/");
  const bool is_srlg = target.starts_with("srlg/");
  const std::string name = is_link || is_srlg ? target.substr(target.find('/') + 1) : target;
  const bool has_link = !is_srlg && targets.has_srlg_by_link.contains(name);
  if (is_link || !targets.links_by_srlg.contains(name)) {
    return has_link ? std::set{name} : std::set<std::string>();
  }
  if (has_link && targets.links_by_srlg.at(name) != std::set{name}) {
    throw CliError(ExitStatus::kUsage,
                   fmt::format("\"{0}\" is both a link and an SRLG; expected link/{0} or srlg/{0}", name));
  }
  return targets.links_by_srlg.at(name);
}

// Returns no cut if a name is unknown, but may belong to one of the `unanswered` routers.
std::vector<Cut> resolve_cut(const CutTargets& targets, const std::vector<std::string>& names,
                             const RouterErrors& unanswered) {
  Cut cut{.name = fmt::to_string(fmt::join(names, ","))};
  for (const std::string& name : names) {
    std::set<std::string> links = resolve_cut_target(targets, name);
    if (links.empty() && unanswered.empty()) {
      throw CliError(ExitStatus::kUsage, fmt::format("the network has no SRLG or link \"{:.80}\"", name));
    }
    if (links.empty()) {
      print_error_line(fmt::format("pomona: no router that answered has the SRLG or link \"{:.80}\"", name));
      return {};
    }
    cut.links.merge(links);
  }
  return {cut};
}

// A link without an SRLG is a risk of its own.
std::vector<Cut> list_single_cuts(const CutTargets& targets) {
  std::vector<Cut> cuts;
  cuts.reserve(targets.links_by_srlg.size());
  for (const auto& [srlg, links] : targets.links_by_srlg) {
    cuts.push_back({srlg, links});
  }
  for (const auto& [link, has_srlg] : targets.has_srlg_by_link) {
    if (!has_srlg) {
      cuts.push_back({targets.links_by_srlg.contains(link) ? "link/" + link : link, {link}});
    }
  }
  return cuts;
}

// Among equally full directions, those that gain the most come first.
Json list_fullest_links(const NetworkModel& before, const NetworkModel& after, std::size_t count) {
  const Graph& graph = after.get_graph();
  const auto compute_percent = [&](EdgeIndex edge) {
    return std::floor(1000 * static_cast<double>(after.get_reserved_mbps(edge)) /
                      graph.get_details(edge).reservable_mbps) /
           10;
  };
  std::vector<EdgeIndex> edges;
  for (EdgeIndex edge = 0; edge < graph.get_edges().size(); ++edge) {
    if (after.get_reserved_mbps(edge) > 0 && graph.get_details(edge).reservable_mbps > 0) {
      edges.push_back(edge);
    }
  }
  std::ranges::stable_sort(edges, std::greater(), [&](EdgeIndex edge) {
    return std::pair(compute_percent(edge), after.get_reserved_mbps(edge) - before.get_reserved_mbps(edge));
  });
  edges.resize(std::min(count, edges.size()));
  Json rows = Json::array();
  for (const EdgeIndex edge : edges) {
    rows.push_back({{"link", graph.get_link_name(edge)},
                    {"from", graph.get_router_name(graph.get_edge(edge).from)},
                    {"reserved_before_mbps", before.get_reserved_mbps(edge)},
                    {"reserved_mbps", after.get_reserved_mbps(edge)},
                    {"reservable_mbps", graph.get_details(edge).reservable_mbps},
                    {"reserved_percent", compute_percent(edge)}});
  }
  return rows;
}

Json describe_cut(const NetworkModel& model, const Cut& cut, const WhatIfOptions& options) {
  CutPrediction prediction = predict_cut(model, cut.links);
  const auto is_of_other_customer = [&](TunnelIndex index) {
    return !matches_customer(options.customer, model.get_tunnels()[index].view->spec.customer);
  };
  erase_if(prediction.affected, is_of_other_customer);
  erase_if(prediction.down, is_of_other_customer);
  erase_if(prediction.victims, is_of_other_customer);
  Mbps affected_mbps = 0;
  for (const TunnelIndex index : prediction.affected) {
    affected_mbps += model.get_tunnels()[index].view->spec.bandwidth_mbps;
  }
  Mbps down_mbps = 0;
  Json down_tunnels = Json::array();
  for (const TunnelIndex index : prediction.down) {
    const TunnelView& tunnel = *model.get_tunnels()[index].view;
    down_mbps += tunnel.spec.bandwidth_mbps;
    down_tunnels.push_back({{"head_end", tunnel.head_end},
                            {"name", tunnel.name},
                            {"tail_end", tunnel.spec.tail_end},
                            {"customer", tunnel.spec.customer},
                            {"bandwidth_mbps", tunnel.spec.bandwidth_mbps},
                            {"priority", tunnel.spec.priority},
                            {"preempted", prediction.victims.contains(index)}});
  }
  return {{"target", cut.name},
          {"affected_tunnels", prediction.affected.size()},
          {"affected_mbps", affected_mbps},
          {"preempted_tunnels", prediction.victims.size()},
          {"down_tunnels", down_tunnels.size()},
          {"down_mbps", down_mbps},
          {"exact", !prediction.has_race},
          {"down", std::move(down_tunnels)},
          {"fullest_links", list_fullest_links(model, prediction.outcome, options.fullest_count)}};
}

std::string_view explain_inexact_cut(const Json& document) {
  return document["unanswered"].empty() ? kCutRaceNote : kIncompleteNetworkNote;
}

void print_one_cut(const Json& document) {
  if (document["cuts"].empty()) {
    return;
  }
  const Json& cut = document["cuts"][0];
  print_fields(cut, {{"Cut", "/target"},
                     {"Affected tunnels", "/affected_tunnels"},
                     {"Affected bandwidth", "/affected_mbps"},
                     {"Preempted tunnels", "/preempted_tunnels"},
                     {"Would stay down", "/down_tunnels"},
                     {"Their bandwidth", "/down_mbps"}});
  Json::array_t down = cut["down"];
  down.resize(std::min(down.size(), kMaxPrintedTunnelCount));
  print_table_unless_empty(down, {{"HEAD-END", "/head_end"},
                                  {"DOWN TUNNEL", "/name"},
                                  {"TAIL-END", "/tail_end"},
                                  {"CUSTOMER", "/customer", /*is_optional=*/true},
                                  {"BANDWIDTH", "/bandwidth_mbps"},
                                  {"PRIORITY", "/priority"},
                                  {"PREEMPTED", "/preempted"}});
  if (down.size() < cut["down"].size()) {
    print_line(fmt::format("and {} more, which --json lists", cut["down"].size() - down.size()));
  }
  print_table_unless_empty(cut["fullest_links"], {{"FULLEST LINK", "/link"},
                                                  {"FROM", "/from"},
                                                  {"NOW", "/reserved_before_mbps"},
                                                  {"AFTER", "/reserved_mbps"},
                                                  {"RESERVABLE", "/reservable_mbps"},
                                                  {"PERCENT", "/reserved_percent"}});
  if (!cut["exact"].get<bool>()) {
    print_line(fmt::format("\nNot exact: {}", explain_inexact_cut(document)));
  }
}

void print_all_cuts(const Json& document) {
  const Json& cuts = document["cuts"];
  print_table(cuts, {{"SRLG OR LINK", "/target"},
                     {"AFFECTED", "/affected_tunnels"},
                     {"BANDWIDTH", "/affected_mbps"},
                     {"PREEMPTED", "/preempted_tunnels"},
                     {"STAY DOWN", "/down_tunnels"},
                     {"BANDWIDTH", "/down_mbps"},
                     {"EXACT", "/exact"},
                     {"FULLEST LINK", "/fullest_links/0/link"},
                     {"PERCENT", "/fullest_links/0/reserved_percent"}});
  print_line(fmt::format("\n{} of {} cuts would leave tunnels down",
                         std::ranges::count_if(cuts, [](const Json& cut) { return !cut["down"].empty(); }),
                         cuts.size()));
  if (std::ranges::any_of(cuts, [](const Json& cut) { return !cut["exact"].get<bool>(); })) {
    print_line(fmt::format("Where it is not exact: {}", explain_inexact_cut(document)));
  }
}

ExitStatus run_plan(Application& application, const WhatIfOptions& options) {
  if (options.targets.empty() && !options.covers_all_srlgs) {
    throw CliError(ExitStatus::kUsage, "plan needs --cut SRLG or --all-srlgs");
  }
  RouterErrors unanswered;
  const ReportedNetwork state = read_live_network(application, unanswered);
  const auto is_selected = [&](const TunnelView& tunnel) {
    return matches_customer(options.customer, tunnel.spec.customer);
  };
  if (!options.customer.empty() && unanswered.empty() && std::ranges::none_of(state.tunnels, is_selected)) {
    throw CliError(ExitStatus::kUsage,
                   fmt::format("no tunnel has the customer \"{:.80}\"", options.customer));
  }
  const CutTargets targets = list_cut_targets(state);
  const std::vector<Cut> cuts = options.covers_all_srlgs ? list_single_cuts(targets)
                                                         : resolve_cut(targets, options.targets, unanswered);
  const NetworkModel model(state);
  std::vector<Json> predictions(cuts.size());
  verify::run_in_parallel(cuts.size(), state.links.size(), [&](std::size_t index) {
    predictions[index] = describe_cut(model, cuts[index], options);
    if (!unanswered.empty()) {
      predictions[index]["exact"] = false;
    }
  });
  std::ranges::stable_sort(predictions, std::greater(), [](const Json& cut) {
    return std::pair(cut["down_mbps"].get<Mbps>(), cut["affected_mbps"].get<Mbps>());
  });
  return print_answers(application, {{"cuts", std::move(predictions)}}, unanswered,
                       options.covers_all_srlgs ? print_all_cuts : print_one_cut);
}

}  // namespace

void add_plan_command(Application& application) {
  const auto options = std::make_shared<WhatIfOptions>();
  CLI::App& command =
      application.add_command(application.get_root(), "plan", "Predict which tunnels a cut would leave down",
                              [&application, options] { return run_plan(application, *options); });
  CLI::Option* cut = command.add_option("--cut", options->targets, "SRLGs or links that are cut together")
                         ->type_name("SRLG")
                         ->delimiter(',');
  command
      .add_flag("--all-srlgs", options->covers_all_srlgs,
                "Cut each SRLG, and each link without one, by itself; the worst come first")
      ->excludes(cut);
  command.add_option("--customer", options->customer, "Count and list only the tunnels of this customer");
  command.add_option("--fullest", options->fullest_count, "How many of the fullest link directions to list")
      ->check(CLI::Range(1, 1'000'000).description(""))
      ->capture_default_str();
}

}  // namespace pomona
