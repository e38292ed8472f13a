// The owner role: appends to this router's own log, ships the appends and decides what is committed.
// RequestLog documents the methods.
#pragma once

#include "core/request_log/catch_up.h"

namespace pomona {

// Bounds the memory of a log whose disk or quorum has stalled.
inline constexpr std::size_t kMaxUncommittedEntries = 100'000;

// Under continuous writes the slowest replica is always behind. It counts as caught up within this lag.
inline constexpr Duration kMaxCaughtUpLag = std::chrono::seconds(1);

class LogOwner {
 public:
  LogOwner(Context& context, const RouterSettings& settings, const StoredState& stored_state);

  [[nodiscard]] const std::string& get_name() const { return name_; }
  [[nodiscard]] const CatchUp& get_catch_up() const { return catch_up_; }
  [[nodiscard]] const OwnCopy& get_copy() const { return own_copy_; }
  std::uint64_t append_entry(std::string key, std::optional<std::string> value,
                             Duration max_write_delay = {});
  // These two do not know the state of the own disk.
  [[nodiscard]] std::optional<CommandError> find_read_error() const;
  [[nodiscard]] std::optional<CommandError> find_write_error() const;

  void handle_connected(const std::string& replica);
  void handle_closed(const std::string& replica);
  // On an error the caller closes the session.
  Decoded<void> handle_frame(const std::string& replica, std::string_view bytes);
  void handle_storage_synced(std::uint64_t sequence);

  // Includes write_appends() if an append is due.
  void run_timers();
  void write_appends();
  [[nodiscard]] TimePoint get_next_deadline() const;
  void fill_status(StatusView& status) const;

  [[nodiscard]] std::vector<std::string> get_replica_names() const;
  [[nodiscard]] std::uint64_t get_replica_set_epoch() const;
  void fill_notice(wire::ReplicaSetNotice& notice) const;
  void handle_replica_set_notice(const std::string& router, std::string_view bytes);
  void handle_topology_loaded() { catch_up_.handle_topology_loaded(); }
  [[nodiscard]] std::optional<CommandError> find_reconfigure_error(
      const RouterSettings& settings, const std::optional<std::string>& storage_error) const;
  bool store_accepted_replicas(const std::vector<std::string>& replicas);
  void reconfigure(const RouterSettings& settings);
  void waive_quorum();

 private:
  [[nodiscard]] const ReplicaSession* find_session(const std::string& replica) const;
  ReplicaSession* find_session(const std::string& replica);
  [[nodiscard]] CommandError make_not_ready(std::string_view cause) const;
  void send_hello(ReplicaSession& session, std::vector<std::string> replicas) const;
  void advance_commit_index();
  void detect_successor();
  void add_sessions(const std::vector<std::string>& replicas);
  void remove_sessions(ReplicaSessions& sessions, const std::vector<std::string>& kept_replicas);
  void switch_replica_set();
  // Makes `replicas` the set that commits.
  void select_sessions(const std::vector<std::string>& replicas);
  [[nodiscard]] std::vector<std::string> choose_catch_up_replicas() const;
  // Returns whether each configured replica is writable, and has answered a probe since all of them were.
  bool probe_configured_replicas();
  [[nodiscard]] std::vector<std::string> list_awaited_replicas(
      const std::vector<std::string>& replicas) const;
  [[nodiscard]] std::optional<std::string> find_unsafe_change(const std::vector<std::string>& replicas) const;

  Context& context_;
  std::string name_;
  std::vector<std::string> configured_replicas_;
  std::vector<std::string> accepted_replicas_;  // The same, or those of a reload that is not yet applied.
  OwnCopy own_copy_;
  // The replica set that commits. It stays in use until each of `configured_replicas_` has answered.
  ReplicaSessions sessions_;
  // With the members of `configured_replicas_` and `previous_replicas_` that `sessions_` lacks.
  ReplicaSessions joining_sessions_;
  std::vector<std::string> previous_replicas_;  // The set that serves again if round 1 of a change fails.
  std::set<std::string> addressed_replicas_;    // Those that any configuration of this process has named.
  bool has_sent_probes_ = false;
  CatchUp catch_up_;
  std::optional<std::string> superseded_cause_;
  std::uint64_t last_append_index_ = 0;  // 0 until this process has appended.
  std::vector<LogUpdate> unwritten_updates_;
  TimePoint write_deadline_ = kNever;  // The earliest of `unwritten_updates_`.
  Counters counters_;                  // Of the sessions that were removed.
  std::uint64_t append_count_ = 0;
  std::uint64_t batch_count_ = 0;
};

}  // namespace pomona
