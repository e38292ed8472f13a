// Writes the batches of a head-end's OutageRecorder to its outage file, and joins them to those of earlier
// starts.
#pragma once

#include <map>
#include <set>
#include <span>
#include <tl/expected.hpp>

#include "core/model/outage_batch.h"
#include "daemon/outages/heartbeat_file.h"
#include "daemon/outages/outage_file.h"
#include "daemon/outages/outage_patch.h"
#include "daemon/outages/record_clock.h"
#include "daemon/storage/sqlite_connection.h"

namespace pomona {

struct OutageLimits {
  Duration max_age = std::chrono::days(400);
  std::size_t max_bytes = SIZE_MAX;
};

// Of one OutageStore. An outage counts once its start is final, and its time as it passes.
struct OutageTotals {
  std::uint64_t outage_count = 0;
  Duration outage_time{};
};

// One thread at a time may use it. It opens its files at the first batch, and replaces an outage file that is
// corrupt or deleted. Its members have the file's time scale: see RecordClock.
class OutageStore {
 public:
  // `clock_id` is equal for the processes whose monotonic clocks are.
  OutageStore(std::filesystem::path data_directory, std::uint64_t clock_id);

  // After a failure, each batch fails until one starts a session. The time between is recorded as unknown.
  tl::expected<void, OutageWriteFailure> write_batch(const OutageBatch& batch, const OutageLimits& limits);
  // The router runs but has no batch. If it stops before it has one, the time up to `now` is unknown.
  void write_presence(Instant now);
  // The next batch checks the whole file first.
  void schedule_integrity_check() { needs_integrity_check_ = true; }
  // The next batch, which starts a session, fails on any other file. That could overwrite later copies.
  void expect_file(ComparedFile file) { expected_file_ = file; }
  // Returns the transaction of the last batch, if it had one.
  std::optional<OutageCommit> take_commit() { return std::exchange(commit_, std::nullopt); }
  [[nodiscard]] std::uint64_t get_clock_id() const { return clock_id_; }
  [[nodiscard]] const OutageTotals& get_totals() const { return totals_; }

 private:
  // The row of an outage that a later batch may change.
  struct OpenOutage {
    std::int64_t id = 0;
    UnixTime start;  // Of the part that `totals_` counts.
    std::optional<Duration> counted_time;
    bool is_inherited = false;
    bool is_settled = false;
  };

  // A row that an earlier session has left open, and that this one has not mentioned yet.
  struct InheritedPeriod {
    std::int64_t id = 0;
    std::string customer;
  };

  struct Session {
    UnixTime loaded_since;  // The start of the period of a loaded tunnel that the file lacks.
    UnixTime down_since;    // Up to it, the earlier sessions have recorded each tunnel's state.
    UnixTime stop_time;     // From then on, the router certainly did not run. The time between is unknown.
    std::map<std::string, InheritedPeriod> inherited_periods;
    std::set<std::string> replayed_names;            // Of the tunnels whose change records the file lacked.
    std::optional<std::set<std::string>> neighbors;  // As stored.
    UnixTime start;
    std::map<std::string, std::int64_t> inherited_outages;
    std::map<std::uint64_t, OpenOutage> outages;  // By OutageUpdate::number.
  };

  void apply_batch(const OutageBatch& batch, const OutageLimits& limits);
  void handle_failure(const std::exception& error, const OutageBatch& batch);
  void commit_transaction(Heartbeat& next);
  void open_files();
  void close_files();
  [[nodiscard]] std::vector<std::uint64_t> read_file_inodes() const;
  void check_files();
  // Opens a transaction unless one is open. `sql` is a string literal.
  void run_sql(const char* sql, std::initializer_list<SqliteStatement::Parameter> parameters);
  // Returns the first column of the first row, or 0.
  std::int64_t query_integer(const char* sql,
                             std::initializer_list<SqliteStatement::Parameter> parameters = {});

  // Sets `heartbeat_` and `clock_`. Returns whether the heartbeat belongs to the file.
  bool load_progress();
  void start_session(const OutageSession& session, Instant now);
  // Returns the time of a change record on the file's scale, as load_progress has left it. Returns nullopt
  // for a change since the machine's start, unless the file has followed that start.
  [[nodiscard]] std::optional<UnixTime> date_change(const ChangeTime& time) const;
  // Returns a time at which the previous process had stopped, on the same scale. Unless a neighbor has
  // reported it, it precedes the session.
  [[nodiscard]] UnixTime find_stop_time(const OutageSession& session, Duration clock_step) const;
  // Returns the latest time that the file has or will get from before the machine's start.
  UnixTime find_last_record_time(const OutageSession& session);
  // Follows the start of the machine, if there was one. Returns `session` with the changes on the file's
  // scale.
  OutageSession follow_boot(OutageSession session, Instant now);
  // Returns those of `periods` that follow the last one which the file has.
  std::span<const SavedPeriod> skip_stored_periods(std::span<const SavedPeriod> periods);
  void write_last_change(const std::string& name, UnixTime uncorrected_time);
  void replay_saved_period(const SavedPeriod& period);
  // Adds the open row of a tunnel that has been in service since `start`, or was restored then.
  void insert_period(TunnelPeriodUpdate::Kind kind, const std::string& name, const std::string& customer,
                     UnixTime start);
  // Marks a tunnel whose last period has ended without a deletion, since the request log has lost it.
  void write_lost_tunnel(const std::string& name);
  void add_unknown_period(UnixTime start, UnixTime end);
  [[nodiscard]] Duration measure_clock_step(Instant now) const;
  void follow_clock(Instant now);
  void apply_correction(const TimeCorrection& correction);
  void write_period(const TunnelPeriodUpdate& period);
  void write_outage(const OutageUpdate& update);
  void write_neighbors(const OutageBatch& batch);
  void write_unverified_periods(const OutageBatch& batch);
  void write_unverified_period(const UnverifiedPeriod& period);
  OpenOutage insert_outage(const OutageUpdate& update);
  std::int64_t insert_outage_row(const OutageUpdate& update, UnixTime start);
  void merge_previous_outage(OpenOutage& outage, const OutageUpdate& update);
  void count_outage(OpenOutage& outage, UnixTime until);
  void finish_pass(UnixTime recorded_until);
  std::int64_t read_used_bytes();
  void enforce_limits(Instant now, const OutageLimits& limits);
  void delete_records(std::int64_t until_unix_us);

  std::filesystem::path data_directory_;
  std::uint64_t clock_id_;
  std::optional<HeartbeatFile> heartbeat_file_;
  Heartbeat heartbeat_;
  RecordClock clock_;
  // The heartbeat's `alive_until_unix_us` from before this process stored its presence.
  std::optional<std::int64_t> inherited_alive_until_unix_us_;
  std::vector<std::uint64_t> file_inodes_;  // Of the open files.
  bool needs_integrity_check_ = false;
  std::optional<ComparedFile> expected_file_;
  std::optional<SqliteConnection> connection_;
  std::map<const char*, SqliteStatement> statements_;  // By the address of their text.
  std::optional<PatchRecorder> transaction_;           // While one is open.
  OutagePosition position_;                            // Before it.
  std::optional<OutageCommit> commit_;
  TimePoint next_progress_time_;  // A pass that is complete up to then commits even without a change.
  std::optional<Session> session_;
  OutageWriteFailure failure_;  // Why there is no session.
  TimePoint next_expiry_time_;
  OutageTotals totals_;
};

}  // namespace pomona
