// The static network as the checkers and planners see it: dense indices in place of names.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <span>

#include "core/model/identifiers.h"
#include "formats/workload/topology.h"

namespace pomona::verify {

using RouterIndex = std::uint32_t;  // Into Topology::routers.
using LinkIndex = std::uint32_t;    // Into Topology::links.

// Link i has the directions 2i (from a to b) and 2i + 1 (from b to a).
using DirectionIndex = std::uint32_t;
using Path = std::vector<DirectionIndex>;

constexpr LinkIndex get_link_index(DirectionIndex direction) {
  return direction / 2;
}

constexpr DirectionIndex get_reverse_direction(DirectionIndex direction) {
  return direction ^ 1U;
}

struct Direction {
  RouterIndex from = 0;
  RouterIndex to = 0;
  std::uint32_t metric = 0;
  Duration delay{};
  Mbps capacity_mbps = 0;
  Mbps reservable_mbps = 0;
  std::vector<std::string> admin_groups;
};

class NetworkGraph {
 public:
  // `topology` must be valid.
  explicit NetworkGraph(Topology topology);

  [[nodiscard]] const Topology& get_topology() const { return topology_; }
  [[nodiscard]] std::size_t get_router_count() const { return topology_.routers.size(); }
  [[nodiscard]] std::size_t get_link_count() const { return topology_.links.size(); }
  [[nodiscard]] std::size_t get_direction_count() const { return directions_.size(); }

  [[nodiscard]] const std::string& get_router_name(RouterIndex router) const {
    return topology_.routers[router].name;
  }
  [[nodiscard]] std::vector<std::string> get_router_names(std::span<const RouterIndex> routers) const;
  [[nodiscard]] const TopologyLink& get_link(DirectionIndex direction) const {
    return topology_.links[get_link_index(direction)];
  }
  [[nodiscard]] const Direction& get_direction(DirectionIndex direction) const {
    return directions_[direction];
  }
  [[nodiscard]] std::span<const DirectionIndex> get_outgoing(RouterIndex router) const {
    return outgoing_[router];
  }

  // For a network whose two ends of a link are configured differently.
  Direction& get_mutable_direction(DirectionIndex direction) { return directions_[direction]; }

  [[nodiscard]] std::optional<RouterIndex> find_router(std::string_view name) const;
  [[nodiscard]] std::optional<DirectionIndex> find_direction(RouterIndex from, LinkId link) const;
  [[nodiscard]] std::optional<DirectionIndex> find_direction(RouterIndex from, std::string_view link) const;

  // Returns nullopt unless the links form a walk that starts at `head_end`.
  [[nodiscard]] std::optional<Path> resolve_path(RouterIndex head_end,
                                                 std::span<const std::string> links) const;

  [[nodiscard]] TunnelId get_tunnel_id(RouterIndex head_end, std::string_view name) const;
  [[nodiscard]] std::uint64_t compute_metric(const Path& path) const;

  // Returns the amount by which `used_mbps` of load and reservations congest the direction, or 0.
  [[nodiscard]] Mbps compute_excess(DirectionIndex direction, Mbps used_mbps) const;

  // These return text for messages: "LINK from ROUTER" and "HEAD_END/NAME".
  [[nodiscard]] std::string format_direction(DirectionIndex direction) const;
  [[nodiscard]] std::string format_tunnel(RouterIndex head_end, std::string_view name) const;

 private:
  Topology topology_;
  std::vector<Direction> directions_;
  std::vector<std::vector<DirectionIndex>> outgoing_;
  absl::flat_hash_map<RouterId, RouterIndex> router_indices_;
  absl::flat_hash_map<LinkId, LinkIndex> link_indices_;
};

}  // namespace pomona::verify
