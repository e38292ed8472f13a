// Tracks which records each neighbor may lack, and applies what neighbors send. It has no timers: Flooder
// decides when the queues are sent.
//
// Invariant: for each neighbor and record, the neighbor has sent or announced this version, or the version
// has been sent or announced to it, or the record is in its queue. Streams are reliable, so nothing is
// acknowledged. An aged record of an unreachable router is sent only to a neighbor that has an older one.
#pragma once

#include "core/flooding/flood_timing.h"
#include "core/flooding/neighbor.h"
#include "core/model/context.h"

namespace pomona {

class Synchronizer {
 public:
  // What neighbors and installed records ask of the schedule.
  struct Activity {
    bool has_input = false;  // A queue or a backlog may have grown.
    bool has_neighbor_change = false;
    bool has_withdrawal = false;
  };

  Synchronizer(Context& context, Database& database) : context_(context), database_(database) {}
  void reconfigure(const RouterSettings& settings);

  // In a large network, only a router's own topology record must cross all its links.
  [[nodiscard]] bool is_network_large() const { return is_network_large_; }
  // So it is in any network during a mass change.
  [[nodiscard]] bool is_topology_on_tree() const { return is_network_large_ || mass_change_.is_active(); }
  [[nodiscard]] MassChangeDetector& get_mass_change() { return mass_change_; }
  [[nodiscard]] const MassChangeDetector& get_mass_change() const { return mass_change_; }
  // Must follow the installation of records, and the offers of neighbors.
  void update_network_size();

  // Starts by announcing the whole database to the neighbor. In a large network it only offers to.
  void add_neighbor(LinkId link);
  void remove_neighbor(LinkId link);
  // Returns nullptr unless the adjacency of `link` is up.
  [[nodiscard]] FloodingNeighbor* find_neighbor(LinkId link);
  [[nodiscard]] std::span<FloodingNeighbor> get_neighbors() { return neighbors_; }
  [[nodiscard]] std::span<const FloodingNeighbor> get_neighbors() const { return neighbors_; }

  // Queues a record that is in the database for every neighbor.
  void flood_record(RecordKind kind, InstalledRecord record);
  // Applies what fits in the work budget. The remainder joins the neighbor's backlog.
  tl::expected<void, std::string> handle_batch(FloodingNeighbor& neighbor, RecordKind kind,
                                               const wire::RecordBatch& batch);
  [[nodiscard]] bool has_backlog() const { return backlog_count_ != 0; }
  struct BacklogError {
    LinkId link{};
    std::string message;
  };
  // The neighbors take turns. After an error the caller ends that adjacency.
  tl::expected<void, BacklogError> process_backlog();
  void start_summary_exchange(FloodingNeighbor& neighbor, RecordKind kind);
  // Sends each unanswered request from before `time` to another neighbor that has announced the record.
  void repeat_requests_before(TimePoint time);

  // Whether the source, or without one any neighbor, has announced its whole topology, and every requested
  // record has arrived.
  [[nodiscard]] bool is_topology_loaded() const;

  [[nodiscard]] bool has_activity() const { return activity_.has_input; }
  Activity take_activity() { return std::exchange(activity_, {}); }
  // Returns the newest version received of an own record that is newer than the database's. Such a record is
  // not installed: the router must originate one that replaces it.
  std::optional<RecordVersion> take_conflicting_version(RecordKind kind);

 private:
  struct Request {
    RecordVersion version;
    LinkId link{};
    TimePoint time;
    std::optional<LinkId> other_link;  // Of the last other neighbor that has announced `version`.
  };

  // Applies a few entries of `batch` from `position`, which it advances.
  tl::expected<void, std::string> run_batch_step(FloodingNeighbor& neighbor, RecordKind kind,
                                                 const wire::RecordBatch& batch, BatchPosition& position);
  tl::expected<void, std::string> run_backlog_step(FloodingNeighbor& neighbor);
  tl::expected<void, std::string> handle_record(FloodingNeighbor& neighbor, RecordKind kind, RouterId router,
                                                RecordVersion version, std::string_view body);
  void handle_announcement(FloodingNeighbor& neighbor, RecordKind kind, RouterId router,
                           RecordVersion version);
  void complete_request(RecordKind kind, RouterId router, RecordVersion version);
  [[nodiscard]] bool is_aged(const Record& record) const;
  [[nodiscard]] bool is_database_loaded() const;
  // The number of routers in the own graph or `offered_router_count_`, whichever is larger.
  [[nodiscard]] std::uint32_t estimate_router_count() const;
  // Accepts one neighbor's offer, unless the database is complete enough for the tree to bring the rest.
  void choose_source();
  void queue_database(FloodingNeighbor& neighbor, RecordKind kind);
  void announce_database(FloodingNeighbor& neighbor, RecordKind kind);

  Context& context_;
  Database& database_;
  Duration record_max_age_{};
  std::size_t max_small_network_size_ = RouterSettings{}.max_small_network_size;
  // The highest offer of a neighbor, until the database is loaded. Routers would otherwise pass an old count
  // on.
  std::uint32_t offered_router_count_ = 0;
  bool is_network_large_ = false;
  MassChangeDetector mass_change_;
  std::vector<FloodingNeighbor> neighbors_;
  std::vector<LinkId> links_;      // Those of `neighbors_`, so that a lookup reads one cache line.
  std::size_t backlog_count_ = 0;  // Of batches, over all neighbors.
  std::size_t backlog_turn_ = 0;
  // Unanswered requests. A record that several neighbors announce is requested from only one.
  PerKind<absl::flat_hash_map<RouterId, Request>> requests_;
  PerKind<std::optional<RecordVersion>> conflicting_versions_;
  Activity activity_;
};

}  // namespace pomona
