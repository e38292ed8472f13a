// Derives the time in which a head-end's tunnels crossed an unverified switch, which reports count as
// unknown. A router advertises such a gap only after its start, so the recorder also keeps the routes of the
// recent past.
#pragma once

#include <absl/container/btree_map.h>

#include <deque>

#include "core/model/outage_batch.h"
#include "core/model/switch_gap.h"
#include "core/signaling/messages.h"

namespace pomona {

class UnverifiedTimeRecorder {
 public:
  // `route` is empty unless the tunnel is up.
  void record_route(TunnelId id, const std::string& name, const Route& route, Instant now);
  // The head-end has withheld the prefixes of the tunnel from its switch.
  void record_withheld_prefixes(UnverifiedPeriod period);
  // Adds to `batch` the periods that have changed since the previous call, or all if it starts a session or
  // the gaps have changed.
  void fill_batch(const SwitchGaps& gaps, OutageBatch& batch);

 private:
  struct RoutePeriod {
    std::string name;
    Route route;
    UnixTime start;
    UnixTime end = UnixTime::max();
    TimePoint expiry = kNever;
    bool is_changed = true;  // Since the previous batch.
  };

  absl::btree_map<TunnelId, RoutePeriod> current_routes_;
  std::deque<RoutePeriod> past_routes_;  // In the order of their ends.
  std::vector<UnverifiedPeriod> withheld_periods_;
  SwitchGaps gaps_;
  UnixTime gaps_time_;  // Of the latest batch that had all periods.
  bool has_changed_route_ = false;
  bool has_lost_route_end_ = false;  // A past route has expired before a batch had its end.
};

}  // namespace pomona
