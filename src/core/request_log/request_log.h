// A map from key to bytes that survives the loss or rollback of any two disks. It holds the only data that a
// router cannot recompute. A router is the owner, and only writer, of its own log, and a replica of the logs
// of other routers. docs/protocol/saved-requests.md specifies the protocol.
#pragma once

#include <memory>
#include <optional>

#include "core/model/context.h"
#include "core/request_log/change_log.h"
#include "core/request_log/hint_window.h"
#include "core/request_log/log_entry.h"
#include "core/request_log/storage_monitor.h"
#include "core/request_log/unread_routers.h"

namespace pomona {

namespace wire {
class Handover;
}

class LogOwner;
class ReplicaHost;
class WitnessTable;

inline constexpr Duration kHintDelay = std::chrono::seconds(1);

using NoticeVersion = std::pair<std::uint64_t, std::uint64_t>;

class RequestLog {
 public:
  // Requires that find_directory_conflict(settings, stored_state) is nullopt.
  RequestLog(Context& context, const RouterSettings& settings, const StoredState& stored_state);
  ~RequestLog();
  RequestLog(const RequestLog&) = delete;
  RequestLog& operator=(const RequestLog&) = delete;

  // Becomes true when catch-up has adopted a state, and stays true until the process ends. So a caller learns
  // of the adoption, which happens once, by comparing this value before and after an input or flush().
  [[nodiscard]] bool is_ready() const;
  // Whether catch-up is unfinished, and still within the time that reaching a running replica may take.
  [[nodiscard]] bool is_starting() const;

  // Before is_ready(): the best state that the own disk or any replica has offered so far. Afterwards:
  // exactly the committed entries.
  [[nodiscard]] const LogEntries& get_entries() const;
  // Before is_ready(): a value that changes with get_entries(), or nullopt while no intact copy is known.
  [[nodiscard]] std::optional<std::uint64_t> find_state_digest() const;
  // Whether a better state than get_entries() is being fetched.
  [[nodiscard]] bool is_fetching() const;
  // Whether get_entries() is the best state of a read quorum. That needs neither a write to the own disk nor
  // a census.
  [[nodiscard]] bool has_read_quorum() const;

  // Sets `key`, or removes it if `value` is nullopt. Requires is_ready(). Returns the entry's index, which
  // exceeds that of every entry committed before, in any boot. An entry is never withdrawn: while this
  // process runs it waits for its quorum, and entries commit in the order of their indexes.
  // Its write waits up to `max_write_delay` for that of a later entry (group commit).
  std::uint64_t append(std::string key, std::optional<std::string> value, Duration max_write_delay = {});

  // Like append(), and records `change` atomically with the entry: no copy has one without the other.
  std::uint64_t append_change(std::string key, std::optional<std::string> value, const Change& change,
                              Duration max_write_delay = {});

  // Like append(), for a value that nobody waits for and whose loss is harmless. It is appended within
  // kHintDelay once the log is writable, unless it is then unchanged or a later call has set `key`. So many
  // hints share one disk write. Needs no is_ready().
  void save_hint(std::string key, std::optional<std::string> value);

  // Every entry up to this index is committed and visible in get_entries(). 0 before is_ready().
  [[nodiscard]] std::uint64_t get_commit_index() const;
  // The same once is_ready(). Before that, the index up to which get_entries() is known to be committed.
  [[nodiscard]] std::uint64_t get_known_commit_index() const;
  // Before is_ready(): the index up to which get_entries() may have been acknowledged. It includes the
  // entries that had only just been synced at a crash, which catch-up commits unless the disk is old.
  [[nodiscard]] std::uint64_t get_trusted_index() const;

  // Whether catch-up has found that the own disk was older than the last start had left it.
  [[nodiscard]] bool was_disk_outdated() const;

  // Returns why get_entries() may differ from the committed entries, or nullopt: the log has not caught up,
  // or another router of this name has taken it over.
  [[nodiscard]] std::optional<CommandError> find_read_error() const;
  // Returns why an entry appended now could not commit, or would be on one disk without the operator's
  // consent, or nullopt. Callers refuse new requests meanwhile.
  [[nodiscard]] std::optional<CommandError> find_write_error() const;

  // The inputs of the same names in Router.
  void handle_session_connected(const SessionId& session);
  void handle_session_closed(const SessionId& session);
  void handle_session_frame(const SessionId& session, std::string_view bytes);
  void handle_storage_synced(std::uint64_t sequence);
  void handle_storage_failed(std::string_view message);
  [[nodiscard]] std::vector<std::string> get_replica_names() const;

