#include "cli/tunnel/present_paths.h"

namespace pomona {
namespace {

ReportedNetwork make_reported_network(const NetworkState& network) {
  ReportedNetwork reported{.links = network.links};
  for (const auto& [name, tunnel] : network.tunnels) {
    reported.tunnels.push_back(tunnel);
  }
  return reported;
}

}  // namespace

PresentPaths::PresentPaths(const NetworkState& network) : reported_(make_reported_network(network)) {
  for (TunnelIndex index = 0; index < model_.get_tunnels().size(); ++index) {
    indexes_.emplace(model_.get_tunnels()[index].get_name(), index);
  }
}

bool PresentPaths::meets_constraints(const TunnelRequest& request) const {
  const auto index = indexes_.find({request.head_end, request.name});
  if (index == indexes_.end()) {
    return false;
  }
  const ResolvedConstraints constraints = resolve_constraints(request.spec.constraints);
  ModelQuery query(model_, index->second);
  query.get().constraints = &constraints;
  query.get().level = AdmissionLevel::kIgnoreBandwidth;
  return !check_path(view_, query.get(), model_.get_tunnels()[index->second].edges);
}

}  // namespace pomona
