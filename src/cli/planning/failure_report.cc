#include <fmt/format.h>

#include "cli/network/live_network.h"
#include "cli/network/prediction_output.h"
#include "cli/planning/plan_reports.h"

namespace pomona {
namespace {

constexpr std::string_view kCutRaceNote =
    "repairs will race for the remaining bandwidth, so tunnels at risk may stay down in place of the listed "
    "ones.";

// Among equally full directions, those that gain the most come first.
Json list_fullest_links(const NetworkModel& before, const NetworkModel& after, std::size_t count) {
  const Graph& graph = after.get_graph();
  std::vector<std::tuple<double, Mbps, EdgeIndex>> keys;  // The first two are negated.
  for (EdgeIndex edge = 0; edge < graph.get_edges().size(); ++edge) {
    if (const Mbps reserved_mbps = after.get_reserved_mbps(edge);
        reserved_mbps > 0 && graph.get_details(edge).reservable_mbps > 0) {
      keys.emplace_back(-compute_percent(reserved_mbps, graph.get_details(edge).reservable_mbps),
                        before.get_reserved_mbps(edge) - reserved_mbps, edge);
    }
  }
  const std::span fullest = std::span(keys).first(std::min(count, keys.size()));
  std::ranges::partial_sort(keys, keys.begin() + std::ssize(fullest));
  Json rows = Json::array();
  for (const auto& [negated_percent, negated_gain_mbps, edge] : fullest) {
    rows.push_back({{"link", graph.get_link_name(edge)},
                    {"from", graph.get_router_name(graph.get_edge(edge).from)},
                    {"reserved_before_mbps", before.get_reserved_mbps(edge)},
                    {"reserved_mbps", after.get_reserved_mbps(edge)},
                    {"reservable_mbps", graph.get_details(edge).reservable_mbps},
                    {"reserved_percent", -negated_percent}});
  }
  return rows;
}

Json describe_failure(const NetworkModel& model, CutPredictor& predictor, const Failure& failure,
                      const ReportOptions& options) {
  Json fullest_links;
  FailurePrediction prediction = predictor.predict_failure(
      failure, {.inspect_outcome = [&](HeadEndModel& head_ends, const FailurePrediction& /*nominal*/) {
        fullest_links = list_fullest_links(model, head_ends.get_model(), options.fullest_count);
      }});
  const auto get_view = [&](TunnelIndex index) -> const TunnelView& {
    return *model.get_tunnels()[index].view;
  };
  for (const TunnelIndex index : prediction.down) {
    prediction.at_risk.erase(index);
  }
  std::vector<TunnelIndex> at_risk;
  std::ranges::copy(std::views::keys(prediction.at_risk), std::back_inserter(at_risk));
  model.sort_for_setup(at_risk);

  Json cut{{"target", failure.name}};
  const auto is_of_other_customer = [&](TunnelIndex index) { return !options.selects(get_view(index)); };
  const auto add_totals = [&](const std::string& key, std::vector<TunnelIndex>& indexes) {
    std::erase_if(indexes, is_of_other_customer);
    Mbps total_mbps = 0;
    for (const TunnelIndex index : indexes) {
      total_mbps += get_view(index).spec.bandwidth_mbps;
    }
    cut[key + "_tunnels"] = indexes.size();
    cut[key + "_mbps"] = total_mbps;
  };
  const auto add_list = [&](const std::string& key, std::span<const TunnelIndex> indexes) {
    Json& rows = cut[key] = Json::array();
    for (const TunnelIndex index : indexes) {
      rows.push_back(summarize_tunnel(get_view(index)));
      rows.back()["preempted"] = prediction.victims.contains(index);
    }
  };
  add_totals("affected", prediction.affected);
  std::erase_if(prediction.victims, is_of_other_customer);
  cut["preempted_tunnels"] = prediction.victims.size();
  add_totals("down", prediction.down);
  add_totals("at_risk", at_risk);
  if (!failure.routers.empty()) {
    add_totals("terminated", prediction.terminated);
  }
  cut["exact"] = !prediction.has_race;
  if (prediction.has_race) {
    std::erase_if(prediction.routeless, is_of_other_customer);
    cut["down_range"] = {{"min", prediction.routeless.size()},
                         {"max", prediction.down.size() + at_risk.size()}};
  }
  add_list("down", prediction.down);
  add_list("at_risk", at_risk);
  cut["fullest_links"] = std::move(fullest_links);
  return cut;
}

std::string_view explain_inexact_cut(const Json& document) {
  if (!document["unanswered"].empty()) {
    return kIncompleteNetworkNote;
  }
  return document["exact_paths"].get<bool>() ? kCutRaceNote : kUncertainPathsNote;
}

}  // namespace

Json describe_failures(const PlanningInput& input, std::span<const Failure> failures,
                       const ReportOptions& options) {
  const NetworkModel model(input.state);
  std::vector<Json> cuts(failures.size());
  PredictorPool(model, make_progress_printer())
      .run_tasks(failures.size(), [&](CutPredictor& predictor, std::size_t index) {
        cuts[index] = describe_failure(model, predictor, failures[index], options);
        if (!input.unanswered.empty() || !input.has_exact_paths) {
          cuts[index]["exact"] = false;
        }
      });
  std::ranges::stable_sort(cuts, std::greater(), [](const Json& cut) {
    return std::tuple(cut["down_mbps"].get<Mbps>(), cut["at_risk_mbps"].get<Mbps>(),
                      cut["affected_mbps"].get<Mbps>());
  });
  return {{"cuts", std::move(cuts)}, {"exact_paths", input.has_exact_paths}};
}

void print_one_failure(const Json& document) {
  if (document["cuts"].empty()) {
    return;
  }
  const Json& cut = document["cuts"][0];
  print_fields(cut, {{"Cut", "/target"},
                     {"Tunnels that start or end there", "/terminated_tunnels"},
                     {"Affected tunnels", "/affected_tunnels"},
                     {"Affected bandwidth", "/affected_mbps"},
                     {"Preempted tunnels", "/preempted_tunnels"},
                     {"Would stay down", "/down_tunnels"},
                     {"Their bandwidth", "/down_mbps"},
                     {"Others at risk", "/at_risk_tunnels"}});
  print_tunnel_summaries(cut["down"], "DOWN TUNNEL", {{"PREEMPTED", "/preempted"}});
  print_tunnel_summaries(cut["at_risk"], "TUNNEL AT RISK");
  print_table_unless_empty(cut["fullest_links"], {{"FULLEST LINK", "/link"},
                                                  {"FROM", "/from"},
                                                  {"NOW", "/reserved_before_mbps"},
                                                  {"AFTER", "/reserved_mbps"},
                                                  {"RESERVABLE", "/reservable_mbps"},
                                                  {"PERCENT", "/reserved_percent"}});
  if (!cut["exact"].get<bool>()) {
    print_line(fmt::format("\nNot exact: {}", explain_inexact_cut(document)));
  }
  if (cut.contains("down_range")) {
    print_line(fmt::format("So {} to {} tunnels may stay down.", cut["down_range"]["min"].get<std::size_t>(),
                           cut["down_range"]["max"].get<std::size_t>()));
  }
}

void print_all_failures(const Json& document) {
  const Json& cuts = document["cuts"];
  print_table(cuts, {{"FAILURE", "/target"},
                     {"TERMINATED", "/terminated_tunnels", /*is_optional=*/true},
                     {"AFFECTED", "/affected_tunnels"},
                     {"BANDWIDTH", "/affected_mbps"},
                     {"PREEMPTED", "/preempted_tunnels"},
                     {"STAY DOWN", "/down_tunnels"},
                     {"BANDWIDTH", "/down_mbps"},
                     {"AT RISK", "/at_risk_tunnels"},
                     {"EXACT", "/exact"},
                     {"FULLEST LINK", "/fullest_links/0/link"},
                     {"PERCENT", "/fullest_links/0/reserved_percent"}});
  const auto may_lose_tunnels = [](const Json& cut) {
    return cut["down"].empty() && !cut["at_risk"].empty();
  };
  const auto risky_count = std::ranges::count_if(cuts, may_lose_tunnels);
  print_line(fmt::format("\n{} of {} cuts would leave tunnels down{}",
                         std::ranges::count_if(cuts, [](const Json& cut) { return !cut["down"].empty(); }),
                         cuts.size(),
                         risky_count > 0 ? fmt::format(", and {} others may", risky_count) : ""));
  if (std::ranges::any_of(cuts, [](const Json& cut) { return !cut["exact"].get<bool>(); })) {
    print_line(fmt::format("Where it is not exact: {}", explain_inexact_cut(document)));
  }
}

}  // namespace pomona
