#include "cli/network/drain_scope.h"

#include "cli/common/link_selection.h"

namespace pomona {
namespace {

DrainScope make_scope(LinkSelection selection) {
  return {std::move(selection.links),
          {selection.routers.begin(), selection.routers.end()},
          {selection.link_ends.begin(), selection.link_ends.end()}};
}

// Returns whether a router that was not read may list an SRLG for a link that can carry tunnels.
bool may_hide_srlg_links(Application& application, const LinksByRouter& links, const RouterErrors& errors) {
  if (errors.size() != 1) {
    return !errors.empty();
  }
  const std::string& unread_router = errors.begin()->first;
  return std::ranges::count(select_routers(application), unread_router) == 0 ||
         std::ranges::any_of(links, [&](const auto& entry) {
           return std::ranges::any_of(entry.second, [&](const LinkView& link) {
             return link.is_up && link.neighbor == unread_router;
           });
         });
}

DrainScope complete_scope(Application& application, const LinksByRouter& links, LinkSelection selection,
                          const Drain& drain, RouterErrors errors, RouterErrors& unanswered) {
  if (selection.routers.empty() && errors.empty()) {
    throw describe_unknown_element(drain);
  }
  if (selection.routers.empty() ||
      (drain.kind == DrainKind::kSrlg && may_hide_srlg_links(application, links, errors))) {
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
  LinkSelection selection = select_links(query_network_links(application, errors), drain);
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
  const LinksByRouter links = query_network_links(application, errors);
  return complete_scope(application, links, select_links(links, drain), drain, std::move(errors), unanswered);
}

DrainScope find_undrain_scope(Application& application, const Drain& drain,
                              const std::set<std::string>& saved_at, const RouterErrors& unread_routers,
                              RouterErrors& unanswered) {
  RouterErrors errors;
  const LinksByRouter links = query_network_links(application, errors);
  LinkSelection selection = select_links(links, drain);
  errors.insert(unread_routers.begin(), unread_routers.end());
  if (drain.kind == DrainKind::kRouter) {
    std::erase_if(selection.routers,
                  [&](const std::string& name) { return name != drain.name && !errors.contains(name); });
  }
  selection.routers.insert(saved_at.begin(), saved_at.end());
  return complete_scope(application, links, std::move(selection), drain, std::move(errors), unanswered);
}

SavedDrains query_saved_drains(Application& application) {
  SavedDrains saved;
  saved.statuses =
      query_routers(application, select_routers(application), make_status_call(), saved.unread_routers);
  for (auto& [router, status] : saved.statuses) {
    if (!status.is_ready && status.is_restarting) {
      // The client repeats this call until the router is ready.
      auto answers = query_routers(application, {router}, make_drains_call(), saved.unread_routers);
      status.is_ready = answers.contains(router);
      status.drains = std::move(answers[router]);
    } else if (!status.is_ready) {
      saved.unread_routers.emplace(router, CommandError{ErrorCode::kNotReady, status.not_ready_reason});
    }
    for (const Drain& drain : status.drains) {
      saved.routers_by_drain[drain].insert(router);
    }
  }
  return saved;
}

// A drained router's own tunnels stay. Those that end at it have no reservation on its directions.
TunnelBandwidths find_tunnels(Application& application, const Drain& drain, const DrainScope& scope,
                              RouterErrors& unanswered) {
  const bool is_router = drain.kind == DrainKind::kRouter;
  const std::vector<std::string> owners = is_router ? std::vector{drain.name} : scope.link_ends;
  TunnelBandwidths tunnels;
  if (is_router && owners != scope.routers && !has_live_link(application, scope, unanswered)) {
    return tunnels;
  }
  for (const auto& [router, links] : query_routers(application, owners, make_links_call(), unanswered)) {
    for (const LinkView& link : links) {
      std::vector<ReservationView> reservations = link.claims.value_or(std::vector<ReservationView>());
      reservations.insert(reservations.end(), link.reservations.begin(), link.reservations.end());
      for (const ReservationView& reservation : reservations) {
        if (scope.links.contains(link.name) && !(is_router && reservation.tunnel.head_end == router)) {
          tunnels.emplace(reservation.tunnel, reservation.bandwidth_mbps);
        }
      }
    }
  }
  return tunnels;
}

}  // namespace pomona
