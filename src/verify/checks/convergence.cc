#include "verify/checks/convergence.h"

#include <fmt/core.h>

#include "verify/access/fan_out.h"
#include "verify/checks/partition_diagnosis.h"
#include "verify/checks/path_search.h"

namespace pomona::verify {
namespace {

// Returns an empty string if the router agrees with `first`, the first router of its partition.
std::string find_disagreement(const NetworkGraph& graph, const AuditOptions& expected, RouterIndex router,
                              const StatusView& status, const StatusView& first) {
  const auto link_count = std::ranges::count_if(graph.get_outgoing(router), [&](DirectionIndex direction) {
    return expected.is_link_expected[get_link_index(direction)];
  });
  if (!status.is_ready && can_become_ready(graph, status, expected)) {
    return fmt::format("{} is not ready: {}", status.name, status.not_ready_reason);
  }
  if (std::cmp_not_equal(status.up_link_count, link_count)) {
    return fmt::format("{} has {} links up, expected {}", status.name, status.up_link_count, link_count);
  }
  if (!expected.requires_exact_databases) {
    return status.topology_digest == first.topology_digest
               ? ""
               : fmt::format("the topologies of {} and {} differ", first.name, status.name);
  }
  if (status.database_digest != first.database_digest) {
    return fmt::format("the databases of {} and {} differ", first.name, status.name);
  }
  return status.has_unadvertised_changes ? fmt::format("{} has unadvertised changes", status.name) : "";
}

bool is_busy(const StatusView& status, const AuditOptions& expected) {
  return expected.requires_exact_databases ? status.has_pending_work || status.has_unadvertised_changes
                                           : status.has_pending_moves;
}

}  // namespace

AuditOptions make_audit_options(const NetworkGraph& graph, const FaultState& faults) {
  AuditOptions options;
  for (RouterIndex router = 0; router < graph.get_router_count(); ++router) {
    options.is_router_expected.push_back(faults.get_process_state(router) == ProcessState::kRunning);
  }
  for (LinkIndex link = 0; link < graph.get_link_count(); ++link) {
    options.is_link_expected.push_back(faults.is_link_live(link));
  }
  return options;
}

ConvergenceState query_convergence(RouterAccess& access, const NetworkGraph& graph,
                                   const AuditOptions& expected) {
  ConvergenceState state{.queried = access.get_time()};
  const auto is_live = [&](DirectionIndex direction) {
    return expected.is_link_expected[get_link_index(direction)];
  };
  for (const auto& partition : find_partitions(graph, is_live)) {
    if (!expected.is_router_expected[partition.front()]) {
      continue;
    }
    const std::vector<std::string> names = graph.get_router_names(partition);
    const auto statuses = query_routers<StatusView>(access, &RouterAccess::fetch_status, names);
    for (std::size_t index = 0; index < partition.size(); ++index) {
      const QueryResult<StatusView>& status = statuses[index];
      if (state.disagreement.empty()) {
        state.disagreement =
            status ? find_disagreement(graph, expected, partition[index], *status, *statuses.front())
                   : fmt::format("{} does not answer: {}", names[index], status.error().message);
      }
      if (status) {
        state.database_changed = std::max(state.database_changed, status->database_changed);
        state.busy_router = is_busy(*status, expected) ? names[index] : state.busy_router;
      }
    }
    if (!state.disagreement.empty()) {
      state.diagnosis = diagnose_partition(statuses, access.get_time());
      break;
    }
  }
  return state;
}

bool is_router_busy(RouterAccess& access, const std::string& router, const AuditOptions& expected) {
  const auto statuses = query_routers<StatusView>(access, &RouterAccess::fetch_status, std::span(&router, 1));
  return statuses.front() && is_busy(*statuses.front(), expected);
}

}  // namespace pomona::verify
