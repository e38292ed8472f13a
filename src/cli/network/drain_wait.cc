#include "cli/network/drain_wait.h"

#include <thread>

namespace pomona {
namespace {

using Clock = std::chrono::steady_clock;

constexpr Duration kPollInterval = std::chrono::milliseconds(50);
// A move that failed on a stale view is retried once the bandwidth records arrive, which takes at most two
// pacing intervals. A tunnel that stays longer while no other leaves has nowhere to go.
constexpr Duration kMaxTimeWithoutProgress = std::chrono::seconds(3);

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

bool wait_until_reoptimized(Application& application, std::map<std::string, StatusView> pending,
                            Clock::time_point deadline) {
  const Clock::time_point flooding_deadline = Clock::now() + kMaxTimeWithoutProgress;
  while (!pending.empty() && Clock::now() < deadline) {
    std::this_thread::sleep_for(kPollInterval);
    std::vector<std::string> routers;
    std::ranges::transform(pending, std::back_inserter(routers),
                           [](const auto& entry) { return entry.first; });
    RouterErrors errors;
    const auto statuses = query_routers(application, routers, make_status_call(), errors);
    std::erase_if(pending, [&](const auto& entry) {
      const auto status = statuses.find(entry.first);
      // The topology stays the same if another drain covers the same links, or if none was saved.
      return status == statuses.end() || (!status->second.has_pending_moves &&
                                          (status->second.topology_digest != entry.second.topology_digest ||
                                           Clock::now() >= flooding_deadline));
    });
  }
  return pending.empty();
}

}  // namespace pomona
