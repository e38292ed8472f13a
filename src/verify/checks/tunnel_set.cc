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
  return verify::find_path(graph_, tunnel.head_end, tunnel.tail_end, tunnel.constraints,
                           [&](DirectionIndex direction) {
                             return is_usable(direction) && is_diverse_from_partners(index, direction);
                           });
}

bool TunnelSet::is_diverse_from_partners(std::size_t index, DirectionIndex direction) const {
  const RouterIndex router = graph_.get_direction(direction).to;
  return std::ranges::none_of(get_partners(index), [&](std::size_t partner) {
    const bool avoids_router =
        router != tunnels_[index].tail_end && get_required_diversity(index, partner) == Diversity::kNode;
    const auto is_shared = [&](const Path& path) {
      return shares_risk(graph_, direction, path) ||
             (avoids_router && is_transit_router(graph_, router, path));
    };
    return is_shared(get_path(partner)) || is_shared(tunnels_[partner].standby_path);
  });
}

Diversity TunnelSet::get_required_diversity(std::size_t first, std::size_t second) const {
  const auto get_requirement = [this](std::size_t own, std::size_t other) {
    const Constraints& constraints = tunnels_[own].constraints;
    return constraints.diverse_from == tunnels_[other].name ? constraints.diversity : Diversity::kLink;
  };
  return std::max(get_requirement(first, second), get_requirement(second, first));
}

}  // namespace pomona::verify
