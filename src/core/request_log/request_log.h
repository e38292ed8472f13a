// A map from key to bytes that survives the loss or rollback of any two disks. It holds the only data that a
// router cannot recompute. A router is the owner, and only writer, of its own log, and a replica of the logs
// of other routers. docs/protocol/saved-requests.md specifies the protocol.
#pragma once

#include <memory>
#include <optional>

#include "core/model/context.h"
#include "core/request_log/log_entry.h"

namespace pomona {

class LogOwner;
class ReplicaHost;

class RequestLog {
 public:
  RequestLog(Context& context, const RouterSettings& settings, const StoredState& stored_state);
  ~RequestLog();
  RequestLog(const RequestLog&) = delete;
  RequestLog& operator=(const RequestLog&) = delete;

  // Becomes true when catch-up has adopted a state, and stays true until the process ends. So a caller learns
  // of the adoption, which happens once, by comparing this value before and after an input or flush().
  [[nodiscard]] bool is_ready() const;

  // Before is_ready(): what the own disk held at the start. Afterwards: exactly the committed entries.
  [[nodiscard]] const LogEntries& get_entries() const;

  // Sets `key`, or removes it if `value` is nullopt. Requires is_ready(). Returns the entry's index, which
  // exceeds that of every entry committed before, in any boot. An entry is never withdrawn: while this
  // process runs it waits for its quorum, and entries commit in the order of their indexes.
  std::uint64_t append(std::string key, std::optional<std::string> value);

  // Every entry up to this index is committed and visible in get_entries(). 0 before is_ready().
  [[nodiscard]] std::uint64_t get_commit_index() const;

  // Returns why an entry appended now could not commit, or nullopt. Callers refuse new requests meanwhile.
  [[nodiscard]] std::optional<CommandError> find_write_error() const;

  // The inputs of the same names in Router.
  void handle_session_connected(const SessionId& session);
  void handle_session_closed(const SessionId& session);
  void handle_session_frame(const SessionId& session, std::string_view bytes);
  void handle_storage_synced(std::uint64_t sequence);
  void handle_storage_failed(std::string_view message);
  [[nodiscard]] std::vector<std::string> get_replica_names() const;

  // Call once at the end of each slice, after the last append. It handles expired timers, and turns the
  // slice's appends into one storage write and one frame per replica. It never advances is_ready() or
  // get_commit_index(): only the handle_* inputs do.
  void flush();
  [[nodiscard]] TimePoint get_next_deadline() const;

  // Sets `replicas` and the counters whose names start with "log_".
  void fill_status(StatusView& status) const;

  // Returns why the replica set cannot change to `replicas` now, or nullopt. An unchanged set is no error.
  [[nodiscard]] std::optional<CommandError> find_reconfigure_error(
      const std::vector<std::string>& replicas) const;
  // Requires that find_reconfigure_error(replicas) is nullopt. get_replica_names() changes at once.
  void reconfigure(const std::vector<std::string>& replicas);

  // Catches up from the newest state among the own disk and the connected replicas, without a quorum, which
  // may undo committed entries. is_ready() follows within a few slices. Does nothing if already ready.
  void recover_accepting_data_loss();

 private:
  [[nodiscard]] bool is_owned(const SessionId& session) const;

  Context& context_;
  std::unique_ptr<LogOwner> owner_;
  std::unique_ptr<ReplicaHost> replica_host_;
};

}  // namespace pomona
