#include "verify/checks/drained_standby.h"

#include "verify/checks/path_search.h"

namespace pomona::verify {
namespace {

struct PartnerPath {
  Path path;
  Diversity diversity;
};

// By the name of each tunnel that lacks its standby.
std::map<std::string, std::vector<PartnerPath>> list_partner_paths(const NetworkGraph& graph,
                                                                   RouterIndex head_end,
                                                                   std::span<const TunnelView> tunnels) {
  std::map<std::string, std::vector<PartnerPath>> partner_paths;
  std::map<std::string_view, const TunnelView*> views;
  for (const TunnelView& view : tunnels) {
    views.emplace(view.name, &view);
    if (view.is_up && view.standby_reason) {
      partner_paths.try_emplace(view.name);
    }
  }
  const auto add_paths = [&](const TunnelView& own, const TunnelView& partner, Diversity diversity) {
    if (const auto entry = partner_paths.find(own.name); entry != partner_paths.end()) {
      for (const auto* links : {&partner.path, &partner.standby_path}) {
        entry->second.push_back({graph.resolve_path(head_end, *links).value_or(Path()), diversity});
      }
    }
  };
  for (const TunnelView& view : tunnels) {
    if (const auto partner = views.find(view.spec.constraints.diverse_from); partner != views.end()) {
      add_paths(view, *partner->second, view.spec.constraints.diversity);
      add_paths(*partner->second, view, view.spec.constraints.diversity);
    }
  }
  return partner_paths;
}

}  // namespace

std::set<std::string> list_drain_blocked_standbys(const NetworkGraph& graph, const NetworkSnapshot& snapshot,
                                                  const ReportedLinks& links, RouterIndex head_end) {
  const auto partner_paths = list_partner_paths(graph, head_end, snapshot[head_end].get_tunnels());
  std::set<std::string> names;
  for (const TunnelView& view : snapshot[head_end].get_tunnels()) {
    const auto partners = partner_paths.find(view.name);
    const std::optional<RouterIndex> tail_end = graph.find_router(view.spec.tail_end);
    if (partners == partner_paths.end() || !tail_end) {
      continue;
    }
    const Path own_path = graph.resolve_path(head_end, view.path).value_or(Path());
    const auto has_room = [&](DirectionIndex direction) {
      const RouterIndex router = graph.get_direction(direction).to;
      const auto shares_partner_risk = [&](const PartnerPath& partner) {
        return shares_risk(graph, direction, partner.path) ||
               (partner.diversity == Diversity::kNode && router != tail_end &&
                is_transit_router(graph, router, partner.path));
      };
      return links.is_up_at_both_ends(direction) &&
             std::ranges::none_of(partners->second, shares_partner_risk) &&
             (links.get_free_bandwidth(direction) >= view.spec.bandwidth_mbps ||
              std::ranges::count(own_path, direction) > 0);
    };
    const auto is_undrained = [&](DirectionIndex direction) {
      const RouterIndex router = graph.get_direction(direction).to;
      const auto& status = snapshot[router].status;
      return has_room(direction) && !links.find_view(direction)->is_drained &&
             !links.find_view(get_reverse_direction(direction))->is_drained &&
             (router == tail_end || !status ||
              std::ranges::count(status->drains, Drain{DrainKind::kRouter, graph.get_router_name(router)}) ==
                  0);
    };
    const auto has_standby = [&](DirectionFilter is_usable) {
      return find_standby_path(graph, own_path, view.spec.constraints, is_usable) ||
             has_protected_pair(graph, head_end, *tail_end, view.spec.constraints, is_usable);
    };
    if (!own_path.empty() && has_standby(has_room) && !has_standby(is_undrained)) {
      names.insert(view.name);
    }
  }
  return names;
}

}  // namespace pomona::verify
