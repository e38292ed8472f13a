#include "cli/network/drain_scope.h"

#include "cli/common/link_selection.h"

namespace pomona {

DrainScope find_scope(Application& application, const SetDrain& command, RouterErrors& unanswered) {
  const Drain& drain = command.drain;
  const bool is_router = drain.kind == DrainKind::kRouter;
  const std::vector<std::string> routers = select_routers(application, is_router ? drain.name : "");
  RouterErrors errors;
  LinkSelection selection =
      select_links(query_routers(application, routers, make_links_call(false), errors), drain);
  if (is_router) {
    selection.routers = {drain.name};
  } else if (!command.is_drained) {  // A router keeps the drain of a link that has left its configuration.
    for (const auto& [router, status] : query_routers(application, routers, make_status_call(), errors)) {
      if (std::ranges::count(status.drains, drain) > 0) {
        selection.routers.insert(router);
      }
    }
  }
  if (selection.routers.empty() && errors.empty()) {
    throw describe_unknown_element(drain);
  }
  // A link between two routers that both did not answer is unknown.
  if (selection.routers.empty() || (drain.kind == DrainKind::kSrlg && errors.size() > 1)) {
    unanswered.merge(errors);
  }
  return {std::move(selection.links), {selection.routers.begin(), selection.routers.end()}};
}

// A drained router's own tunnels stay. Those that end at it have no reservation on its directions.
TunnelBandwidths find_tunnels(Application& application, const Drain& drain, const DrainScope& scope,
                              RouterErrors& unanswered) {
  TunnelBandwidths tunnels;
  for (const auto& [router, links] :
       query_routers(application, scope.routers, make_links_call(), unanswered)) {
    for (const LinkView& link : links) {
      for (const ReservationView& reservation : link.reservations) {
        const bool is_own = drain.kind == DrainKind::kRouter && reservation.tunnel.head_end == router;
        if (scope.links.contains(link.name) && !is_own) {
          tunnels.emplace(reservation.tunnel, reservation.bandwidth_mbps);
        }
      }
    }
  }
  return tunnels;
}

}  // namespace pomona
