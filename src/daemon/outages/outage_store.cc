#include "daemon/outages/outage_store.h"

#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <fmt/core.h>
#include <sqlite3.h>
#include <sys/stat.h>

#include "core/model/evidence_limits.h"
#include "daemon/outages/outage_transfer.h"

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

// A file of 0.3.0 lacks these tables, and 0.3.0 ignores them. An unknown period from 0 marks deleted or lost
// rows, which 0.3.0 has left only as a gap in the IDs.
constexpr const char* kAddedOutageSchema = R"(
  BEGIN;
  CREATE TABLE IF NOT EXISTS unverified_periods (
    name BLOB, start INTEGER, router INTEGER, end INTEGER, PRIMARY KEY (name, start, router)) WITHOUT ROWID;
  CREATE INDEX IF NOT EXISTS unverified_periods_by_end ON unverified_periods (end);
  CREATE TABLE IF NOT EXISTS neighbors (name BLOB PRIMARY KEY, start INTEGER, end INTEGER) WITHOUT ROWID;
  CREATE TABLE IF NOT EXISTS lost_tunnels (name BLOB PRIMARY KEY) WITHOUT ROWID;
  CREATE TABLE IF NOT EXISTS last_change (id INTEGER PRIMARY KEY, name BLOB, uncorrected_time INTEGER);
  CREATE TABLE IF NOT EXISTS clock (
    transaction_count INTEGER, id INTEGER, wall_offset INTEGER, lead INTEGER, reversible_lead INTEGER,
    gap_start INTEGER, gap_end INTEGER, is_gap_skipped INTEGER);
  INSERT INTO unknown_periods SELECT 0, complete_since FROM progress WHERE NOT EXISTS (SELECT * FROM clock)
    AND coalesce((SELECT min(id) FROM outages), (SELECT seq + 1 FROM sqlite_sequence)) > 1;
  INSERT INTO clock SELECT 0, 0, 0, 0, 0, 0, 0, 0 WHERE NOT EXISTS (SELECT * FROM clock);
  COMMIT;
)";

// A patchset covers only tables with a primary key. A later migration must also increment transaction_count,
// so that the replicas get the whole file.
constexpr const char* kReplicatedOutageSchema = R"(
  BEGIN;
  ALTER TABLE progress RENAME TO old_progress;
  CREATE TABLE progress (
    transaction_count INTEGER PRIMARY KEY, recorded_until INTEGER, complete_since INTEGER, epoch INTEGER);
  INSERT INTO progress SELECT *, recorded_until FROM old_progress;
  DROP TABLE old_progress;
  ALTER TABLE clock RENAME TO old_clock;
  CREATE TABLE clock (
    transaction_count INTEGER PRIMARY KEY, id INTEGER, wall_offset INTEGER, lead INTEGER,
    reversible_lead INTEGER, gap_start INTEGER, gap_end INTEGER, is_gap_skipped INTEGER);
  INSERT INTO clock SELECT * FROM old_clock;
  DROP TABLE old_clock;
  ALTER TABLE unknown_periods RENAME TO old_unknown_periods;
  CREATE TABLE unknown_periods (
    start INTEGER, end INTEGER, PRIMARY KEY (start, end) ON CONFLICT REPLACE) WITHOUT ROWID;
  INSERT INTO unknown_periods SELECT * FROM old_unknown_periods;
  DROP TABLE old_unknown_periods;
  COMMIT;
)";

// The replicas get no heartbeats, so this much time before the loss of a disk can be unknown.
constexpr Duration kProgressInterval = std::chrono::seconds(30);

// Each expiry deletes at most one day, so a clock that is briefly years ahead does not erase the history.
constexpr Duration kExpiryInterval = std::chrono::hours(1);
constexpr Duration kMaxExpiredTime = std::chrono::days(1);
constexpr std::int64_t kDeletedRowCount = 500;  // In one step, at the size limit.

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

tl::expected<void, OutageWriteFailure> OutageStore::write_batch(const OutageBatch& batch,
                                                                const OutageLimits& limits) {
  if (session_ || batch.session) {
    try {
      apply_batch(batch, limits);
      return {};
    } catch (const std::runtime_error& error) {
      handle_failure(error, batch);
    }
  }
  return tl::unexpected(failure_);
}

