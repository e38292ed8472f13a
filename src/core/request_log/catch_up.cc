#include "core/request_log/catch_up.h"

#include <fmt/format.h>

#include <functional>

namespace pomona {
namespace {

template <typename Predicate>
std::size_t count_sessions(const ReplicaSessions& sessions, Predicate predicate) {
  return static_cast<std::size_t>(std::ranges::count_if(sessions, predicate));
}

bool has_answered(const ReplicaSession& session) {
  return session.find_status() != nullptr;
}

bool is_caught_up(const ReplicaSession& session) {
  return has_answered(session) && session.find_status()->is_caught_up;
}

}  // namespace

std::vector<std::string> get_replica_set(const ReplicaSessions& sessions) {
  std::vector<std::string> names;
  std::ranges::transform(sessions, std::back_inserter(names), &ReplicaSession::get_name);
  std::ranges::sort(names);
  return names;
}

std::vector<std::string> list_removed_replicas(const std::vector<std::string>& old_replicas,
                                               const std::vector<std::string>& new_replicas) {
  std::vector<std::string> removed = old_replicas;
  std::erase_if(removed, [&](const std::string& name) { return std::ranges::count(new_replicas, name) > 0; });
  return removed;
}

bool is_majority_removed(const std::vector<std::string>& old_replicas,
                         const std::vector<std::string>& new_replicas) {
  return !old_replicas.empty() &&
         list_removed_replicas(old_replicas, new_replicas).size() >= get_majority_count(old_replicas.size());
}

void CatchUp::advance_rounds() {
  // A boot that ended in round 1 can leave a promise on a minority, which would refuse this epoch forever.
  if ((phase_ == Phase::kStoring || phase_ == Phase::kEstablished) &&
      std::ranges::any_of(sessions_, std::bind_front(&CatchUp::has_higher_promise, this))) {
    restart_rounds();
  }
  if (phase_ == Phase::kFetching) {
    receive_fetched_state();
  }
  if (phase_ == Phase::kPromising) {
    run_promise_round();
  }
  if (phase_ >= Phase::kStoring) {
    send_state_to_new_sessions();
    finish_store_round();
  }
}

void CatchUp::handle_replica_set_changed() {
  is_changing_replica_set_ = true;
  // The write of a fetched state cannot be withdrawn, so finish_store_round() restarts after it.
  if (phase_ != Phase::kWritingOwnCopy) {
    restart_rounds();
  }
}

void CatchUp::waive_quorum() {
  is_quorum_waived_ = true;
  if (phase_ == Phase::kBlocked) {
    restart_rounds();
  }
}

void CatchUp::restart_rounds() {
  phase_ = Phase::kPromising;
  epoch_ = 0;
  fetched_entries_.reset();
}

void CatchUp::run_promise_round() {
  if (!has_read_quorum()) {
    return;
  }
  choose_epoch();
  for (ReplicaSession& session : sessions_) {
    if (is_writable(session)) {
      session.send_promise_once(epoch_);
    }
  }
  if (own_copy_.is_synced() &&
      count_sessions(sessions_, std::bind_front(&CatchUp::has_promised, this)) >= get_write_quorum()) {
    choose_state();
  }
}

bool CatchUp::has_read_quorum() const {
  if (is_quorum_waived_) {
    return std::ranges::all_of(sessions_, [](const ReplicaSession& session) {
      return !session.is_connected() || has_answered(session);
    });
  }
  // A committed entry is on three disks, so after the loss of two it is on the own disk or on some replica.
  if (std::ranges::all_of(sessions_, has_answered)) {
    return true;
  }
  // A replica that missed the new set's hello would still claim to be caught up under the old set.
  if (is_changing_replica_set_) {
    return false;
  }
  // A caught-up replica has forgotten no acknowledgment, so a majority of them intersects every commit. A
  // ready owner holds every committed entry itself.
  return count_sessions(sessions_, is_ready_ ? has_answered : is_caught_up) >= get_write_quorum();
}

void CatchUp::choose_epoch() {
  std::uint64_t highest_promise = own_copy_.get_header().promised_epoch;
  bool is_epoch_valid = epoch_ != 0;
  for (const ReplicaSession& session : sessions_) {
    if (const ReplicaStatus* status = session.find_status()) {
      highest_promise = std::max(highest_promise, status->promised_epoch);
      is_epoch_valid = is_epoch_valid && status->promised_epoch <= epoch_ && status->position.epoch < epoch_;
    }
  }
  if (is_epoch_valid) {
    return;
  }
  // Safety does not depend on the clock. It only lets an epoch that was chosen without a quorum exceed those
  // of the replicas that were not read.
  const auto wall_ms = std::chrono::floor<std::chrono::milliseconds>(context_.now.wall.time_since_epoch());
  epoch_ =
      std::max(highest_promise + 1, static_cast<std::uint64_t>(std::max<std::int64_t>(wall_ms.count(), 0)));
  own_copy_.write_promise(epoch_);
}

void CatchUp::choose_state() {
  is_changing_replica_set_ = false;
  LogPosition highest_position = own_copy_.get_header().position;
  for (std::size_t index = 0; !is_ready_ && index < sessions_.size(); ++index) {
    const ReplicaStatus* status = sessions_[index].find_status();
    if (status != nullptr && status->position > highest_position) {
      highest_position = status->position;
      source_index_ = index;
      phase_ = Phase::kFetching;
    }
  }
  if (phase_ == Phase::kFetching) {
    sessions_[source_index_].send_fetch();
  } else {
    begin_store_round(own_copy_.get_header());
  }
}

void CatchUp::receive_fetched_state() {
  ReplicaSession& source = sessions_[source_index_];
  if (std::optional<LogCopy> copy = source.take_fetched_copy()) {
    fetched_entries_ = std::move(copy->entries);
    fetched_index_ = copy->header.position.index;
    begin_store_round(copy->header);
  } else if (!source.is_fetching()) {
    restart_rounds();
  }
}

void CatchUp::begin_store_round(const LogHeader& source_header) {
  const std::vector<std::string> replicas = get_replica_set(sessions_);
  if (!is_ready_ && !is_quorum_waived_ && is_majority_removed(source_header.replicas, replicas)) {
    dropped_replicas_ = list_removed_replicas(source_header.replicas, replicas);
    phase_ = Phase::kBlocked;
    context_.raise_alarm("replica_set_mismatch", describe_wait());
    return;
  }
  last_store_epoch_ = epoch_;
  phase_ = Phase::kStoring;
}

// The state includes the uncommitted updates, so that a replica that counts as caught up has every entry
// that it may have acknowledged before its restart.
void CatchUp::send_state_to_new_sessions() {
  for (ReplicaSession& session : sessions_) {
    if (!is_changing_replica_set_ && !session.has_sent_state(epoch_) && is_writable(session) &&
        !has_higher_promise(session)) {
      const LogEntries& entries = fetched_entries_ ? *fetched_entries_ : own_copy_.get_entries();
      session.send_state(epoch_,
                         encode_state(make_state_header(), entries, own_copy_.get_uncommitted_updates()));
    }
  }
}

void CatchUp::finish_store_round() {
  const auto has_stored = [&](const ReplicaSession& session) {
    return session.find_synced_index(epoch_).has_value();
  };
  if (phase_ == Phase::kStoring && count_sessions(sessions_, has_stored) >= get_write_quorum()) {
    own_copy_.write_state(make_state_header(), fetched_entries_);
    phase_ = Phase::kWritingOwnCopy;
  } else if (phase_ == Phase::kWritingOwnCopy && own_copy_.is_synced()) {
    own_copy_.commit_state(std::exchange(fetched_entries_, std::nullopt));
    phase_ = Phase::kEstablished;
    is_ready_ = true;
    is_quorum_waived_ = false;
    if (is_changing_replica_set_) {
      restart_rounds();
    }
  }
}

std::size_t CatchUp::get_write_quorum() const {
  return is_quorum_waived_ ? 0 : get_majority_count(sessions_.size());
}

bool CatchUp::is_superseded(const ReplicaSession& session) const {
  return is_ready_ && has_answered(session) && session.find_status()->position.epoch > last_store_epoch_;
}

bool CatchUp::is_writable(const ReplicaSession& session) const {
  return has_answered(session) && !session.find_status()->is_storage_failing && !is_superseded(session);
}

bool CatchUp::has_promised(const ReplicaSession& session) const {
  return is_writable(session) && session.find_status()->promised_epoch == epoch_;
}

bool CatchUp::has_higher_promise(const ReplicaSession& session) const {
  return is_writable(session) && session.find_status()->promised_epoch > epoch_;
}

LogHeader CatchUp::make_state_header() const {
  const std::uint64_t index = fetched_entries_ ? fetched_index_ : own_copy_.get_header().position.index;
  return {.promised_epoch = epoch_, .position = {epoch_, index}, .replicas = get_replica_set(sessions_)};
}

std::string CatchUp::describe_wait() const {
  if (phase_ == Phase::kBlocked) {
    return fmt::format(
        "the configuration lacks replicas {}, which may hold the only copies of saved requests; "
        "restore them, or run `pomona router recover --accept-data-loss`",
        fmt::join(dropped_replicas_, ", "));
  }
  if (phase_ == Phase::kFetching) {
    return fmt::format("fetching the saved requests from replica {}", sessions_[source_index_].get_name());
  }
  const bool is_reading = phase_ == Phase::kPromising && !has_read_quorum();
  std::vector<std::string> awaited_names;
  for (const ReplicaSession& session : sessions_) {
    const bool has_written =
        phase_ == Phase::kPromising ? has_promised(session) : session.find_synced_index(epoch_).has_value();
    if (phase_ != Phase::kWritingOwnCopy && !(is_reading ? has_answered(session) : has_written)) {
      awaited_names.push_back(session.get_name());
    }
  }
  return awaited_names.empty() ? "waiting for the own disk"
                               : fmt::format("waiting for replicas {}", fmt::join(awaited_names, ", "));
}

}  // namespace pomona
