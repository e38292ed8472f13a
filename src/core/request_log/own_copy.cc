#include "core/request_log/own_copy.h"

namespace pomona {

OwnCopy::OwnCopy(Context& context, const std::string& owner, const StoredState& stored_state)
    : storage_(context, owner), copy_(storage_.load_copy(stored_state)) {}

void OwnCopy::write_promise(std::uint64_t epoch) {
  copy_.header.promised_epoch = epoch;
  storage_.write_updates(copy_.header, {});
  track_last_write();
}

void OwnCopy::write_state(LogHeader header, const std::optional<LogEntries>& fetched_entries) {
  copy_.header = std::move(header);
  if (fetched_entries) {
    storage_.write_state(copy_.header, copy_.entries, *fetched_entries);
  } else {
    storage_.write_updates(copy_.header, {});
  }
  track_last_write();
}

void OwnCopy::write_updates(std::vector<LogUpdate> updates) {
  copy_.header.position.index += updates.size();
  storage_.write_updates(copy_.header, updates);
  track_last_write();
  std::ranges::move(updates, std::back_inserter(uncommitted_updates_));
}

void OwnCopy::track_last_write() {
  unsynced_writes_.push_back({storage_.get_last_sequence(), copy_.header.position.index});
}

void OwnCopy::handle_storage_synced(std::uint64_t sequence) {
  while (!unsynced_writes_.empty() && unsynced_writes_.front().sequence <= sequence) {
    synced_index_ = unsynced_writes_.front().index;
    unsynced_writes_.pop_front();
  }
}

void OwnCopy::commit_state(std::optional<LogEntries> fetched_entries) {
  if (fetched_entries) {
    copy_.entries = std::move(*fetched_entries);
  }
  commit_updates(copy_.header.position.index);
}

void OwnCopy::commit_updates(std::uint64_t last_index) {
  commit_index_ = std::max(commit_index_, last_index);
  while (!uncommitted_updates_.empty() && uncommitted_updates_.front().index <= commit_index_) {
    apply_update(copy_.entries, std::move(uncommitted_updates_.front()));
    uncommitted_updates_.pop_front();
  }
}

}  // namespace pomona
