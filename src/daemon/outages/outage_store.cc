#include "daemon/outages/outage_store.h"

#include <absl/strings/str_join.h>
#include <fcntl.h>
#include <fmt/core.h>
#include <sqlite3.h>

#include "core/model/evidence_limits.h"
#include "daemon/outages/outage_file.h"

namespace pomona {
namespace {

constexpr int kOutageFormatVersion = 1;

// The systemd unit makes every temporary directory read-only.
constexpr const char* kOutageConnectionSettings = R"(
  PRAGMA busy_timeout = 1000;
  PRAGMA synchronous = FULL;
  PRAGMA cache_size = -64;
  PRAGMA temp_store = MEMORY;
  PRAGMA cell_size_check = ON;
  PRAGMA wal_autocheckpoint = 256;
  PRAGMA journal_size_limit = 2097152;
)";

constexpr const char* kOutageSchema = R"(
  PRAGMA auto_vacuum = FULL;
  PRAGMA journal_mode = WAL;
  BEGIN;
  CREATE TABLE progress (transaction_count INTEGER, recorded_until INTEGER, complete_since INTEGER);
  INSERT INTO progress VALUES (0, 0, 0);
  CREATE TABLE unknown_periods (start INTEGER, end INTEGER);
  CREATE TABLE tunnels (id INTEGER PRIMARY KEY, name BLOB, customer BLOB, start INTEGER, end INTEGER);
  CREATE INDEX tunnels_by_name ON tunnels (name, end);
  CREATE INDEX tunnels_by_end ON tunnels (end);
  CREATE TABLE outages (
    id INTEGER PRIMARY KEY AUTOINCREMENT, name BLOB, customer BLOB, bandwidth_mbps INTEGER, start INTEGER, end INTEGER,
    cause BLOB, links BLOB, srlgs BLOB, message BLOB);
  CREATE INDEX outages_by_name ON outages (name, end, start);
  CREATE INDEX outages_by_end ON outages (end);
  PRAGMA user_version = 1;
  COMMIT;
)";

// A file of 0.3.0 lacks this table, and 0.3.0 ignores it.
constexpr const char* kUnverifiedPeriodSchema = R"(
  BEGIN;
  CREATE TABLE IF NOT EXISTS unverified_periods (
    name BLOB, start INTEGER, router INTEGER, end INTEGER, PRIMARY KEY (name, start, router)) WITHOUT ROWID;
  CREATE INDEX IF NOT EXISTS unverified_periods_by_end ON unverified_periods (end);
  COMMIT;
)";

// A smaller change of the offset between the clocks may be a preemption between their readings.
constexpr Duration kMinClockStep = std::chrono::seconds(1);
// Each expiry deletes at most one day, so a clock that is briefly years ahead does not erase the history.
constexpr Duration kExpiryInterval = std::chrono::hours(1);
constexpr Duration kMaxExpiredTime = std::chrono::days(1);
constexpr std::int64_t kDeletedRowCount = 500;  // In one step, at the size limit.

std::int64_t get_clock_offset_us(Instant now) {
  return to_unix_us(now.wall) - now.monotonic.time_since_epoch().count();
}

std::string_view get_outage_cause_name(ChangeCause cause) {
  if (cause == ChangeCause::kStart) {
    return "head_end_down";
  }
  // A request that was saved without a path.
  return get_enum_name(cause == ChangeCause::kRestoration ? ChangeCause::kRequest : cause);
}

}  // namespace

OutageStore::OutageStore(std::filesystem::path data_directory, std::uint64_t clock_id)
    : data_directory_(std::move(data_directory)), clock_id_(clock_id) {}

tl::expected<void, std::string> OutageStore::write_batch(const OutageBatch& batch,
                                                         const OutageLimits& limits) {
  if (session_ || batch.session) {
    try {
      apply_batch(batch, limits);
      return {};
    } catch (const std::runtime_error& error) {
      handle_failure(error, batch);
    }
  }
  return tl::unexpected(error_);
}

