#include "testbed/lab/host_monitor.h"

#include <fmt/core.h>

#include "daemon/transport/clock.h"
#include "testbed/lab/lab_error.h"

namespace pomona {
namespace {

using namespace std::chrono_literals;

constexpr Duration kProbeInterval = 50ms;
constexpr Duration kProbeTimeout = 1s;  // Past the hold time, so the network has lost the host as well.
constexpr Duration kStartMargin = 1s;   // Other routers of the host may start before the probed ones.
constexpr std::size_t kProbedRouterCount = 3;

// Returns the boot IDs of those `routers` that answer.
std::vector<std::uint64_t> fetch_boot_ids(ApiClient& client, const std::vector<std::string>& routers) {
  std::vector<std::uint64_t> boot_ids;
  for (const auto& status : client.call_routers(routers, make_status_call())) {
    if (status) {
      boot_ids.push_back(status->boot_id);
    }
  }
  return boot_ids;
}

}  // namespace

HostMonitor::HostMonitor(const Lab& lab, const std::vector<std::string>& hosts) {
  for (const std::string& host : hosts) {
    std::vector<std::string> routers;
    for (const auto& [router, placement] : lab.plan.routers) {
      if (placement.host == host && !is_local_router(lab, router)) {
        routers.push_back(router);
      }
    }
    if (routers.empty()) {
      throw LabInputError(fmt::format("\"{:.80}\" is not another host of this lab", host));
    }
    auto client = get_or_throw(ApiClient::create(lab.inventory, {.timeout = kProbeTimeout}));
    threads_.emplace_back([this, client = std::move(client), routers](const std::stop_token& stop) {
      watch_host(stop, *client, routers);
    });
  }
}

std::vector<ExternalFault> HostMonitor::take_faults() {
  const std::scoped_lock lock(mutex_);
  std::ranges::stable_sort(faults_, {}, &ExternalFault::time);
  return std::exchange(faults_, {});
}

void HostMonitor::watch_host(const std::stop_token& stop, ApiClient& client,
                             const std::vector<std::string>& routers) {
  std::vector<std::string> probed_routers = routers;
  probed_routers.resize(std::min(routers.size(), kProbedRouterCount));
  bool was_alive = true;
  std::vector<std::uint64_t> boot_ids = fetch_boot_ids(client, probed_routers);
  UnixTime previous_probe = read_wall_clock();
  UnixTime last_change;
  while (!stop.stop_requested()) {
    const UnixTime probe = read_wall_clock();
    const bool is_alive = std::ranges::any_of(client.call_routers(probed_routers, make_ping_call()),
                                              [](const Reply& reply) { return reply.has_value(); });
    if (is_alive != std::exchange(was_alive, is_alive)) {
      // The earliest possible time of a death makes the deadlines that follow from it strict.
      last_change = is_alive ? std::max(previous_probe - kStartMargin, last_change + 1us) : previous_probe;
      // A host may have been replaced, with its disks, only if none of its processes has survived.
      DiskChoice disk = DiskChoice::kKept;
      if (is_alive) {
        const auto old_boot_ids = std::exchange(boot_ids, fetch_boot_ids(client, probed_routers));
        if (std::ranges::find_first_of(boot_ids, old_boot_ids) == boot_ids.end()) {
          disk = DiskChoice::kEmpty;
        }
      }
      const std::scoped_lock lock(mutex_);
      for (const std::string& router : routers) {
        faults_.push_back({last_change, is_alive ? WorkloadAction(StartRouterAction{router, disk})
                                                 : KillRouterAction{router}});
      }
    }
    previous_probe = probe;
    std::this_thread::sleep_for(kProbeInterval);
  }
}

}  // namespace pomona
