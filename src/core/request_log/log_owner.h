// The owner role: appends to this router's own log, ships the appends and decides what is committed.
// RequestLog documents the methods.
#pragma once

#include "core/request_log/catch_up.h"

namespace pomona {

// Bounds the memory of a log whose disk or quorum has stalled.
inline constexpr std::size_t kMaxUncommittedEntries = 100'000;

class LogOwner {
 public:
  LogOwner(Context& context, const RouterSettings& settings, const StoredState& stored_state);

  [[nodiscard]] const std::string& get_name() const { return name_; }
  [[nodiscard]] bool is_ready() const { return catch_up_.is_ready(); }
  [[nodiscard]] const OwnCopy& get_copy() const { return own_copy_; }
  std::uint64_t append_entry(std::string key, std::optional<std::string> value);
  [[nodiscard]] std::optional<CommandError> find_write_error() const;

  void handle_connected(const std::string& replica);
  void handle_closed(const std::string& replica);
  // On an error the caller closes the session.
  Decoded<void> handle_frame(const std::string& replica, std::string_view bytes);
  void handle_storage_synced(std::uint64_t sequence);
  void handle_storage_failed(std::string_view message) { storage_error_ = message; }

  void flush_appends();
  [[nodiscard]] TimePoint get_next_deadline() const;
  void fill_status(StatusView& status) const;

  [[nodiscard]] std::vector<std::string> get_replica_names() const;
  [[nodiscard]] std::optional<CommandError> find_reconfigure_error(
      const std::vector<std::string>& replicas) const;
  void set_replicas(const std::vector<std::string>& replicas);
  void waive_quorum();

 private:
  ReplicaSession* find_session(const std::string& replica);
  void advance_commit_index();
  void ship_updates(std::span<const LogUpdate> updates);
  // Returns "NAME (CAUSE)" for each replica that cannot acknowledge an append.
  [[nodiscard]] std::vector<std::string> describe_unavailable_replicas() const;
  [[nodiscard]] std::optional<std::string> find_unsafe_change(const std::vector<std::string>& replicas) const;

  Context& context_;
  std::string name_;
  std::vector<std::string> initial_replicas_;
  OwnCopy own_copy_;
  ReplicaSessions sessions_;
  CatchUp catch_up_;
  std::vector<LogUpdate> unwritten_updates_;
  std::optional<std::string> storage_error_;
  std::uint64_t append_count_ = 0;
  std::uint64_t batch_count_ = 0;
  std::uint64_t unresponsive_count_ = 0;
};

}  // namespace pomona
