// The durations of adjacencies, origination and flooding, and how they follow from the configured timers. See
// journal/flooding.md for the measurements behind them.
#pragma once

#include <algorithm>

#include "core/model/settings.h"
#include "core/model/work_budget.h"

namespace pomona {

// Fast timers are for detecting a failure. A handshake costs far more CPU time than a keepalive, and the
// peer's timers are not known yet.
constexpr Duration get_handshake_timeout(const Timers& timers) {
  return get_lease_timers(timers).hold_time;
}

// How long one direction's payload may delay a lease. A lease survives five times as much, which covers both
// directions, and a window that is twice too large.
constexpr Duration get_target_queueing_delay(const Timers& timers, Duration round_trip) {
  return std::max<Duration>((timers.hold_time - timers.keepalive_interval - round_trip) / 5,
                            std::chrono::milliseconds(1));
}

// P4 allows 10 s, which cover one of each: link-up damping or loading the database, the reoptimization after
// a repair, and a bandwidth record's turn. Each of these may take this long.
inline constexpr Duration kMaxConvergenceStep = std::chrono::seconds(3);

// Link-up damping. It starts with the second loss within kFlapResetInterval.
inline constexpr Duration kFirstFlapDelay = std::chrono::milliseconds(400);
inline constexpr Duration kFlapResetInterval = std::chrono::seconds(10);

// The gap between two flushes of topology records, which grows under sustained flooding.
inline constexpr Duration kMinTopologyGap = std::chrono::milliseconds(8);
inline constexpr Duration kMaxTopologyGap = 4 * kMinTopologyGap;

// From the first withdrawal of a failure: how long it waits for the others, and how long only withdrawals
// start a frame. That defers bandwidth records, and the record of a failed link's second end.
inline constexpr Duration kWithdrawalHoldTime = std::chrono::milliseconds(2);
inline constexpr Duration kWithdrawalPriorityTime = std::chrono::milliseconds(50);

// Bandwidth records are originated only on ticks of this interval.
constexpr Duration get_round_interval(const Timers& timers) {
  return timers.bandwidth_pacing_interval / 5;
}

// By this time after a ledger changed, every TED shows it: the change waits up to one pacing interval for its
// record, and flooding takes less than half of one.
constexpr Duration get_max_ted_lag(const Timers& timers) {
  return timers.bandwidth_pacing_interval * 3 / 2;
}

// How long a search of the whole graph waits after a withdrawal, so that it takes no CPU time from the
// restoration. Bandwidth records may wait for it, so it is a part of their pacing: 300 ms by default.
constexpr Duration get_restoration_time(const Timers& timers) {
  return timers.bandwidth_pacing_interval * 3 / 10;
}

// The pause after such a search, which keeps it to 0.2% of a core while links keep changing.
constexpr Duration get_search_hold_time(WorkUnits spent_units) {
  constexpr Duration kHoldPerUnit = std::chrono::microseconds(125);
  return kHoldPerUnit * static_cast<Duration::rep>(spent_units);
}

// How long two digests must stay unchanged and different before that means a lost record.
constexpr Duration get_digest_persistence_time(const Timers& timers) {
  return std::max(timers.bandwidth_pacing_interval, get_handshake_timeout(timers));
}

// A record of an unreachable router that is older than this is not announced to a new neighbor.
constexpr Duration get_max_announced_age(Duration record_max_age) {
  return record_max_age / 2;
}

}  // namespace pomona
