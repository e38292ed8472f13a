#include "cli/deployment/restart_schedule.h"

#include <algorithm>
#include <numeric>

namespace pomona {

RestartSchedule::RestartSchedule(const std::map<std::string, StatusView>& statuses,
                                 const LinksByRouter& links)
    : conflicts_(statuses.size(), std::vector<bool>(statuses.size())), waiting_(statuses.size()) {
  std::ranges::transform(statuses, std::back_inserter(names_), [](const auto& entry) { return entry.first; });
  const auto add_router = [this](const std::string& router, std::vector<std::size_t>& group) {
    if (const auto name = std::ranges::lower_bound(names_, router); name != names_.end() && *name == router) {
      group.push_back(name - names_.begin());
    }
  };
  for (const auto& [router, status] : statuses) {
    std::vector<std::size_t> holders;
    add_router(router, holders);
    for (const ReplicaView& replica : status.replicas) {
      add_router(replica.name, holders);
    }
    add_conflicts(holders);
  }
  std::map<TunnelName, std::vector<std::size_t>> routers_by_tunnel;
  for (const auto& [router, views] : links) {
    for (const LinkView& link : views) {
      std::vector<std::size_t> ends;
      add_router(router, ends);
      add_router(link.neighbor, ends);
      add_conflicts(ends);
      for (const ReservationView& reservation : link.reservations) {
        std::ranges::copy(ends, std::back_inserter(routers_by_tunnel[reservation.tunnel]));
      }
    }
  }
  for (const auto& [tunnel, routers] : routers_by_tunnel) {
    add_conflicts(routers);
  }
  std::vector<std::ptrdiff_t> counts;
  std::ranges::transform(conflicts_, std::back_inserter(counts), [](const std::vector<bool>& row) {
    return std::count(row.begin(), row.end(), true);
  });
  std::iota(waiting_.begin(), waiting_.end(), 0);
  std::ranges::stable_sort(waiting_, std::greater(), [&](std::size_t index) { return counts[index]; });
}

void RestartSchedule::add_conflicts(const std::vector<std::size_t>& group) {
  for (const std::size_t first : group) {
    for (const std::size_t second : group) {
      conflicts_[first][second] = true;
    }
  }
}

std::optional<std::string> RestartSchedule::start_next_router() {
  const auto next = std::ranges::find_if(waiting_, [this](std::size_t index) {
    return std::ranges::none_of(restarting_,
                                [&](std::size_t other) -> bool { return conflicts_[index][other]; });
  });
  if (next == waiting_.end()) {
    return std::nullopt;
  }
  const std::size_t index = *next;
  waiting_.erase(next);
  restarting_.insert(index);
  return names_[index];
}

void RestartSchedule::finish_router(const std::string& router) {
  restarting_.erase(std::ranges::lower_bound(names_, router) - names_.begin());
}

}  // namespace pomona