void OutageStore::apply_batch(const OutageBatch& batch, const OutageLimits& limits) {
  const std::optional<ComparedFile> expected = std::exchange(expected_file_, std::nullopt);
  if (expected && expected->is_fetched) {
    close_files();
    // The copy may lack the last transactions, so the time since its own last one is unknown.
    std::filesystem::remove(data_directory_ / kHeartbeatFileName);
    std::error_code missing_file;
    const std::filesystem::path path = resolve_database_path(data_directory_ / kOutageFileName);
    // A file from another history has records that the copy lacks.
    std::filesystem::rename(path, path.string() + ".replaced", missing_file);
    install_staging_file(path);
  }
  if (!connection_) {
    open_files();
  }
  check_files();
  if (expected && expected->position != position_) {
    throw std::runtime_error("it has changed since the comparison with its copies");
  }
  if (batch.session) {
    start_session(*batch.session, batch.now);
  }
  follow_clock(batch.now);
  std::ranges::for_each(batch.periods, std::bind_front(&OutageStore::write_period, this));
  std::ranges::for_each(batch.outages, std::bind_front(&OutageStore::write_outage, this));
  write_unverified_periods(batch);
  write_neighbors(batch);
  Heartbeat next = heartbeat_;
  if (batch.recorded_until) {
    const UnixTime recorded_until =
        clock_.to_file_time(batch.now.wall - (batch.now.monotonic - *batch.recorded_until));
    next.recorded_until_unix_us = std::max(next.recorded_until_unix_us, to_unix_us(recorded_until));
    next.alive_until_unix_us = next.recorded_until_unix_us;
    finish_pass(from_unix_us(next.recorded_until_unix_us));
  }
  enforce_limits(batch.now, limits);
  if (transaction_ || batch.recorded_until >= next_progress_time_) {
    // A change is ahead of its pass's `recorded_until`, so one more transaction follows soon.
    next_progress_time_ = batch.now.monotonic + (transaction_ ? Duration{} : kProgressInterval);
    commit_transaction(next);
  }
  heartbeat_ = next;
  if (batch.recorded_until) {
    heartbeat_file_->write_heartbeat(next);
  }
}

void OutageStore::commit_transaction(Heartbeat& next) {
  run_sql("UPDATE progress SET transaction_count = ?, recorded_until = ?",
          {++next.transaction_count, next.recorded_until_unix_us});
  OutageCommit commit{position_,
                      {query_integer("SELECT epoch FROM progress"), next.transaction_count},
                      transaction_->make_patchset(),
                      read_used_bytes()};
  transaction_.reset();
  connection_->execute_script("COMMIT");
  position_ = commit.position;
  commit_ = std::move(commit);
}

void OutageStore::close_files() {
  transaction_.reset();
  statements_.clear();
  connection_.reset();
}

