// The owner's copy of its log. Updates reach the disk before they commit, and the entries only afterwards.
#pragma once

#include <deque>

#include "core/request_log/log_copy.h"

namespace pomona {

class OwnCopy {
 public:
  OwnCopy(Context& context, const std::string& owner, const StoredState& stored_state);

  // The header as last written, which covers get_uncommitted_updates().
  [[nodiscard]] const LogHeader& get_header() const { return copy_.header; }
  [[nodiscard]] const LogEntries& get_entries() const { return copy_.entries; }
  [[nodiscard]] const std::deque<LogUpdate>& get_uncommitted_updates() const { return uncommitted_updates_; }
  [[nodiscard]] std::uint64_t get_commit_index() const { return commit_index_; }
  [[nodiscard]] std::uint64_t get_synced_index() const { return synced_index_; }
  [[nodiscard]] bool is_synced() const { return unsynced_writes_.empty(); }

  void write_promise(std::uint64_t epoch);
  // Writes `header` with `fetched_entries`, or with the present content if that is nullopt.
  void write_state(LogHeader header, const std::optional<LogEntries>& fetched_entries);
  // The indexes of `updates` continue the header's.
  void write_updates(std::vector<LogUpdate> updates);
  void handle_storage_synced(std::uint64_t sequence);

  // Commits the state of the last write_state() call, which received the same `fetched_entries`.
  void commit_state(std::optional<LogEntries> fetched_entries);
  void commit_updates(std::uint64_t last_index);

 private:
  struct UnsyncedWrite {
    std::uint64_t sequence = 0;
    std::uint64_t index = 0;
  };

  void track_last_write();

  CopyStorage storage_;
  LogCopy copy_;
  std::deque<LogUpdate> uncommitted_updates_;
  std::deque<UnsyncedWrite> unsynced_writes_;
  std::uint64_t synced_index_ = 0;
  std::uint64_t commit_index_ = 0;
};

}  // namespace pomona
