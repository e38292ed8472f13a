// When queued records leave. A frame costs far more than a record in it, so records wait for one another
// wherever that delays nothing urgent.
#pragma once

#include "core/flooding/flooding_topology.h"
#include "core/model/link_state_timing.h"

namespace pomona {

// A record that has not arrived after this long is taken from another neighbor.
constexpr Duration get_delivery_timeout(const Timers& timers) {
  return 2 * get_digest_persistence_time(timers);
}

// Spaces the flushes of topology records. The gap grows under sustained flooding, such as a cold start.
class TopologyThrottle {
 public:
  [[nodiscard]] TimePoint get_next_flush_time(bool is_restoring) const;
  void record_flush(TimePoint now);
  // Holds the next flush briefly. A cut fails several links, and a first record that leaves alone stays ahead
  // of the others, so each of them costs every router another frame on every link.
  void record_first_withdrawal(TimePoint now);

 private:
  TimePoint last_flush_at_ = TimePoint::min();
  TimePoint hold_ends_at_ = TimePoint::min();
  Duration gap_{};
};

// Recognizes a mass change, such as the loss or the return of a machine with many routers. Its records would
// cost each router many frames on every link. See journal/mass-changes.md.
class MassChangeDetector {
 public:
  // Another router's topology record has replaced an older one.
  void record_replacement(TimePoint now);
  // Ends a mass change whose time is over.
  void run_timer(TimePoint now);
  [[nodiscard]] bool is_active() const { return is_active_; }
  [[nodiscard]] TimePoint get_next_deadline() const { return is_active_ ? period_end_ : kNever; }

 private:
  TimePoint period_end_ = TimePoint::min();  // Of the counting, and then of the mass change.
  std::size_t record_count_ = 0;
  bool is_active_ = false;
};

// How long a record that is not from the parent waits for the children. A frame to a child costs one on each
// link below it, so the root waits for further records, and the others for the root's batch.
constexpr Duration get_downward_hold_time(Duration round_interval, const FloodingTopology& topology) {
  return topology.own_depth == 0 ? round_interval / 4 : round_interval / 2;
}

// Returns when to send bandwidth records that became pending at `now` for a neighbor with `role`.
//
// A round starts at a tick. Each router sends to its parent one time slot after its children do, and the root
// then sends everything down in one batch, which each router forwards on arrival. A record that misses its
// slot follows after a short hold.
TimePoint compute_bandwidth_flush_time(Instant now, Duration round_interval, const FloodingTopology& topology,
                                       FloodingRole role);

}  // namespace pomona
