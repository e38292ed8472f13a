// The newest record of each kind from each router, and the graph that these records describe.
//
// Aging is by reachability, as in RFC 7787 section 4.6: only the records of reachable routers are listed and
// digested, so the moment at which a router drops the others cannot make databases differ. Reachability is
// computed on demand; installing a record costs only its own size.
#pragma once

#include <map>
#include <utility>

#include "core/database/graph.h"
#include "core/database/record.h"
#include "core/database/record_codec.h"
#include "core/database/spanning_tree.h"

namespace pomona {

// Local to one router, and dense. An index is reused after its records have aged out.
using OriginIndex = std::uint32_t;
inline constexpr OriginIndex kNoOrigin = std::numeric_limits<OriginIndex>::max();

struct Origin {
  RouterId router{};
  NodeIndex node = kNoNode;  // Set by the first topology record.
  PerKind<Record> records;
};

struct InstalledRecord {
  OriginIndex origin = kNoOrigin;
  bool is_withdrawal = false;  // The record made a link unusable.
};

struct RecordKey {
  RecordKind kind{};
  OriginIndex origin = kNoOrigin;
};

class Database {
 public:
  static constexpr std::size_t kMaxPrefetchCount = 16;

  explicit Database(RouterId own_router) : own_router_(own_router), tree_(graph_, own_router) {}
  Database(const Database&) = delete;
  Database& operator=(const Database&) = delete;

  // Replaces the record of `router`. The caller has compared versions. An invalid body changes nothing.
  tl::expected<InstalledRecord, std::string> install_record(RecordKind kind, RouterId router,
                                                            RecordVersion version, std::string_view body,
                                                            UnixTime now);
  // Starts loading what install_record reads for at most kMaxPrefetchCount router IDs. One install is a chain
  // of six dependent cache misses; this overlaps the chains.
  void prefetch_origins(RecordKind kind, std::span<const std::uint64_t> routers) const;
  // Drops the records of routers that calls of this function have seen unreachable for `max_age`, a few in
  // each call. Returns the records that are reachable again after so long that other routers may lack them.
  std::vector<RecordKey> age_records(TimePoint now, Duration max_age);

  [[nodiscard]] OriginIndex find_origin(RouterId router) const;
  // Includes unused indexes, which have no record.
  [[nodiscard]] std::span<const Origin> get_origins() const { return origins_; }
  // Returns a record that is not present if `origin` is kNoOrigin.
  [[nodiscard]] const Record& get_record(RecordKind kind, OriginIndex origin) const;
  [[nodiscard]] RouterId get_own_router() const { return own_router_; }
  // Whether the own topology record lists a link as up.
  [[nodiscard]] bool has_own_adjacency() const;
  [[nodiscard]] const Graph& get_graph() const { return graph_; }
  GraphChanges take_graph_changes() { return graph_.take_changes(); }
  // Those of the topology records that were installed since the last call, by router.
  std::map<std::string, std::string> take_replica_set_notices() {
    return std::exchange(replica_set_notices_, {});
  }

  // By router, for neighbors and where it is not 0. An entry outlasts its router's records.
  [[nodiscard]] const std::map<std::string, std::uint64_t>& get_generations() const { return generations_; }
  [[nodiscard]] const SwitchGaps& get_switch_gaps() const { return switch_gaps_; }

  // Updating it in steps spreads the work that the functions below would otherwise do at once.
  [[nodiscard]] SpanningTree& get_tree() { return tree_; }
  bool is_reachable(NodeIndex node) { return get_current_tree().contains(node); }
  std::size_t get_reachable_count() { return get_current_tree().get_node_count(); }
  // The origins that have a record but no path, in ascending order.
  std::span<const OriginIndex> get_unreachable_origins();
  // Returns the reachable routers other than this one that list `drain` in their records.
  std::vector<RouterId> list_drain_advertisers(DrainId drain);
  // Returns whether a result of list_drain_advertisers may have changed since the last call.
  bool take_drain_change();
  // The largest needed_mbps in the bandwidth records of reachable routers.
  Mbps get_needed_mbps();
  // Counts the records that have raised a link's free bandwidth beyond the threshold.
  [[nodiscard]] std::uint64_t get_large_increase_count() const { return large_increase_count_; }
  // Each is a sum over the records of one kind from reachable routers.
  PerKind<std::uint64_t> get_digests();
  std::uint64_t get_combined_digest();
  DatabaseView make_view();

  [[nodiscard]] UnixTime get_change_time() const { return changed_at_; }
  [[nodiscard]] UnixTime get_routing_change_time() const { return routing_changed_at_; }

 private:
  // A topology record that is stored and flooded, but that the graph does not show yet.
  struct DeferredTopology {
    TopologyContent content;
    std::string applied_body;  // Of the record that the graph shows.
  };

  tl::expected<OriginIndex, std::string> apply_topology(RouterId router, std::uint64_t incarnation,
                                                        std::string_view body);
  void set_topology(Origin& origin, const TopologyContent& content);
  // Whether the neighbors of `node` confirm an adjacency that the graph shows, and none of `content`. If
  // `node` is reachable, only a reachable neighbor confirms `content`.
  [[nodiscard]] bool is_contradicted(NodeIndex node, const TopologyContent& content);
  void add_deferred_neighbors(NodeIndex node, std::vector<NodeIndex>& nodes) const;
  // Applies the deferred records of `nodes` that are no longer contradicted, and then those of their
  // neighbors.
  void apply_deferred_topologies(std::vector<NodeIndex> nodes);
  [[nodiscard]] const std::string& get_applied_body(const Origin& origin) const;
  tl::expected<OriginIndex, std::string> apply_bandwidth(RouterId router, std::string_view body);
  void set_advertised_drains(NodeIndex node, const std::vector<DrainId>& drains);
  void set_usage(NodeIndex node, const BandwidthContent& content);
  OriginIndex find_or_add_origin(RouterId router);
  void remove_origin(OriginIndex index);
  const SpanningTree& get_current_tree();
  void add_far_end_srlgs(EdgeIndex edge, std::vector<std::string>& srlgs) const;
  void add_link_views(const Origin& origin, std::vector<DatabaseLinkView>& views);

  RouterId own_router_;
  Graph graph_;
  RecordDecoder decoder_;
  std::map<std::string, std::string> replica_set_notices_;
  std::map<std::string, std::uint64_t> generations_;
  SwitchGaps switch_gaps_;
  std::vector<Origin> origins_;
  std::vector<OriginIndex> free_origins_;
  absl::flat_hash_map<RouterId, OriginIndex> origin_indexes_;
  absl::flat_hash_map<NodeIndex, std::vector<DrainId>> advertised_drains_;  // Sorted, and not empty.
  absl::flat_hash_map<NodeIndex, DeferredTopology> deferred_topologies_;
  absl::flat_hash_map<OriginIndex, Mbps> needed_bandwidths_;  // Unless it is 0.
  std::uint64_t large_increase_count_ = 0;
  std::optional<std::uint64_t> drains_routing_version_;  // nullopt after a record with drains has changed.
  UnixTime changed_at_;
  UnixTime routing_changed_at_;

  SpanningTree tree_;
  PerKind<std::uint64_t> total_digests_;    // Over all records, reachable or not.
  std::vector<OriginIndex> aging_origins_;  // The unreachable ones as of the last age_records.
  std::vector<OriginIndex> unreachable_origins_;
  // The membership version of `tree_` that they describe, or nullopt after the set of origins has changed.
  std::optional<std::uint64_t> unreachable_origins_version_;
};

}  // namespace pomona
