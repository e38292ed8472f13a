#include "core/request_log/log_owner.h"

#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "core/model/invariant.h"

namespace pomona {

LogOwner::LogOwner(Context& context, const RouterSettings& settings, const StoredState& stored_state)
    : context_(context),
      name_(settings.name),
      configured_replicas_(settings.replicas),
      own_copy_(context, settings, stored_state),
      catch_up_(context, settings, own_copy_, sessions_) {
  for (const std::string& replica : settings.replicas) {
    sessions_.emplace_back(context_, SessionId{name_, replica});
  }
}

std::uint64_t LogOwner::append_entry(std::string key, std::optional<std::string> value,
                                     Duration max_write_delay) {
  const std::size_t value_bytes = value ? value->size() : 0;
  POMONA_CHECK(catch_up_.is_ready(), "append of key {} before catch-up", key);
  POMONA_CHECK(is_valid_entry_size(key.size(), value_bytes), "key of {} bytes, value of {} bytes", key.size(),
               value_bytes);
  // A log that was rebuilt or recovered has forgotten its indexes. No log appends an entry every microsecond,
  // so the wall clock exceeds them.
  if (last_append_index_ == 0) {
    const auto wall_us = std::max<Duration::rep>(context_.now.wall.time_since_epoch().count(), 0);
    last_append_index_ = std::max(own_copy_.get_header().position.index, static_cast<std::uint64_t>(wall_us));
  }
  unwritten_updates_.push_back({std::move(key), std::move(value), ++last_append_index_});
  // A larger group gains nothing, and its write is one step.
  constexpr std::size_t kMaxGroupEntryCount = 512;
  if (unwritten_updates_.size() >= kMaxGroupEntryCount) {
    max_write_delay = {};
  }
  write_deadline_ = std::min(write_deadline_, context_.now.monotonic + max_write_delay);
  ++append_count_;
  return last_append_index_;
}

CommandError LogOwner::make_not_ready(std::string_view cause) const {
  return {ErrorCode::kNotReady, fmt::format("the request log of {} {}", name_, cause)};
}

std::optional<CommandError> LogOwner::find_read_error() const {
  if (!catch_up_.is_ready()) {
    return make_not_ready("is catching up: " + catch_up_.describe_wait());
  }
  if (superseded_cause_) {
    return make_not_ready("is superseded: " + *superseded_cause_);
  }
  return std::nullopt;
}

std::optional<CommandError> LogOwner::find_write_error() const {
  if (auto error = find_read_error()) {
    return error;
  }
  std::vector<std::string> unavailable;
  for (const ReplicaSession& session : sessions_) {
    if (const std::string failure = session.describe_failure(); !failure.empty()) {
      unavailable.push_back(fmt::format("{} ({})", session.get_name(), failure));
    }
  }
  if (sessions_.size() - unavailable.size() < get_majority_count(sessions_.size())) {
    return make_not_ready(
        fmt::format("has no quorum: waiting for replicas {}", fmt::join(unavailable, ", ")));
  }
  if (catch_up_.is_changing_replica_set() && !std::ranges::all_of(sessions_, &ReplicaSession::is_connected)) {
    return make_not_ready("is changing its replica set: " + catch_up_.describe_wait());
  }
  if (own_copy_.get_uncommitted_count() + unwritten_updates_.size() >= kMaxUncommittedEntries) {
    return make_not_ready(
        fmt::format("has reached its limit of {} uncommitted entries", kMaxUncommittedEntries));
  }
  return std::nullopt;
}

const ReplicaSession* LogOwner::find_session(const std::string& replica) const {
  for (const ReplicaSessions* sessions : {&sessions_, &joining_sessions_}) {
    const auto session = std::ranges::find(*sessions, replica, &ReplicaSession::get_name);
    if (session != sessions->end()) {
      return &*session;
    }
  }
  return nullptr;
}

ReplicaSession* LogOwner::find_session(const std::string& replica) {
  return const_cast<ReplicaSession*>(std::as_const(*this).find_session(replica));
}

void LogOwner::send_hello(ReplicaSession& session, std::vector<std::string> replicas) const {
  std::ranges::sort(replicas);
  wire::LogHello hello;
  hello.set_min_protocol_version(kMinLogProtocolVersion);
  hello.set_max_protocol_version(kMaxLogProtocolVersion);
  hello.set_network_id(catch_up_.get_network_id());
  hello.set_generation(catch_up_.get_generation());
  hello.mutable_replicas()->Assign(replicas.begin(), replicas.end());
  session.send_hello(hello);
}

void LogOwner::handle_connected(const std::string& replica) {
  ReplicaSession* session = find_session(replica);
  if (session == nullptr || superseded_cause_) {
    context_.output.session_closes.push_back({name_, replica});
    return;
  }
  session->handle_connected();
  send_hello(*session, get_replica_set(sessions_));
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
  return session->handle_frame(bytes, own_copy_.get_content()).map([&] { advance_commit_index(); });
}

void LogOwner::handle_storage_synced(std::uint64_t sequence) {
  own_copy_.handle_storage_synced(sequence);
  advance_commit_index();
}

// A superseded owner leaves the sessions to its successor, since each connection would displace the other.
void LogOwner::detect_successor() {
  const auto witness = std::ranges::find_if(
      sessions_, [&](const ReplicaSession& session) { return catch_up_.is_superseded(session); });
  if (!catch_up_.is_ready() || witness == sessions_.end()) {
    return;
  }
  superseded_cause_ = fmt::format(
      "replica {} holds a newer request log of {}; stop any second router of that name, then restart this "
      "one",
      witness->get_name(), name_);
  context_.raise_alarm("log_superseded", *superseded_cause_);
  for (ReplicaSessions* sessions : {&sessions_, &joining_sessions_}) {
    std::ranges::for_each(*sessions, &ReplicaSession::close_session);
  }
  context_.output.has_new_replica_names = true;
}

void LogOwner::advance_commit_index() {
  detect_successor();
  switch_replica_set();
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

void LogOwner::run_timers() {
  for (ReplicaSessions* sessions : {&sessions_, &joining_sessions_}) {
    std::ranges::for_each(*sessions, &ReplicaSession::run_timers);
  }
  catch_up_.advance_rounds();
  if (write_deadline_ <= context_.now.monotonic) {
    write_appends();
  }
}

void LogOwner::write_appends() {
  if (unwritten_updates_.empty() || !catch_up_.is_established()) {
    return;
  }
  write_deadline_ = kNever;
  // Shipping overlaps the local sync. Every copy of an epoch is a prefix of this process's appends, so it
  // does not matter which disk is ahead at a crash.
  const auto frames = encode_appends(own_copy_.get_header().position.index, unwritten_updates_);
  for (ReplicaSession& session : sessions_) {
    session.send_appends(catch_up_.get_epoch(), unwritten_updates_, frames);
  }
  own_copy_.write_updates(std::exchange(unwritten_updates_, {}));
  ++batch_count_;
}

TimePoint LogOwner::get_next_deadline() const {
  TimePoint deadline = catch_up_.is_established() ? write_deadline_ : kNever;
  for (const ReplicaSessions* sessions : {&sessions_, &joining_sessions_}) {
    for (const ReplicaSession& session : *sessions) {
      deadline = std::min(deadline, session.get_next_deadline());
    }
  }
  return deadline;
}

void LogOwner::fill_status(StatusView& status) const {
  status.replicas.clear();
  for (const std::string& replica : configured_replicas_) {
    const ReplicaSession& session = *find_session(replica);
    const LogPosition position =
        session.find_status() != nullptr ? session.find_status()->header.position : LogPosition();
    // Operators take this as the end of a replacement, which includes the write of the own copy.
    const bool is_caught_up =
        catch_up_.is_established() && session.find_synced_index(catch_up_.get_epoch()) &&
        (position.index >= own_copy_.get_commit_index() || session.get_lag() < kMaxCaughtUpLag);
    status.replicas.push_back({.name = replica,
                               .is_connected = session.is_connected(),
                               .is_caught_up = is_caught_up,
                               .epoch = position.epoch,
                               .index = position.index,
                               .failure = session.describe_failure()});
  }
  status.counters["log_appends"] = append_count_;
  status.counters["log_append_batches"] = batch_count_;
  status.counters["log_unresponsive_replicas"] = 0;
  status.counters["log_repaired_copies"] = catch_up_.has_repaired_own_copy() ? 1 : 0;
  for (const auto& [name, count] : counters_) {
    status.counters[name] += count;
  }
  for (const ReplicaSession& session : sessions_) {
    session.add_counters(status.counters);
  }
}

std::vector<std::string> LogOwner::get_replica_names() const {
  if (superseded_cause_) {
    return {};
  }
  std::vector<std::string> names = list_removed_replicas(get_replica_set(sessions_), configured_replicas_);
  names.insert(names.begin(), configured_replicas_.begin(), configured_replicas_.end());
  return names;
}

std::string LogOwner::make_replica_set_notice() const {
  const LogHeader& header = own_copy_.get_header();
  wire::ReplicaSetNotice notice;
  notice.set_network_id(header.network_id);
  notice.set_generation(header.generation);
  notice.set_epoch(header.replica_set_epoch);
  notice.mutable_replicas()->Assign(header.replicas.begin(), header.replicas.end());
  return notice.SerializeAsString();
}

std::optional<CommandError> LogOwner::find_reconfigure_error(const RouterSettings& settings) const {
  const std::vector<std::string>& replicas = settings.replicas;
  const std::set<std::string> distinct_replicas(replicas.begin(), replicas.end());
  if (distinct_replicas.size() != replicas.size() || distinct_replicas.contains(name_) ||
      !std::ranges::all_of(replicas, is_valid_name)) {
    return CommandError{ErrorCode::kInvalidRequest,
                        fmt::format("replicas must be distinct router names other than {}", name_)};
  }
  if (settings.generation != catch_up_.get_generation()) {
    return CommandError{ErrorCode::kInvalidRequest, "generation changed, which needs a restart"};
  }
  const std::string& network_id = catch_up_.get_network_id();
  if (!network_id.empty() && !settings.network_id.empty() && settings.network_id != network_id) {
    return CommandError{ErrorCode::kInvalidRequest,
                        fmt::format("network_id is {}, but router {} belongs to network {}",
                                    settings.network_id, name_, network_id)};
  }
  if (std::ranges::is_permutation(replicas, configured_replicas_)) {
    return std::nullopt;
  }
  if (const auto cause = find_unsafe_change(replicas)) {
    return CommandError{ErrorCode::kRefused,
                        fmt::format("cannot change the replicas of {}: {}", name_, *cause)};
  }
  return std::nullopt;
}

std::optional<std::string> LogOwner::find_unsafe_change(const std::vector<std::string>& replicas) const {
  // Any other copy may be an old one, which no router can tell.
  if (!catch_up_.is_ready()) {
    const auto unread = list_removed_replicas(catch_up_.find_stored_replica_set(), replicas);
    if (unread.empty()) {
      return std::nullopt;
    }
    return fmt::format(
        "it has not caught up, and {} may hold the only copies of saved requests; start them, or first run "
        "`pomona router recover --accept-data-loss`",
        fmt::join(unread, ", "));
  }
  if (std::ranges::is_permutation(replicas, get_replica_set(sessions_))) {
    return std::nullopt;  // This withdraws a pending change.
  }
  const std::vector<std::string> removed = list_removed_replicas(configured_replicas_, replicas);
  if (removed.size() > 1) {
    return fmt::format("the change removes {}; replace one replica at a time", fmt::join(removed, ", "));
  }
  // The new set needs an answer from every member. Replacing one of two unreachable replicas is still
  // allowed, because writes have stopped already and the other one is replaced next.
  std::vector<std::string> disconnected = configured_replicas_;
  std::erase_if(disconnected,
                [&](const std::string& name) { return find_session(name)->describe_failure().empty(); });
  if (!disconnected.empty() && (removed.empty() || std::ranges::count(disconnected, removed.front()) == 0)) {
    return fmt::format("replicas {} are not connected; restore or replace them first",
                       fmt::join(disconnected, ", "));
  }
  return std::nullopt;
}

void LogOwner::reconfigure(const RouterSettings& settings) {
  catch_up_.set_network_id(settings.network_id);
  configured_replicas_ = settings.replicas;
  remove_sessions(joining_sessions_, configured_replicas_);
  for (const std::string& replica : configured_replicas_) {
    if (find_session(replica) == nullptr) {
      joining_sessions_.emplace_back(context_, SessionId{name_, replica});
    }
  }
  is_switch_pending_ = !std::ranges::is_permutation(configured_replicas_, get_replica_set(sessions_));
  context_.output.has_new_replica_names = true;
  switch_replica_set();
}

void LogOwner::remove_sessions(ReplicaSessions& sessions, const std::vector<std::string>& kept_replicas) {
  for (const std::string& replica : list_removed_replicas(get_replica_set(sessions), kept_replicas)) {
    const auto session = std::ranges::find(sessions, replica, &ReplicaSession::get_name);
    session->close_session();
    session->add_counters(counters_);
    sessions.erase(session);
  }
}

void LogOwner::switch_replica_set() {
  const auto is_writable = [&](const std::string& name) {
    return catch_up_.is_writable(*find_session(name));
  };
  if (!is_switch_pending_ || superseded_cause_ ||
      (catch_up_.is_ready() && !std::ranges::all_of(configured_replicas_, is_writable))) {
    return;
  }
  is_switch_pending_ = false;
  remove_sessions(sessions_, configured_replicas_);
  std::ranges::move(std::exchange(joining_sessions_, {}), std::back_inserter(sessions_));
  for (ReplicaSession& session : sessions_) {
    if (session.is_connected()) {
      send_hello(session, configured_replicas_);
    }
  }
  catch_up_.handle_replica_set_changed();
  context_.output.has_new_replica_names = true;
}

void LogOwner::waive_quorum() {
  if (!catch_up_.is_ready()) {
    context_.raise_alarm(
        "log_recovery_forced",
        "an operator started the request log without its quorum; saved requests may be lost");
    catch_up_.waive_quorum();
  }
}

}  // namespace pomona
