// Two networks with the same router names, which both lack a network_id or share one, exchange disks.
#include <fmt/format.h>
#include <gmock/gmock.h>

#include "log_cluster.h"

namespace pomona {
namespace {

using namespace std::chrono_literals;

enum class DiskFault : std::uint8_t { kRestart, kNone, kForeign, kEmpty, kOld };
constexpr int kDiskFaultCount = 5;

struct ForeignDiskCase {
  std::string network_id;
  Names replicas;
  // The times of the other network's first and second start. The own network's are 10 h and 20 h.
  std::array<Duration, 2> foreign_start_times;
  bool has_lagging_replica = false;  // The last one has missed the last write.
};

class Network : public LogCluster {
 public:
  Network(const ForeignDiskCase& test_case, std::array<Duration, 2> start_times, const std::string& key)
      : LogCluster(test_case.replicas) {
    for (const std::string& name : get_node_names()) {
      crash_node(name);
      get_node(name).disk = {};
      get_node(name).network_id = test_case.network_id;
    }
    for (const Duration time : start_times) {
      for (const std::string& name : get_node_names()) {
        get_node(name).wall_time = UnixTime(time);
        old_disks[name] = get_node(name).disk;
        restart_node(name);
      }
      run_until_idle();
      if (test_case.has_lagging_replica && time == start_times.back()) {
        crash_node(test_case.replicas.back());
      }
      append_entry(fmt::format("{}{}", key, time == start_times.back() ? 2 : 1), "value");
      run_until_idle();
    }
  }

  std::map<std::string, StoredState> old_disks;
};

// Returns whether the owner is ready after `faults`, which are by holder. It must then have its own entries.
bool check_faults(const ForeignDiskCase& test_case, const std::map<std::string, DiskFault>& faults) {
  Network foreign(test_case, test_case.foreign_start_times, "foreign");
  Network network(test_case, {10h, 20h}, "own");
  for (const auto& [name, fault] : faults) {
    LogNode& node = network.get_node(name);
    node.wall_time = UnixTime(40h);
    if (fault != DiskFault::kNone || !network.is_running(name)) {
      network.restart_node_on_disk(name, fault == DiskFault::kForeign ? foreign.get_node(name).disk
                                         : fault == DiskFault::kOld   ? network.old_disks[name]
                                         : fault == DiskFault::kEmpty ? StoredState()
                                                                      : node.disk);
    }
  }
  network.run_for(5s);
  if (!network.get_owner().is_ready()) {
    return false;
  }
  EXPECT_THAT(network.get_owner().get_entries(),
              testing::ElementsAre(testing::Key("own1"), testing::Key("own2")));
  return true;
}

void check_tolerated_faults(const ForeignDiskCase& test_case) {
  Names holders = test_case.replicas;
  holders.emplace_back(kOwner);
  int ready_count = 0;
  for (int combination = 0; combination < std::pow(kDiskFaultCount, holders.size()); ++combination) {
    std::map<std::string, DiskFault> faults;
    std::size_t lost_count = 0;
    bool has_foreign_disk = false;
    std::string description;
    for (int digits = combination; const std::string& name : holders) {
      const DiskFault fault = faults[name] =
          static_cast<DiskFault>(std::exchange(digits, digits / kDiskFaultCount) % kDiskFaultCount);
      lost_count += fault >= DiskFault::kForeign ? 1 : 0;
      has_foreign_disk |= fault == DiskFault::kForeign;
      description += fmt::format("{}={} ", name, static_cast<int>(fault));
    }
    if (has_foreign_disk && lost_count <= std::min<std::size_t>(test_case.replicas.size(), 2)) {
      SCOPED_TRACE(description);
      ready_count += check_faults(test_case, faults) ? 1 : 0;
    }
  }
  EXPECT_GT(ready_count, 0);
}

TEST(ForeignDisks, ReplaceNoWriteAndAddNoneWithinTheToleratedLosses) {
  for (const char* network_id : {"", "shared"}) {
    for (const std::array<Duration, 2>& times :
         std::to_array<std::array<Duration, 2>>({{1h, 2h}, {1h, 30h}, {15h, 16h}, {25h, 30h}})) {
      for (const auto& [replicas, has_lag] : std::to_array<std::pair<Names, bool>>(
               {{{"a"}, false}, {{"a", "b"}, false}, {{"a", "b", "c"}, false}, {{"a", "b", "c"}, true}})) {
        SCOPED_TRACE(fmt::format("network_id={} foreign starts={},{} replicas={} lag={}", network_id,
                                 times[0] / 1h, times[1] / 1h, replicas.size(), has_lag));
        check_tolerated_faults({network_id, replicas, times, has_lag});
      }
    }
  }
}

}  // namespace
}  // namespace pomona
