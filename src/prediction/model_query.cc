#include "prediction/model_query.h"

#include "core/paths/diverse_pair.h"

namespace pomona {

ModelQuery::ModelQuery(const NetworkModel& model, TunnelIndex index,
                       std::optional<TunnelIndex> ignored_partner) {
  const ModelTunnel& tunnel = model.get_tunnels()[index];
  EdgeList partner_edges;
  for (const TunnelIndex partner : tunnel.partners) {
    if (const auto& edges = model.get_tunnels()[partner].edges; partner != ignored_partner) {
      partner_edges.insert(partner_edges.end(), edges.begin(), edges.end());
    }
  }
  risks_ = collect_risks(model.get_graph(), partner_edges);
  query_ = {.source = tunnel.head_end,
            .destination = tunnel.tail_end,
            .bandwidth_mbps = tunnel.view->spec.bandwidth_mbps,
            .priority = tunnel.view->spec.priority,
            .constraints = tunnel.constraints.get(),
            .diverse_links = risks_.links,
            .diverse_srlgs = risks_.srlgs,
            .honors_avoided = true,
            .allows_drained = true};
  add_credits(tunnel);
}

void ModelQuery::add_credits(const ModelTunnel& tunnel) {
  for (const EdgeIndex edge : tunnel.edges) {
    credits_.push_back(
        {edge, tunnel.view->spec.bandwidth_mbps, tunnel.view->spec.priority, edge == tunnel.edges.back()});
  }
  query_.credits = credits_;
}

}  // namespace pomona
