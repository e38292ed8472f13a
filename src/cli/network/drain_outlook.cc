#include "cli/network/drain_outlook.h"

#include "cli/network/live_network.h"

namespace pomona {
namespace {

// Returns those of `tunnels` that hold bandwidth in `scope` for a path that their head-end does not report
// yet.
TunnelBandwidths find_pending_tunnels(Application& application, const Drain& drain, const DrainScope& scope,
                                      TunnelBandwidths tunnels, const ReportedNetwork& state,
                                      RouterErrors& unanswered) {
  for (const TunnelView& tunnel : state.tunnels) {
    if (std::ranges::find_first_of(tunnel.path, scope.links) != tunnel.path.end() ||
        std::ranges::find_first_of(tunnel.standby_path, scope.links) != tunnel.standby_path.end()) {
      tunnels.erase({tunnel.head_end, tunnel.name});
    }
  }
  if (!tunnels.empty()) {  // They may have left since `tunnels` was read.
    const TunnelBandwidths current = find_tunnels(application, drain, scope, unanswered);
    std::erase_if(tunnels, [&](const auto& entry) { return !current.contains(entry.first); });
  }
  return tunnels;
}

}  // namespace

DrainOutlook predict_live_drain(Application& application, const Drain& drain, const DrainScope& scope,
                                const TunnelBandwidths& tunnels, RouterErrors& unanswered) {
  RouterErrors errors;
  ReportedNetwork state = read_live_network(application, errors);
  state.drains.insert(drain);
  const NetworkModel model(state);
  TunnelBandwidths unmodeled_tunnels = errors.empty() ? TunnelBandwidths() : tunnels;
  for (const ModelTunnel& tunnel : model.get_tunnels()) {
    unmodeled_tunnels.erase(tunnel.get_name());
  }
  DrainOutlook outlook{predict_drain(model, scope.links)};
  std::erase_if(outlook.prediction.staying_tunnels,
                [&](const auto& entry) { return !tunnels.contains(entry.first); });
  for (const auto& [tunnel, bandwidth_mbps] : unmodeled_tunnels) {
    outlook.prediction.staying_tunnels[tunnel] = {
        {ReasonCode::kUnreachable, errors.contains(tunnel.head_end)
                                       ? "its head-end does not answer"
                                       : "a router on its path does not answer"}};
  }
  if (errors.empty()) {
    for (const auto& [tunnel, bandwidth_mbps] :
         find_pending_tunnels(application, drain, scope, tunnels, state, unanswered)) {
      outlook.prediction.staying_tunnels[tunnel] = {
          {ReasonCode::kSetupTimeout, "its setup or teardown there has not finished, so it may stay"}};
      outlook.has_pending_tunnels = true;
    }
  }
  unanswered.merge(errors);
  for (const TunnelView& tunnel : state.tunnels) {
    outlook.customers[{tunnel.head_end, tunnel.name}] = tunnel.spec.customer;
    if (drain.kind == DrainKind::kRouter &&
        (tunnel.head_end == drain.name || tunnel.spec.tail_end == drain.name)) {
      outlook.terminating_tunnels[{tunnel.head_end, tunnel.name}] = tunnel.spec.bandwidth_mbps;
    }
  }
  return outlook;
}

}  // namespace pomona
