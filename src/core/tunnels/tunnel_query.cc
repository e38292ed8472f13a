#include "core/tunnels/tunnel_query.h"

namespace pomona {

TunnelQuery::TunnelQuery(TeDatabase& network, const Tunnel& tunnel, const Demand& demand)
    : graph_(network.get_graph()),
      tunnel_(tunnel.id),
      demand_(demand),
      query_{.source = network.get_own_node(),
             .destination = graph_.find_node(demand.tail_end),
             .bandwidth_mbps = demand.spec.bandwidth_mbps,
             .priority = demand.spec.priority,
             .constraints = demand.constraints.get(),
             .allows_credited_drained = true} {
  if (tunnel.active) {
    add_credits(tunnel.active->edges, tunnel.active->demand->spec.bandwidth_mbps);
  }
  exclude_edges(network.get_failed_edges());
}

void TunnelQuery::add_credits(std::span<const EdgeIndex> edges, Mbps bandwidth_mbps) {
  for (const EdgeIndex edge : edges) {
    credits_.push_back({edge, bandwidth_mbps});
  }
  query_.credits = credits_;
}

void TunnelQuery::exclude_edges(std::span<const EdgeIndex> edges) {
  excluded_edges_.insert(excluded_edges_.end(), edges.begin(), edges.end());
  query_.excluded_edges = excluded_edges_;
}

void TunnelQuery::require_diversity(const Tunnel& partner) {
  partner.for_each_lsp([&](const Lsp& lsp) {
    if (demand_.diverse_from == partner.id || lsp.demand->diverse_from == tunnel_) {
      const Risks risks = collect_risks(graph_, lsp.edges);
      risks_.links.insert(risks_.links.end(), risks.links.begin(), risks.links.end());
      risks_.srlgs.insert(risks_.srlgs.end(), risks.srlgs.begin(), risks.srlgs.end());
    }
  });
  query_.diverse_links = risks_.links;
  query_.diverse_srlgs = risks_.srlgs;
}

}  // namespace pomona
