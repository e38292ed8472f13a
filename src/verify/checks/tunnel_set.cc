#include "verify/checks/tunnel_set.h"

namespace pomona::verify {

TunnelSet::TunnelSet(const NetworkGraph& graph, std::span<const RoutedTunnel> tunnels)
    : graph_(graph), tunnels_(tunnels) {
  absl::flat_hash_map<std::pair<RouterIndex, std::string>, std::vector<std::size_t>> referrers;
  for (std::size_t index = 0; index < tunnels.size(); ++index) {
    if (const RoutedTunnel& tunnel = tunnels[index]; !tunnel.constraints.diverse_from.empty()) {
      referrers[{tunnel.head_end, tunnel.constraints.diverse_from}].push_back(index);
    }
  }
  for (std::size_t index = 0; index < tunnels.size() && !referrers.empty(); ++index) {
    if (const auto match = referrers.find({tunnels[index].head_end, tunnels[index].name});
        match != referrers.end()) {
      for (const std::size_t referrer : match->second) {
        partners_[index].push_back(referrer);
        partners_[referrer].push_back(index);
      }
    }
  }
}

const Path& TunnelSet::get_path(std::size_t index) const {
  const auto match = changed_paths_.find(index);
  return match == changed_paths_.end() ? tunnels_[index].path : match->second;
}

void TunnelSet::set_path(std::size_t index, Path path) {
  changed_paths_[index] = std::move(path);
}

std::span<const std::size_t> TunnelSet::get_partners(std::size_t index) const {
  const auto match = partners_.find(index);
  return match == partners_.end() ? std::span<const std::size_t>() : match->second;
}

std::optional<Path> TunnelSet::find_path(std::size_t index, DirectionFilter is_usable) const {
  const RoutedTunnel& tunnel = tunnels_[index];
  const auto partners = get_partners(index);
  return verify::find_path(
      graph_, tunnel.head_end, tunnel.tail_end, tunnel.constraints, [&](DirectionIndex direction) {
        return is_usable(direction) && std::ranges::none_of(partners, [&](std::size_t partner) {
                 return shares_risk(graph_, direction, get_path(partner));
               });
      });
}

}  // namespace pomona::verify
