#include "testbed/verify/audit.h"

#include <fmt/core.h>

namespace pomona::verify {
namespace {

// A router cannot become ready while too many of its replicas are away.
bool has_all_replicas(const NetworkGraph& graph, const StatusView& status, const AuditOptions& options) {
  return std::ranges::all_of(status.replicas, [&](const ReplicaView& replica) {
    const auto router = graph.find_router(replica.name);
    return !router || options.is_router_expected[*router];
  });
}

void audit_routers(const NetworkGraph& graph, const NetworkSnapshot& snapshot, const AuditOptions& options,
                   ViolationLog& log) {
  for (RouterIndex router = 0; router < graph.get_router_count(); ++router) {
    const RouterSnapshot& state = snapshot[router];
    const std::string& name = graph.get_router_name(router);
    if (!options.is_router_expected[router]) {
      continue;
    }
    if (!state.status || !state.links || (state.status->is_ready && !state.tunnels)) {
      log.add_violation(kLiveness, fmt::format("{} does not answer", name));
    } else if (!state.status->is_ready && has_all_replicas(graph, *state.status, options)) {
      log.add_violation(kLiveness, fmt::format("{} is not ready: {}", name, state.status->not_ready_reason));
    }
  }
}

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
        log.add_violation(kOneMap, fmt::format("{} is up at this end only", graph.format_direction(direction)));
      }
    } else if (const bool is_expected = options.is_link_expected[get_link_index(direction)];
               links.is_up(direction) != is_expected) {
      log.add_violation(kLiveness, fmt::format("{} is {}", graph.format_direction(direction),
                                               is_expected ? "down without a fault" : "up despite a fault"));
    }
  }
}

}  // namespace

void audit_snapshot(const NetworkGraph& graph, const NetworkSnapshot& snapshot, const AuditOptions& options,
                    ViolationLog& log) {
  audit_routers(graph, snapshot, options, log);
  audit_links(graph, snapshot, options, log);
  audit_tunnels(graph, snapshot, log);
  audit_databases(graph, snapshot, options.requires_exact_databases, log);
}

}  // namespace pomona::verify
