// Ticks at multiples of an interval on the wall clock. Routers whose clocks agree then wake together, and
// their messages share frames. Nothing but efficiency depends on that agreement.
#pragma once

#include "core/model/units.h"

namespace pomona {

// Returns the time since the latest tick: at least 0, and less than `interval`.
constexpr Duration get_tick_phase(UnixTime wall, Duration interval) {
  return (wall.time_since_epoch() % interval + interval) % interval;
}

// Returns the first tick after `now`. It is at most `interval` away, however the wall clock jumps.
constexpr TimePoint get_next_tick(Instant now, Duration interval) {
  return now.monotonic + interval - get_tick_phase(now.wall, interval);
}

}  // namespace pomona
