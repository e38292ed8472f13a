#include "core/request_log/log_owner.h"

#include <fmt/format.h>

#include <set>

#include "core/model/invariant.h"

namespace pomona {

LogOwner::LogOwner(Context& context, const RouterSettings& settings, const StoredState& stored_state)
    : context_(context),
      name_(settings.name),
      initial_replicas_(settings.replicas),
      own_copy_(context, name_, stored_state),
      catch_up_(context, own_copy_, sessions_) {
  for (const std::string& replica : settings.replicas) {
    sessions_.emplace_back(context_, SessionId{name_, replica});
  }
}

std::uint64_t LogOwner::append_entry(std::string key, std::optional<std::string> value) {
  const std::size_t value_bytes = value ? value->size() : 0;
  POMONA_CHECK(is_ready(), "append of key {} before catch-up", key);
  POMONA_CHECK(is_valid_entry_size(key.size(), value_bytes), "key of {} bytes, value of {} bytes", key.size(),
               value_bytes);
  const std::uint64_t index = own_copy_.get_header().position.index + unwritten_updates_.size() + 1;
  unwritten_updates_.push_back({std::move(key), std::move(value), index});
  ++append_count_;
  return index;
}

std::optional<CommandError> LogOwner::find_write_error() const {
  const auto make_not_ready = [&](std::string_view cause) {
    return CommandError{ErrorCode::kNotReady, fmt::format("the request log of {} {}", name_, cause)};
  };
  if (storage_error_) {
    return CommandError{ErrorCode::kStorageFailure,
                        fmt::format("{} cannot save requests: {}", name_, *storage_error_)};
  }
  if (!is_ready()) {
    return make_not_ready("is catching up: " + catch_up_.describe_wait());
  }
  const std::vector<std::string> unavailable = describe_unavailable_replicas();
  if (sessions_.size() - unavailable.size() < get_majority_count(sessions_.size())) {
    return make_not_ready(
        fmt::format("has no quorum: waiting for replicas {}", fmt::join(unavailable, ", ")));
  }
  if (catch_up_.is_changing_replica_set() && !std::ranges::all_of(sessions_, &ReplicaSession::is_connected)) {
    return make_not_ready("is changing its replica set: " + catch_up_.describe_wait());
  }
  if (own_copy_.get_uncommitted_updates().size() + unwritten_updates_.size() >= kMaxUncommittedEntries) {
    return make_not_ready(
        fmt::format("has reached its limit of {} uncommitted entries", kMaxUncommittedEntries));
  }
  return std::nullopt;
}

std::vector<std::string> LogOwner::describe_unavailable_replicas() const {
  std::vector<std::string> descriptions;
  for (const ReplicaSession& session : sessions_) {
    if (!session.is_connected()) {
      descriptions.push_back(session.get_name() + " (not connected)");
    } else if (catch_up_.is_superseded(session)) {
      descriptions.push_back(session.get_name() + " (holds a newer log of a router with the same name)");
    } else if (session.find_status() != nullptr && session.find_status()->is_storage_failing) {
      descriptions.push_back(session.get_name() + " (storage failure)");
    }
  }
  return descriptions;
}

ReplicaSession* LogOwner::find_session(const std::string& replica) {
  const auto session = std::ranges::find(sessions_, replica, &ReplicaSession::get_name);
  return session == sessions_.end() ? nullptr : &*session;
}

void LogOwner::handle_connected(const std::string& replica) {
  if (ReplicaSession* session = find_session(replica)) {
    session->handle_connected();
    session->send_hello(get_replica_set(sessions_));
  } else {
    context_.output.session_closes.push_back({name_, replica});
  }
}

void LogOwner::handle_closed(const std::string& replica) {
  if (ReplicaSession* session = find_session(replica)) {
    session->handle_closed();
  }
}

Decoded<void> LogOwner::handle_frame(const std::string& replica, std::string_view bytes) {
  ReplicaSession* session = find_session(replica);
  if (session == nullptr) {
    return {};  // This slice has removed the replica.
  }
  return session->handle_frame(bytes).map([&] {
    if (catch_up_.is_superseded(*session)) {
      context_.raise_alarm(
          "log_superseded",
          fmt::format("replica {} holds a newer request log of {}; stop any second router of "
                      "that name, then restart this one",
                      replica, name_));
    }
    advance_commit_index();
  });
}

void LogOwner::handle_storage_synced(std::uint64_t sequence) {
  storage_error_.reset();
  own_copy_.handle_storage_synced(sequence);
  advance_commit_index();
}

void LogOwner::advance_commit_index() {
  catch_up_.advance_rounds();
  if (!catch_up_.is_established()) {
    return;
  }
  std::uint64_t commit_index = own_copy_.get_synced_index();
  if (!sessions_.empty()) {
    std::vector<std::uint64_t> synced_indexes;
    for (const ReplicaSession& session : sessions_) {
      synced_indexes.push_back(session.find_synced_index(catch_up_.get_epoch()).value_or(0));
    }
    std::ranges::sort(synced_indexes, std::greater());
    commit_index = std::min(commit_index, synced_indexes[get_majority_count(sessions_.size()) - 1]);
  }
  own_copy_.commit_updates(commit_index);
}

void LogOwner::flush_appends() {
  for (ReplicaSession& session : sessions_) {
    unresponsive_count_ += session.close_if_unresponsive() ? 1 : 0;
  }
  catch_up_.advance_rounds();
  if (unwritten_updates_.empty() || !catch_up_.is_established()) {
    return;
  }
  // Shipping overlaps the local sync. Every copy of an epoch is a prefix of this process's appends, so it
  // does not matter which disk is ahead at a crash.
  ship_updates(unwritten_updates_);
  own_copy_.write_updates(std::exchange(unwritten_updates_, {}));
  ++batch_count_;
}

void LogOwner::ship_updates(std::span<const LogUpdate> updates) {
  for (wire::LogChunk& chunk : encode_updates(updates)) {
    wire::OwnerFrame frame;
    *frame.mutable_append() = std::move(chunk);
    const std::string encoded_frame = frame.SerializeAsString();
    for (ReplicaSession& session : sessions_) {
      if (session.has_sent_state(catch_up_.get_epoch())) {
        session.send_append(encoded_frame);
      }
    }
  }
}

TimePoint LogOwner::get_next_deadline() const {
  TimePoint deadline = kNever;
  for (const ReplicaSession& session : sessions_) {
    deadline = std::min(deadline, session.get_response_deadline());
  }
  return deadline;
}

void LogOwner::fill_status(StatusView& status) const {
  status.replicas.clear();
  for (const ReplicaSession& session : sessions_) {
    const LogPosition position =
        session.find_status() != nullptr ? session.find_status()->position : LogPosition();
    // Operators take this as the end of a replacement, which includes the write of the own copy.
    const bool is_caught_up = catch_up_.is_established() && session.find_synced_index(catch_up_.get_epoch());
    status.replicas.push_back({.name = session.get_name(),
                               .is_connected = session.is_connected(),
                               .is_caught_up = is_caught_up,
                               .epoch = position.epoch,
                               .index = position.index});
  }
  status.counters["log_appends"] = append_count_;
  status.counters["log_append_batches"] = batch_count_;
  status.counters["log_unresponsive_replicas"] = unresponsive_count_;
}

std::vector<std::string> LogOwner::get_replica_names() const {
  std::vector<std::string> names;
  std::ranges::transform(sessions_, std::back_inserter(names), &ReplicaSession::get_name);
  return names;
}

std::optional<CommandError> LogOwner::find_reconfigure_error(const std::vector<std::string>& replicas) const {
  const std::set<std::string> distinct_replicas(replicas.begin(), replicas.end());
  if (distinct_replicas.size() != replicas.size() || distinct_replicas.contains(name_) ||
      !std::ranges::all_of(replicas, is_valid_name)) {
    return CommandError{ErrorCode::kInvalidRequest,
                        fmt::format("replicas must be distinct router names other than {}", name_)};
  }
  if (std::ranges::is_permutation(replicas, get_replica_names())) {
    return std::nullopt;
  }
  if (const auto cause = find_unsafe_change(replicas)) {
    return CommandError{ErrorCode::kRefused,
                        fmt::format("cannot change the replicas of {}: {}", name_, *cause)};
  }
  return std::nullopt;
}

std::optional<std::string> LogOwner::find_unsafe_change(const std::vector<std::string>& replicas) const {
  const std::vector<std::string> removed = list_removed_replicas(get_replica_names(), replicas);
  if (removed.size() > 1) {
    return fmt::format("the change removes {}; replace one replica at a time", fmt::join(removed, ", "));
  }
  if (!is_ready() && is_majority_removed(initial_replicas_, replicas)) {
    return fmt::format(
        "it has not caught up, and {} may hold the only copies of saved requests; first run `pomona router "
        "recover --accept-data-loss`",
        fmt::join(list_removed_replicas(initial_replicas_, replicas), ", "));
  }
  // The new set needs an answer from every member. Replacing one of two unreachable replicas is still
  // allowed, because writes have stopped already and the other one is replaced next.
  const auto is_removed = [&](const ReplicaSession& session) {
    return std::ranges::count(removed, session.get_name()) > 0;
  };
  std::vector<std::string> disconnected;
  for (const ReplicaSession& session : sessions_) {
    if (!session.is_connected()) {
      if (is_removed(session)) {
        return std::nullopt;
      }
      disconnected.push_back(session.get_name());
    }
  }
  if (!disconnected.empty()) {
    return fmt::format("replicas {} are not connected; restore or replace them first",
                       fmt::join(disconnected, ", "));
  }
  return std::nullopt;
}

void LogOwner::set_replicas(const std::vector<std::string>& replicas) {
  if (std::ranges::is_permutation(replicas, get_replica_names())) {
    return;
  }
  for (const std::string& replica : list_removed_replicas(get_replica_names(), replicas)) {
    find_session(replica)->close_session();
  }
  ReplicaSessions sessions;
  for (const std::string& replica : replicas) {
    ReplicaSession* session = find_session(replica);
    sessions.push_back(session != nullptr ? *session : ReplicaSession(context_, {name_, replica}));
  }
  sessions_ = std::move(sessions);
  for (ReplicaSession& session : sessions_) {
    if (session.is_connected()) {
      session.send_hello(get_replica_set(sessions_));
    }
  }
  catch_up_.handle_replica_set_changed();
}

void LogOwner::waive_quorum() {
  if (!is_ready()) {
    context_.raise_alarm(
        "log_recovery_forced",
        "an operator started the request log without its quorum; saved requests may be lost");
    catch_up_.waive_quorum();
  }
}

}  // namespace pomona
