#include "testbed/load_patterns/load_pattern.h"

#include <cmath>
#include <numbers>

namespace pomona {
namespace {

constexpr std::size_t kUnreachable = std::numeric_limits<std::size_t>::max();

std::vector<std::size_t> compute_hop_counts(const NeighborLists& neighbors, std::size_t source) {
  std::vector<std::size_t> hop_counts(neighbors.size(), kUnreachable);
  hop_counts[source] = 0;
  std::vector<std::size_t> queue{source};
  for (std::size_t head = 0; head < queue.size(); ++head) {
    const std::size_t router = queue[head];
    for (const std::size_t neighbor : neighbors[router]) {
      if (hop_counts[neighbor] == kUnreachable) {
        hop_counts[neighbor] = hop_counts[router] + 1;
        queue.push_back(neighbor);
      }
    }
  }
  return hop_counts;
}

}  // namespace

LoadPattern::LoadPattern(const Topology& topology, LoadPatternOptions options)
    : options_(std::move(options)), random_(options_.seed) {
  const TopologyIndex index(topology);
  const std::size_t center = index.find_router(options_.center).value_or(random_() % topology.routers.size());
  const std::vector<std::size_t> hop_counts = compute_hop_counts(list_neighbors(topology), center);
  // The hop count of the farther end, and the index in directions_.
  std::vector<std::pair<std::size_t, std::size_t>> candidates;
  for (const TopologyLink& link : topology.links) {
    for (const auto& [from, to] : {std::pair(link.a, link.b), std::pair(link.b, link.a)}) {
      const std::size_t from_index = *index.find_router(from);
      const std::size_t from_hops = hop_counts[from_index];
      const std::size_t to_hops = hop_counts[*index.find_router(to)];
      if (options_.kind == LoadPatternKind::kHotSpot ||
          (options_.kind == LoadPatternKind::kFlashCrowd && to_hops < from_hops)) {
        candidates.emplace_back(std::max(from_hops, to_hops), directions_.size());
      }
      constexpr double kDegreesPerDay = 360;
      directions_.push_back({.action = {link.name, from},
                             .capacity_mbps = get_link_direction(link, from).capacity_mbps,
                             .reaches_peak = options_.kind == LoadPatternKind::kDailyCycle,
                             .phase = topology.routers[from_index].longitude.value_or(0) / kDegreesPerDay});
    }
  }
  std::ranges::sort(candidates);
  candidates.resize(std::min(candidates.size(), options_.direction_count));
  for (const auto& [hop_count, direction] : candidates) {
    directions_[direction].reaches_peak = true;
  }
  if (options_.base_percent == 0) {
    std::erase_if(directions_, [](const Direction& direction) { return !direction.reaches_peak; });
  }
}

std::vector<SetLoadAction> LoadPattern::sample_loads(Duration elapsed) {
  constexpr double kPercent = 100;
  std::uniform_real_distribution<double> noise(-options_.noise_percent, options_.noise_percent);
  std::vector<SetLoadAction> loads;
  loads.reserve(directions_.size());
  for (const Direction& direction : directions_) {
    const double intensity = direction.reaches_peak ? compute_intensity(direction, elapsed) : 0;
    const double share = std::lerp(options_.base_percent, options_.peak_percent, intensity) / kPercent;
    const double load_mbps =
        static_cast<double>(direction.capacity_mbps) * share * (1 + noise(random_) / kPercent);
    loads.emplace_back(direction.action).load_mbps = std::clamp<Mbps>(std::llround(load_mbps), 0, kMaxMbps);
  }
  return loads;
}

// Returns 0 at the base load and 1 at the peak.
double LoadPattern::compute_intensity(const Direction& direction, Duration elapsed) const {
  const double position = std::chrono::duration<double>(elapsed % options_.period) / options_.period;
  if (options_.kind == LoadPatternKind::kDailyCycle) {
    return (1 - std::cos(2 * std::numbers::pi * (position + direction.phase))) / 2;
  }
  if (options_.kind == LoadPatternKind::kFlashCrowd) {
    constexpr double kRiseShare = 0.1;
    constexpr double kDecayShare = 0.2;
    return position < kRiseShare ? position / kRiseShare : std::exp((kRiseShare - position) / kDecayShare);
  }
  return 1;
}

}  // namespace pomona
