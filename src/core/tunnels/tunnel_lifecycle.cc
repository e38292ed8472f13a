#include "core/tunnels/tunnel_lifecycle.h"

#include <fmt/core.h>

namespace pomona {
namespace {

// After a restart, the database shows this head-end's old reservations until the link owners advertise again.
constexpr Duration kPreemptionDelayAfterStart = std::chrono::seconds(2);

}  // namespace

TunnelLifecycle::TunnelLifecycle(Context& context, TeDatabase& network, Signaling& signaling,
                                 TunnelTable& table, SetupEngine& engine)
    : context_(context), network_(network), signaling_(signaling), table_(table), engine_(engine) {}

void TunnelLifecycle::load_saved_tunnel(const std::string& name, TunnelSpec spec, std::uint64_t revision) {
  Tunnel& tunnel = table_.find_or_insert(name);
  tunnel.revision = revision;
  if (tunnel.saved && tunnel.saved->spec == spec) {
    return;
  }
  tunnel.saved = make_demand(table_.get_own_id(), std::move(spec));
  take_down(tunnel, ChangeCause::kStart,
            {ReasonCode::kStarting, "the head-end has started and has not signaled the tunnel yet"});
}

void TunnelLifecycle::commit_change(Tunnel& tunnel, std::shared_ptr<const Demand> demand,
                                    std::uint64_t revision) {
  tunnel.saved = std::move(demand);
  tunnel.revision = revision;
  if (!tunnel.change) {
    table_.record_change(tunnel, ChangeCause::kRequest, "description changed");
  } else if (tunnel.change->lsp) {
    engine_.cancel_setup(tunnel, SetupPurpose::kRestore);
    activate_lsp(tunnel, SetupPurpose::kRequest);
  } else {
    engine_.cancel_setup(tunnel, SetupPurpose::kRequest);
    take_down(tunnel, ChangeCause::kRequest,
              {ReasonCode::kLinkDown, "the new path was lost while the request was being saved"});
  }
}

void TunnelLifecycle::abandon_change(Tunnel& tunnel) {
  engine_.cancel_setup(tunnel, SetupPurpose::kRequest);
  if (tunnel.saved) {
    settled_tunnels_.push_back(tunnel.id);
  } else {
    table_.erase(tunnel.id);
  }
}

void TunnelLifecycle::remove_tunnel(Tunnel& tunnel) {
  engine_.cancel_setup(tunnel, SetupPurpose::kRestore);
  release_active(tunnel);
  table_.record_deletion(tunnel);
  table_.erase(tunnel.id);
}

void TunnelLifecycle::finish_reroute(Tunnel& tunnel) {
  activate_lsp(tunnel, tunnel.reroute->purpose);
}

void TunnelLifecycle::cancel_move(Tunnel& tunnel) {
  if (tunnel.reroute && tunnel.reroute->purpose == SetupPurpose::kMove) {
    engine_.cancel_setup(tunnel, SetupPurpose::kMove);
    settled_tunnels_.push_back(tunnel.id);
  }
}

void TunnelLifecycle::take_down(Tunnel& tunnel, ChangeCause cause, Reason reason) {
  const bool is_start = cause == ChangeCause::kStart;
  Setup setup{.purpose = SetupPurpose::kRestore,
              .cause = is_start ? ChangeCause::kStart : ChangeCause::kRestoration,
              .demand = tunnel.saved,
              .preempt_from = context_.now.monotonic + (is_start ? kPreemptionDelayAfterStart : Duration{})};
  if (tunnel.active) {
    tunnel.last_route = tunnel.active->route;
    if (cause == ChangeCause::kLinkFailure) {
      setup.lost_edges = tunnel.active->edges;
      setup.may_use_plan = true;
    }
  }
  engine_.cancel_setup(tunnel, SetupPurpose::kRestore);
  release_active(tunnel);
  tunnel.move_requests.clear();
  tunnel.path_changed = context_.now.wall;
  tunnel.reason = std::move(reason);
  table_.record_change(tunnel, cause, tunnel.reason->message);
  engine_.start_setup(tunnel, std::move(setup));
}

// Make-before-break (RFC 3209 section 2.5): the old LSP is torn down only now that the new one is up.
void TunnelLifecycle::activate_lsp(Tunnel& tunnel, SetupPurpose purpose) {
  const std::unique_ptr<Setup> setup = std::move(tunnel.get_setup(purpose));
  if (!tunnel.active || tunnel.active->route != setup->lsp->route) {
    tunnel.path_changed = context_.now.wall;
  }
  if (setup->cause == ChangeCause::kCongestion) {
    tunnel.congestion_move_times = {tunnel.congestion_move_times.back(), context_.now.monotonic};
  }
  release_active(tunnel);
  tunnel.active = std::move(setup->lsp);
  tunnel.last_route = {};
  tunnel.reason.reset();
  const PathCost cost = network_.measure_path(tunnel.active->edges);
  table_.record_change(
      tunnel, setup->cause,
      fmt::format("{} Mbit/s over {} links, metric {}, delay {} us", tunnel.saved->spec.bandwidth_mbps,
                  tunnel.active->edges.size(), cost.metric, cost.delay.count()),
      setup->trace);
  settled_tunnels_.push_back(tunnel.id);
}

void TunnelLifecycle::release_active(Tunnel& tunnel) {
  if (tunnel.active) {
    signaling_.tear_down(tunnel.active->id);
    tunnel.active.reset();
    engine_.wake_partners(tunnel);
  }
}

}  // namespace pomona
