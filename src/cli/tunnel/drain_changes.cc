#include "cli/tunnel/drain_changes.h"

#include <fmt/core.h>

namespace pomona {

DrainPlan plan_drain_changes(Application& application, const std::set<Drain>& drains,
                             const LinksByRouter& links, bool prunes, RouterErrors& unanswered) {
  DrainPlan plan;
  std::set<std::pair<Drain, std::string>> saved;
  for (const auto& [router, router_drains] :
       query_routers(application, select_routers(application), make_drains_call(), unanswered)) {
    for (const Drain& drain : router_drains) {
      saved.emplace(drain, router);
      if (prunes && !drains.contains(drain)) {
        plan.removals[drain].push_back(router);
      }
    }
  }
  for (const Drain& drain : drains) {
    const std::set<std::string> routers = select_links(links, drain).routers;
    if (routers.empty()) {
      plan.warnings.push_back(
          fmt::format("{}, so its drain is left out", describe_unknown_element(drain).what()));
    }
    for (const std::string& router : routers) {
      if (!saved.contains({drain, router}) && (drain.kind != DrainKind::kRouter || router == drain.name)) {
        plan.additions[drain].push_back(router);
      }
    }
  }
  return plan;
}

void submit_drain_changes(Application& application, const DrainChanges& changes, bool is_drained,
                          RouterErrors& unanswered) {
  for (const auto& [drain, routers] : changes) {
    query_routers(application, routers, make_command_call(SetDrain{drain, is_drained}), unanswered);
  }
}

}  // namespace pomona
