#include "testbed/exploration/loss_budget.h"

#include <algorithm>

#include "core/request_log/copy_storage.h"

namespace pomona {
namespace {

constexpr std::size_t kMaxLostCopyCount = 2;
// Until then an owner may still count a replica that lost power as caught up.
constexpr Duration kSessionFailureDetectionTime = std::chrono::seconds(11);

}  // namespace

bool LossBudget::try_lose_disk(const std::string& router) {
  std::vector<std::string> owners;
  for (const TopologyRouter& owner : simulator_.get_topology().routers) {
    if (owner.name == router ||
        std::ranges::count(simulator_.get_settings(owner.name).replicas, router) > 0) {
      owners.push_back(owner.name);
    }
  }
  if (!std::ranges::all_of(owners, [&](const std::string& owner) { return can_lose_copy(owner, router); })) {
    return false;
  }
  for (const std::string& owner : owners) {
    record_loss(owner, router);
  }
  return true;
}

bool LossBudget::try_replace_replica(const std::string& owner, const std::string& old_replica,
                                     const std::string& new_replica) {
  if (!can_lose_copy(owner, old_replica)) {
    return false;
  }
  // The command may be refused, so either router may be the one without the state.
  record_loss(owner, old_replica);
  record_loss(owner, new_replica);
  return true;
}

void LossBudget::forget_repaired_losses() {
  for (auto& [owner, losses] : losses_) {
    if (losses.routers.empty()) {
      continue;
    }
    simulator_.fetch_status(
        owner, [&losses, time = simulator_.get_time()](const QueryResult<StatusView>& status) {
          if (status && status->is_ready && losses.last_loss_time + kSessionFailureDetectionTime < time &&
              std::ranges::all_of(status->replicas, &ReplicaView::is_caught_up)) {
            losses.routers.clear();
          }
        });
  }
}

bool LossBudget::can_lose_copy(const std::string& owner, const std::string& router) {
  std::set<std::string> routers = losses_[owner].routers;
  routers.insert(router);
  // An owner cannot tell a replica that has never received a state from one that has lost it.
  const auto lacks_state = [&](const std::string& holder) {
    return !read_stored_header(simulator_.get_disk(holder).get_durable_state(), owner).has_state();
  };
  const std::vector<std::string>& replicas = simulator_.get_settings(owner).replicas;
  if (!std::ranges::all_of(replicas, lacks_state)) {
    std::ranges::copy_if(replicas, std::inserter(routers, routers.end()), lacks_state);
  }
  return routers.size() <= std::min(kMaxLostCopyCount, simulator_.get_settings(owner).replicas.size());
}

void LossBudget::record_loss(const std::string& owner, const std::string& router) {
  losses_[owner].routers.insert(router);
  losses_[owner].last_loss_time = simulator_.get_time();
}

}  // namespace pomona
