#include "testbed/interface/action_commands.h"

#include "verify/access/fault_state.h"

namespace pomona {

std::vector<RouterCommand> make_action_commands(const WorkloadAction& action, const Topology& topology,
                                                const TopologyIndex& index) {
  std::vector<RouterCommand> commands;
  if (const auto* add = std::get_if<AddTunnelAction>(&action)) {
    commands.push_back({add->request.head_end, PutTunnel{add->request.name, add->request.spec}});
  } else if (const auto* resize = std::get_if<ResizeTunnelAction>(&action)) {
    commands.push_back(
        {resize->head_end, PatchTunnel{resize->name, {.bandwidth_mbps = resize->bandwidth_mbps}}});
  } else if (const auto* deletion = std::get_if<DeleteTunnelAction>(&action)) {
    commands.push_back({deletion->head_end, DeleteTunnel{deletion->name}});
  } else if (const auto* drain = std::get_if<DrainAction>(&action)) {
    for (std::string& router : find_drain_routers(drain->drain, topology, index)) {
      commands.push_back({std::move(router), SetDrain{drain->drain, drain->is_drained}});
    }
  }
  return commands;
}

}  // namespace pomona
