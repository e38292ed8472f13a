// The part of OutageStore that joins a session to the earlier ones, and follows the wall clock.
#include <fmt/core.h>
#include <sqlite3.h>

#include "daemon/outages/outage_store.h"

namespace pomona {
namespace {

constexpr Duration kMaxHeartbeatInterval = std::chrono::seconds(5);  // Of a running router.
// The rest is for the offset of a neighbor's clock.
constexpr Duration kMaxActivityAfterHeartbeat = kMaxHeartbeatInterval + std::chrono::milliseconds(500);
// A change record has the time of its write's start, which precedes the commit by less than this.
constexpr Duration kMaxCommitDelay = std::chrono::minutes(1);

std::int64_t get_clock_offset_us(Instant now) {
  return get_clock_offset(now).count();
}

}  // namespace

void OutageStore::write_presence(Instant now) {
  try {
    // A start without the file takes all earlier time for unknown.
    if (!exists(data_directory_ / kOutageFileName)) {
      return;
    }
    if (!connection_) {
      open_files();
    }
    std::optional<Heartbeat> stored = heartbeat_file_->read_heartbeat();
    if (stored) {
      inherited_alive_until_unix_us_ = inherited_alive_until_unix_us_.value_or(stored->alive_until_unix_us);
      stored->alive_until_unix_us =
          query_integer("SELECT lead FROM clock") + to_unix_us(now.wall) +
          (stored->clock_id == clock_id_ ? stored->clock_offset_us - get_clock_offset_us(now) : 0);
      heartbeat_file_->write_heartbeat(*stored);
    }
  } catch (const std::runtime_error&) {
    // The next batch meets the same failure, and reports it.
    close_files();
  }
}

bool OutageStore::load_progress() {
  SqliteStatement row = connection_->prepare_statement(
      "SELECT progress.transaction_count, recorded_until, clock.transaction_count, id, wall_offset, lead, "
      "reversible_lead, gap_start, gap_end, is_gap_skipped FROM progress, clock");
  if (!row.read_next_row()) {
    throw SqliteError(SQLITE_CORRUPT, "the table progress or clock is empty");
  }
  clock_ = {Duration(row.get_integer(5)),
            Duration(row.get_integer(6)),
            {from_unix_us(row.get_integer(7)), from_unix_us(row.get_integer(8))},
            row.get_integer(9) != 0};
  const std::int64_t transaction_count = row.get_integer(0);
  const std::optional<Heartbeat> stored = heartbeat_file_->read_heartbeat();
  // A heartbeat that is ahead of the file belongs to another one, or to a later state of it.
  const bool has_heartbeat =
      stored && transaction_count > 0 && stored->transaction_count <= transaction_count;
  heartbeat_ = has_heartbeat ? *stored : Heartbeat();
  if (const auto inherited = std::exchange(inherited_alive_until_unix_us_, std::nullopt);
      inherited && has_heartbeat) {
    heartbeat_.alive_until_unix_us = *inherited;
  }
  // The file has followed a step that the heartbeat lacks.
  if (row.get_integer(2) > heartbeat_.transaction_count) {
    heartbeat_.clock_id = static_cast<std::uint64_t>(row.get_integer(3));
    heartbeat_.clock_offset_us = row.get_integer(4);
  }
  if (std::exchange(heartbeat_.transaction_count, transaction_count) != transaction_count) {
    heartbeat_.recorded_until_unix_us = row.get_integer(1);
  }
  return has_heartbeat;
}

std::optional<UnixTime> OutageStore::date_change(const ChangeTime& time) const {
  if (time.clock_id != 0 && time.clock_id == static_cast<std::uint32_t>(heartbeat_.clock_id)) {
    return time.apply_offset(Duration(heartbeat_.clock_offset_us)) + clock_.lead;
  }
  const bool follows_boot = time.clock_id != 0 && time.clock_id == static_cast<std::uint32_t>(clock_id_);
  return follows_boot ? std::nullopt : std::optional(time.wall + clock_.lead);
}

UnixTime OutageStore::find_stop_time(const OutageSession& session, Duration clock_step) const {
  const UnixTime heartbeat_time =
      from_unix_us(std::max(heartbeat_.recorded_until_unix_us, heartbeat_.alive_until_unix_us));
  // Without the reports of all neighbors, only the missing next heartbeat shows that it has stopped.
  const UnixTime next_heartbeat_time = std::min(heartbeat_time + kMaxHeartbeatInterval,
                                                session.start - clock_step + clock_.lead - Duration(1));
  for (const UnixTime wall : {session.future_activity_time, session.last_activity_time}) {
    if (const UnixTime time = wall + clock_.lead;
        time >= heartbeat_time && time <= heartbeat_time + kMaxActivityAfterHeartbeat) {
      return session.has_lost_all_links ? time : std::max(time, next_heartbeat_time);
    }
  }
  return next_heartbeat_time;
}

UnixTime OutageStore::find_last_record_time(const OutageSession& session) {
  const UnixTime recorded_until = from_unix_us(heartbeat_.recorded_until_unix_us);
  // A later time comes from a wrong clock.
  const UnixTime limit =
      heartbeat_.transaction_count == 0
          ? UnixTime::max()
          : std::max(session.start + clock_.lead, recorded_until + kMaxActivityAfterHeartbeat);
  UnixTime last_time = recorded_until;
  const auto add_time = [&](UnixTime time) {
    last_time = time < limit ? std::max(last_time, time) : last_time;
  };
  add_time(from_unix_us(heartbeat_.alive_until_unix_us));
  add_time(heartbeat_.transaction_count == 0 ? UnixTime() : session_->stop_time);
  add_time(from_unix_us(query_integer("SELECT max(end) FROM outages WHERE end < ?", {kOpenEnd})));
  for (const SavedPeriod& period : skip_stored_periods(session.saved_periods)) {
    add_time(date_change(period.time).value_or(UnixTime()));
  }
  return last_time;
}

OutageSession OutageStore::follow_boot(OutageSession session, Instant now) {
  std::vector<ChangeTime*> times{&session.last_change_time};
  std::ranges::transform(session.saved_periods, std::back_inserter(times),
                         [](SavedPeriod& period) { return &period.time; });
  const UnixTime last_record_time =
      heartbeat_.clock_id == clock_id_ ? UnixTime() : find_last_record_time(session);
  std::vector<ChangeTime*> times_since_boot;
  UnixTime first_time_since_boot = session.start;
  for (ChangeTime* time : times) {
    if (const std::optional<UnixTime> file_time = date_change(*time)) {
      time->wall = *file_time;
    } else {
      times_since_boot.push_back(time);
      first_time_since_boot = std::min(first_time_since_boot, time->wall);
    }
  }
  if (std::exchange(heartbeat_.clock_id, clock_id_) != clock_id_) {
    heartbeat_.clock_offset_us = get_clock_offset_us(now);
    apply_correction(clock_.follow_boot(first_time_since_boot, last_record_time));
    std::ranges::for_each(times_since_boot, [&](ChangeTime* time) { time->wall += clock_.lead; });
  }
  return session;
}

void OutageStore::start_session(const OutageSession& undated_session, Instant now) {
  session_.emplace();
  const bool has_heartbeat = load_progress();
  // The random part keeps two sessions apart that start from one state with a clock that is behind.
  run_sql("UPDATE progress SET epoch = max(?, epoch + 1 + abs(random() % 1000000))", {to_unix_us(now.wall)});
  const Duration previous_lead = clock_.lead;
  session_->stop_time = find_stop_time(
      undated_session, heartbeat_.clock_id == clock_id_ ? measure_clock_step(now) : Duration{});
  const OutageSession session = follow_boot(undated_session, now);
  // A copy has no heartbeat, so the table must name the clock even if it has made no step.
  apply_correction({});
  // The file follows a step since its last record only after this.
  const UnixTime start = clock_.to_file_time(session.start - measure_clock_step(now));
  const UnixTime recorded_until = from_unix_us(heartbeat_.recorded_until_unix_us);
  const UnixTime alive_until = std::min(from_unix_us(heartbeat_.alive_until_unix_us), start);
  // A router that was active long after its last heartbeat has a disk that was rolled back, or that hung.
  const UnixTime last_heard_time = session.last_activity_time + previous_lead;
  // A later time comes from a wrong clock.
  const UnixTime last_change_time =
      session.last_change_time.wall < start ? session.last_change_time.wall : UnixTime();
  const bool is_complete = has_heartbeat && !session.follows_gap &&
                           std::max(last_heard_time, last_change_time) <=
                               std::max(recorded_until, alive_until) + kMaxActivityAfterHeartbeat;
  const UnixTime down_since = std::max(recorded_until, is_complete ? alive_until : start);
  if (heartbeat_.transaction_count == 0) {
    run_sql("UPDATE progress SET complete_since = ?", {to_unix_us(start)});
    if (session.follows_gap || heartbeat_file_->read_heartbeat()) {
      add_unknown_period(UnixTime(), start);
    }
  } else if (down_since > recorded_until) {
    // The file is ahead of its heartbeat. Unlike the router's unknown time, a tunnel's yields to its outages.
    const UnixTime last_end =
        std::clamp(from_unix_us(query_integer("SELECT max(end) FROM outages WHERE end < ?", {kOpenEnd})),
                   recorded_until, down_since);
    run_sql(
        "INSERT OR IGNORE INTO unverified_periods SELECT name, ?1, 0, ?2 FROM tunnels WHERE end > ?1 AND ?2 "
        "> ?1",
        {to_unix_us(recorded_until), to_unix_us(last_end)});
    add_unknown_period(last_end, down_since);
    run_sql("UPDATE outages SET end = max(start, ?) WHERE end = ?", {to_unix_us(recorded_until), kOpenEnd});
  }
  heartbeat_.recorded_until_unix_us = heartbeat_.alive_until_unix_us = to_unix_us(down_since);
  session_->start = start;
  session_->loaded_since = recorded_until;
  session_->down_since = down_since;
  session_->stop_time = std::min(std::max(session_->stop_time, last_change_time), start);
  std::ranges::for_each(skip_stored_periods(session.saved_periods),
                        std::bind_front(&OutageStore::replay_saved_period, this));

  SqliteStatement periods =
      connection_->prepare_statement("SELECT name, id, customer FROM tunnels WHERE end = ?");
  for (periods.bind_parameters({kOpenEnd}); periods.read_next_row();) {
    session_->inherited_periods[std::string(periods.get_bytes(0))] = {periods.get_integer(1),
                                                                      std::string(periods.get_bytes(2))};
  }
  SqliteStatement outages = connection_->prepare_statement("SELECT name, id FROM outages WHERE end = ?");
  for (outages.bind_parameters({kOpenEnd}); outages.read_next_row();) {
    session_->inherited_outages[std::string(outages.get_bytes(0))] = outages.get_integer(1);
  }
}

// A step of the clock moves the file's times and not those of the change records, so their order decides.
std::span<const SavedPeriod> OutageStore::skip_stored_periods(std::span<const SavedPeriod> periods) {
  SqliteStatement last = connection_->prepare_statement("SELECT name, uncorrected_time FROM last_change");
  if (!last.read_next_row()) {
    return periods;
  }
  std::size_t stored_count = 0;
  Duration least_delay = kMaxCommitDelay;
  for (std::size_t index = 0; index < periods.size(); ++index) {
    const Duration delay = from_unix_us(last.get_integer(1)) - periods[index].uncorrected_time;
    if (periods[index].name == last.get_bytes(0) && delay >= Duration{} && delay <= least_delay) {
      least_delay = delay;
      stored_count = index + 1;
    }
  }
  return periods.subspan(stored_count);
}

void OutageStore::write_last_change(const std::string& name, UnixTime uncorrected_time) {
  run_sql("INSERT OR REPLACE INTO last_change VALUES (0, ?, ?)", {name, to_unix_us(uncorrected_time)});
}

// The change records survive a crash and the loss of the disk, so they supply the periods that the file
// lacks.
void OutageStore::replay_saved_period(const SavedPeriod& period) {
  using Kind = TunnelPeriodUpdate::Kind;
  UnixTime time = period.time.wall;
  if (time < session_->loaded_since - kMaxCommitDelay || time > session_->start) {
    return;
  }
  const std::int64_t last_change = query_integer(
      "SELECT CASE end WHEN ? THEN start ELSE end END FROM tunnels WHERE name = ? ORDER BY end DESC LIMIT 1",
      {kOpenEnd, period.name});
  const bool is_open =
      query_integer("SELECT 1 FROM tunnels WHERE name = ? AND end = ?", {period.name, kOpenEnd}) != 0;
  const bool is_stored =
      period.kind == Kind::kLoaded ? last_change != 0 || is_open
      : period.kind == Kind::kEnded
          ? !is_open
          : query_integer("SELECT 1 FROM tunnels WHERE name = ? AND end = ? AND customer = ?",
                          {period.name, kOpenEnd, period.customer}) != 0;
  // The order of two replayed changes is certain, whatever their times are.
  if (session_->replayed_names.contains(period.name)) {
    time = std::max(time, from_unix_us(last_change));
  }
  if (is_stored || to_unix_us(time) < last_change) {
    return;
  }
  const UnixTime start = period.kind == Kind::kLoaded ? std::min(session_->loaded_since, time) : time;
  run_sql("UPDATE tunnels SET end = ? WHERE name = ? AND end = ?",
          {to_unix_us(start), period.name, kOpenEnd});
  if (period.kind != Kind::kEnded) {
    insert_period(period.kind, period.name, period.customer, start);
  }
  // The head-end ran until the change, and the tunnel's state since the last heartbeat is lost.
  if (is_open && time > session_->down_since) {
    write_unverified_period({.name = period.name, .start = session_->down_since, .end = time});
  }
  session_->replayed_names.insert(period.name);
  write_last_change(period.name, period.uncorrected_time);
}

void OutageStore::add_unknown_period(UnixTime start, UnixTime end) {
  run_sql("INSERT INTO unknown_periods VALUES (?, ?)", {to_unix_us(start), to_unix_us(end)});
}

Duration OutageStore::measure_clock_step(Instant now) const {
  const Duration step(get_clock_offset_us(now) - heartbeat_.clock_offset_us);
  return std::chrono::abs(step) < kMinClockStep ? Duration{} : step;
}

void OutageStore::follow_clock(Instant now) {
  if (const Duration step = measure_clock_step(now); step != Duration{}) {
    heartbeat_.clock_offset_us += step.count();
    apply_correction(clock_.follow_step(now.wall, step));
  }
}

void OutageStore::apply_correction(const TimeCorrection& correction) {
  run_sql(
      "UPDATE clock SET (transaction_count, id, wall_offset, lead, reversible_lead, gap_start, gap_end, "
      "is_gap_skipped) = (?, ?, ?, ?, ?, ?, ?, ?)",
      {heartbeat_.transaction_count + 1, static_cast<std::int64_t>(clock_id_), heartbeat_.clock_offset_us,
       clock_.lead.count(), clock_.reversible_lead.count(), to_unix_us(clock_.gap.start),
       to_unix_us(clock_.gap.end), std::int64_t{clock_.is_gap_skipped ? 1 : 0}});
  if (correction.skipped) {
    add_unknown_period(correction.skipped->start, correction.skipped->end);
  }
  if (correction.shift == Duration{}) {
    return;
  }
  const auto move_column = [&](std::string_view column) {
    return fmt::format(
        "{0} = CASE WHEN {0} = {3} THEN {0} WHEN {0} >= {1} THEN {0} + {2} ELSE min({0}, {1} + {2} - 1) END",
        column, to_unix_us(correction.pivot), correction.shift.count(), kOpenEnd);
  };
  for (const char* table : {"tunnels", "outages", "unknown_periods", "unverified_periods", "neighbors"}) {
    connection_->execute_script(fmt::format(
        "UPDATE OR REPLACE {} SET {}, {} WHERE end >= {}", table, move_column("start"), move_column("end"),
        to_unix_us(correction.pivot + std::min(correction.shift, Duration{}))));
  }
  connection_->execute_script("UPDATE progress SET " + move_column("complete_since"));
  for (std::int64_t* time : {&heartbeat_.recorded_until_unix_us, &heartbeat_.alive_until_unix_us}) {
    *time = to_unix_us(correction.apply_to(from_unix_us(*time)));
  }
  for (UnixTime* time :
       {&session_->start, &session_->loaded_since, &session_->down_since, &session_->stop_time}) {
    *time = correction.apply_to(*time);
  }
  for (auto& [number, outage] : session_->outages) {
    outage.start = correction.apply_to(outage.start);
  }
}

}  // namespace pomona
