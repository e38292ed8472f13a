#include "cli/tunnel/pair_feasibility.h"

#include <ranges>

#include "core/paths/diverse_pair.h"
#include "prediction/model_query.h"

namespace pomona {

std::vector<bool> check_pair_feasibility(const ReportedNetwork& network, std::span<const RequestPair> pairs) {
  std::vector<TunnelView> views;
  for (const TunnelRequest& request : pairs | std::views::join) {
    views.push_back({.name = request.name, .head_end = request.head_end, .spec = request.spec});
  }
  NetworkModel model(network, views);
  const BandwidthView view(model.get_graph());
  PathFinder finder(model.get_graph(), RouterId{});
  const auto has_paths = [&](const TunnelView& first_view, const TunnelView& second_view) {
    const TunnelIndex first = model.find_tunnel(first_view.head_end, first_view.name).value();
    const TunnelIndex second = model.find_tunnel(second_view.head_end, second_view.name).value();
    const std::array present_paths{std::pair(first, model.get_tunnels()[first]),
                                   std::pair(second, model.get_tunnels()[second])};
    for (const auto& [index, tunnel] : present_paths) {
      model.set_path(index, {});
    }
    const ModelTunnel first_request = model.resolve_request(first, first_view);
    const ModelTunnel second_request = model.resolve_request(second, second_view);
    ModelQuery first_query(model, first, first_request);
    ModelQuery second_query(model, second, second_request);
    for (PathQuery* query : {&first_query.get(), &second_query.get()}) {
      query->level = AdmissionLevel::kPreempt;
      query->allows_drained = false;
    }
    const Diversity diversity =
        std::max(first_view.spec.constraints.diversity, second_view.spec.constraints.diversity);
    const auto fits_beside = [&](const ModelTunnel& request, ModelQuery& query, ModelQuery& partner_query) {
      const std::span<const EdgeIndex> no_path;
      const auto find_set = request.is_protected() ? find_protected_diverse_set : find_diverse_set;
      return find_set(finder, view, query.get(), {&no_path, 1},
                      [&](std::size_t /*index*/) { return PartnerQuery{partner_query.get()}; },
                      {&diversity, 1})
          .has_value();
    };
    const bool has_pair =
        fits_beside(first_request, first_query, second_query) &&
        (!second_request.is_protected() || fits_beside(second_request, second_query, first_query));
    for (const auto& [index, tunnel] : present_paths) {
      model.set_path(index, tunnel.edges, tunnel.standby_edges);
    }
    return has_pair;
  };
  std::vector<bool> verdicts;
  for (std::size_t index = 0; index < views.size(); index += 2) {
    verdicts.push_back(has_paths(views[index], views[index + 1]));
  }
  return verdicts;
}

}  // namespace pomona
