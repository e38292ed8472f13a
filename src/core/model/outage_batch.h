// What a head-end hands to its host for the outage file. The host asks for it, so no failure waits for it.
#pragma once

#include <set>

#include "core/model/views.h"

namespace pomona {

// A smaller change of the offset between the clocks may be a preemption between their readings.
inline constexpr Duration kMinClockStep = std::chrono::seconds(1);

inline Duration get_clock_offset(Instant time) {
  return time.wall.time_since_epoch() - time.monotonic.time_since_epoch();
}

// The time of a change record.
struct ChangeTime {
  UnixTime wall;               // Without the steps of the clock between the changes of one `clock_id`.
  std::uint32_t clock_id = 0;  // Of `monotonic`, or 0 if the record has no such time.
  TimePoint monotonic;

  // Returns the time on a wall clock that is `offset` ahead of the monotonic one.
  [[nodiscard]] UnixTime apply_offset(Duration offset) const {
    const UnixTime time(monotonic.time_since_epoch() + offset);
    return std::chrono::abs(time - wall) < kMinClockStep ? wall : time;
  }
};

// A tunnel's existence or customer has changed.
struct TunnelPeriodUpdate {
  enum class Kind : std::uint8_t {
    kLoaded,   // It existed before the session.
    kStarted,  // It is new, or has a new customer.
    kEnded,
    kRestored,  // Like kStarted, from a backup. So it has existed before, perhaps in another network.
  };

  Kind kind = Kind::kStarted;
  std::string name;
  std::string customer;
  UnixTime time;
  UnixTime uncorrected_time;  // As the clock showed it then, and so comparable with the change records.
};

// A TunnelPeriodUpdate that is derived from a change record.
struct SavedPeriod {
  TunnelPeriodUpdate::Kind kind = TunnelPeriodUpdate::Kind::kStarted;
  std::string name;
  std::string customer;
  ChangeTime time;
  UnixTime uncorrected_time = time.wall;
};

// Replaces the earlier updates of the same `number`.
struct OutageUpdate {
  std::uint64_t number = 0;
  std::string name;
  std::string customer;
  Mbps bandwidth_mbps = 0;
  UnixTime start;
  std::optional<UnixTime> end;
  ChangeCause cause = ChangeCause::kLinkFailure;
  std::vector<std::string> links;
  std::vector<std::string> srlgs;
  std::vector<std::string> routers;
  std::string message;
  bool precedes_session =
      false;  // The tunnel was down at the session's start. Only the file knows since when.
  // It has begun as the head-end's own outage, and `cause` applies only from the session's start.
  bool follows_start = false;
  bool continues_previous = false;  // Its path had already failed when it ended the previous outage.
  bool is_settled = false;          // Only the end may still change.
  bool is_withdrawn = false;        // The path has not failed after all.
};

// The tunnel was up on a path through `router`, whose switch was unverified. Without a router, evidence is
// missing for another reason. It replaces the earlier update with the same name, router and start.
struct UnverifiedPeriod {
  std::string name;
  RouterId router{};
  UnixTime start;
  UnixTime end;  // UnixTime::max() while it lasts.

  bool operator==(const UnverifiedPeriod&) const = default;
};

// A session is a run of batches without a loss. Each start of the router begins one.
struct OutageSession {
  UnixTime start;
  // Records from before the session were lost. Otherwise the router did not run since its last record.
  bool follows_gap = false;
  UnixTime last_activity_time;             // Before `start`: a neighbor heard the router, and then lost it.
  std::vector<SavedPeriod> saved_periods;  // Oldest first.
  // Like `last_activity_time`, but after the present. So the own clock is behind, or a neighbor's is ahead.
  UnixTime future_activity_time;
  ChangeTime last_change_time;  // Before `start`.
  // Whether the neighbors report the loss of every link. Otherwise the router may have outlived those times.
  bool has_lost_all_links = false;
};

// A pass is a run of batches that hands over everything that was known at its first one.
struct OutageBatch {
  Instant now;
  std::uint32_t clock_id = 0;            // See Context.
  std::optional<OutageSession> session;  // In the first batch of one.
  std::vector<TunnelPeriodUpdate> periods;
  std::vector<OutageUpdate> outages;
  bool ends_unverified_periods = false;  // Those that last end now, unless this batch has them.
  std::vector<UnverifiedPeriod> unverified_periods;
  std::set<std::string> neighbors;  // The configured ones.
  // In the last batch of a pass: no outage that a later batch adds starts before this time.
  std::optional<TimePoint> recorded_until;
};

}  // namespace pomona
