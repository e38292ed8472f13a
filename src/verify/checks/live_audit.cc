#include "verify/checks/live_audit.h"

#include "verify/access/fan_out.h"
#include "verify/checks/graph_discovery.h"
#include "verify/checks/move_audit.h"

namespace pomona::verify {
namespace {

constexpr Duration kPollInterval = std::chrono::milliseconds(200);
// A link that has been repaired stays down for at most its damping and one reconnection.
constexpr Duration kMaxLinkUpDelay = std::chrono::milliseconds(3500);

using Statuses = std::vector<QueryResult<StatusView>>;

Statuses query_statuses(RouterAccess& access, std::span<const std::string> routers) {
  return query_routers<StatusView>(access, &RouterAccess::fetch_status, routers);
}

// `statuses` are those of `routers`. A router without one is not asked again, since each query would time
// out.
LiveAudit run_audit(RouterAccess& access, std::span<const std::string> routers, const Statuses& statuses,
                    bool requires_exact_databases) {
  LiveAudit audit{.router_count = routers.size()};
  ViolationLog log(std::numeric_limits<std::size_t>::max());
  std::vector<std::string> answering;
  for (std::size_t index = 0; index < routers.size(); ++index) {
    (statuses[index] ? answering : audit.unanswered_routers).push_back(routers[index]);
    if (statuses[index]) {
      audit.up_tunnel_count += statuses[index]->up_tunnel_count;
      audit.down_tunnel_count += statuses[index]->down_tunnel_count;
    } else {
      log.add_violation(kLiveness, routers[index] + " does not answer: " + statuses[index].error().message);
    }
  }
  const NetworkGraph graph = discover_graph(access, answering);
  AuditOptions options{.is_router_expected = std::vector<bool>(graph.get_router_count()),
                       .requires_exact_databases = requires_exact_databases};
  for (const std::string& router : answering) {
    options.is_router_expected[graph.find_router(router).value()] = true;
  }
  const UnixTime start = access.get_time();
  const NetworkSnapshot snapshot = collect_snapshot(access, graph, options.is_router_expected);
  audit_snapshot(graph, snapshot, options, log);
  audit_moves(access, graph, snapshot, start, log);
  audit.violations = log.get_violations();

  const ReportedLinks links(graph, snapshot);
  const auto is_down = [&](DirectionIndex direction) {
    return links.find_view(direction) != nullptr && !links.is_up(direction);
  };
  for (LinkIndex link = 0; link < graph.get_link_count(); ++link) {
    audit.down_link_count += is_down(2 * link) || is_down((2 * link) + 1) ? 1 : 0;
  }
  return audit;
}

bool is_at_rest(const QueryResult<StatusView>& status, bool accepts_down_links) {
  return !status || (!status->has_pending_work && !status->has_unadvertised_changes &&
                     (accepts_down_links || status->up_link_count == status->link_count));
}

}  // namespace

LiveAudit audit_under_load(RouterAccess& access, std::span<const std::string> routers) {
  LiveAudit first = run_audit(access, routers, query_statuses(access, routers), false);
  if (first.violations.size() == first.unanswered_routers.size()) {
    return first;
  }
  std::set<std::string> first_messages;
  std::ranges::transform(first.violations, std::inserter(first_messages, first_messages.end()),
                         &Violation::message);
  run_for(access, kRerouteDeadline);
  LiveAudit second = run_audit(access, routers, query_statuses(access, routers), false);
  // The totals in a P1 message change under load, but one answer is consistent in itself.
  std::erase_if(second.violations, [&](const Violation& violation) {
    return violation.promise != kNoOverbooking && violation.promise != kLiveness &&
           !first_messages.contains(violation.message);
  });
  return second;
}

LiveAudit audit_when_at_rest(RouterAccess& access, std::span<const std::string> routers, Duration timeout) {
  const UnixTime start = access.get_time();
  while (true) {
    const Duration elapsed = access.get_time() - start;
    const Statuses statuses = query_statuses(access, routers);
    if (elapsed >= timeout || std::ranges::all_of(statuses, [&](const auto& status) {
          return is_at_rest(status, elapsed >= kMaxLinkUpDelay);
        })) {
      LiveAudit audit = run_audit(access, routers, statuses, true);
      // A router that has been silent since P4's deadline is not merely starting.
      const std::size_t final_count = elapsed >= kConvergenceDeadline ? audit.unanswered_routers.size() : 0;
      if (elapsed >= timeout || audit.violations.size() == final_count) {
        return audit;
      }
    }
    run_for(access, kPollInterval);
  }
}

}  // namespace pomona::verify
