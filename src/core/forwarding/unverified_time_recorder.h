// Derives the time in which a head-end's tunnels crossed an unverified switch, which reports count as
// unknown. A router advertises such a gap only after its start, so the recorder also keeps the routes of the
// recent past.
#pragma once

#include <absl/container/btree_map.h>

#include <deque>

#include "core/model/context.h"
#include "core/model/outage_batch.h"
#include "core/model/switch_gap.h"
#include "core/signaling/messages.h"

namespace pomona {

namespace wire {
class Handover;
}

// Its times are on the own wall clock, and move with each step of it.
class UnverifiedTimeRecorder {
 public:
  explicit UnverifiedTimeRecorder(const Context& context)
      : context_(context), clock_offset_(get_clock_offset(context.now)) {}

  // `route` is empty unless the tunnel is up.
  void record_route(TunnelId id, const std::string& name, const Route& route, UnixTime start);
  // The head-end has withheld the prefixes of the tunnel from its switch.
  void record_withheld_prefixes(UnverifiedPeriod period);
  // Adds to `batch` the periods that have changed since the previous call, or all if it starts a session or
  // the gaps have changed.
  void fill_batch(const SwitchGaps& gaps, OutageBatch& batch);

  void export_state(wire::Handover& handover) const;
  // It precedes the other calls.
  void import_state(const wire::Handover& handover);

 private:
  struct RoutePeriod {
    std::string name;
    Route route;
    UnixTime start;
    UnixTime end = UnixTime::max();
    TimePoint expiry = kNever;
    bool is_changed = true;  // Since the previous batch.
  };

  // The times of a gap are converted from its router's clock only once.
  struct DatedGap {
    UnixTime advertised_start;
    SwitchGap time;
  };

  void follow_clock();
  void date_gap(RouterId router, const SwitchGap& advertised);

  const Context& context_;
  Duration clock_offset_;
  absl::btree_map<TunnelId, RoutePeriod> current_routes_;
  std::deque<RoutePeriod> past_routes_;  // In the order of their ends.
  std::vector<UnverifiedPeriod> withheld_periods_;
  SwitchGaps gaps_;
  std::map<RouterId, DatedGap> dated_gaps_;  // The latest of each router.
  UnixTime last_batch_time_;
  bool has_changed_route_ = false;
  bool has_lost_route_end_ = false;  // A past route has expired before a batch had its end.
};

}  // namespace pomona
