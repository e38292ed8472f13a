#include "verify/checks/audit.h"

#include <absl/strings/str_split.h>
#include <fmt/core.h>

namespace pomona::verify {
namespace {

void audit_links(const NetworkGraph& graph, const NetworkSnapshot& snapshot, const AuditOptions& options,
                 ViolationLog& log) {
  const ReportedLinks links(graph, snapshot);
  for (DirectionIndex direction = 0; direction < graph.get_direction_count(); ++direction) {
    const DirectionIndex reverse = get_reverse_direction(direction);
    if (links.find_view(direction) == nullptr) {
      continue;
    }
    if (options.is_link_expected.empty()) {
      if (links.is_up(direction) && links.find_view(reverse) != nullptr && !links.is_up(reverse)) {
        log.add_violation(kOneMap,
                          fmt::format("{} is up at this end only", graph.format_direction(direction)));
      }
    } else if (const bool is_expected = options.is_link_expected[get_link_index(direction)];
               links.is_up(direction) != is_expected) {
      log.add_violation(kLiveness, fmt::format("{} is {}", graph.format_direction(direction),
                                               is_expected ? "down without a fault" : "up despite a fault"));
    }
  }
}

bool matches_links(const NetworkMirror& mirror, RouterIndex router, const std::vector<LinkView>& links) {
  return std::ranges::all_of(links, [&](const LinkView& link) {
    const auto direction = mirror.get_graph().find_direction(router, link.name);
    return direction && mirror.get_direction(*direction).reserved_mbps == link.reserved_mbps &&
           (mirror.get_direction(*direction).adjacency_up_since != kEndOfTime) == link.is_up;
  });
}

bool matches_tunnel(const NetworkMirror& mirror, RouterIndex head_end, const TunnelView& view) {
  const NetworkGraph& graph = mirror.get_graph();
  const MirroredTunnel* tunnel = mirror.find_tunnel(graph.get_tunnel_id(head_end, view.name));
  return tunnel != nullptr && tunnel->bandwidth_mbps == view.spec.bandwidth_mbps &&
         tunnel->path == graph.resolve_path(head_end, view.path) &&
         tunnel->standby_path == graph.resolve_path(head_end, view.standby_path);
}

}  // namespace

bool is_cut_off_from_witnesses(const NetworkGraph& graph, const StatusView& status,
                               DirectionFilter is_usable) {
  const std::pair<std::string, std::string> parts =
      absl::StrSplit(status.not_ready_reason, "one of the witnesses ");
  const std::vector<std::string> witnesses =
      absl::StrSplit(parts.second.substr(0, parts.second.find(", and ")), ", ", absl::SkipEmpty());
  const std::optional<RouterIndex> owner = graph.find_router(status.name);
  if (witnesses.empty() || !owner) {
    return false;
  }
  const auto distances = compute_distances(graph, {&*owner, 1}, Weight::kMetric, is_usable);
  std::set<std::string> unread_routers;
  for (RouterIndex router = 0; router < graph.get_router_count(); ++router) {
    const std::string& name = graph.get_router_name(router);
    const auto replica = std::ranges::find(status.replicas, name, &ReplicaView::name);
    if (distances[router] == kUnreachable && (replica == status.replicas.end() || !replica->is_connected)) {
      unread_routers.insert(name);
    }
  }
  // A router must name every neighbor that is no replica, up to this many.
  constexpr std::size_t kMaxWitnessCount = 4;
  const auto is_omitted_witness = [&](DirectionIndex direction) {
    const std::string& neighbor = graph.get_router_name(graph.get_direction(direction).to);
    return is_usable(direction) && std::ranges::count(status.replicas, neighbor, &ReplicaView::name) == 0;
  };
  if (witnesses.size() < kMaxWitnessCount &&
      std::ranges::any_of(graph.get_outgoing(*owner), is_omitted_witness)) {
    return false;
  }
  return unread_routers.size() > 1 && std::ranges::all_of(witnesses, [&](const std::string& name) {
           return unread_routers.contains(name);
         });
}

bool can_become_ready(const NetworkGraph& graph, const StatusView& status, const AuditOptions& options) {
  if (is_cut_off_from_witnesses(graph, status, [&](DirectionIndex direction) {
        return options.is_link_expected.empty() || options.is_link_expected[get_link_index(direction)];
      })) {
    return false;
  }
  return std::ranges::all_of(status.replicas, [&](const ReplicaView& replica) {
    const auto router = graph.find_router(replica.name);
    return !router || options.is_router_expected[*router];
  });
}

void audit_mirror(const NetworkMirror& mirror, const NetworkSnapshot& snapshot, ViolationLog& log) {
  for (RouterIndex router = 0; router < snapshot.size(); ++router) {
    const std::string& name = mirror.get_graph().get_router_name(router);
    const RouterSnapshot& state = snapshot[router];
    if (state.links && mirror.get_router(router).links_exact_after != kEndOfTime &&
        !matches_links(mirror, router, *state.links)) {
      log.add_violation(kCompleteEvents, fmt::format("the events of {} do not add up to its links", name));
    }
    if (!state.tunnels || mirror.get_router(router).tunnels_exact_after == kEndOfTime) {
      continue;
    }
    for (const TunnelView& view : *state.tunnels) {
      if (!matches_tunnel(mirror, router, view)) {
        log.add_violation(kCompleteEvents,
                          fmt::format("the last event of {}/{} differs from its state", name, view.name));
      }
    }
  }
}

void audit_routers(const NetworkGraph& graph, const NetworkSnapshot& snapshot, const AuditOptions& options,
                   ViolationLog& log) {
  for (RouterIndex router = 0; router < graph.get_router_count(); ++router) {
    const RouterSnapshot& state = snapshot[router];
    const std::string& name = graph.get_router_name(router);
    if (!options.is_router_expected[router]) {
      continue;
    }
    if (!state.status || !state.links || (state.status->is_ready && !state.tunnels) ||
        state.has_unanswered_sample) {
      log.add_violation(kLiveness, fmt::format("{} does not answer", name));
    } else if (!state.status->is_ready && can_become_ready(graph, *state.status, options)) {
      log.add_violation(kLiveness, fmt::format("{} is not ready: {}", name, state.status->not_ready_reason));
    }
  }
}

void audit_topology(const NetworkGraph& graph, const NetworkSnapshot& snapshot, const AuditOptions& options,
                    ViolationLog& log) {
  audit_links(graph, snapshot, options, log);
  audit_databases(graph, snapshot, options.requires_exact_databases, log);
}

void audit_snapshot(const NetworkGraph& graph, const NetworkSnapshot& snapshot, const AuditOptions& options,
                    ViolationLog& log) {
  audit_routers(graph, snapshot, options, log);
  audit_tunnels(graph, snapshot, log);
  audit_topology(graph, snapshot, options, log);
}

}  // namespace pomona::verify
