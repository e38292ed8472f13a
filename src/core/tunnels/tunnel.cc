#include "core/tunnels/tunnel.h"

namespace pomona {

std::shared_ptr<const Demand> make_demand(RouterId head_end, TunnelSpec spec) {
  auto demand = std::make_shared<Demand>();
  demand->tail_end = make_router_id(spec.tail_end);
  if (spec.constraints != Constraints{}) {
    demand->constraints = std::make_shared<ResolvedConstraints>(resolve_constraints(spec.constraints));
  }
  if (!spec.constraints.diverse_from.empty()) {
    demand->diverse_from = make_tunnel_id(head_end, spec.constraints.diverse_from);
  }
  demand->spec = std::move(spec);
  return demand;
}

}  // namespace pomona
