// The network as the database describes it, laid out for path searches.
//
// Indexes are local to one router and depend on arrival order, so no result that routers must agree on may
// depend on them. A cut or a repair changes no index. An index is reused only after its record has aged out
// or its link has left the configuration. So an edge that is stored across changes of the graph needs an
// EdgeRef, or the structure version for Graph::is_unchanged_since.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <array>
#include <limits>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "core/model/identifiers.h"
#include "core/model/settings.h"
#include "core/model/units.h"
#include "core/model/work_budget.h"

namespace pomona {

using NodeIndex = std::uint32_t;
using EdgeIndex = std::uint32_t;
inline constexpr NodeIndex kNoNode = std::numeric_limits<NodeIndex>::max();
inline constexpr EdgeIndex kNoEdge = std::numeric_limits<EdgeIndex>::max();

// Names one link direction for as long as the graph has it, whatever becomes of its state and its attributes.
struct EdgeRef {
  EdgeIndex index = kNoEdge;
  std::uint32_t generation = 0;  // See EdgeDetails::generation.

  auto operator<=>(const EdgeRef&) const = default;
};

// The cost of visiting one node and its edges in a breadth-first search.
inline constexpr WorkUnits kNodeVisitUnits = 1;

// The fields of a link direction that every search reads.
struct Edge {
  NodeIndex from = kNoNode;
  NodeIndex to = kNoNode;
  EdgeIndex reverse = kNoEdge;  // kNoEdge until the far end's record lists the link.
  std::uint32_t metric = 0;
  std::uint32_t delay_us = 0;  // See AdvertisedLink::get_delay.
  std::int32_t free_mbps = 0;  // Unreserved bandwidth at the lowest priority.
  // The congestion threshold minus load minus reservable bandwidth. A reservation leaves the direction
  // uncongested if it is at most free_mbps + congestion_offset_mbps.
  std::int32_t congestion_offset_mbps = 0;
  bool is_usable = false;    // Both ends advertise the same adjacency ID.
  bool is_drained = false;   // Either end drains the link.
  bool is_unstable = false;  // Either end reports that the link keeps failing.
};

// The remaining fields of a link direction.
struct EdgeDetails {
  LinkId link{};
  std::uint64_t adjacency_id = 0;  // 0 while the link is down.
  std::uint32_t declared_delay_us = 0;
  std::int32_t capacity_mbps = 0;
  std::int32_t reservable_mbps = 0;
  std::int32_t load_mbps = 0;
  std::int32_t peak_load_mbps = 0;  // Since the edge was last reported as relieved.
  std::array<std::int32_t, kPriorityCount> unreserved_mbps{};
  bool is_drained_by_owner = false;
  bool is_unstable_at_owner = false;
  std::uint32_t generation = 0;         // Differs between the edges that have had this index. 0 once removed.
  std::uint32_t structure_version = 0;  // The graph's, after the last structural change of this edge.
};

// A router that has a record, or that another router's record names as a neighbor.
struct Node {
  RouterId id{};
  std::vector<EdgeIndex> out_edges;  // Every configured link, usable or not, in the order of the record.
  std::vector<LinkId> out_links;     // Those of `out_edges`, so that a lookup reads no EdgeDetails.
  bool is_drained = false;           // The router is a last resort for transit.
  std::uint32_t restart_count = 0;   // How often the incarnation of its topology record has changed.
};

// One link direction, as its owner's topology record lists it.
struct AdvertisedLink {
  LinkSettings settings;
  std::uint64_t adjacency_id = 0;  // 0 while the link is down.
  bool is_drained = false;
  bool is_unstable = false;
  Duration measured_delay{};  // 0 unless it is far above the declared delay.

  [[nodiscard]] Duration get_delay() const { return std::max(settings.delay, measured_delay); }
  bool operator==(const AdvertisedLink&) const = default;
};

// One link direction, as its owner's bandwidth record lists it.
struct LinkBandwidth {
  std::array<Mbps, kPriorityCount> unreserved_mbps{};
  Mbps load_mbps = 0;

  bool operator==(const LinkBandwidth&) const = default;
};

// What changed since the last Graph::take_changes. An edge may be listed more than once, and as both lost and
// gained. A lost edge keeps its index and link ID until the graph changes after that call, even if removed.
struct GraphChanges {
  std::vector<EdgeIndex> lost_edges;      // Stopped being usable, or changed their adjacency ID.
  std::vector<EdgeIndex> gained_edges;    // Became usable.
  std::vector<EdgeIndex> relieved_edges;  // Their load fell by more than noise.
  bool has_bandwidth_increase = false;
  bool has_set_drain = false;
  bool has_cleared_drain = false;
  bool has_stabilized_link = false;
  bool has_restarted_router = false;
  bool has_attribute_change = false;  // The metric, delay, capacity or groups of a usable edge.

  // Whether a repair, a lower load, an undrain, the end of a penalty or a reconfiguration may have opened a
  // better path.
  [[nodiscard]] bool has_external_trigger() const {
    return !gained_edges.empty() || !relieved_edges.empty() || has_cleared_drain || has_stabilized_link ||
           has_attribute_change;
  }
};

// The structure version and the routing version of a graph.
using GraphVersions = std::pair<std::uint64_t, std::uint64_t>;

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

  // The reference to kNoEdge, or to a removed edge, resolves to kNoEdge.
  [[nodiscard]] EdgeRef make_edge_ref(EdgeIndex edge) const;
  // Returns kNoEdge once the edge has been removed, also if another edge has its index.
  [[nodiscard]] EdgeIndex resolve_edge(EdgeRef edge) const;
  // Whether each of `edges` is the edge that had its index at `structure_version`, with the same metric,
  // delay and groups.
  [[nodiscard]] bool is_unchanged_since(std::span<const EdgeIndex> edges,
                                        std::uint64_t structure_version) const;

