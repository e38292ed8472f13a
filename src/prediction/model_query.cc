#include "prediction/model_query.h"

#include <algorithm>

#include "core/paths/diverse_pair.h"

namespace pomona {

ModelQuery::ModelQuery(const NetworkModel& model, TunnelIndex index, const ModelTunnel& request,
                       std::span<const TunnelIndex> ignored_partners) {
  EdgeList partner_edges;
  for (const TunnelIndex partner : request.partners) {
    if (const auto& edges = model.get_tunnels()[partner].edges;
        std::ranges::count(ignored_partners, partner) == 0) {
      partner_edges.insert(partner_edges.end(), edges.begin(), edges.end());
    }
  }
  risks_ = collect_risks(model.get_graph(), partner_edges);
  query_ = {.source = request.head_end,
            .destination = request.tail_end,
            .bandwidth_mbps = request.view->spec.bandwidth_mbps,
            .priority = request.view->spec.priority,
            .constraints = request.constraints.get(),
            .diverse_links = risks_.links,
            .diverse_srlgs = risks_.srlgs,
            .honors_avoided = true,
            .allows_drained = true};
  add_credits(model.get_tunnels()[index]);
}

void ModelQuery::add_credits(const ModelTunnel& tunnel) {
  for (const EdgeIndex edge : tunnel.edges) {
    credits_.push_back(
        {edge, tunnel.view->spec.bandwidth_mbps, tunnel.view->spec.priority, edge == tunnel.edges.back()});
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