void OutageStore::handle_failure(const std::exception& error, const OutageBatch& batch) {
  const std::filesystem::path path = data_directory_ / kOutageFileName;
  failure_ = {fmt::format("cannot write {}: {}", path.string(), error.what())};
  session_.reset();
  close_files();
  if (is_corruption(error)) {
    for (const char* suffix : {"-shm", "-wal", ""}) {
      std::error_code missing_file;
      std::filesystem::rename(path.string() + suffix, path.string() + ".corrupt" + suffix, missing_file);
    }
    failure_.message += fmt::format("; renamed it to {}.corrupt", kOutageFileName);
  }
  // Otherwise the next start would take the time from the last record for an outage of the head-end.
  if (std::optional<Heartbeat> stored = heartbeat_file_ ? heartbeat_file_->read_heartbeat() : std::nullopt) {
    failure_.recorded_until = from_unix_us(stored->recorded_until_unix_us);
    stored->alive_until_unix_us = to_unix_us(batch.now.wall + clock_.lead);
    try {
      heartbeat_file_->write_heartbeat(*stored);
    } catch (const std::system_error& heartbeat_error) {
      failure_.message += fmt::format("; {}", heartbeat_error.what());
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
  connection_->execute_script("PRAGMA journal_mode = WAL");  // A replica's copy has another mode.
  connection_->execute_script(kAddedOutageSchema);
  if (query_integer("SELECT 1 FROM pragma_table_info('outages') WHERE name = 'routers'") == 0) {
    connection_->execute_script("ALTER TABLE outages ADD COLUMN routers BLOB");
  }
  if (query_integer("SELECT 1 FROM pragma_table_info('progress') WHERE name = 'epoch'") == 0) {
    connection_->execute_script(kReplicatedOutageSchema);
  }
  position_ = read_outage_position(*connection_);
  file_inodes_ = read_file_inodes();
}

std::vector<std::uint64_t> OutageStore::read_file_inodes() const {
  const std::string path = resolve_database_path(data_directory_ / kOutageFileName);
  std::vector<std::uint64_t> inodes;
  for (const std::string& file :
       {path, path + "-wal", path + "-shm", (data_directory_ / kHeartbeatFileName).string()}) {
    struct stat status{};
    inodes.push_back(::stat(file.c_str(), &status) == 0 ? status.st_ino : 0);
  }
  return inodes;
}

void OutageStore::check_files() {
  if (read_file_inodes() != file_inodes_) {
    throw std::runtime_error("it, its log or its heartbeat was deleted or replaced");
  }
  if (std::exchange(needs_integrity_check_, false) &&
      (connection_->query_value("PRAGMA integrity_check(1)") != "ok" ||
       query_integer("SELECT count(*) FROM progress, clock") != 1)) {
    throw SqliteError(SQLITE_CORRUPT, "a query has found it corrupt");
  }
}

void OutageStore::run_sql(const char* sql, std::initializer_list<SqliteStatement::Parameter> parameters) {
  if (!transaction_) {
    connection_->execute_script("BEGIN IMMEDIATE");
    transaction_.emplace(*connection_);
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

void OutageStore::write_period(const TunnelPeriodUpdate& period) {
  using Kind = TunnelPeriodUpdate::Kind;
  const auto inherited = session_->inherited_periods.extract(period.name);
  const bool is_loaded = period.kind == Kind::kLoaded;
  if (!is_loaded) {
    write_last_change(period.name, period.uncorrected_time);
  }
  if (is_loaded && inherited && inherited.mapped().customer == period.customer) {
    return;
  }
  // A rolled-back disk has loaded what the change records have since replaced.
  const UnixTime load_time =
      session_->replayed_names.contains(period.name) ? session_->start : session_->loaded_since;
  const std::int64_t start = to_unix_us(is_loaded ? load_time : clock_.to_file_time(period.time));
  run_sql("UPDATE tunnels SET end = max(start, ?) WHERE name = ? AND end = ?",
          {inherited && !is_loaded ? to_unix_us(session_->down_since) : start, period.name, kOpenEnd});
  if (period.kind != Kind::kEnded) {
    if (inherited && !is_loaded) {
      write_lost_tunnel(period.name);
    }
    insert_period(period.kind, period.name, period.customer, from_unix_us(start));
  }
}

void OutageStore::insert_period(TunnelPeriodUpdate::Kind kind, const std::string& name,
                                const std::string& customer, UnixTime start) {
  // The records of the tunnel's time before its backup are lost, and with them the time of its creation.
  if (kind == TunnelPeriodUpdate::Kind::kRestored &&
      query_integer("SELECT 1 FROM tunnels WHERE name = ?", {name}) == 0) {
    write_unverified_period({.name = name, .end = std::exchange(start, UnixTime())});
  }
  // Nobody has deleted a lost tunnel, so its service has continued.
  if (query_integer("SELECT 1 FROM lost_tunnels WHERE name = ?", {name}) != 0) {
    run_sql("DELETE FROM lost_tunnels WHERE name = ?", {name});
    if (const UnixTime loss_time =
            from_unix_us(query_integer("SELECT max(end) FROM tunnels WHERE name = ?", {name}));
        loss_time < start) {
      write_unverified_period({.name = name, .start = loss_time, .end = std::exchange(start, loss_time)});
    }
  }
  run_sql("INSERT INTO tunnels VALUES (NULL, ?, ?, ?, ?)", {name, customer, to_unix_us(start), kOpenEnd});
}

void OutageStore::write_lost_tunnel(const std::string& name) {
  run_sql("INSERT OR IGNORE INTO lost_tunnels VALUES (?)", {name});
}

void OutageStore::write_outage(const OutageUpdate& update) {
  auto entry = session_->outages.find(update.number);
  if (entry == session_->outages.end()) {
    entry = session_->outages.emplace(update.number, insert_outage(update)).first;
  }
  OpenOutage& outage = entry->second;
  if (update.is_withdrawn) {
    if (outage.is_inherited) {
      // The row also has the previous outage.
      run_sql("UPDATE outages SET end = max(start, ?) WHERE id = ?", {to_unix_us(outage.start), outage.id});
    } else {
      run_sql("DELETE FROM outages WHERE id = ?", {outage.id});
    }
    session_->outages.erase(entry);
    return;
  }
  // The head-end has returned, and has found a link of the tunnel's path down.
  if (update.follows_start && !outage.is_inherited && outage.start < session_->start) {
    run_sql("UPDATE outages SET end = ?, cause = ? WHERE id = ?",
            {to_unix_us(session_->start), get_outage_cause_name(ChangeCause::kStart), outage.id});
    count_outage(outage, session_->start);
    outage = {.id = insert_outage_row(update, session_->start), .start = session_->start};
  }
  outage.start =
      update.precedes_session || outage.is_settled ? outage.start : clock_.to_file_time(update.start);
  const std::optional<UnixTime> end_time =
      update.end ? std::optional(std::max(clock_.to_file_time(*update.end), outage.start)) : std::nullopt;
  const std::int64_t end = to_unix_us(end_time.value_or(UnixTime::max()));
  if (outage.is_inherited) {
    run_sql("UPDATE outages SET end = max(start, ?) WHERE id = ?", {end, outage.id});
  } else {
    run_sql(
        "UPDATE outages SET start = ?, end = ?, cause = ?, links = ?, srlgs = ?, routers = ?, message = ? "
        "WHERE id = ?",
        {to_unix_us(outage.start), end, get_outage_cause_name(update.cause), absl::StrJoin(update.links, ","),
         absl::StrJoin(update.srlgs, ","), absl::StrJoin(update.routers, ","), update.message, outage.id});
  }
  if (update.is_settled) {
    if (!std::exchange(outage.is_settled, true) && update.continues_previous && !update.precedes_session) {
      merge_previous_outage(outage, update);
    }
    count_outage(outage, end_time.value_or(outage.start));
    if (update.end) {
      session_->outages.erase(entry);
    }
  }
}

// A retired router takes its records along, so a report learns of it only from its former neighbors.
void OutageStore::write_neighbors(const OutageBatch& batch) {
  if (std::exchange(session_->neighbors, batch.neighbors) == batch.neighbors) {
    return;
  }
  const std::int64_t now = to_unix_us(clock_.to_file_time(batch.now.wall));
  run_sql("UPDATE neighbors SET end = ? WHERE end = ?", {now, kOpenEnd});
  for (const std::string& name : batch.neighbors) {
    run_sql("INSERT INTO neighbors VALUES (?1, ?2, ?3) ON CONFLICT DO UPDATE SET end = ?3",
            {name, now, kOpenEnd});
  }
}

void OutageStore::write_unverified_periods(const OutageBatch& batch) {
  if (batch.ends_unverified_periods &&
      query_integer("SELECT 1 FROM unverified_periods WHERE end = ?", {kOpenEnd}) != 0) {
    run_sql("UPDATE unverified_periods SET end = max(start, ?) WHERE end = ?",
            {to_unix_us(clock_.to_file_time(batch.now.wall)), kOpenEnd});
  }
  for (UnverifiedPeriod period : batch.unverified_periods) {
    period.start = clock_.to_file_time(std::min({period.start, period.end, batch.now.wall}));
    period.end = clock_.to_file_time(period.end);
    // A step of the clock may have moved the start of the period's earlier row.
    run_sql(
        "UPDATE unverified_periods SET end = ?1 WHERE name = ?2 AND router = ?3 AND end = ?4 AND start <= ?1",
        {to_unix_us(period.end), period.name, static_cast<std::int64_t>(to_integer(period.router)),
         kOpenEnd});
    write_unverified_period(period);
  }
}

void OutageStore::write_unverified_period(const UnverifiedPeriod& period) {
  run_sql(period.start == period.end
              ? "DELETE FROM unverified_periods WHERE name = ?1 AND start = ?2 AND router = ?3 AND start = ?4"
              : "INSERT OR REPLACE INTO unverified_periods VALUES (?, ?, ?, ?)",
          {period.name, to_unix_us(period.start), static_cast<std::int64_t>(to_integer(period.router)),
           to_unix_us(period.end)});
}

// A tunnel that was down when the last session ended stays in that outage.
OutageStore::OpenOutage OutageStore::insert_outage(const OutageUpdate& update) {
  OpenOutage outage{.start = clock_.to_file_time(update.start)};
  if (update.precedes_session) {
    outage.start = session_->down_since;
    if (const auto inherited = session_->inherited_outages.extract(update.name)) {
      return {.id = inherited.mapped(), .start = outage.start, .is_inherited = true};
    }
    // The file is ahead of its heartbeat by up to kMaxEvidenceAge.
    const std::int64_t limit = to_unix_us(clock_.to_file_time(update.start));
    outage.start =
        std::max({outage.start,
                  from_unix_us(query_integer("SELECT max(end) FROM outages WHERE name = ? AND end <= ?",
                                             {update.name, limit})),
                  from_unix_us(query_integer("SELECT max(start) FROM tunnels WHERE name = ? AND start <= ?",
                                             {update.name, limit}))});
    if (const UnixTime stop_time = std::min(session_->stop_time, from_unix_us(limit));
        outage.start < stop_time) {
      write_unverified_period({.name = update.name, .start = outage.start, .end = stop_time});
      outage.start = stop_time;
    }
  }
  outage.id = insert_outage_row(update, outage.start);
  return outage;
}

std::int64_t OutageStore::insert_outage_row(const OutageUpdate& update, UnixTime start) {
  run_sql("INSERT INTO outages (name, customer, bandwidth_mbps, start, end) VALUES (?, ?, ?, ?, ?)",
          {update.name, update.customer, update.bandwidth_mbps, to_unix_us(start),
           to_unix_us(clock_.to_file_time(update.end.value_or(UnixTime::max())))});
  return connection_->get_last_row_id();
}

void OutageStore::merge_previous_outage(OpenOutage& outage, const OutageUpdate& update) {
  // The two times come from different readings of the clocks.
  constexpr Duration kTolerance = std::chrono::milliseconds(2);
  SqliteStatement previous = connection_->prepare_statement(
      "SELECT id, start, links, srlgs FROM outages WHERE name = ? AND end BETWEEN ? AND ? AND id < ? AND "
      "cause = ? "
      "ORDER BY id DESC");
  previous.bind_parameters({update.name, to_unix_us(outage.start - kTolerance),
                            to_unix_us(outage.start + kTolerance), outage.id,
                            get_outage_cause_name(update.cause)});
  // An older outage belongs to another failure.
  if (!previous.read_next_row() ||
      from_unix_us(previous.get_integer(1)) < outage.start - kFailureReportDeadline) {
    return;
  }
  const auto join_names = [&](int column, const std::vector<std::string>& added) {
    std::set<std::string> names =
        absl::StrSplit(std::string(previous.get_bytes(column)), ',', absl::SkipEmpty());
    names.insert(added.begin(), added.end());
    return absl::StrJoin(names, ",");
  };
  const std::int64_t previous_id = previous.get_integer(0);
  run_sql("UPDATE outages SET start = ?, links = ?, srlgs = ? WHERE id = ?",
          {previous.get_integer(1), join_names(2, update.links), join_names(3, update.srlgs), outage.id});
  run_sql("DELETE FROM outages WHERE id = ?", {previous_id});
  outage.is_inherited = true;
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
    write_lost_tunnel(name);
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

std::int64_t OutageStore::read_used_bytes() {
  return query_integer(
      "SELECT (page_count - freelist_count) * page_size FROM pragma_page_count, pragma_freelist_count, "
      "pragma_page_size");
}

void OutageStore::enforce_limits(Instant now, const OutageLimits& limits) {
  if (now.monotonic >= next_expiry_time_) {
    next_expiry_time_ = now.monotonic + kExpiryInterval;
    const UnixTime complete_since = from_unix_us(query_integer("SELECT complete_since FROM progress"));
    const UnixTime expiry_time = now.wall + clock_.lead - limits.max_age;
    if (complete_since < expiry_time) {
      delete_records(to_unix_us(std::min(expiry_time, complete_since + kMaxExpiredTime)));
    }
  }
  // A lowered limit takes effect in steps, so that no heartbeat is late.
  constexpr int kMaxStepCount = 16;
  for (int step = 0;
       transaction_ && step < kMaxStepCount && std::cmp_greater(read_used_bytes(), limits.max_bytes);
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
        "DELETE FROM neighbors WHERE end <= ?", "INSERT INTO unknown_periods VALUES (0, ?)",
        "UPDATE progress SET complete_since = max(complete_since, ?)"}) {
    run_sql(sql, {until_unix_us});
  }
  run_sql("DELETE FROM lost_tunnels WHERE NOT EXISTS (SELECT * FROM tunnels WHERE name = lost_tunnels.name)",
          {});
}

}  // namespace pomona
