// Replica session frames in both directions, with real routers behind the decoder. Restarts make routers
// fetch, adopt and load what a corrupt frame has left on a disk.
#include "core/wire/replication.pb.h"
#include "frame_corruption.h"
#include "fuzz_input.h"

namespace pomona {
namespace {

using namespace std::chrono_literals;

void restart_router(FuzzNetwork& network, const std::string& router, DiskChoice disk) {
  network.apply_action(KillRouterAction{router});
  network.apply_action(StartRouterAction{router, disk});
  network.run_for(400ms);
}

// Release 0.2.0 stored no origin_epoch. After a start on such disks, a log's header lists its ancestors.
void restart_without_origins(FuzzNetwork& network) {
  Simulator& simulator = network.get_simulator();
  for (const TopologyRouter& router : simulator.get_topology().routers) {
    network.apply_action(KillRouterAction{router.name});
  }
  for (const TopologyRouter& router : simulator.get_topology().routers) {
    SimulatedDisk& disk = simulator.get_disk(router.name);
    StoredState state = disk.get_durable_state();
    for (auto& [owner, row] : state["log_state"]) {
      if (wire::LogHeader header; header.ParseFromString(row)) {
        header.clear_origin_epoch();
        row = header.SerializeAsString();
      }
    }
    disk.replace_content(std::move(state));
    network.apply_action(StartRouterAction{router.name, DiskChoice::kKept});
  }
  network.run_for(400ms);
}

void run_script(FuzzNetwork& network) {
  network.submit_command("a", SetDrain{{DrainKind::kLink, "ac"}});
  network.submit_command(
      "a", PutTunnel{"explicit",
                     {.tail_end = "d", .bandwidth_mbps = 10, .constraints = {.explicit_hops = {{"b"}}}}});
  network.run_for(50ms);
  restart_router(network, "a", DiskChoice::kEmpty);
  network.submit_command("a", DeleteTunnel{"large"});
  network.apply_action(KillRouterAction{"b"});
  network.run_for(50ms);
  // The copy at b now differs from the owner's, so the transfer starts with a summary.
  network.submit_command("a", PatchTunnel{"small", {.bandwidth_mbps = 300}});
  network.run_for(50ms);
  network.apply_action(StartRouterAction{"b", DiskChoice::kKept});
  network.run_for(400ms);
  restart_router(network, "a", DiskChoice::kKept);
  network.submit_command("a", PatchTunnel{"small", {.bandwidth_mbps = 200}});
  network.run_for(20100ms);  // Idle sessions send probes.

  restart_without_origins(network);

  // A router of another network refuses every session.
  RouterSettings settings = network.get_simulator().get_settings("d");
  settings.network_id = "other";
  network.apply_action(KillRouterAction{"d"});
  network.get_simulator().edit_settings(settings);
  network.apply_action(StartRouterAction{"d", DiskChoice::kEmpty});
  network.run_for(400ms);
}

}  // namespace

void run_input(std::string_view input) {
  run_with_corrupt_frames(FrameKind::kSession, {{run_script}}, input);
}

}  // namespace pomona
