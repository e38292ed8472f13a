#include "cli/network/drain_wait.h"

#include <thread>

namespace pomona {
namespace {

using Clock = std::chrono::steady_clock;

constexpr Duration kPollInterval = std::chrono::milliseconds(50);
// A move that failed on a stale view is retried once the bandwidth records arrive, which takes at most two
// pacing intervals. A tunnel that stays longer while no other leaves has nowhere to go.
constexpr Duration kMaxTimeWithoutProgress = std::chrono::seconds(3);

// A move that has started ends within this time.
constexpr Duration kMaxMoveTime = std::chrono::milliseconds(1200);

// Follows one head-end through the pass that an undrain starts. Continuous writes may start further ones.
struct ReoptimizationProgress {
  // Returns whether the pass has ended.
  bool record_status(StatusView& status, Clock::time_point flooding_deadline) {
    const Clock::time_point now = Clock::now();
    // The topology stays the same if another drain covers the same links, or if none was saved.
    if (!scheduled_count && (status.topology_digest != initial_digest || now >= flooding_deadline)) {
      scheduled_count = status.counters["reoptimizations_scheduled"];
    }
    if (scheduled_count && status.counters["reoptimizations_started"] >= *scheduled_count) {
      moves_deadline = std::min<Clock::time_point>(moves_deadline, now + kMaxMoveTime);
    }
    return scheduled_count && (!status.has_pending_moves || now >= moves_deadline);
  }

  std::uint64_t initial_digest = 0;
  std::optional<std::uint64_t> scheduled_count;
  Clock::time_point moves_deadline = Clock::time_point::max();
};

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

bool wait_until_reoptimized(Application& application, const std::map<std::string, StatusView>& statuses,
                            Clock::time_point deadline) {
  const Clock::time_point flooding_deadline = Clock::now() + kMaxTimeWithoutProgress;
  std::map<std::string, ReoptimizationProgress> pending;
  for (const auto& [router, status] : statuses) {
    pending[router].initial_digest = status.topology_digest;
  }
  while (!pending.empty() && Clock::now() < deadline) {
    std::this_thread::sleep_for(kPollInterval);
    std::vector<std::string> routers;
    std::ranges::transform(pending, std::back_inserter(routers),
                           [](const auto& entry) { return entry.first; });
    RouterErrors errors;
    for (auto& [router, status] : query_routers(application, routers, make_status_call(), errors)) {
      if (pending[router].record_status(status, flooding_deadline)) {
        pending.erase(router);
      }
    }
    std::erase_if(pending, [&](const auto& entry) { return errors.contains(entry.first); });
  }
  return pending.empty();
}

}  // namespace pomona
