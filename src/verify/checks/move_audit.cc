#include "verify/checks/move_audit.h"

#include <fmt/core.h>

#include <map>

#include "verify/access/fan_out.h"

namespace pomona::verify {
namespace {

constexpr Duration kMoveSampleInterval = std::chrono::milliseconds(300);
// More moves than congestion, a drain and a reoptimization cause together.
constexpr int kMoveSampleCount = 6;

// By head-end and name.
using MovingTunnels = std::map<std::string, std::map<std::string, TunnelView>>;

MovingTunnels list_moved_again(RouterAccess& access, const MovingTunnels& tunnels) {
  std::vector<std::string> head_ends;
  for (const auto& [head_end, views] : tunnels) {
    head_ends.push_back(head_end);
  }
  auto lists = query_routers<std::vector<TunnelView>>(access, &RouterAccess::fetch_tunnels, head_ends);
  MovingTunnels moved;
  for (std::size_t index = 0; index < head_ends.size(); ++index) {
    const auto& earlier_views = tunnels.at(head_ends[index]);
    for (const TunnelView& view : std::move(lists[index]).value_or(std::vector<TunnelView>())) {
      if (const auto earlier = earlier_views.find(view.name);
          earlier != earlier_views.end() && view.is_up && view.revision == earlier->second.revision &&
          view.path_changed != earlier->second.path_changed) {
        moved[head_ends[index]][view.name] = view;
      }
    }
  }
  return moved;
}

}  // namespace

void audit_moves(RouterAccess& access, const NetworkGraph& graph, const NetworkSnapshot& snapshot,
                 UnixTime snapshot_time, ViolationLog& log) {
  MovingTunnels tunnels;
  for (RouterIndex router = 0; router < snapshot.size(); ++router) {
    const auto& views = snapshot[router].tunnels;
    for (const TunnelView& view : views ? std::span(*views) : std::span<const TunnelView>()) {
      if (view.is_up && view.path_changed > snapshot_time - kMoveSampleInterval) {
        tunnels[graph.get_router_name(router)][view.name] = view;
      }
    }
  }
  for (int count = 0; count < kMoveSampleCount && !tunnels.empty(); ++count) {
    run_for(access, kMoveSampleInterval);
    tunnels = list_moved_again(access, tunnels);
  }
  for (const auto& [head_end, views] : tunnels) {
    for (const auto& [name, view] : views) {
      log.add_violation(kLiveness, fmt::format("{}/{} keeps changing its path; its history names the cause",
                                               head_end, name));
    }
  }
}

}  // namespace pomona::verify
