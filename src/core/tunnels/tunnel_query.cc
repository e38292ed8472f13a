#include "core/tunnels/tunnel_query.h"

#include <algorithm>
#include <set>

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
  exclude_edges(network.get_failed_edges());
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
  const TunnelId partner = lsp.id.tunnel;
  if (demand_.diverse_from != partner && lsp.demand->diverse_from != tunnel_) {
    return;
  }
  const auto add_risk = [partner](auto risk, auto& owners, auto& risks) {
    if (const auto [owner, is_new] = owners.try_emplace(risk, partner); is_new) {
      risks.push_back(risk);
    } else if (owner->second != partner) {
      owner->second.reset();
    }
  };
  for (const EdgeIndex edge : lsp.edges) {
    add_risk(graph_.get_details(edge).link, link_owners_, risks_.links);
    for (const GroupId srlg : graph_.get_srlgs(edge)) {
      add_risk(srlg, srlg_owners_, risks_.srlgs);
    }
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

std::vector<TunnelId> TunnelQuery::list_blocking_partners() const {
  std::set<TunnelId> partners;
  const auto add_owners = [&](const auto& owners) {
    for (const auto& [risk, owner] : owners) {
      if (owner) {
        partners.insert(*owner);
      }
    }
  };
  add_owners(link_owners_);
  add_owners(srlg_owners_);
  return {partners.begin(), partners.end()};
}

}  // namespace pomona
