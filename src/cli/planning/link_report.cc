#include <fmt/format.h>

#include "cli/network/prediction_output.h"
#include "cli/planning/plan_reports.h"
#include "prediction/link_demand.h"

namespace pomona {
namespace {

Json describe_edge_demand(const Graph& graph, EdgeIndex edge, const EdgeDemand& demand,
                          std::span<const Failure> failures) {
  const Mbps reservable_mbps = graph.get_details(edge).reservable_mbps;
  return {{"link", graph.get_link_name(edge)},
          {"from", graph.get_router_name(graph.get_edge(edge).from)},
          {"to", graph.get_router_name(graph.get_edge(edge).to)},
          {"reservable_mbps", reservable_mbps},
          {"normal_mbps", demand.normal_mbps},
          {"worst_mbps", demand.worst_mbps},
          {"worst_percent", compute_percent(demand.worst_mbps, std::max<Mbps>(reservable_mbps, 1))},
          {"worst_failure",
           demand.worst_failure_index ? Json(failures[*demand.worst_failure_index].name) : Json()},
          {"missing_mbps", std::max<Mbps>(demand.worst_mbps - reservable_mbps, 0)}};
}

std::pair<Mbps, double> get_urgency(const Json& link) {
  return {link["missing_mbps"].get<Mbps>(), link["worst_percent"].get<double>()};
}

}  // namespace

Json describe_link_demands(const PlanningInput& input, std::span<const Failure> failures,
                           const ReportOptions& options) {
  ReportedNetwork state = input.state;
  std::erase_if(state.tunnels, [&](const TunnelView& tunnel) {
    return input.refused_tunnels.contains({tunnel.head_end, tunnel.name});
  });
  std::ranges::copy(std::views::values(input.refused_tunnels), std::back_inserter(state.tunnels));
  const NetworkModel model(state);
  const LinkDemands demands = predict_link_demands(model, failures, make_progress_printer());
  std::map<std::string_view, Json> worst_directions;
  for (EdgeIndex edge = 0; edge < demands.edges.size(); ++edge) {
    Json row = describe_edge_demand(model.get_graph(), edge, demands.edges[edge], failures);
    if (Json& worst = worst_directions[model.get_graph().get_link_name(edge)];
        worst.is_null() || get_urgency(row) > get_urgency(worst)) {
      worst = std::move(row);
    }
  }
  std::vector<Json> links;
  std::ranges::move(std::views::values(worst_directions), std::back_inserter(links));
  std::ranges::stable_sort(links, std::greater(), get_urgency);

  std::vector<Json> routeless;
  for (std::size_t index = 0; index < failures.size(); ++index) {
    const auto count = std::ranges::count_if(demands.routeless_tunnels[index], [&](TunnelIndex tunnel) {
      return options.selects(*model.get_tunnels()[tunnel].view);
    });
    if (count > 0) {
      routeless.push_back({{"target", failures[index].name}, {"down_tunnels", count}});
    }
  }
  std::ranges::stable_sort(routeless, std::greater(),
                           [](const Json& cut) { return cut["down_tunnels"].get<std::size_t>(); });
  return {{"links", std::move(links)}, {"without_route", std::move(routeless)}};
}

void print_link_demands(const Json& document, const ReportOptions& options) {
  Json::array_t links = document["links"];
  const auto short_count = static_cast<std::size_t>(
      std::ranges::count_if(links, [](const Json& link) { return link["missing_mbps"].get<Mbps>() > 0; }));
  links.resize(std::min(links.size(), std::max(short_count, options.fullest_count)));
  print_table(links, {{"LINK", "/link"},
                      {"FROM", "/from"},
                      {"TO", "/to"},
                      {"RESERVABLE", "/reservable_mbps"},
                      {"NORMAL", "/normal_mbps"},
                      {"WORST", "/worst_mbps"},
                      {"PERCENT", "/worst_percent"},
                      {"IN FAILURE", "/worst_failure"},
                      {"MISSING", "/missing_mbps"}});
  print_line(fmt::format("\n{} of {} links lack capacity", short_count, document["links"].size()));
  if (Json::array_t routeless = document["without_route"]; !routeless.empty()) {
    print_line(fmt::format("{} failures leave tunnels without any route, which only new links help",
                           routeless.size()));
    routeless.resize(std::min(routeless.size(), options.fullest_count));
    print_table_unless_empty(routeless,
                             {{"FAILURE", "/target"}, {"TUNNELS WITHOUT A ROUTE", "/down_tunnels"}});
  }
}

}  // namespace pomona
