#include "prediction/model_query.h"

#include <algorithm>

#include "core/paths/diverse_pair.h"

namespace pomona {

ModelQuery::ModelQuery(const NetworkModel& model, TunnelIndex index, const ModelTunnel& request,
                       std::span<const TunnelIndex> ignored_partners) {
  for (const TunnelIndex partner : request.partners) {
    if (std::ranges::count(ignored_partners, partner) > 0) {
      continue;
    }
    const bool is_node_diverse = model.get_required_diversity(request, partner) == Diversity::kNode;
    for (const auto* edges :
         {&model.get_tunnels()[partner].edges, &model.get_tunnels()[partner].standby_edges}) {
      const Risks risks = collect_risks(model.get_graph(), *edges, Diversity::kNode);
      std::ranges::copy(risks.links, std::back_inserter(risks_.links));
      std::ranges::copy(risks.srlgs, std::back_inserter(risks_.srlgs));
      std::ranges::copy(risks.routers,
                        std::back_inserter(is_node_diverse ? risks_.routers : partner_routers_));
    }
  }
  query_ = {.source = request.head_end,
            .destination = request.tail_end,
            .bandwidth_mbps = request.view->spec.bandwidth_mbps,
            .priority = request.view->spec.priority,
            .constraints = request.constraints.get(),
            .diverse_links = risks_.links,
            .diverse_srlgs = risks_.srlgs,
            .diverse_routers = risks_.routers,
            .preferably_diverse_routers = partner_routers_,
            .honors_avoided = true,
            .allows_drained = true};
  add_credits(model.get_tunnels()[index]);
}

void ModelQuery::add_credits(const ModelTunnel& tunnel) {
  for (const auto* edges : {&tunnel.edges, &tunnel.standby_edges}) {
    for (const EdgeIndex edge : *edges) {
      credits_.push_back(
          {edge, tunnel.view->spec.bandwidth_mbps, tunnel.view->spec.priority, edge == edges->back()});
    }
  }
  query_.credits = credits_;
}

void ModelQuery::add_partner_credits(const ModelTunnel& partner) {
  const TunnelSpec& spec = partner.view->spec;
  for (const EdgeIndex edge : partner.edges) {
    auto credit = std::ranges::find(credits_, edge, &Credit::edge);
    if (credit == credits_.end()) {
      credit = credits_.insert(credit, {edge, 0, spec.priority});
    } else if (credit->priority > query_.priority) {
      credit->preemptible_mbps = credit->bandwidth_mbps;
    }
    credit->bandwidth_mbps += spec.bandwidth_mbps;
    credit->priority = std::min(credit->priority, spec.priority);
    credit->preemptible_mbps += spec.priority > query_.priority ? spec.bandwidth_mbps : 0;
  }
  query_.credits = credits_;
}

}  // namespace pomona
