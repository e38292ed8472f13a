#include "cli/tunnel/change_target.h"

#include <ranges>

namespace pomona {
namespace {

constexpr Duration kRestorationPollInterval = std::chrono::milliseconds(50);
// A head-end learns of released bandwidth within two pacing intervals.
constexpr Duration kRestorationTimeout = std::chrono::seconds(2);

bool can_restore_any(ReportedNetwork network, std::span<const TunnelName> tunnels) {
  // A reservation of no listed tunnel may be one whose teardown is under way.
  for (LinkView& link : network.links | std::views::values | std::views::join) {
    link.reserved_mbps = 0;
  }
  const NetworkModel model(network);
  HeadEndModel head_ends(model);
  return std::ranges::any_of(tunnels, [&](const TunnelName& name) {
    const std::optional<TunnelIndex> index = model.find_tunnel(name.head_end, name.name);
    return index && model.get_tunnels()[*index].edges.empty() && head_ends.restore_tunnel(*index);
  });
}

}  // namespace

void ChangeTarget::wait_for_restorations(std::span<const TunnelName> tunnels) {
  const Duration deadline = get_elapsed_time() + kRestorationTimeout;
  while (get_elapsed_time() < deadline && can_restore_any(read_network(), tunnels)) {
    sleep_for(kRestorationPollInterval);
  }
}

}  // namespace pomona
