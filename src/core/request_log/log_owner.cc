#include "core/request_log/log_owner.h"

#include <fmt/format.h>

#include <functional>

#include "core/model/invariant.h"

namespace pomona {

LogOwner::LogOwner(Context& context, const RouterSettings& settings, const StoredState& stored_state)
    : context_(context),
      name_(settings.name),
      own_copy_(context, settings, stored_state),
      membership_(context, settings.name, settings.replicas),
      catch_up_(context, settings, own_copy_, membership_) {}

std::uint64_t LogOwner::append_entry(std::string key, std::optional<std::string> value,
                                     Duration max_write_delay) {
  const std::size_t value_bytes = value ? value->size() : 0;
  POMONA_CHECK(catch_up_.is_ready(), "append of key {} before catch-up", key);
  POMONA_CHECK(is_valid_entry_size(key.size(), value_bytes), "key of {} bytes, value of {} bytes", key.size(),
               value_bytes);
  // A log that was rebuilt or recovered has forgotten its indexes. No log appends an entry every microsecond,
  // so the wall clock exceeds them. An index that is ahead of the clock is a plain counter, whose forgotten
  // values follow it closely. The gap is random, because two starts may continue the same old copy.
  if (last_append_index_ == 0) {
    constexpr std::uint64_t kMinIndexGap = std::uint64_t{1} << 30U;
    const std::uint64_t wall_us = get_clock_index(context_.now.wall);
    const std::uint64_t stored_index = own_copy_.get_header().position.index;
    last_append_index_ =
        stored_index <= wall_us ? wall_us : stored_index + kMinIndexGap + context_.random() % kMinIndexGap;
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

// A start trusts the own copy after such a change, although the disk may have lost the writes since.
bool LogOwner::is_leaving_majority() const {
  const LogHeader& header = own_copy_.get_header();
  return !header.replicas.empty() && (!header.accepted_replicas.empty() || header.has_accepted_empty_set);
}

CommandError LogOwner::make_not_ready(std::string_view cause) const {
  return {ErrorCode::kNotReady, fmt::format("the request log of {} {}", name_, cause)};
}

std::optional<CommandError> LogOwner::find_read_error() const {
  if (superseded_cause_) {
    return make_not_ready("is superseded: " + *superseded_cause_);
  }
  if (!catch_up_.is_ready()) {
    return make_not_ready("is catching up: " + catch_up_.describe_wait());
  }
  return std::nullopt;
}

std::optional<CommandError> LogOwner::find_write_error() const {
  if (auto error = find_read_error()) {
    return error;
  }
  const auto sessions = membership_.get_active_sessions();
  std::vector<std::string> unavailable;
  for (const ReplicaSession& session : sessions) {
    if (const std::string failure = catch_up_.describe_failure(session); !failure.empty()) {
      unavailable.push_back(fmt::format("{} ({})", session.get_name(), failure));
    }
  }
  if (sessions.size() - unavailable.size() < get_majority_count(sessions.size())) {
    return make_not_ready(
        fmt::format("has no quorum: waiting for replicas {}", fmt::join(unavailable, ", ")));
  }
  // A change whose replicas answer completes sooner, so its writes only wait.
  constexpr Duration kMaxHeldWriteTime = std::chrono::seconds(1);
  if (const LogHeader& header = own_copy_.get_header();
      is_leaving_majority() && acceptance_time_ + kMaxHeldWriteTime <= context_.now.monotonic) {
    return make_not_ready(fmt::format("is moving from the replicas [{}] to [{}], which must all answer first",
                                      fmt::join(header.replicas, ", "),
                                      fmt::join(header.accepted_replicas, ", ")));
  }
  if (const ReplicaNames witnesses = catch_up_.list_uninformed_witnesses();
      !witnesses.empty() &&
      catch_up_.get_establishment_time() + kMaxHeldWriteTime <= context_.now.monotonic) {
    return make_not_ready(fmt::format(
        "has changed its replicas, which the witnesses {} must store first; start them and repair their "
        "links, or run `pomona router recover --accept-data-loss`",
        fmt::join(witnesses, ", ")));
  }
  if (own_copy_.get_uncommitted_count() + unwritten_updates_.size() >= kMaxUncommittedEntries) {
    return make_not_ready(
        fmt::format("has reached its limit of {} uncommitted entries", kMaxUncommittedEntries));
  }
  return std::nullopt;
}

void LogOwner::handle_connected(const std::string& replica) {
  ReplicaSession* session = membership_.find_session(replica);
  if (session == nullptr || superseded_cause_) {
    context_.output.session_closes.push_back({name_, replica});
    return;
  }
  session->handle_connected();
  const ReplicaNames& replicas = membership_.get_active_replicas();
  wire::LogHello hello;
  hello.set_min_protocol_version(kMinLogProtocolVersion);
  hello.set_max_protocol_version(kMaxLogProtocolVersion);
  hello.set_network_id(catch_up_.get_network_id());
  hello.set_generation(catch_up_.get_generation());
  hello.mutable_replicas()->Assign(replicas.begin(), replicas.end());
  hello.set_keeps_caught_up(true);
  hello.set_accepts_progress(true);
  session->send_hello(hello);
}

void LogOwner::handle_closed(const std::string& replica) {
  if (ReplicaSession* session = membership_.find_session(replica)) {
    session->handle_closed();
  }
}

Decoded<void> LogOwner::handle_frame(const std::string& replica, std::string_view bytes) {
  ReplicaSession* session = membership_.find_session(replica);
  if (session == nullptr) {
    return {};  // This slice has removed the replica.
  }
  return session->handle_frame(bytes, own_copy_.get_content()).map([&] {
    if (session->take_neighbor_change()) {
      catch_up_.handle_new_neighbors();
    }
    advance_commit_index();
  });
}

void LogOwner::handle_storage_synced(std::uint64_t sequence) {
  own_copy_.handle_storage_synced(sequence);
  advance_commit_index();
}

// A superseded owner leaves the sessions to its successor, since each connection would displace the other.
void LogOwner::detect_successor() {
  const auto sessions = membership_.get_active_sessions();
  // Another log on a minority is a misplaced data directory. On a majority, a successor may have rebuilt it.
  const bool has_lost_majority = std::cmp_greater_equal(
      std::ranges::count_if(sessions, std::bind_front(&CatchUp::is_superseded_by_other_log, &catch_up_)),
      get_majority_count(sessions.size()));
  const auto newer_session = std::ranges::find_if(sessions, [&](const ReplicaSession& session) {
    return catch_up_.is_superseded(session) &&
           (has_lost_majority || !catch_up_.is_superseded_by_other_log(session));
  });
  if (newer_session == sessions.end()) {
    return;
  }
  const std::uint64_t generation = newer_session->find_status()->header.generation;
  superseded_cause_ =
      generation > catch_up_.get_generation()
          ? fmt::format(
                "replica {} holds generation {} of this router, but the configuration has generation {}",
                newer_session->get_name(), generation, catch_up_.get_generation())
          : fmt::format(
                "replica {} holds a newer request log of {}; stop any second router of that name, then "
                "restart this one",
                newer_session->get_name(), name_);
  context_.raise_alarm("log_superseded", *superseded_cause_);
  std::ranges::for_each(membership_.get_sessions(), &ReplicaSession::close_session);
  context_.output.has_new_replica_names = true;
}

void LogOwner::advance_commit_index() {
  detect_successor();
  update_active_replicas();
  catch_up_.advance_rounds();
  if (!catch_up_.is_established()) {
    return;
  }
  std::uint64_t commit_index = own_copy_.get_synced_index();
  if (const auto sessions = membership_.get_active_sessions(); !sessions.empty()) {
    std::vector<std::uint64_t> synced_indexes;
    for (const ReplicaSession& session : sessions) {
      synced_indexes.push_back(session.find_synced_index(catch_up_.get_epoch()).value_or(0));
    }
    std::ranges::sort(synced_indexes, std::greater());
    commit_index = std::min(commit_index, synced_indexes[get_majority_count(sessions.size()) - 1]);
  }
  if (commit_index > own_copy_.get_commit_index() && own_copy_.prepare_commit()) {
    own_copy_.commit_updates(commit_index);
  }
}

void LogOwner::run_timers() {
  std::ranges::for_each(membership_.get_sessions(), &ReplicaSession::run_timers);
  update_active_replicas();
  catch_up_.advance_rounds();
  // The set that is being stored may no longer be the configured one.
  if (catch_up_.is_writing_own_copy()) {
    own_copy_.record_accepted_replicas(membership_.get_accepted_replicas());
  }
  if (write_deadline_ <= context_.now.monotonic) {
    write_appends();
  }
  own_copy_.write_due_header();
}

void LogOwner::write_appends() {
  if (unwritten_updates_.empty() || !catch_up_.is_established() || is_leaving_majority()) {
    return;
  }
  write_deadline_ = kNever;
  // Shipping overlaps the local sync. Every copy of an epoch is a prefix of this process's appends, so it
  // does not matter which disk is ahead at a crash.
  const auto frames = encode_appends(own_copy_.get_header(), unwritten_updates_);
  for (ReplicaSession& session : membership_.get_active_sessions()) {
    session.send_appends(catch_up_.get_epoch(), unwritten_updates_, frames);
  }
  own_copy_.write_updates(std::exchange(unwritten_updates_, {}));
  ++batch_count_;
}

TimePoint LogOwner::get_next_deadline() const {
  TimePoint deadline = std::min(
      catch_up_.is_established() && !is_leaving_majority() ? write_deadline_ : catch_up_.get_next_deadline(),
      own_copy_.get_header_deadline());
  for (const ReplicaSession& session : membership_.get_sessions()) {
    deadline = std::min(deadline, session.get_next_deadline());
  }
  return deadline;
}

void LogOwner::fill_status(StatusView& status) const {
  status.replicas.clear();
  for (const std::string& replica : membership_.get_configured_replicas()) {
    const ReplicaSession& session = *membership_.find_session(replica);
    const LogPosition position =
        session.has_answered() ? session.find_status()->header.position : LogPosition();
    // Operators take this as the end of a replacement, which includes the write of the own copy.
    const bool is_caught_up =
        catch_up_.is_established() && session.find_synced_index(catch_up_.get_epoch()) &&
        (position.index >= own_copy_.get_commit_index() || session.get_lag() < kMaxCaughtUpLag);
    status.replicas.push_back({.name = replica,
                               .is_connected = session.is_connected(),
                               .is_caught_up = is_caught_up,
                               .epoch = position.epoch,
                               .index = position.index,
                               .failure = catch_up_.describe_failure(session)});
  }
  status.counters["log_appends"] = append_count_;
  status.counters["log_append_batches"] = batch_count_;
  for (const auto& [name, count] : membership_.get_counters()) {
    status.counters[name] = count;
  }
  status.counters[kRepairCounter] += catch_up_.has_repaired_own_copy() ? 1 : 0;
}

std::uint64_t LogOwner::get_notice_epoch() const {
  const LogHeader& header = own_copy_.get_header();
  return catch_up_.is_ready() && header.replica_set_epoch != 0 ? header.position.epoch : 0;
}

void LogOwner::fill_notice(wire::ReplicaSetNotice& notice) const {
  if (get_notice_epoch() == 0) {
    return;
  }
  const LogHeader& header = own_copy_.get_header();
  notice.set_network_id(header.network_id);
  notice.set_generation(header.generation);
  notice.set_epoch(header.replica_set_epoch);
  notice.mutable_replicas()->Assign(header.replicas.begin(), header.replicas.end());
  notice.set_origin_epoch(header.origin_epoch);
  const auto& [current, former, former_replicas] = header.witnesses;
  for (const ReplicaNames& names :
       {current, subtract_names(former, current), subtract_names(former_replicas, header.replicas)}) {
    notice.mutable_witnesses()->Add(names.begin(), names.end());
  }
}

void LogOwner::handle_replica_set_notice(const std::string& router, const wire::ReplicaSetNotice& notice) {
  for (const wire::WitnessedSet& set : notice.witnessed_sets()) {
    if (set.owner() == name_ && set.generation() == catch_up_.get_generation()) {
      catch_up_.get_witnesses().handle_witnessed_set(router, set);
    }
  }
  for (const wire::HostedLog& log : notice.hosted_logs()) {
    if (!catch_up_.is_ready() && log.owner() == name_ && log.generation() == catch_up_.get_generation()) {
      catch_up_.add_advertised_replica(router, log.replica_set_epoch());
    }
  }
}

std::optional<CommandError> LogOwner::find_reconfigure_error(
    const RouterSettings& settings, const std::optional<std::string>& storage_error) const {
  const ReplicaNames& replicas = settings.replicas;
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
  if (std::ranges::is_permutation(replicas, membership_.get_configured_replicas())) {
    return std::nullopt;
  }
  if (settings.is_replica_list_missing) {
    return CommandError{ErrorCode::kRefused,
                        fmt::format("cannot change the replicas of {}: {}", name_, kMissingReplicaListError)};
  }
  const bool cannot_record = storage_error && own_copy_.needs_acceptance_record(replicas);
  if (const auto cause = cannot_record ? storage_error : find_unsafe_change(replicas)) {
    return CommandError{ErrorCode::kRefused,
                        fmt::format("cannot change the replicas of {}: {}", name_, *cause)};
  }
  return std::nullopt;
}

std::optional<std::string> LogOwner::find_unsafe_change(const ReplicaNames& replicas) const {
  if (catch_up_.is_ready()) {
    return membership_.find_unsafe_change(replicas, std::bind_front(&CatchUp::is_available, &catch_up_));
  }
  // A removed replica may have the last copy of a write, since no router can tell that another copy is old.
  const auto describe_removal = [](const ReplicaNames& removed, std::string_view replicas_to_start) {
    return fmt::format(
        "it has not caught up, and {} may hold the only copies of saved requests; start {}, or first run "
        "`pomona router recover --accept-data-loss`",
        fmt::join(removed, ", "), replicas_to_start);
  };
  // The own disk may name an outdated replica set, so a removal waits until a replica has named its set.
  const ReplicaNames& configured = membership_.get_configured_replicas();
  const ReplicaNames removed = subtract_names(configured, replicas);
  ReplicaNames unanswered;
  bool is_set_named = false;
  for (const std::string& name : configured) {
    if (const ReplicaStatus* status = membership_.find_session(name)->find_status()) {
      is_set_named = is_set_named || !status->header.replicas.empty();
    } else if (contains_name(replicas, name)) {
      unanswered.push_back(name);
    }
  }
  if (!is_set_named && !removed.empty() && !unanswered.empty()) {
    return describe_removal(removed, fmt::to_string(fmt::join(unanswered, " or ")));
  }
  const ReplicaNames stored = catch_up_.find_stored_replica_set();
  const ReplicaNames unread = subtract_names(stored, replicas);
  // Missing replicas may be put back one at a time.
  const ReplicaNames missing = subtract_names(stored, configured);
  if (unread.empty() || (unread != missing && std::ranges::includes(missing, unread))) {
    return std::nullopt;
  }
  return describe_removal(unread, "them");
}

bool LogOwner::store_accepted_replicas(const ReplicaNames& replicas) {
  const bool is_configured = std::ranges::is_permutation(replicas, membership_.get_configured_replicas());
  if (!is_configured && (!catch_up_.is_ready() || !own_copy_.needs_acceptance_record(replicas))) {
    return true;
  }
  membership_.set_accepted_replicas(replicas);
  if (catch_up_.is_ready()) {
    acceptance_time_ = is_leaving_majority() ? acceptance_time_ : context_.now.monotonic;
    write_appends();  // A disk that has the record must have every write that was accepted before it.
    own_copy_.record_accepted_replicas(replicas);
  }
  return is_configured || own_copy_.is_acceptance_synced();
}

void LogOwner::reconfigure(const RouterSettings& settings) {
  catch_up_.reconfigure(settings);
  membership_.set_configured_replicas(settings.replicas);
  store_accepted_replicas(settings.replicas);
  update_active_replicas();
}

void LogOwner::update_active_replicas() {
  // The write of a fetched state cannot be withdrawn.
  if (superseded_cause_ || catch_up_.is_writing_own_copy()) {
    return;
  }
  const auto is_writable = [this](const ReplicaSession& session) { return catch_up_.is_writable(session); };
  const auto is_available = [this](const ReplicaSession& session) { return catch_up_.is_available(session); };
  if (catch_up_.is_ready() ? membership_.advance_change(is_writable, is_available,
                                                        !own_copy_.get_header().witnesses.current.empty())
                           : membership_.activate_replicas(choose_catch_up_replicas())) {
    catch_up_.restart_rounds();
  }
  membership_.remove_unused_sessions();
}

// If a majority of another set is still caught up, the change to the configured one is pending. That set
// then serves as it did before the start. But its replicas may also be former members that have missed their
// removal, which only the other configured replicas can show.
ReplicaNames LogOwner::choose_catch_up_replicas() const {
  const ReplicaNames& configured = membership_.get_configured_replicas();
  std::map<ReplicaNames, std::size_t> caught_up_counts;
  ReplicaNames latest_replicas = configured;
  std::uint64_t latest_epoch = 0;
  for (const std::string& replica : configured) {
    const ReplicaSession& session = *membership_.find_session(replica);
    const ReplicaStatus* status = session.find_status();
    if (catch_up_.get_mode() == CatchUp::Mode::kRecovery ||
        (status == nullptr && catch_up_.is_connecting())) {
      return configured;
    }
    if (status == nullptr || status->header.generation != catch_up_.get_generation()) {
      continue;
    }
    const LogHeader& header = status->header;
    if (const auto epoch = std::max(header.position.epoch, header.replica_set_epoch); epoch > latest_epoch) {
      latest_epoch = epoch;
      latest_replicas = header.replicas;
    }
    caught_up_counts[header.replicas] += catch_up_.is_writable(session) && status->is_caught_up ? 1 : 0;
  }
  const std::size_t quorum = get_majority_count(std::max(latest_replicas.size(), configured.size()));
  return caught_up_counts[latest_replicas] >= quorum ? latest_replicas : configured;
}

}  // namespace pomona
