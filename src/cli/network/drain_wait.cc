#include "cli/network/drain_wait.h"

#include <thread>

namespace pomona {
namespace {

using Clock = std::chrono::steady_clock;

constexpr Duration kPollInterval = std::chrono::milliseconds(50);
// A move that failed on a stale view is retried once the bandwidth records arrive, which takes at most two
// pacing intervals. A tunnel that stays longer while no other leaves has nowhere to go.
constexpr Duration kMaxTimeWithoutProgress = std::chrono::seconds(3);

// Follows one head-end through the pass that an undrain starts. Continuous writes may start further ones.
struct ReoptimizationProgress {
  // Returns whether the pass has ended.
  bool record_status(StatusView& status, bool is_flooded) {
    if (!scheduled_count && is_flooded) {
      scheduled_count = status.counters["reoptimizations_scheduled"];
    }
    return scheduled_count &&
           (!status.has_pending_moves || status.counters["reoptimizations_finished"] >= *scheduled_count);
  }

  std::optional<std::uint64_t> scheduled_count;
};

// A head-end repeats the setup of a missing standby path outside its pass, and after other head-ends' moves.
// Returns false if `deadline` comes while one of `routers` may still get one.
bool wait_for_standby_paths(Application& application, std::vector<std::string> routers,
                            Clock::time_point deadline, RouterErrors& unanswered) {
  std::size_t smallest_count = SIZE_MAX;
  for (Clock::time_point last_progress;; std::this_thread::sleep_for(kPollInterval)) {
    std::size_t missing_count = 0;
    for (const auto& [router, status] :
         query_routers(application, std::exchange(routers, {}), make_status_call(), unanswered)) {
      if (status.missing_standby_count > 0) {
        missing_count += status.missing_standby_count;
        routers.push_back(router);
      }
    }
    if (missing_count < smallest_count) {
      smallest_count = missing_count;
      last_progress = Clock::now();
    }
    if (missing_count == 0 || Clock::now() >= last_progress + kMaxTimeWithoutProgress) {
      return true;
    }
    if (Clock::now() >= deadline) {
      return false;
    }
  }
}

}  // namespace

TunnelBandwidths wait_until_drained(Application& application, const Drain& drain, const DrainScope& scope,
                                    Clock::time_point deadline, RouterErrors& unanswered) {
  std::size_t smallest_count = SIZE_MAX;
  Clock::time_point last_progress;
  while (true) {
    TunnelBandwidths tunnels = find_tunnels(application, drain, scope, unanswered);
    if (tunnels.size() < smallest_count) {
      smallest_count = tunnels.size();
      last_progress = Clock::now();
    }
    if (tunnels.empty() || Clock::now() >= std::min(deadline, last_progress + kMaxTimeWithoutProgress)) {
      return tunnels;
    }
    std::this_thread::sleep_for(kPollInterval);
  }
}

bool wait_until_reoptimized(Application& application, const DrainScope& scope,
                            const std::map<std::string, StatusView>& statuses, Clock::time_point deadline,
                            RouterErrors& unanswered) {
  // The digests stay the same if another drain covers the same links, and stay different in a partition.
  const Clock::time_point flooding_deadline = Clock::now() + kMaxTimeWithoutProgress;
  std::set<std::string> unadvertised_routers(scope.routers.begin(), scope.routers.end());
  std::map<std::string, ReoptimizationProgress> pending;
  for (const auto& [router, status] : statuses) {
    pending.try_emplace(router);
  }
  std::vector<std::string> unprotected_routers;
  while (!pending.empty() && Clock::now() < deadline) {
    std::this_thread::sleep_for(kPollInterval);
    std::vector<std::string> routers;
    std::ranges::transform(pending, std::back_inserter(routers),
                           [](const auto& entry) { return entry.first; });
    auto current = query_routers(application, routers, make_status_call(), unanswered);
    std::erase_if(unadvertised_routers, [&](const std::string& router) {
      return current.contains(router) && !current.at(router).has_unadvertised_changes;
    });
    const auto has_new_common_digest = [&](const auto& entry) {
      return entry.second.topology_digest == current.begin()->second.topology_digest &&
             entry.second.topology_digest != statuses.at(entry.first).topology_digest;
    };
    const bool is_flooded =
        Clock::now() >= flooding_deadline ||
        (unadvertised_routers.empty() && std::ranges::all_of(current, has_new_common_digest));
    for (const std::string& router : routers) {
      if (!current.contains(router)) {
        pending.erase(router);
      } else if (pending[router].record_status(current.at(router), is_flooded)) {
        pending.erase(router);
        if (current.at(router).missing_standby_count > 0) {
          unprotected_routers.push_back(router);
        }
      }
    }
  }
  return pending.empty() && wait_for_standby_paths(application, unprotected_routers, deadline, unanswered);
}

}  // namespace pomona
