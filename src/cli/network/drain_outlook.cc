#include "cli/network/drain_outlook.h"

#include "cli/network/live_network.h"

namespace pomona {

DrainOutlook predict_live_drain(Application& application, const Drain& drain, const DrainScope& scope,
                                const TunnelBandwidths& tunnels, RouterErrors& unanswered) {
  RouterErrors errors;  // The prediction avoids a router that does not answer, as a head-end would.
  ReportedNetwork state = read_live_network(application, errors);
  state.drains.insert(drain);
  DrainOutlook outlook{predict_drain(NetworkModel(state), scope.links)};
  std::erase_if(outlook.prediction.staying_tunnels,
                [&](const auto& entry) { return !tunnels.contains(entry.first); });
  for (const auto& [tunnel, bandwidth_mbps] : tunnels) {
    if (const auto error = errors.find(tunnel.head_end); error != errors.end()) {
      outlook.prediction.staying_tunnels[tunnel] = {
          {ReasonCode::kUnreachable, "its head-end does not answer"}};
      unanswered.insert(*error);
    }
  }
  for (const TunnelView& tunnel : state.tunnels) {
    if (drain.kind == DrainKind::kRouter &&
        (tunnel.head_end == drain.name || tunnel.spec.tail_end == drain.name)) {
      outlook.terminating_tunnels[{tunnel.head_end, tunnel.name}] = tunnel.spec.bandwidth_mbps;
    }
  }
  return outlook;
}

}  // namespace pomona
