#include "core/request_log/own_copy.h"

#include <fmt/core.h>

#include "core/request_log/legacy_copy_adoption.h"

namespace pomona {

OwnCopy::OwnCopy(Context& context, const RouterSettings& settings, const StoredState& stored_state)
    : context_(context),
      name_(settings.name),
      storage_(context, settings.name, settings.name),
      copy_(storage_.load_copy(stored_state)) {
  if (copy_.header.position != LogPosition() && copy_.header.generation < settings.generation) {
    context.raise_alarm("log_generation_ended",
                        fmt::format("erased {} saved requests of the retired generation {} of router {}",
                                    copy_.entries.size(), copy_.header.generation, settings.name));
    storage_.erase_entries(copy_, {.promised_epoch = copy_.header.promised_epoch});
  }
  if (copy_.header.position == LogPosition()) {
    copy_.header.network_id = settings.network_id;
    copy_.header.generation = settings.generation;
  }
}

void OwnCopy::stage_state(ReceivedState state) {
  if (!staged_) {
    staged_ = ReceivedState{.header = copy_.header};
  }
  for (const auto& [key, entry] : state.changes) {
    const auto [stored, is_first_change] = staged_->changes.try_emplace(key);
    if (const auto present = copy_.entries.find(key); is_first_change && present != copy_.entries.end()) {
      stored->second = std::move(present->second);
    }
  }
  copy_.header = std::move(state.header);
  apply_changes(copy_.entries, std::move(state.changes));
}

void OwnCopy::discard_staged_state() {
  if (std::optional<ReceivedState> stored = std::exchange(staged_, std::nullopt)) {
    copy_.header = std::move(stored->header);
    apply_changes(copy_.entries, std::move(stored->changes));
  }
}

void OwnCopy::write_promise(std::uint64_t epoch) {
  LogHeader& header = staged_ ? staged_->header : copy_.header;
  header.promised_epoch = epoch;
  // A new log's origin is on three disks as soon as a majority has stored it, so no later start chooses
  // another.
  if (!header.has_state() && header.origin_epoch == 0) {
    header.origin_epoch = epoch;
  }
  storage_.write_changes(header);
  track_last_write();
}

bool OwnCopy::needs_acceptance_record(const std::vector<std::string>& replicas) const {
  const std::vector<std::string>& stored = copy_.header.replicas;
  return subtract_names(stored, replicas).size() >= get_majority_count(stored.size());
}

void OwnCopy::record_accepted_replicas(std::vector<std::string> replicas) {
  LogHeader& header = copy_.header;
  const bool is_empty_set = replicas.empty() && !header.replicas.empty();
  std::ranges::sort(replicas);
  if (!needs_acceptance_record(replicas)) {
    replicas.clear();
  }
  if (header.accepted_replicas != replicas || header.has_accepted_empty_set != is_empty_set) {
    if (replicas.empty() && !is_empty_set) {
      withdrawal_epoch_ = header.position.epoch;
    }
    // A start with several replicas trusts a disk from within this change, so the witnesses must refute it.
    if (WitnessLists& witnesses = header.witnesses;
        header.accepted_replicas.size() > 1 && replicas.size() <= 1 && !witnesses.current.empty()) {
      std::ranges::copy(subtract_names(witnesses.current, witnesses.former),
                        std::back_inserter(witnesses.former));
      std::ranges::sort(witnesses.former);
      witnesses.former_replicas.clear();
      header.replica_set_epoch = 0;  // The next state has a new one.
    }
    header.accepted_replicas = std::move(replicas);
    header.has_accepted_empty_set = is_empty_set;
    storage_.write_changes(header);
    acceptance_sequence_ = storage_.get_last_sequence();
    track_last_write();
  }
}

void OwnCopy::write_state(LogHeader header) {
  if (staged_) {
    save_overwritten_entries(context_, name_, name_, staged_->header,
                             LogView(copy_.entries, &staged_->changes), header, LogView(copy_.entries));
  }
  copy_.header = std::move(header);
  copy_.header.is_tail_trusted = true;
  tail_deadline_ = kNever;
  storage_.write_entries(copy_, std::exchange(staged_, std::nullopt).value_or(ReceivedState()).changes);
  track_last_write();
}

void OwnCopy::write_updates(std::vector<LogUpdate> updates) {
  LogChanges changes;
  for (LogUpdate& update : updates) {
    record_update(changes, update);
    copy_.header.position.index = update.index;
    uncommitted_updates_.push_back(std::move(update));
  }
  copy_.header.digest += get_written_entries().compute_digest_change(changes);
  storage_.write_changes(copy_.header, changes);
  track_last_write();
  for (auto& [key, entry] : changes) {
    written_changes_.insert_or_assign(key, std::move(entry));
  }
}

std::uint64_t OwnCopy::get_trusted_index() const {
  const LogHeader& stored = get_stored_header();
  const bool is_trusted = stored.is_tail_trusted && stored.position.epoch == copy_.header.position.epoch;
  return std::max(copy_.header.commit_index, is_trusted ? stored.position.index : 0);
}

// An acknowledgment does not wait for the sync of the commit index. So the disk records the rare opposite:
// that its last updates lack their quorum.
void OwnCopy::start_tail_timeout() {
  // On slow disks, the two further syncs would make ordinary writes time out.
  constexpr Duration kMaxQuorumWait = std::chrono::seconds(1);
  if (copy_.header.is_tail_trusted && !uncommitted_updates_.empty() &&
      uncommitted_updates_.front().index <= synced_index_) {
    tail_deadline_ =
        std::min(tail_deadline_, context_.now.monotonic + kMaxQuorumWait + 2 * last_sync_duration_);
  }
}

bool OwnCopy::prepare_commit() {
  if (!std::exchange(copy_.header.is_tail_trusted, true)) {
    storage_.write_changes(copy_.header);
    tail_sequence_ = storage_.get_last_sequence();
    track_last_write();
  }
  tail_deadline_ = kNever;
  return is_synced() || unsynced_writes_.front().sequence > tail_sequence_;
}

void OwnCopy::write_due_header() {
  if (get_header_deadline() <= context_.now.monotonic) {
    if (tail_deadline_ <= context_.now.monotonic) {
      tail_deadline_ = kNever;
      copy_.header.is_tail_trusted = false;
    }
    storage_.write_changes(copy_.header);
    track_last_write();
  }
}

void OwnCopy::track_last_write() {
  commit_index_deadline_ = kNever;
  unsynced_writes_.push_back(
      {storage_.get_last_sequence(), get_stored_header().position.index, context_.now.monotonic});
}

void OwnCopy::handle_storage_synced(std::uint64_t sequence) {
  while (!unsynced_writes_.empty() && unsynced_writes_.front().sequence <= sequence) {
    synced_index_ = unsynced_writes_.front().index;
    last_sync_duration_ = context_.now.monotonic - unsynced_writes_.front().start_time;
    unsynced_writes_.pop_front();
  }
  start_tail_timeout();
}

void OwnCopy::commit_updates(std::uint64_t last_index) {
  tail_deadline_ = last_index > commit_index_ ? kNever : tail_deadline_;
  commit_index_ = std::max(commit_index_, last_index);
  if (std::exchange(copy_.header.commit_index, commit_index_) != commit_index_) {
    // An append would wait for the sync of the commit index. One that follows within that time carries it.
    constexpr Duration kMaxDelay = std::chrono::seconds(1);
    commit_index_deadline_ =
        std::min(commit_index_deadline_, context_.now.monotonic + std::min(last_sync_duration_, kMaxDelay));
  }
  while (!uncommitted_updates_.empty() && uncommitted_updates_.front().index <= commit_index_) {
    apply_update(copy_.entries, std::move(uncommitted_updates_.front()));
    uncommitted_updates_.pop_front();
  }
  start_tail_timeout();
  if (written_changes_.size() > 2 * uncommitted_updates_.size()) {
    written_changes_.clear();
    for (const LogUpdate& update : uncommitted_updates_) {
      record_update(written_changes_, update);
    }
  }
}

}  // namespace pomona
