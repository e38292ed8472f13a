// The owner's copy of its log. Updates reach the disk before they commit, and the entries only afterwards. A
// state fetched during catch-up is the reverse: it is staged in the entries, and reaches the disk last.
#pragma once

#include <deque>

#include "core/request_log/copy_storage.h"
#include "core/request_log/state_transfer.h"

namespace pomona {

class OwnCopy {
 public:
  // Erases the log of an earlier generation.
  OwnCopy(Context& context, const RouterSettings& settings, const StoredState& stored_state);

  // The header describes get_written_entries(). The entries are the committed ones, or the staged state.
  [[nodiscard]] const LogCopy& get_content() const { return copy_; }
  [[nodiscard]] const LogHeader& get_header() const { return copy_.header; }
  // The header as last written. It differs from get_header() only while a state is staged.
  [[nodiscard]] const LogHeader& get_stored_header() const {
    return staged_ ? staged_->header : copy_.header;
  }
  // The entries with the uncommitted updates applied.
  [[nodiscard]] LogView get_written_entries() const { return LogView(copy_.entries, &written_changes_); }
  [[nodiscard]] std::size_t get_uncommitted_count() const { return uncommitted_updates_.size(); }
  [[nodiscard]] std::uint64_t get_commit_index() const { return commit_index_; }
  [[nodiscard]] std::uint64_t get_synced_index() const { return synced_index_; }
  [[nodiscard]] bool is_synced() const { return unsynced_writes_.empty(); }

  // These two require that there are no uncommitted updates.
  void stage_state(ReceivedState state);
  void discard_staged_state();

  void write_promise(std::uint64_t epoch);
  // Whether `replicas` lacks a majority of the stored set.
  [[nodiscard]] bool needs_acceptance_record(const std::vector<std::string>& replicas) const;
  // Records that the ready owner has accepted the set `replicas`, if a start needs to know that.
  void record_accepted_replicas(std::vector<std::string> replicas);
  [[nodiscard]] bool is_acceptance_synced() const {
    return is_synced() || unsynced_writes_.front().sequence > acceptance_sequence_;
  }
  // The epoch of the state from which such a record was last removed, or 0. A disk from before that removal
  // claims to have every entry of the epoch, so no further entry may be appended in it.
  [[nodiscard]] std::uint64_t get_withdrawal_epoch() const { return withdrawal_epoch_; }
  // Writes `header` with the present content, including a staged state.
  void write_state(LogHeader header);
  // The indexes of `updates` increase, and exceed the header's.
  void write_updates(std::vector<LogUpdate> updates);
  void handle_storage_synced(std::uint64_t sequence);
  // Returns false until the disk says that the uncommitted updates may be acknowledged. That takes a write
  // only if they have waited long for their quorum.
  bool prepare_commit();
  void commit_updates(std::uint64_t last_index);
  // Writes the header, if no other write has included the commit index by its deadline, or if synced updates
  // have waited long for their quorum.
  void write_due_header();
  [[nodiscard]] TimePoint get_header_deadline() const {
    return std::min(commit_index_deadline_, tail_deadline_);
  }
  // The index up to which the entries of a start may have been acknowledged.
  [[nodiscard]] std::uint64_t get_trusted_index() const;

 private:
  struct UnsyncedWrite {
    std::uint64_t sequence = 0;
    std::uint64_t index = 0;
    TimePoint start_time;
  };

  void track_last_write();
  void start_tail_timeout();

  Context& context_;
  std::string name_;
  CopyStorage storage_;
  LogCopy copy_;
  std::optional<ReceivedState> staged_;  // What the disk holds instead of the staged state.
  std::deque<LogUpdate> uncommitted_updates_;
  LogChanges written_changes_;  // The result of `uncommitted_updates_`, and of some committed ones.
  std::deque<UnsyncedWrite> unsynced_writes_;
  std::uint64_t acceptance_sequence_ = 0;
  std::uint64_t withdrawal_epoch_ = 0;
  std::uint64_t synced_index_ = 0;
  std::uint64_t commit_index_ = 0;
  Duration last_sync_duration_{};
  TimePoint commit_index_deadline_ = kNever;
  TimePoint tail_deadline_ = kNever;
  std::uint64_t tail_sequence_ = 0;  // Of the last write of prepare_commit().
};

}  // namespace pomona
