#include "cli/network/drain_scope.h"

#include "cli/common/link_selection.h"

namespace pomona {
namespace {

DrainScope make_scope(LinkSelection selection) {
  return {std::move(selection.links), {selection.routers.begin(), selection.routers.end()}};
}

LinkSelection find_element(Application& application, const Drain& drain, RouterErrors& errors) {
  return select_links(query_routers(application, select_routers(application), make_links_call(false), errors),
                      drain);
}

// A link between two routers that both did not answer is unknown.
DrainScope complete_scope(LinkSelection selection, const Drain& drain, RouterErrors errors,
                          RouterErrors& unanswered) {
  if (selection.routers.empty() && errors.empty()) {
    throw describe_unknown_element(drain);
  }
  if (selection.routers.empty() || (drain.kind == DrainKind::kSrlg && errors.size() > 1)) {
    unanswered.merge(errors);
  }
  return make_scope(std::move(selection));
}

DrainScope find_router_scope(Application& application, const Drain& drain, RouterErrors& unanswered) {
  const std::vector<std::string> router = select_routers(application, drain.name);
  RouterErrors errors;
  const auto statuses = query_routers(application, router, make_status_call(), errors);
  if (!statuses.empty() && statuses.begin()->second.is_ready) {
    return {select_links(query_routers(application, router, make_links_call(false), unanswered), drain).links,
            router};
  }
  LinkSelection selection = find_element(application, drain, errors);
  std::erase_if(selection.routers,
                [&](const std::string& name) { return name == drain.name || errors.contains(name); });
  if (selection.routers.empty()) {
    selection.routers = {drain.name};
  }
  return make_scope(std::move(selection));
}

bool has_live_link(Application& application, const DrainScope& scope, RouterErrors& unanswered) {
  return std::ranges::any_of(query_routers(application, scope.routers, make_links_call(false), unanswered),
                             [&](const auto& entry) {
                               return std::ranges::any_of(entry.second, [&](const LinkView& link) {
                                 return link.is_up && scope.links.contains(link.name);
                               });
                             });
}

}  // namespace

DrainScope find_drain_scope(Application& application, const Drain& drain, RouterErrors& unanswered) {
  if (drain.kind == DrainKind::kRouter) {
    return find_router_scope(application, drain, unanswered);
  }
  RouterErrors errors;
  LinkSelection selection = find_element(application, drain, errors);
  return complete_scope(std::move(selection), drain, std::move(errors), unanswered);
}

DrainScope find_undrain_scope(Application& application, const Drain& drain,
                              const std::set<std::string>& saved_at, RouterErrors& unanswered) {
  RouterErrors errors;
  LinkSelection selection = find_element(application, drain, errors);
  if (drain.kind == DrainKind::kRouter) {
    std::erase_if(selection.routers,
                  [&](const std::string& name) { return name != drain.name && !errors.contains(name); });
    // Only a router that could not save its own drain has left it with its neighbors.
    if (saved_at == std::set{drain.name}) {
      selection.routers.clear();
    }
  }
  selection.routers.insert(saved_at.begin(), saved_at.end());
  return complete_scope(std::move(selection), drain, std::move(errors), unanswered);
}

RoutersByDrain group_saved_drains(const std::map<std::string, StatusView>& statuses) {
  RoutersByDrain routers_by_drain;
  for (const auto& [router, status] : statuses) {
    for (const Drain& drain : status.drains) {
      routers_by_drain[drain].insert(router);
    }
  }
  return routers_by_drain;
}

// A drained router's own tunnels stay. Those that end at it have no reservation on its directions.
TunnelBandwidths find_tunnels(Application& application, const Drain& drain, const DrainScope& scope,
                              RouterErrors& unanswered) {
  const bool is_router = drain.kind == DrainKind::kRouter;
  const std::vector<std::string> owners = is_router ? std::vector{drain.name} : scope.routers;
  TunnelBandwidths tunnels;
  if (owners != scope.routers && !has_live_link(application, scope, unanswered)) {
    return tunnels;
  }
  for (const auto& [router, links] : query_routers(application, owners, make_links_call(), unanswered)) {
    for (const LinkView& link : links) {
      for (const ReservationView& reservation : link.reservations) {
        if (scope.links.contains(link.name) && !(is_router && reservation.tunnel.head_end == router)) {
          tunnels.emplace(reservation.tunnel, reservation.bandwidth_mbps);
        }
      }
    }
  }
  return tunnels;
}

}  // namespace pomona
