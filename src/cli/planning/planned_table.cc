#include "cli/planning/planned_table.h"

#include <cmath>

#include "cli/tunnel/dry_run.h"

namespace pomona {
namespace {

NetworkState make_planned_state(const ReportedNetwork& state, bool has_unread_routers) {
  NetworkState network{.links = state.links, .has_unread_links = has_unread_routers};
  for (const auto& [router, links] : state.links) {
    network.names.routers.insert(router);
    for (const LinkView& link : links) {
      network.names.routers.insert(link.neighbor);
      network.names.add_link_groups(link);
    }
  }
  for (const TunnelView& tunnel : state.tunnels) {
    network.tunnels.emplace(TunnelName{tunnel.head_end, tunnel.name}, tunnel);
  }
  return network;
}

}  // namespace

tl::expected<std::vector<std::string>, std::string> apply_planned_table(PlannedNetwork& network,
                                                                        const TunnelRequestTable& table,
                                                                        bool has_unread_routers) {
  const NetworkState saved = make_planned_state(network.state, has_unread_routers);
  const ChangeOptions options;
  return plan_changes(table, saved, options).map([&](const ChangePlan& plan) {
    OutcomeRecorder outcomes(network);
    std::vector<TunnelView> tunnels;
    const ChangeResults results =
        predict_changes({plan, saved, options}, network.state, {}, {}, [&](RequestModel& model) {
          model.wait_for_restorations();
          if (!outcomes.record_run(model.get_head_ends())) {
            tunnels = model.read_tunnels();
          }
        });
    network.state.tunnels = std::move(tunnels);
    for (std::size_t index = 0; index < plan.rows.size(); ++index) {
      const TunnelRequest& row = plan.rows[index].request;
      const TunnelName name{row.head_end, row.name};
      const TunnelView view{.name = row.name, .head_end = row.head_end, .spec = row.spec};
      if (results.row_errors.contains(index)) {
        network.refused_tunnels[name] = view;
      } else if (needs_path(row, saved)) {
        network.refused_tunnels.erase(name);
      }
      if (results.uncertain_rows.contains(index)) {
        network.uncertain_tunnels[name] = view;
        network.has_exact_paths = network.is_exact = false;
      }
    }
    return plan.warnings;
  });
}

TunnelRequestTable make_growth_table(const ReportedNetwork& state, double growth_percent) {
  TunnelRequestTable table{.columns = list_all_tunnel_columns()};
  for (const TunnelView& tunnel : state.tunnels) {
    table.rows.push_back({table.rows.size() + 1, {tunnel.name, tunnel.head_end, tunnel.spec}});
    Mbps& bandwidth_mbps = table.rows.back().request.spec.bandwidth_mbps;
    bandwidth_mbps = std::clamp<Mbps>(
        std::llround(static_cast<double>(bandwidth_mbps) * (1 + (growth_percent / 100))), 1, kMaxMbps);
  }
  return table;
}

}  // namespace pomona
