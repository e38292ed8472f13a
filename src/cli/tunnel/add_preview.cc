#include "cli/tunnel/add_preview.h"

#include <fmt/core.h>

#include "cli/network/live_network.h"
#include "cli/network/prediction_output.h"
#include "prediction/sale_prediction.h"

namespace pomona {
namespace {

Json describe_victims(const NetworkModel& model, const Sale& sale) {
  std::vector<TunnelIndex> indexes(sale.victims.begin(), sale.victims.end());
  model.sort_for_setup(indexes);
  Json victims = Json::array();
  for (const TunnelIndex index : indexes) {
    victims.push_back(summarize_tunnel(*model.get_tunnels()[index].view));
    victims.back()["stays_down"] = sale.lost_victims.contains(index);
  }
  return victims;
}

Json describe_exposures(SalePredictor& predictor, const Sale& sale) {
  std::map<TunnelIndex, std::vector<std::string>> failures_by_tunnel;
  for (const Exposure& exposure : predictor.list_exposures(sale)) {
    for (const TunnelIndex index : exposure.tunnels) {
      failures_by_tunnel[index].push_back(predictor.get_failures()[exposure.failure_index].name);
    }
  }
  Json rows = Json::array();
  const auto add_row = [&](TunnelIndex index, const TunnelView& view) {
    if (const auto failures = failures_by_tunnel.extract(index)) {
      rows.push_back(summarize_tunnel(view));
      rows.back().update({{"failure_count", failures.mapped().size()}, {"failures", failures.mapped()}});
    }
  };
  for (std::size_t direction = 0; direction < sale.tunnels.size(); ++direction) {
    add_row(sale.tunnels[direction], (*sale.views)[direction]);
  }
  std::vector<TunnelIndex> others;
  std::ranges::copy(std::views::keys(failures_by_tunnel), std::back_inserter(others));
  predictor.get_model().sort_for_setup(others);
  for (const TunnelIndex index : others) {
    add_row(index, *predictor.get_model().get_tunnels()[index].view);
  }
  return rows;
}

Json predict_effects(Application& application, const std::vector<TunnelView>& directions, bool must_survive,
                     RouterErrors& unanswered) {
  ReportedNetwork state = read_live_network(application, unanswered);
  if (!unanswered.empty()) {
    add_live_database(application, state);
  }
  std::vector<TunnelName> names;
  std::ranges::transform(directions, std::back_inserter(names),
                         [](const TunnelView& view) { return TunnelName{view.head_end, view.name}; });
  SalePredictor predictor(state, names, make_progress_printer());
  const std::optional<Sale> sale = predictor.place_sale(directions, /*may_preempt=*/true);
  if (!sale) {
    throw CliError(
        ExitStatus::kFailed,
        "the head-end has a path, but the routers' reservations leave none: the directions compete for "
        "bandwidth, or the network is changing");
  }
  Json effects{{"victims", describe_victims(predictor.get_model(), *sale)}};
  if (must_survive) {
    effects["exposed"] = describe_exposures(predictor, *sale);
    effects["survives"] = effects["exposed"].empty() && sale->lost_victims.empty() && unanswered.empty();
  }
  return effects;
}

void print_preview(const Json& preview) {
  print_fields(preview, {{"Path", "/path"},
                         {"Standby path", "/standby_path"},
                         {"Metric", "/metric"},
                         {"Path delay", "/path_delay_us"},
                         {"Needs preemption", "/needs_preemption"}});
}

void print_previews(const Json& document) {
  if (document.contains("forward")) {
    print_preview(document["forward"]);
    print_line("");
    print_preview(document["reverse"]);
  } else {
    print_preview(document);
  }
  print_tunnel_summaries(document["victims"], "PREEMPTED TUNNEL", {{"STAYS DOWN", "/stays_down"}});
  if (document.contains("survives")) {
    print_tunnel_summaries(document["exposed"], "EXPOSED TUNNEL",
                           {{"FAILURES", "/failure_count"}, {"SUCH AS", "/failures/0"}});
    print_line(document["survives"].get<bool>()
                   ? "\nSafe: it survives every single failure, and exposes no other tunnel."
                   : "\nNot safe.");
  }
}

}  // namespace

ExitStatus preview_addition(Application& application, std::vector<TunnelView> directions, bool must_survive) {
  std::vector<Json> previews;
  bool needs_preemption = false;
  for (TunnelView& view : directions) {
    const CommandResult result =
        require_value(submit_command(application, view.head_end, PreviewTunnel{view.name, view.spec}));
    view.path = std::get<PathPreview>(result).path;
    view.standby_path = std::get<PathPreview>(result).standby_path;
    needs_preemption |= std::get<PathPreview>(result).needs_preemption;
    previews.push_back(encode_reply(result));
  }
  Json document =
      previews.size() == 1 ? previews[0] : Json{{"forward", previews[0]}, {"reverse", previews[1]}};
  RouterErrors unanswered;
  document["victims"] = Json::array();
  if (must_survive || needs_preemption) {
    const Json effects = predict_effects(application, directions, must_survive, unanswered);
    document.update(effects);
  }
  const bool is_unsafe = !document.value("survives", true);
  // The head-end's answer is complete without the other routers, which only name the victims.
  print_answers(application, std::move(document), unanswered, print_previews);
  return is_unsafe ? ExitStatus::kFailed : ExitStatus::kDone;
}

}  // namespace pomona