  // Names and groups stay valid until the graph next changes.
  [[nodiscard]] std::string_view get_router_name(NodeIndex node) const;
  [[nodiscard]] std::string_view get_link_name(EdgeIndex edge) const;
  // The SRLGs that either end of the link lists.
  [[nodiscard]] std::span<const GroupId> get_srlgs(EdgeIndex edge) const;
  [[nodiscard]] std::span<const GroupId> get_own_srlgs(EdgeIndex edge) const;
  // Whether the far end lists an SRLG that the owner of `edge` does not.
  [[nodiscard]] bool has_far_end_srlgs(EdgeIndex edge) const { return edge_labels_[edge].has_far_end_srlgs; }
  // The edges for which get_srlgs lists `srlg`, usable or not, in ascending order.
  [[nodiscard]] std::span<const EdgeIndex> find_srlg_edges(GroupId srlg) const;
  [[nodiscard]] std::span<const GroupId> get_admin_groups(EdgeIndex edge) const;

  // Changes when a node or an edge is added or removed, or its metric, delay or groups change.
  [[nodiscard]] std::uint64_t get_structure_version() const { return structure_version_; }

  // Changes when an edge becomes or stops being usable, or the metric of a usable edge changes.
  [[nodiscard]] std::uint64_t get_routing_version() const { return routing_version_; }
  [[nodiscard]] GraphVersions get_versions() const { return {structure_version_, routing_version_}; }

  // Starts loading the edges of `nodes` into the cache.
  void prefetch_edges(std::span<const NodeIndex> nodes) const;
  // Starts loading the attributes and the names of `edges`.
  void prefetch_path(std::span<const EdgeIndex> edges) const;
  // For a breadth-first search that is about to expand `queue[head]`: starts loading the next nodes' edges.
  void prefetch_queue(std::span<const NodeIndex> queue, std::size_t head) const;

  // Replaces the links of the router `name`, in place. `links` has no two entries of one name. A new edge, or
  // one whose reservable bandwidth changed, has nothing reserved until the next set_bandwidth.
  NodeIndex set_router(std::string_view name, std::span<const AdvertisedLink> links, bool is_drained = false);
  void remove_router(NodeIndex node);
  void record_restart(NodeIndex node) {
    ++nodes_[node].restart_count;
    changes_.has_restarted_router = true;
  }
  void set_bandwidth(EdgeIndex edge, const LinkBandwidth& bandwidth);
  [[nodiscard]] const GraphChanges& get_changes() const { return changes_; }
  GraphChanges take_changes();

 private:
  // The variable-length fields of a node and its edges, packed so that an edge owns no allocation.
  struct NodeLabels {
    std::string names;  // The router's name, then the name of each link.
    std::vector<GroupId> groups;
    std::uint32_t reference_count = 0;  // One for the node's own record, and one for each edge to it.
    std::uint8_t name_length = 0;
    bool has_record = false;
  };

  struct EdgeLabels {
    std::uint32_t name_offset = 0;
    std::uint32_t group_offset = 0;
    std::uint8_t name_length = 0;
    std::uint8_t srlg_count = 0;
    std::uint8_t admin_group_count = 0;
    bool has_far_end_srlgs = false;  // The edge has an entry in merged_srlgs_.
  };

  // Overlaps the cache misses of set_router.
  void prefetch_neighbors(std::span<const AdvertisedLink> links) const;
  NodeIndex find_or_add_node(std::string_view name);
  void release_node(NodeIndex node);
  EdgeIndex find_or_add_edge(NodeIndex from, const LinkSettings& settings);
  void remove_edge(EdgeIndex edge);
  void record_structural_change(EdgeIndex edge) { details_[edge].structure_version = ++structure_version_; }
  void update_attributes(EdgeIndex edge, const AdvertisedLink& link);
  // Returns whether the edge's own SRLGs changed. It has then left the index, and needs add_to_srlg_index.
  bool update_labels(EdgeIndex edge, const LinkSettings& settings, NodeLabels& new_labels);
  void add_to_srlg_index(EdgeIndex edge);
  void remove_from_srlg_index(EdgeIndex edge);
  void update_link_flags(EdgeIndex edge);
  void update_state(EdgeIndex edge, const AdvertisedLink& link);
  void set_usable(EdgeIndex edge, bool is_usable);
  void set_drain_flag(bool& flag, bool is_drained);

  std::vector<Node> nodes_;
  std::vector<NodeLabels> node_labels_;
  std::vector<Edge> edges_;
  std::vector<EdgeDetails> details_;
  std::vector<EdgeLabels> edge_labels_;
  absl::flat_hash_map<RouterId, NodeIndex> node_indexes_;
  absl::flat_hash_map<EdgeIndex, std::vector<GroupId>> merged_srlgs_;  // Only where the ends disagree.
  absl::flat_hash_map<GroupId, absl::InlinedVector<EdgeIndex, 4>> srlg_edges_;
  // A removed index becomes free in take_changes, so that GraphChanges never names a reused index.
  std::vector<NodeIndex> removed_nodes_;
  std::vector<EdgeIndex> removed_edges_;
  std::vector<NodeIndex> free_nodes_;
  std::vector<EdgeIndex> free_edges_;
  GraphChanges changes_;
  std::uint32_t structure_version_ = 0;
  std::uint64_t routing_version_ = 0;
  std::uint32_t last_edge_generation_ = 0;
};

}  // namespace pomona
