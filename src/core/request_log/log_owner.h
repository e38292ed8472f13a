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
  [[nodiscard]] CatchUp& get_catch_up() { return catch_up_; }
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

  [[nodiscard]] ReplicaNames get_replica_names() const {
    return superseded_cause_ ? ReplicaNames() : membership_.list_dialed_replicas();
  }
  // The epoch of the state that fill_notice() describes, or 0 if it adds nothing.
  [[nodiscard]] std::uint64_t get_notice_epoch() const;
  void fill_notice(wire::ReplicaSetNotice& notice) const;
  void handle_replica_set_notice(const std::string& router, const wire::ReplicaSetNotice& notice);
  [[nodiscard]] std::optional<CommandError> find_reconfigure_error(
      const RouterSettings& settings, const std::optional<std::string>& storage_error) const;
  bool store_accepted_replicas(const ReplicaNames& replicas);
  void reconfigure(const RouterSettings& settings);

  // In request_log_handover.cc.
  [[nodiscard]] bool is_changing_replicas() const;
  [[nodiscard]] bool is_settled() const;
  // The own copy holds exactly the committed entries.
  void resume_ready();

 private:
  // Whether an accepted change of the replicas, which drops a majority of them, is pending. It holds all
  // appends.
  [[nodiscard]] bool is_leaving_majority() const;
  [[nodiscard]] CommandError make_not_ready(std::string_view cause) const;
  void advance_commit_index();
  void detect_successor();
  void update_active_replicas();
  [[nodiscard]] ReplicaNames choose_catch_up_replicas() const;
  [[nodiscard]] std::optional<std::string> find_unsafe_change(const ReplicaNames& replicas) const;

  Context& context_;
  std::string name_;
  OwnCopy own_copy_;
  ReplicaMembership membership_;
  CatchUp catch_up_;
  std::optional<std::string> superseded_cause_;
  std::uint64_t last_append_index_ = 0;  // 0 until this process has appended.
  std::vector<LogUpdate> unwritten_updates_;
  TimePoint acceptance_time_ = TimePoint::min();  // Of the last change of the replicas.
  TimePoint write_deadline_ = kNever;             // The earliest of `unwritten_updates_`.
  std::uint64_t append_count_ = 0;
  std::uint64_t batch_count_ = 0;
};

}  // namespace pomona