  // What the topology record must tell removed replicas, witnesses, and owners that no longer name a needed
  // replica. No session reaches them. Empty if there are none.
  [[nodiscard]] std::string make_replica_set_notice() const;
  // Changes whenever make_replica_set_notice() needs to be advertised again.
  [[nodiscard]] NoticeVersion get_notice_version() const;
  void handle_replica_set_notice(const std::string& router, std::string_view bytes);
  // A start that finds no copy waits for handle_topology_loaded(), which follows the notices of all routers.
  [[nodiscard]] bool is_waiting_for_topology() const;
  void handle_topology_loaded();
  // A start whose replicas may be former ones waits for handle_census_completed(). That call requires
  // can_complete_census(), and must follow the notices which all reachable routers have had at some time
  // after this start.
  [[nodiscard]] bool needs_census() const;
  [[nodiscard]] bool can_complete_census() const;
  // Instead, it may call handle_witness_read() after such a notice of one of these routers.
  [[nodiscard]] std::vector<std::string> list_unread_witnesses() const;
  void handle_witness_read(const std::string& router);
  // A ready log with only one witness takes a second from its neighbors.
  [[nodiscard]] const std::string* find_only_witness() const;
  void set_witness_neighbors(const std::string& witness, std::vector<std::string> neighbors);
  // The neighbors of each replica that has answered since this start. It needs no notice.
  [[nodiscard]] const std::map<std::string, std::vector<std::string>>& get_answered_neighbors() const;
  void set_unread_routers(UnreadRouters routers);
  void handle_census_completed();

  // Call once at the end of each slice, after the last append. It handles expired timers, and turns the
  // due appends into one storage write and one frame per replica. It never advances is_ready() or
  // get_commit_index(): only the handle_* inputs do.
  void flush();
  [[nodiscard]] TimePoint get_next_deadline() const;

  // Sets `replicas` and the counters whose names start with "log_".
  void fill_status(StatusView& status) const;

  // Returns why the replica set or the identity cannot change to that of `settings` now, or nullopt.
  [[nodiscard]] std::optional<CommandError> find_reconfigure_error(const RouterSettings& settings) const;
  // Writes what a start needs in order to accept `replicas`. Returns false until that is durable.
  bool store_accepted_replicas(const std::vector<std::string>& replicas);
  // Requires that find_reconfigure_error(settings) is nullopt. The old replica set serves until each member
  // of the new one has answered, and get_replica_names() has both meanwhile.
  void reconfigure(const RouterSettings& settings);

  // Catches up from the newest state among the own disk and the connected replicas, without a quorum, which
  // may undo committed entries. is_ready() follows within a few slices. A ready log only stops waiting
  // for the witnesses of a change.
  void recover_accepting_data_loss();
  // Erases this replica's copy of the log of `owner`, unless that is connected. Replies once it is durable.
  void erase_hosted_copy(RequestId request, const std::string& owner);

  // In request_log_handover.cc. A process that takes over has forgotten no write, so unlike any other start
  // it needs no catch-up, and its copies of other logs stay caught up.
  [[nodiscard]] bool is_changing_replicas() const;
  // Whether an epoch is established, and every entry that was appended is committed.
  [[nodiscard]] bool is_settled() const;
  // A handover must follow the sync of all writes.
  void export_copies(wire::Handover& handover) const;
  // Precedes all inputs. It ignores each copy whose stored state is not that of `handover`.
  void import_copies(const wire::Handover& handover);

 private:
  [[nodiscard]] bool is_owned(const SessionId& session) const;
  [[nodiscard]] std::optional<CommandError> find_commit_error() const;
  void append_due_hints();

  Context& context_;
  std::unique_ptr<LogOwner> owner_;
  std::unique_ptr<ReplicaHost> replica_host_;
  std::unique_ptr<WitnessTable> witness_table_;
  StorageMonitor storage_monitor_;
  Duration stall_timeout_;
  bool is_replica_list_missing_;
  std::size_t max_change_bytes_;
  std::optional<ChangeLog> changes_;  // From the first change on.
  std::map<std::string, std::optional<std::string>> hints_;
  TimePoint hint_deadline_ = kNever;
  HintWindow hint_window_;
};

}  // namespace pomona
