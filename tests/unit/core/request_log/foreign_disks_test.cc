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
  bool is_clone = false;  // The other network begins with the disks that precede the own second start.
  bool has_lagging_replica = false;  // The last one has missed the last write.
};

class Network : public LogCluster {
 public:
  Network(const ForeignDiskCase& test_case, std::array<Duration, 2> start_times, const std::string& key,
          const std::map<std::string, StoredState>& initial_disks = {})
      : LogCluster(test_case.replicas) {
    for (const std::string& name : get_node_names()) {
      crash_node(name);
      get_node(name).disk = initial_disks.contains(name) ? initial_disks.at(name) : StoredState();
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
  Network network(test_case, {10h, 20h}, "own");
  Network foreign(test_case, test_case.foreign_start_times, "foreign",
                  test_case.is_clone ? network.old_disks : decltype(network.old_disks)());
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
        check_tolerated_faults({network_id, replicas, times, false, has_lag});
      }
    }
  }
}

TEST(ForeignDisks, OfAClonedNetworkReplaceNoWriteAndAddNone) {
  for (const char* network_id : {"", "shared"}) {
    for (const std::array<Duration, 2>& times :
         std::to_array<std::array<Duration, 2>>({{15h, 16h}, {15h, 30h}, {25h, 30h}})) {
      for (const Names& replicas : std::to_array<Names>({{"a"}, {"a", "b"}, {"a", "b", "c"}})) {
        SCOPED_TRACE(fmt::format("network_id={} foreign starts={},{} replicas={}", network_id, times[0] / 1h,
                                 times[1] / 1h, replicas.size()));
        check_tolerated_faults({network_id, replicas, times, /*is_clone=*/true});
      }
    }
  }
}

TEST(ForeignDisks, OfAClonedNetworkReplaceNoWriteOfTheClonedEpoch) {
  const ForeignDiskCase test_case{"shared", {"a", "b", "c"}};
  for (const auto& [holder, restart_count] : {std::pair(kOwner, 0), {"a", 0}, {kOwner, 20}}) {
    Network network(test_case, {10h, 20h}, "own");
    std::map<std::string, StoredState> disks;
    for (const std::string& name : LogCluster::get_node_names()) {
      disks[name] = network.get_node(name).disk;
    }
    Network clone(test_case, {25h, 30h}, "foreign", disks);
    for (int count = 0; count < restart_count; ++count) {
      clone.restart_node(kOwner);
      clone.run_until_idle();
    }
    network.append_entry("own3", "value");
    network.run_until_idle();
    for (const std::string& name : LogCluster::get_node_names()) {
      network.get_node(name).wall_time = UnixTime(40h);
      network.restart_node_on_disk(name, (name == holder ? clone : network).get_node(name).disk);
    }
    network.run_for(5s);
    ASSERT_FALSE(network.get_owner().is_ready());
    EXPECT_THAT(network.get_owner().find_read_error()->message, testing::HasSubstr("cloned network"));

    network.restart_node_on_disk(holder, {});
    network.restart_node(kOwner);
    network.run_for(5s);
    EXPECT_TRUE(network.get_owner().is_ready());
    EXPECT_THAT(network.get_owner().get_entries(),
                testing::ElementsAre(testing::Key("own1"), testing::Key("own2"), testing::Key("own3")));
  }
}

}  // namespace
}  // namespace pomona
