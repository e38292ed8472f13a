#include "testbed/exploration/replica_procedures.h"

#include <fmt/core.h>

#include <algorithm>

#include "testbed/exploration/disk_faults.h"

namespace pomona {
namespace {

// Long enough for every session to notice a power loss, and to reconnect.
constexpr Duration kSessionSettlingTime = std::chrono::seconds(12);

class ReplicaMistake {
 public:
  ReplicaMistake(CheckedSimulator& network, Random& random)
      : network_(network),
        random_(random),
        owner_(random.draw_element(network.get_topology().routers).name),
        replicas_(network.get_simulator().get_settings(owner_).replicas) {
    for (const TopologyRouter& router : network.get_topology().routers) {
      if (router.name != owner_ && std::ranges::count(replicas_, router.name) == 0) {
        spares_.push_back(router.name);
      }
    }
  }

  void run_steps() {
    if (replicas_.size() != 3 || spares_.empty()) {
      return;
    }
    for (const std::string& router : {owner_, replicas_[0]}) {
      network_.apply_action(SnapshotDiskAction{router});
    }
    if (spares_.size() >= 2 && random_.draw_chance(0.5)) {
      start_with_outdated_configuration();
    } else {
      replace_last_current_copy();
    }
    network_.run_for(kSessionSettlingTime);
    network_.check_convergence();
  }

 private:
  void replace_last_current_copy() {
    kill_routers({replicas_[2]});
    save_drain();
    kill_routers({owner_, replicas_[0], replicas_[1]});
    network_.apply_action(StartRouterAction{replicas_[2]});
    start_on_lost_disks();
    reload_replicas({replicas_[0], spares_[0], replicas_[2]});
    network_.apply_action(StartRouterAction{replicas_[1]});
  }

  void start_with_outdated_configuration() {
    const std::vector<std::string> new_replicas{replicas_[0], spares_[0], spares_[1]};
    kill_routers({replicas_[1], replicas_[2]});
    reload_replicas({replicas_[0], spares_[0], replicas_[2]});
    reload_replicas(new_replicas);
    for (const std::string& router : {replicas_[1], replicas_[2]}) {
      network_.apply_action(StartRouterAction{router});
    }
    network_.run_for(kSessionSettlingTime);
    save_drain();
    kill_routers({owner_, replicas_[0]});
    network_.get_simulator().edit_settings(make_settings(replicas_));
    start_on_lost_disks();
    reload_replicas(new_replicas);
  }

  void kill_routers(const std::vector<std::string>& routers) {
    for (const std::string& router : routers) {
      network_.apply_action(KillRouterAction{router});
    }
    network_.run_for(kSessionSettlingTime);
  }

  void save_drain() {
    network_.submit_command(owner_, SetDrain{{DrainKind::kRouter, owner_}, true});
    network_.wait_for_replies();
  }

  void start_on_lost_disks() {
    for (const std::string& router : {replicas_[0], owner_}) {
      const DiskChoice disk =
          random_.draw_element(std::array{DiskChoice::kKept, DiskChoice::kEmpty, DiskChoice::kSnapshot});
      if (disk == DiskChoice::kKept) {
        restore_stale_page(network_.get_simulator(), router, random_);
      }
      network_.apply_action(StartRouterAction{router, disk});
    }
    network_.run_for(kSessionSettlingTime);
  }

  RouterSettings make_settings(std::vector<std::string> replicas) {
    RouterSettings settings = network_.get_simulator().get_settings(owner_);
    settings.replicas = std::move(replicas);
    return settings;
  }

  void reload_replicas(std::vector<std::string> replicas) {
    network_.submit_command(owner_, Reconfigure{make_settings(std::move(replicas))});
    network_.wait_for_replies();
    network_.run_for(std::chrono::seconds(2));
  }

  CheckedSimulator& network_;
  Random& random_;
  std::string owner_;
  std::vector<std::string> replicas_;
  std::vector<std::string> spares_;
};

}  // namespace

void reuse_router_name(CheckedSimulator& network, Random& random) {
  Simulator& simulator = network.get_simulator();
  const std::string name = random.draw_element(network.get_topology().routers).name;
  // The checks must not know of this drain, because it ends with its router.
  simulator.submit_command(name, SetDrain{{DrainKind::kRouter, name}, true}, [](const Reply& /*reply*/) {});
  network.run_for(std::chrono::seconds(1));
  for (const TopologyRouter& router : network.get_topology().routers) {
    simulator.get_disk(router.name).save_snapshot();
  }
  network.apply_action(KillRouterAction{name});
  RouterSettings settings = simulator.get_settings(name);
  ++settings.generation;
  simulator.edit_settings(settings);
  network.run_for(kSessionSettlingTime);
  network.apply_action(
      StartRouterAction{name, random.draw_element(std::array{DiskChoice::kKept, DiskChoice::kEmpty})});
  network.run_for(kSessionSettlingTime);
  simulator.fetch_status(name, [&network, name](const QueryResult<StatusView>& status) {
    if (!status || !status->is_ready || !status->drains.empty()) {
      network.add_violation(verify::kSavedRequests,
                            fmt::format("the new router {} is not ready and empty", name));
    }
  });
  network.check_convergence();
}

void check_replica_mistake(CheckedSimulator& network, Random& random) {
  ReplicaMistake(network, random).run_steps();
}

}  // namespace pomona
