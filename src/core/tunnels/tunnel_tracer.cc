#include "core/tunnels/tunnel_tracer.h"

#include <fmt/core.h>

namespace pomona {
namespace {

constexpr Duration kProbeTimeout = std::chrono::seconds(2);

}  // namespace

void TunnelTracer::start_trace(RequestId request, const Tunnel& tunnel) {
  if (!tunnel.is_up()) {
    const std::optional<Reason> reason = tunnel.state.make_reason();
    CommandError error{ErrorCode::kRefused, fmt::format("{} is down: {}", tunnel.name, reason->message),
                       reason};
    context_.send_reply(request, tl::unexpected(std::move(error)));
    return;
  }
  probes_[++last_probe_id_] = {request, get_now() + kProbeTimeout};
  signaling_.send_probe(tunnel.active->id, last_probe_id_);
}

void TunnelTracer::handle_probe(const ProbeMessage& probe) {
  const auto pending = probes_.extract(probe.probe_id);
  if (!pending) {
    return;
  }
  TraceResult result{.is_complete = probe.is_complete};
  for (const ProbeHop& hop : probe.hops) {
    const auto names = ted_.get_link_names(ted_.resolve_route(make_router_id(hop.router), {hop.out_link}));
    result.hops.push_back({hop.router, hop.in_label, names.empty() ? "" : names.front(), hop.out_label});
  }
  context_.send_reply(pending.mapped().request, std::move(result));
}

void TunnelTracer::expire_probes() {
  while (get_next_deadline() <= get_now()) {
    context_.send_reply(
        probes_.extract(probes_.begin()).mapped().request,
        make_error(ErrorCode::kTimeout, "the probe did not return; the path may have changed"));
  }
}

TimePoint TunnelTracer::get_next_deadline() const {
  return probes_.empty() ? kNever : probes_.begin()->second.deadline;
}

}  // namespace pomona
