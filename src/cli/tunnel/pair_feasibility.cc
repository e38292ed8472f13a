#include "cli/tunnel/pair_feasibility.h"

#include <ranges>

#include "core/paths/diverse_pair.h"
#include "prediction/model_query.h"

namespace pomona {
namespace {

// Each request is a tunnel without a path. The saved tunnel of its name gets this suffix, and keeps its path.
constexpr const char* kPresentSuffix = " present";

void add_requests(ReportedNetwork& network, std::span<const RequestPair> pairs) {
  std::set<TunnelName> names;
  for (const TunnelRequest& request : pairs | std::views::join) {
    names.insert({request.head_end, request.name});
  }
  for (TunnelView& tunnel : network.tunnels) {
    if (names.contains({tunnel.head_end, tunnel.name})) {
      tunnel.name += kPresentSuffix;
      tunnel.spec.constraints.diverse_from.clear();
    }
  }
  for (const TunnelRequest& request : pairs | std::views::join) {
    network.tunnels.push_back({.name = request.name, .head_end = request.head_end, .spec = request.spec});
  }
}

}  // namespace

std::vector<bool> check_pair_feasibility(ReportedNetwork network, std::span<const RequestPair> pairs) {
  add_requests(network, pairs);
  NetworkModel model(network);
  std::map<TunnelName, TunnelIndex> indexes;
  for (TunnelIndex index = 0; index < model.get_tunnels().size(); ++index) {
    indexes.emplace(model.get_tunnels()[index].get_name(), index);
  }
  const BandwidthView view(model.get_graph());
  PathFinder finder(model.get_graph(), RouterId{});
  const auto has_paths = [&](const RequestPair& pair) {
    const auto first = indexes.find({pair[0].head_end, pair[0].name});
    const auto second = indexes.find({pair[1].head_end, pair[1].name});
    if (first == indexes.end() || second == indexes.end()) {
      return false;
    }
    ModelQuery first_query(model, first->second);
    ModelQuery second_query(model, second->second);
    for (PathQuery* query : {&first_query.get(), &second_query.get()}) {
      query->level = AdmissionLevel::kPreempt;
      query->allows_drained = false;
    }
    return find_diverse_pair(finder, view, first_query.get(), second_query.get()).has_value();
  };
  std::vector<bool> verdicts;
  for (const RequestPair& pair : pairs) {
    std::map<TunnelIndex, std::vector<EdgeIndex>> present_paths;
    for (const TunnelRequest& request : pair) {
      if (const auto index = indexes.find({request.head_end, request.name + kPresentSuffix});
          index != indexes.end()) {
        present_paths.emplace(index->second, model.get_tunnels()[index->second].edges);
        model.set_path(index->second, {});
      }
    }
    verdicts.push_back(has_paths(pair));
    for (const auto& [index, edges] : present_paths) {
      model.set_path(index, edges);
    }
  }
  return verdicts;
}

}  // namespace pomona