void OutageStore::apply_batch(const OutageBatch& batch, const OutageLimits& limits) {
  if (!connection_) {
    open_files();
  }
  if (batch.session) {
    start_session(*batch.session, batch.now);
  }
  follow_clock(batch.now);
  std::ranges::for_each(batch.periods, std::bind_front(&OutageStore::write_period, this));
  std::ranges::for_each(batch.outages, std::bind_front(&OutageStore::write_outage, this));
  write_unverified_periods(batch);
  Heartbeat next = *heartbeat_;
  if (batch.recorded_until) {
    const UnixTime recorded_until = batch.now.wall - (batch.now.monotonic - *batch.recorded_until);
    next.recorded_until_unix_us = std::max(next.recorded_until_unix_us, to_unix_us(recorded_until));
    next.alive_until_unix_us = next.recorded_until_unix_us;
    finish_pass(from_unix_us(next.recorded_until_unix_us));
  }
  enforce_limits(batch.now, limits);
  if (has_transaction_) {
    run_sql("UPDATE progress SET transaction_count = ?, recorded_until = ?",
            {++next.transaction_count, next.recorded_until_unix_us});
    connection_->execute_script("COMMIT");
    has_transaction_ = false;
  }
  heartbeat_ = next;
  if (batch.recorded_until) {
    heartbeat_file_->write_heartbeat(next);
  }
}

void OutageStore::handle_failure(const std::exception& error, const OutageBatch& batch) {
  const std::filesystem::path path = data_directory_ / kOutageFileName;
  error_ = fmt::format("cannot write {}: {}", path.string(), error.what());
  session_.reset();
  statements_.clear();
  connection_.reset();
  has_transaction_ = false;
  if (const auto* sqlite_error = dynamic_cast<const SqliteError*>(&error);
      sqlite_error != nullptr && (sqlite_error->get_primary_code() == SQLITE_CORRUPT ||
                                  sqlite_error->get_primary_code() == SQLITE_NOTADB)) {
    for (const char* suffix : {"-shm", "-wal", ""}) {
      std::error_code missing_file;
      std::filesystem::rename(path.string() + suffix, path.string() + ".corrupt" + suffix, missing_file);
    }
    error_ += fmt::format("; renamed it to {}.corrupt", kOutageFileName);
  }
  // Otherwise the next start would take the time from the last record for an outage of the head-end.
  if (std::optional<Heartbeat> stored = heartbeat_file_ ? heartbeat_file_->read_heartbeat() : std::nullopt) {
    stored->alive_until_unix_us = to_unix_us(batch.now.wall);
    try {
      heartbeat_file_->write_heartbeat(*stored);
    } catch (const std::system_error& heartbeat_error) {
      error_ += fmt::format("; {}", heartbeat_error.what());
    }
  }
}

void OutageStore::open_files() {
  heartbeat_file_.emplace(data_directory_ / kHeartbeatFileName);
  const std::filesystem::path path = data_directory_ / kOutageFileName;
  if (!std::filesystem::exists(path)) {
    // SQLite gives its other files the same mode, and syncs the directory.
    const FileDescriptor file(::open(path.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0600));
  }
  connection_.emplace(path);
  connection_->execute_script(kOutageConnectionSettings);
  const int version = std::stoi(connection_->query_value("PRAGMA user_version"));
  if (version == 0) {
    connection_->execute_script(kOutageSchema);
  } else if (version != kOutageFormatVersion) {
    throw std::runtime_error(
        fmt::format("its format version is {}, and this program supports {}; upgrade pomonad", version,
                    kOutageFormatVersion));
  }
  connection_->execute_script(kUnverifiedPeriodSchema);
}

