#include "cli/network/deployment_audit.h"

#include <fmt/format.h>

#include <thread>

#include "cli/common/router_query.h"
#include "cli/network/generated_file_audit.h"
#include "cli/network/live_network.h"
#include "cli/network/orphaned_names.h"
#include "cli/network/router_reports.h"
#include "cli/network/switch_audit.h"
#include "formats/placement/replica_placement.h"

namespace pomona {
namespace {

constexpr std::chrono::milliseconds kRedundancyPollInterval{200};

std::vector<std::string> list_replica_names(const StatusView& status) {
  std::vector<std::string> names(status.replicas.size());
  std::ranges::transform(status.replicas, names.begin(), &ReplicaView::name);
  return names;
}

std::optional<std::string> find_redundancy_error(const StatusView& status, const DeploymentPlan& plan,
                                                 std::size_t router_count) {
  if (!status.is_ready) {
    return "is not ready: " + status.not_ready_reason;
  }
  for (const ReplicaView& replica : status.replicas) {
    if (!replica.is_connected || !replica.is_caught_up) {
      return fmt::format("has no current copy on its replica {}", replica.name);
    }
    if (replica.lacks_outages) {
      return fmt::format("has no current copy of its outage records on its replica {}", replica.name);
    }
  }
  const std::vector<std::string> replicas = list_replica_names(status);
  if (const std::size_t expected_count = std::min(kReplicaCount, router_count - 1);
      replicas.size() < expected_count) {
    return fmt::format("has {} replicas; expected {}", replicas.size(), expected_count);
  }
  const auto planned = plan.routers.find(status.name);
  if (planned != plan.routers.end() && !std::ranges::is_permutation(replicas, planned->second.replicas)) {
    return fmt::format("runs with the replicas {}, but plan.json has {}", fmt::join(replicas, ", "),
                       fmt::join(planned->second.replicas, ", "));
  }
  for (const std::string& replica : replicas) {
    if (plan.removed_routers.contains(replica)) {
      return fmt::format("still has the retired replica {}; run `config generate` again", replica);
    }
  }
  return std::nullopt;
}

std::vector<verify::Violation> audit_rollout(Application& application, const DeploymentPlan& plan,
                                             const std::map<std::string, StatusView>& statuses,
                                             const RouterErrors& unanswered) {
  std::vector<verify::Violation> violations;
  for (const auto& [router, status] : statuses) {
    if (const auto error = find_redundancy_error(status, plan, application.get_inventory().routers.size())) {
      violations.push_back({"redundancy", fmt::format("{} {}", router, *error)});
    }
  }
  for (const auto& [router, error] : unanswered) {
    violations.push_back(
        {"redundancy", fmt::format("the copies of {} are unknown: {}", router, error.message)});
  }
  for (std::string& message : list_outdated_routers(application, plan, statuses)) {
    violations.push_back({"configuration", std::move(message)});
  }
  return violations;
}

void audit_orphans(Application& application, const ReportedNetwork& network, DeploymentAudit& audit) {
  const auto is_read = [&](const LinkView& link) { return network.links.contains(link.neighbor); };
  const bool has_all_links = network.links.size() == application.get_inventory().routers.size() &&
                             std::ranges::all_of(network.links, [&](const auto& entry) {
                               return std::ranges::all_of(entry.second, is_read);
                             });
  for (const Orphan& orphan : list_orphans(network)) {
    if (has_all_links) {
      audit.violations.push_back({"configuration", orphan.message});
    } else {
      audit.possible_orphans.push_back(orphan.message + " on the routers that were read");
    }
  }
}

void print_notes(std::span<const std::string> messages) {
  constexpr std::size_t kMaxPrintedCount = 10;
  const std::size_t printed_count = std::min(messages.size(), kMaxPrintedCount);
  for (const std::string& message : messages.first(printed_count)) {
    print_line("note: " + message);
  }
  if (printed_count < messages.size()) {
    print_line(fmt::format("note: --json lists {} more", messages.size() - printed_count));
  }
}

}  // namespace

DeploymentAudit audit_deployment(Application& application, const std::vector<std::string>& skipped_routers,
                                 bool requires_redundancy, Duration timeout) {
  const auto deadline = std::chrono::steady_clock::now() + timeout;
  const auto directory = application.find_deployment_directory();
  const DeploymentPlan plan =
      directory ? require_value(read_plan(*directory / "plan.json")) : DeploymentPlan();
  std::vector<std::string> routers = select_routers(application);
  std::erase_if(routers,
                [&](const std::string& router) { return std::ranges::count(skipped_routers, router) > 0; });
  while (true) {
    DeploymentAudit audit;
    RouterErrors unanswered;
    const auto statuses = query_routers(application, routers, make_status_call(), unanswered);
    if (requires_redundancy) {
      audit.violations = audit_rollout(application, plan, statuses, unanswered);
    }
    std::ranges::move(list_unverified_switches(statuses), std::back_inserter(audit.violations));
    if (!audit.violations.empty() && std::chrono::steady_clock::now() < deadline) {
      std::this_thread::sleep_for(kRedundancyPollInterval);
      continue;
    }
    for (const auto& [router, status] : statuses) {
      if (!status.configuration_error.empty()) {
        audit.violations.push_back({"configuration", fmt::format("{} has not applied its file: {}", router,
                                                                 status.configuration_error)});
      }
      std::ranges::move(list_shared_domains(plan, router, list_replica_names(status)),
                        std::back_inserter(audit.shared_copies));
    }
    RouterErrors unread_routers;
    const ReportedNetwork network = read_live_routers(
        application, query_routers(application, routers, make_links_call(false), unread_routers),
        unread_routers);
    audit_orphans(application, network, audit);
    std::ranges::move(list_missing_forwarders(statuses, network), std::back_inserter(audit.violations));
    if (requires_redundancy) {
      record_rollout(application);
    }
    return audit;
  }
}

void print_audit_notes(const DeploymentAudit& audit) {
  print_notes(audit.possible_orphans);
  print_notes(audit.shared_copies);
}

}  // namespace pomona
