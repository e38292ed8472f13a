#include "core/tunnels/tunnel_query.h"

#include <algorithm>

namespace pomona {

TunnelQuery::TunnelQuery(TeDatabase& ted, const Tunnel& tunnel, const Demand& demand)
    : graph_(ted.get_graph()),
      tunnel_(tunnel.id),
      demand_(demand),
      query_{.source = ted.get_own_node(),
             .destination = graph_.find_node(demand.tail_end),
             .bandwidth_mbps = demand.spec.bandwidth_mbps,
             .priority = demand.spec.priority,
             .constraints = demand.constraints.get(),
             .allows_credited_drained = true} {
  // An unanswered Path may hold nothing. Two setups that credit each other's would retry a full link in
  // turns.
  const auto has_refused = [](const SetupSlot& setup, EdgeIndex edge) {
    return setup && std::ranges::count(setup->full_edges, edge) > 0;
  };
  tunnel.for_each_lsp([&](const Lsp& lsp, LspRole role) {
    for (const EdgeIndex edge : lsp.edges) {
      if (!is_attempt(role) || (!has_refused(tunnel.change, edge) && !has_refused(tunnel.reroute, edge))) {
        add_credit(
            {edge, lsp.demand->spec.bandwidth_mbps, lsp.demand->spec.priority, edge == lsp.edges.back()});
      }
    }
  });
  exclude_edges(ted.get_failed_edges());
}

void TunnelQuery::add_credit(Credit credit) {
  credits_.push_back(credit);
  query_.credits = credits_;
}

void TunnelQuery::exclude_edges(std::span<const EdgeIndex> edges) {
  excluded_edges_.insert(excluded_edges_.end(), edges.begin(), edges.end());
  query_.excluded_edges = excluded_edges_;
}

void TunnelQuery::require_diversity(const Lsp& lsp) {
  if (!must_be_diverse(lsp)) {
    return;
  }
  for (const EdgeIndex edge : lsp.edges) {
    if (const LinkId link = graph_.get_details(edge).link; known_links_.insert(link).second) {
      risks_.links.push_back(link);
    }
    std::ranges::copy_if(graph_.get_srlgs(edge), std::back_inserter(risks_.srlgs),
                         [this](GroupId srlg) { return known_srlgs_.insert(srlg).second; });
  }
  query_.diverse_links = risks_.links;
  query_.diverse_srlgs = risks_.srlgs;
}

void TunnelQuery::exclude_risks(const Risks& risks) {
  risks_.links.insert(risks_.links.end(), risks.links.begin(), risks.links.end());
  risks_.srlgs.insert(risks_.srlgs.end(), risks.srlgs.begin(), risks.srlgs.end());
  query_.diverse_links = risks_.links;
  query_.diverse_srlgs = risks_.srlgs;
}

}  // namespace pomona
