// The network as the database describes it, laid out for path searches.
//
// Indexes are local to one router and depend on arrival order, so no result that routers must agree on may
// depend on them. A cut or a repair changes no index. An index is reused only after its record has aged out
// or its link has left the configuration, which changes `structure_version`.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <limits>
#include <span>
#include <string_view>
#include <vector>

#include "core/model/identifiers.h"
#include "core/model/units.h"

namespace pomona {

using NodeIndex = std::uint32_t;
using EdgeIndex = std::uint32_t;
inline constexpr NodeIndex kNoNode = std::numeric_limits<NodeIndex>::max();
inline constexpr EdgeIndex kNoEdge = std::numeric_limits<EdgeIndex>::max();

// The fields of a link direction that every search reads.
struct Edge {
  NodeIndex from = kNoNode;
  NodeIndex to = kNoNode;
  EdgeIndex reverse = kNoEdge;  // kNoEdge until the far end's record lists the link.
  std::uint32_t metric = 0;
  std::uint32_t delay_us = 0;
  std::int32_t free_mbps = 0;  // Unreserved bandwidth at the lowest priority.
  // The congestion threshold minus load minus reservable bandwidth. A reservation leaves the direction
  // uncongested if it is at most free_mbps + congestion_offset_mbps.
  std::int32_t congestion_offset_mbps = 0;
  bool is_usable = false;   // Both ends advertise the same adjacency ID.
  bool is_drained = false;  // Either end drains the link.
};

// The remaining fields of a link direction.
struct EdgeDetails {
  LinkId link{};
  std::uint64_t adjacency_id = 0;  // 0 while the link is down.
  std::int32_t capacity_mbps = 0;
  std::int32_t reservable_mbps = 0;
  std::int32_t load_mbps = 0;
  std::array<std::int32_t, kPriorityCount> unreserved_mbps{};
};

struct Node {
  RouterId id{};
  std::vector<EdgeIndex> out_edges;  // Every configured link, usable or not, in the order of the record.
  bool is_drained = false;           // The router is a last resort for transit.
};

class Graph {
 public:
  [[nodiscard]] std::span<const Node> get_nodes() const { return nodes_; }
  [[nodiscard]] std::span<const Edge> get_edges() const { return edges_; }
  [[nodiscard]] const Node& get_node(NodeIndex node) const { return nodes_[node]; }
  [[nodiscard]] const Edge& get_edge(EdgeIndex edge) const { return edges_[edge]; }
  [[nodiscard]] const EdgeDetails& get_details(EdgeIndex edge) const { return details_[edge]; }

  // These return kNoNode or kNoEdge if the database has no such element.
  [[nodiscard]] NodeIndex find_node(RouterId router) const;
  [[nodiscard]] EdgeIndex find_edge(NodeIndex from, LinkId link) const;

  // Names and groups stay valid until the graph next changes.
  [[nodiscard]] std::string_view get_router_name(NodeIndex node) const;
  [[nodiscard]] std::string_view get_link_name(EdgeIndex edge) const;
  [[nodiscard]] std::span<const GroupId> get_srlgs(EdgeIndex edge) const;
  [[nodiscard]] std::span<const GroupId> get_admin_groups(EdgeIndex edge) const;

  // Changes when a node or an edge is added or removed, or a metric or a delay changes.
  [[nodiscard]] std::uint64_t get_structure_version() const { return structure_version_; }

 private:
  std::vector<Node> nodes_;
  std::vector<Edge> edges_;
  std::vector<EdgeDetails> details_;
  absl::flat_hash_map<RouterId, NodeIndex> node_indexes_;
  std::uint64_t structure_version_ = 0;
};

}  // namespace pomona
