// Decides when each neighbor's queues are sent, and builds the flooding part of frames.
//
// Topology records travel on every link, which is the fastest way. In a large network they travel on the
// flooding topology, which each router updates before it relays them. Bandwidth records travel on it in
// rounds, and pause after a failure while restoration needs the CPU.
#pragma once

#include "core/flooding/flood_timing.h"
#include "core/flooding/synchronizer.h"
#include "core/flooding/topology_tracker.h"
#include "core/wire/frame.pb.h"

namespace pomona {

struct FloodingCounters {
  std::uint64_t frame_count = 0;  // Frames with records, announcements or requests.
  PerKind<std::uint64_t> copy_counts;
  std::uint64_t announcement_count = 0;
  std::uint64_t summary_exchange_count = 0;
};

class Flooder {
 public:
  Flooder(Context& context, Database& database, const RouterSettings& settings);
  void reconfigure(const RouterSettings& settings);

  [[nodiscard]] Synchronizer& get_synchronizer() { return synchronizer_; }
  [[nodiscard]] const FloodingCounters& get_counters() const { return counters_; }

  // The adjacency of `link` is up. After an error the caller ends it.
  tl::expected<void, std::string> handle_message(LinkId link, const wire::FloodingBatch& message);
  void handle_digests(LinkId link, const wire::Digests& digests);
  void set_writable(LinkId link, bool is_writable);

  // A tick compares digests and ages records, unless the tree is being updated.
  void run_timers(bool is_keepalive_tick);
  [[nodiscard]] bool is_in_flooding_topology(LinkId link) const {
    return tracker_.get_topology().get_role(link) != FloodingRole::kNone;
  }
  [[nodiscard]] bool needs_frame(LinkId link) const;
  // Follows a keepalive tick: whether `neighbor` lacks the present digests, or records wait for any frame to
  // it.
  [[nodiscard]] bool needs_keepalive(const FloodingNeighbor& neighbor) const;
  // Returns whether it added more than digests. The last record may exceed `max_bytes`.
  bool fill_frame(LinkId link, wire::Frame& frame, std::ptrdiff_t max_bytes);
  [[nodiscard]] TimePoint get_next_deadline() const;

 private:
  // Most slices have no record to send, and then read no neighbor's state.
  [[nodiscard]] bool is_idle() const { return has_empty_queues_ && !synchronizer_.has_activity(); }
  // Compares the neighbors' digests with the own ones, which each link's next frame then carries.
  void compare_digests();
  void check_delivery(FloodingNeighbor& neighbor);
  // Returns whether the parent has sent new records of `kind` since the last call, and all are installed.
  bool take_parent_batch(RecordKind kind);
  void schedule_topology(bool has_records_from_parent);
  void schedule_topology_on_tree(FloodingNeighbor& neighbor, bool has_records_from_parent);
  void schedule_bandwidth(bool has_records_from_parent);
  void update_role(FloodingNeighbor& neighbor) const;
  [[nodiscard]] bool carries_topology(const FloodingNeighbor& neighbor) const;
  [[nodiscard]] bool has_work(const FloodingNeighbor& neighbor, RecordKind kind) const;
  [[nodiscard]] bool has_exchanged_all_records(const FloodingNeighbor& neighbor) const;
  [[nodiscard]] TimePoint get_topology_flush_time(const FloodingNeighbor& neighbor) const;
  [[nodiscard]] TimePoint get_bandwidth_flush_time(const FloodingNeighbor& neighbor) const;
  bool fill_records(FloodingNeighbor& neighbor, wire::Frame& frame, std::ptrdiff_t remaining_bytes);
  bool fill_bandwidth(FloodingNeighbor& neighbor, wire::Frame& frame, std::ptrdiff_t& remaining_bytes);
  void fill_batch(FloodingNeighbor& neighbor, RecordKind kind, wire::RecordBatch& batch,
                  std::ptrdiff_t& remaining_bytes);

  Context& context_;
  Database& database_;
  Synchronizer synchronizer_;
  TopologyTracker tracker_;
  Timers timers_;

  bool has_empty_queues_ = false;  // As of the last run_timers. What no link carries does not count.
  TopologyThrottle topology_throttle_;
  TimePoint restoration_ends_at_ = TimePoint::min();

  PerKind<std::uint64_t> digests_;  // As of the last keepalive tick.
  FloodingCounters counters_;
};

}  // namespace pomona
