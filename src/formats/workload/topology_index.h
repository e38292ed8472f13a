// Finds the routers, links and SRLGs of a topology by name.
#pragma once

#include <functional>
#include <map>
#include <span>

#include "formats/workload/topology.h"
#include "formats/workload/workload_events.h"

namespace pomona {

// Indices refer to Topology::routers and Topology::links. The index keeps no reference to the topology.
class TopologyIndex {
 public:
  explicit TopologyIndex(const Topology& topology);

  [[nodiscard]] std::optional<std::size_t> find_router(std::string_view name) const;
  [[nodiscard]] std::optional<std::size_t> find_link(std::string_view name) const;

  // These return link indices in ascending order, and none for an unknown name.
  [[nodiscard]] std::span<const std::size_t> get_router_links(std::string_view router) const;
  [[nodiscard]] std::span<const std::size_t> get_srlg_links(std::string_view srlg) const;
  [[nodiscard]] std::vector<std::size_t> get_target_links(const CutTarget& target) const;

 private:
  template <typename Value>
  using NameMap = std::map<std::string, Value, std::less<>>;

  NameMap<std::size_t> routers_;
  NameMap<std::size_t> links_;
  NameMap<std::vector<std::size_t>> router_links_;
  NameMap<std::vector<std::size_t>> srlg_links_;
};

// By router index: the router index at the far end of each of its links.
using NeighborLists = std::vector<std::vector<std::size_t>>;

NeighborLists list_neighbors(const Topology& topology);

}  // namespace pomona