void OutageStore::run_sql(const char* sql, std::initializer_list<SqliteStatement::Parameter> parameters) {
  if (!std::exchange(has_transaction_, true)) {
    connection_->execute_script("BEGIN IMMEDIATE");
  }
  auto statement = statements_.find(sql);
  if (statement == statements_.end()) {
    statement = statements_.emplace(sql, connection_->prepare_statement(sql)).first;
  }
  statement->second.execute_with(parameters);
}

std::int64_t OutageStore::query_integer(const char* sql,
                                        std::initializer_list<SqliteStatement::Parameter> parameters) {
  SqliteStatement statement = connection_->prepare_statement(sql);
  statement.bind_parameters(parameters);
  return statement.read_next_row() ? statement.get_integer(0) : 0;
}

void OutageStore::start_session(const OutageSession& session, Instant now) {
  session_.emplace();
  const std::int64_t start = to_unix_us(session.start);
  const std::int64_t transaction_count = query_integer("SELECT transaction_count FROM progress");
  const std::int64_t last_transaction_time = query_integer("SELECT recorded_until FROM progress");
  heartbeat_ = heartbeat_file_->read_heartbeat();
  // A heartbeat that is ahead of the file belongs to another one, or to a later state of it.
  const bool has_heartbeat =
      heartbeat_ && transaction_count > 0 && heartbeat_->transaction_count <= transaction_count;
  if (!has_heartbeat) {
    heartbeat_.emplace();
  }
  Heartbeat& heartbeat = *heartbeat_;
  if (std::exchange(heartbeat.transaction_count, transaction_count) != transaction_count) {
    heartbeat.recorded_until_unix_us = last_transaction_time;
  }
  if (!has_heartbeat || std::exchange(heartbeat.clock_id, clock_id_) != clock_id_) {
    heartbeat.clock_id = clock_id_;
    heartbeat.clock_offset_us = get_clock_offset_us(now);
  }
  follow_clock(now);
  const std::int64_t recorded_until = heartbeat.recorded_until_unix_us;
  std::int64_t down_since = has_heartbeat && !session.follows_gap
                                ? std::max(recorded_until, heartbeat.alive_until_unix_us)
                                : std::max(recorded_until, start);
  if (transaction_count == 0) {
    run_sql("UPDATE progress SET complete_since = ?", {start});
  } else if (down_since > recorded_until) {
    add_unknown_period(recorded_until, down_since);
    run_sql("UPDATE outages SET end = max(start, ?) WHERE end = ?", {recorded_until, kOpenEnd});
  }
  if (down_since > to_unix_us(now.wall)) {
    overtaken_unix_us_ = std::exchange(down_since, start - kMaxEvidenceAge.count());
  }
  heartbeat.recorded_until_unix_us = heartbeat.alive_until_unix_us = down_since;
  session_->loaded_since = from_unix_us(std::min(recorded_until, down_since));
  session_->down_since = from_unix_us(down_since);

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

void OutageStore::add_unknown_period(std::int64_t start_unix_us, std::int64_t end_unix_us) {
  run_sql("INSERT INTO unknown_periods VALUES (?, ?)", {start_unix_us, end_unix_us});
}

// A step relabels the present, and skips no time. So what lasts moves with the clock, and keeps its length.
void OutageStore::follow_clock(Instant now) {
  const Duration step(get_clock_offset_us(now) - heartbeat_->clock_offset_us);
  if (std::chrono::abs(step) < kMinClockStep) {
    return;
  }
  heartbeat_->clock_offset_us += step.count();
  heartbeat_->recorded_until_unix_us += step.count();
  heartbeat_->alive_until_unix_us += step.count();
  session_->loaded_since += session_->loaded_since == UnixTime() ? Duration() : step;
  session_->down_since += step;
  for (auto& [number, outage] : session_->outages) {
    outage.start += step;
  }
  run_sql("UPDATE outages SET start = start + ? WHERE end = ?", {step.count(), kOpenEnd});
  if (overtaken_unix_us_ && *overtaken_unix_us_ < to_unix_us(now.wall)) {
    add_unknown_period(*std::exchange(overtaken_unix_us_, std::nullopt), to_unix_us(now.wall));
  }
}

void OutageStore::write_period(const TunnelPeriodUpdate& period) {
  using Kind = TunnelPeriodUpdate::Kind;
  const auto inherited = session_->inherited_periods.extract(period.name);
  const bool is_loaded = period.kind == Kind::kLoaded;
  if (is_loaded && inherited && inherited.mapped().customer == period.customer) {
    return;
  }
  const std::int64_t start = to_unix_us(is_loaded ? session_->loaded_since : period.time);
  run_sql("UPDATE tunnels SET end = max(start, ?) WHERE name = ? AND end = ?",
          {inherited && !is_loaded ? to_unix_us(session_->down_since) : start, period.name, kOpenEnd});
  if (period.kind != Kind::kEnded) {
    run_sql("INSERT INTO tunnels VALUES (NULL, ?, ?, ?, ?)", {period.name, period.customer, start, kOpenEnd});
  }
}

void OutageStore::write_outage(const OutageUpdate& update) {
  auto entry = session_->outages.find(update.number);
  if (entry == session_->outages.end()) {
    entry = session_->outages.emplace(update.number, insert_outage(update)).first;
  }
  OpenOutage& outage = entry->second;
  if (update.is_withdrawn) {
    run_sql("DELETE FROM outages WHERE id = ?", {outage.id});
    session_->outages.erase(entry);
    return;
  }
  outage.start = update.precedes_session ? outage.start : update.start;
  const std::int64_t end = update.end ? to_unix_us(std::max(*update.end, outage.start)) : kOpenEnd;
  if (outage.is_inherited) {
    run_sql("UPDATE outages SET end = max(start, ?) WHERE id = ?", {end, outage.id});
  } else {
    run_sql(
        "UPDATE outages SET start = ?, end = ?, cause = ?, links = ?, srlgs = ?, message = ? WHERE id = ?",
        {to_unix_us(outage.start), end, get_outage_cause_name(update.cause), absl::StrJoin(update.links, ","),
         absl::StrJoin(update.srlgs, ","), update.message, outage.id});
  }
  if (update.is_settled) {
    count_outage(outage, update.end.value_or(outage.start));
    if (update.end) {
      session_->outages.erase(entry);
    }
  }
}

void OutageStore::write_unverified_periods(const OutageBatch& batch) {
  if (batch.ends_unverified_periods &&
      query_integer("SELECT 1 FROM unverified_periods WHERE end = ?", {kOpenEnd}) != 0) {
    run_sql("UPDATE unverified_periods SET end = max(start, ?) WHERE end = ?",
            {to_unix_us(batch.now.wall), kOpenEnd});
  }
  for (const UnverifiedPeriod& period : batch.unverified_periods) {
    run_sql("INSERT OR REPLACE INTO unverified_periods VALUES (?, ?, ?, ?)",
            {period.name, to_unix_us(period.start), static_cast<std::int64_t>(to_integer(period.router)),
             to_unix_us(period.end)});
  }
}

// A tunnel that was down when the last session ended stays in that outage.
OutageStore::OpenOutage OutageStore::insert_outage(const OutageUpdate& update) {
  OpenOutage outage{.start = update.start};
  if (update.precedes_session) {
    outage.start = session_->down_since;
    if (const auto inherited = session_->inherited_outages.extract(update.name)) {
      return {.id = inherited.mapped(), .start = outage.start, .is_inherited = true};
    }
    // The file is ahead of its heartbeat by up to kMaxEvidenceAge.
    const std::int64_t limit = to_unix_us(update.start);
    outage.start =
        std::max({outage.start,
                  from_unix_us(query_integer("SELECT max(end) FROM outages WHERE name = ? AND end <= ?",
                                             {update.name, limit})),
                  from_unix_us(query_integer("SELECT max(start) FROM tunnels WHERE name = ? AND start <= ?",
                                             {update.name, limit}))});
  }
  run_sql("INSERT INTO outages (name, customer, bandwidth_mbps, start, end) VALUES (?, ?, ?, ?, ?)",
          {update.name, update.customer, update.bandwidth_mbps, to_unix_us(outage.start),
           update.end ? to_unix_us(*update.end) : kOpenEnd});
  outage.id = connection_->get_last_row_id();
  return outage;
}

void OutageStore::count_outage(OpenOutage& outage, UnixTime until) {
  totals_.outage_count += outage.counted_time || outage.is_inherited ? 0 : 1;
  const Duration counted_time = outage.counted_time.value_or(Duration());
  outage.counted_time = std::max(counted_time, until - outage.start);
  totals_.outage_time += *outage.counted_time - counted_time;
}

void OutageStore::finish_pass(UnixTime recorded_until) {
  // The first pass mentions every tunnel, and every outage that lasts.
  const std::int64_t end = to_unix_us(session_->down_since);
  for (const auto& [name, period] : std::exchange(session_->inherited_periods, {})) {
    // The file is ahead of its heartbeat, so the tunnel may have a later outage.
    const std::int64_t last_outage_end =
        query_integer("SELECT max(end) FROM outages WHERE name = ? AND end < ?", {name, kOpenEnd});
    run_sql("UPDATE tunnels SET end = max(start, ?) WHERE id = ?",
            {std::max(end, last_outage_end), period.id});
  }
  for (const auto& [name, id] : std::exchange(session_->inherited_outages, {})) {
    run_sql("UPDATE outages SET end = max(start, ?) WHERE id = ?", {end, id});
  }
  for (auto& [number, outage] : session_->outages) {
    if (outage.counted_time) {
      count_outage(outage, recorded_until);
    }
  }
}

void OutageStore::enforce_limits(Instant now, const OutageLimits& limits) {
  if (now.monotonic >= next_expiry_time_) {
    next_expiry_time_ = now.monotonic + kExpiryInterval;
    const UnixTime complete_since = from_unix_us(query_integer("SELECT complete_since FROM progress"));
    if (complete_since < now.wall - limits.max_age) {
      delete_records(to_unix_us(std::min(now.wall - limits.max_age, complete_since + kMaxExpiredTime)));
    }
  }
  const auto read_used_bytes = [this] {
    return query_integer(
        "SELECT (page_count - freelist_count) * page_size FROM pragma_page_count, pragma_freelist_count, "
        "pragma_page_size");
  };
  // A lowered limit takes effect in steps, so that no heartbeat is late.
  constexpr int kMaxStepCount = 16;
  for (int step = 0;
       has_transaction_ && step < kMaxStepCount && std::cmp_greater(read_used_bytes(), limits.max_bytes);
       ++step) {
    const std::int64_t end = query_integer(
        "SELECT max(end) FROM (SELECT end FROM outages WHERE end < ?1 UNION ALL SELECT end FROM tunnels "
        "WHERE end < ?1 UNION ALL SELECT end FROM unverified_periods WHERE end < ?1 "
        "ORDER BY end LIMIT ?2)",
        {kOpenEnd, kDeletedRowCount});
    if (end == 0) {
      return;
    }
    delete_records(end);
  }
}

void OutageStore::delete_records(std::int64_t until_unix_us) {
  for (const char* sql :
       {"DELETE FROM outages WHERE end <= ?", "DELETE FROM tunnels WHERE end <= ?",
        "DELETE FROM unknown_periods WHERE end <= ?", "DELETE FROM unverified_periods WHERE end <= ?",
        "UPDATE progress SET complete_since = max(complete_since, ?)"}) {
    run_sql(sql, {until_unix_us});
  }
}

}  // namespace pomona
