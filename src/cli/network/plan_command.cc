#include "cli/network/network_commands.h"

#include <fmt/format.h>

#include "cli/network/live_network.h"
#include "formats/workload/topology_index.h"
#include "verify/checks/parallel.h"

namespace pomona {
namespace {

struct WhatIfOptions {
  std::vector<std::string> targets;
  bool covers_all_srlgs = false;
  std::size_t fullest_count = 10;
};

struct Cut {
  std::string name;
  std::vector<std::size_t> links;
};

Cut resolve_cut(const Topology& topology, const std::vector<std::string>& targets) {
  const TopologyIndex index(topology);
  Cut cut{.name = fmt::to_string(fmt::join(targets, ","))};
  for (const std::string& target : targets) {
    std::vector<std::size_t> links = index.get_target_links({CutTargetKind::kSrlg, target});
    if (links.empty()) {
      links = index.get_target_links({CutTargetKind::kLink, target});
    }
    if (links.empty()) {
      throw CliError(ExitStatus::kUsage, fmt::format("the network has no SRLG or link \"{:.80}\"", target));
    }
    cut.links.insert(cut.links.end(), links.begin(), links.end());
  }
  return cut;
}

std::vector<Cut> list_srlg_cuts(const Topology& topology) {
  std::map<std::string, std::vector<std::size_t>> links_by_srlg;
  for (std::size_t index = 0; index < topology.links.size(); ++index) {
    for (const std::string& srlg : topology.links[index].srlgs) {
      links_by_srlg[srlg].push_back(index);
    }
  }
  std::vector<Cut> cuts;
  cuts.reserve(links_by_srlg.size());
  for (auto& [srlg, links] : links_by_srlg) {
    cuts.push_back({srlg, std::move(links)});
  }
  return cuts;
}

// Among equally full directions, those that gain the most come first.
Json list_fullest_links(const LiveNetwork& network, const verify::LinkUsage& usage, std::size_t count) {
  const verify::NetworkGraph& graph = network.graph;
  const auto compute_percent = [&](verify::DirectionIndex direction) {
    return std::floor(1000 * static_cast<double>(usage.reserved_mbps[direction]) /
                      static_cast<double>(graph.get_direction(direction).reservable_mbps)) /
           10;
  };
  std::vector<verify::DirectionIndex> directions;
  for (verify::DirectionIndex direction = 0; direction < graph.get_direction_count(); ++direction) {
    if (usage.is_live[verify::get_link_index(direction)] && usage.reserved_mbps[direction] > 0 &&
        graph.get_direction(direction).reservable_mbps > 0) {
      directions.push_back(direction);
    }
  }
  std::ranges::stable_sort(directions, std::greater(), [&](verify::DirectionIndex direction) {
    return std::pair(compute_percent(direction),
                     usage.reserved_mbps[direction] - network.usage.reserved_mbps[direction]);
  });
  directions.resize(std::min(count, directions.size()));
  Json rows = Json::array();
  for (const verify::DirectionIndex direction : directions) {
    rows.push_back({{"link", graph.get_link(direction).name},
                    {"from", graph.get_router_name(graph.get_direction(direction).from)},
                    {"reserved_before_mbps", network.usage.reserved_mbps[direction]},
                    {"reserved_mbps", usage.reserved_mbps[direction]},
                    {"reservable_mbps", graph.get_direction(direction).reservable_mbps},
                    {"reserved_percent", compute_percent(direction)}});
  }
  return rows;
}

Json predict_cut(const LiveNetwork& network, const Cut& cut, std::size_t fullest_count) {
  verify::LinkUsage usage = network.usage;
  for (const std::size_t link : cut.links) {
    usage.is_live[link] = false;
  }
  const std::vector<verify::Reroute> reroutes =
      verify::plan_restoration(network.graph, network.tunnels, usage);
  Mbps affected_mbps = 0;
  Mbps down_mbps = 0;
  Json down_tunnels = Json::array();
  for (const verify::Reroute& reroute : reroutes) {
    const verify::RoutedTunnel& tunnel = network.tunnels[reroute.tunnel_index];
    affected_mbps += tunnel.bandwidth_mbps;
    if (!reroute.path) {
      down_mbps += tunnel.bandwidth_mbps;
      down_tunnels.push_back({{"head_end", network.graph.get_router_name(tunnel.head_end)},
                              {"name", tunnel.name},
                              {"tail_end", network.graph.get_router_name(tunnel.tail_end)},
                              {"bandwidth_mbps", tunnel.bandwidth_mbps},
                              {"priority", tunnel.priority}});
    }
  }
  return {{"target", cut.name},
          {"affected_tunnels", reroutes.size()},
          {"affected_mbps", affected_mbps},
          {"down_tunnels", down_tunnels.size()},
          {"down_mbps", down_mbps},
          {"down", std::move(down_tunnels)},
          {"fullest_links", list_fullest_links(network, usage, fullest_count)}};
}

void print_one_cut(const Json& document) {
  const Json& cut = document["cuts"][0];
  print_fields(cut, {{"Cut", "/target"},
                     {"Affected tunnels", "/affected_tunnels"},
                     {"Affected bandwidth", "/affected_mbps"},
                     {"Would stay down", "/down_tunnels"},
                     {"Their bandwidth", "/down_mbps"}});
  print_table_unless_empty(cut["down"], {{"HEAD-END", "/head_end"},
                                         {"DOWN TUNNEL", "/name"},
                                         {"TAIL-END", "/tail_end"},
                                         {"BANDWIDTH", "/bandwidth_mbps"},
                                         {"PRIORITY", "/priority"}});
  print_line("");
  print_table(cut["fullest_links"], {{"FULLEST LINK", "/link"},
                                     {"FROM", "/from"},
                                     {"NOW", "/reserved_before_mbps"},
                                     {"AFTER", "/reserved_mbps"},
                                     {"RESERVABLE", "/reservable_mbps"},
                                     {"PERCENT", "/reserved_percent"}});
}

void print_all_cuts(const Json& document) {
  const Json& cuts = document["cuts"];
  print_table(cuts, {{"SRLG", "/target"},
                     {"AFFECTED", "/affected_tunnels"},
                     {"BANDWIDTH", "/affected_mbps"},
                     {"STAY DOWN", "/down_tunnels"},
                     {"BANDWIDTH", "/down_mbps"},
                     {"FULLEST LINK", "/fullest_links/0/link"},
                     {"PERCENT", "/fullest_links/0/reserved_percent"}});
  print_line(fmt::format("\n{} of {} cuts would leave tunnels down",
                         std::ranges::count_if(cuts, [](const Json& cut) { return !cut["down"].empty(); }),
                         cuts.size()));
}

ExitStatus run_plan(Application& application, const WhatIfOptions& options) {
  if (options.targets.empty() && !options.covers_all_srlgs) {
    throw CliError(ExitStatus::kUsage, "plan needs --cut SRLG or --all-srlgs");
  }
  RouterErrors unanswered;
  const LiveNetwork network = read_live_network(application, select_routers(application), unanswered);
  const Topology& topology = network.graph.get_topology();
  const std::vector<Cut> cuts = options.covers_all_srlgs
                                    ? list_srlg_cuts(topology)
                                    : std::vector{resolve_cut(topology, options.targets)};
  std::vector<Json> predictions(cuts.size());
  verify::run_in_parallel(cuts.size(), topology.routers.size(), [&](std::size_t index) {
    predictions[index] = predict_cut(network, cuts[index], options.fullest_count);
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
  command.add_flag("--all-srlgs", options->covers_all_srlgs, "Cut each SRLG by itself; the worst come first")
      ->excludes(cut);
  command.add_option("--fullest", options->fullest_count, "How many of the fullest link directions to list")
      ->check(CLI::Range(1, 1'000'000).description(""))
      ->capture_default_str();
}

}  // namespace pomona
