#include "core/request_log/log_owner.h"

#include <fmt/format.h>

#include <algorithm>
#include <functional>
#include <ranges>
#include <set>

#include "core/model/invariant.h"

namespace pomona {
namespace {

constexpr std::uint64_t kMinIndexGap = std::uint64_t{1} << 30U;

}  // namespace

LogOwner::LogOwner(Context& context, const RouterSettings& settings, const StoredState& stored_state)
    : context_(context),
      name_(settings.name),
      configured_replicas_(settings.replicas),
      accepted_replicas_(settings.replicas),
      own_copy_(context, settings, stored_state),
      addressed_replicas_(settings.replicas.begin(), settings.replicas.end()),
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
  // so the wall clock exceeds them. An index that is ahead of the clock is a plain counter, whose forgotten
  // values follow it closely. The gap is random, because two starts may continue the same old copy.
  if (last_append_index_ == 0) {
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
  std::vector<std::string> unavailable;
  for (const ReplicaSession& session : sessions_) {
    if (const std::string failure = catch_up_.describe_failure(session); !failure.empty()) {
      unavailable.push_back(fmt::format("{} ({})", session.get_name(), failure));
    }
  }
  if (sessions_.size() - unavailable.size() < get_majority_count(sessions_.size())) {
    return make_not_ready(
        fmt::format("has no quorum: waiting for replicas {}", fmt::join(unavailable, ", ")));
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
  hello.set_keeps_caught_up(true);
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
  // Another log on a minority is a misplaced data directory. On a majority, a successor may have rebuilt it.
  const bool has_lost_majority = std::cmp_greater_equal(
      std::ranges::count_if(sessions_, std::bind_front(&CatchUp::is_superseded_by_other_log, &catch_up_)),
      get_majority_count(sessions_.size()));
  const auto witness = std::ranges::find_if(sessions_, [&](const ReplicaSession& session) {
    return catch_up_.is_superseded(session) &&
           (has_lost_majority || !catch_up_.is_superseded_by_other_log(session));
  });
  if (witness == sessions_.end()) {
    return;
  }
  const std::uint64_t generation = witness->find_status()->header.generation;
  superseded_cause_ =
      generation > catch_up_.get_generation()
          ? fmt::format(
                "replica {} holds generation {} of this router, but the configuration has generation {}",
                witness->get_name(), generation, catch_up_.get_generation())
          : fmt::format(
                "replica {} holds a newer request log of {}; stop any second router of that name, then "
                "restart this one",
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
  switch_replica_set();
  catch_up_.advance_rounds();
  // The set that is being stored may no longer be the configured one.
  if (catch_up_.is_writing_own_copy()) {
    own_copy_.record_accepted_replicas(accepted_replicas_);
  }
  if (write_deadline_ <= context_.now.monotonic) {
    write_appends();
  }
  own_copy_.write_due_commit_index();
}

void LogOwner::write_appends() {
  if (unwritten_updates_.empty() || !catch_up_.is_established()) {
    return;
  }
  write_deadline_ = kNever;
  // Shipping overlaps the local sync. Every copy of an epoch is a prefix of this process's appends, so it
  // does not matter which disk is ahead at a crash.
  const auto frames = encode_appends(own_copy_.get_header(), unwritten_updates_);
  for (ReplicaSession& session : sessions_) {
    session.send_appends(catch_up_.get_epoch(), unwritten_updates_, frames);
  }
  own_copy_.write_updates(std::exchange(unwritten_updates_, {}));
  ++batch_count_;
}

TimePoint LogOwner::get_next_deadline() const {
  TimePoint deadline = std::min(catch_up_.is_established() ? write_deadline_ : catch_up_.get_next_deadline(),
                                own_copy_.get_commit_index_deadline());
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
                               .failure = catch_up_.describe_failure(session)});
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
  std::vector<std::string> names = configured_replicas_;
  for (const ReplicaSessions* sessions : {&sessions_, &joining_sessions_}) {
    std::ranges::copy_if(subtract_names(get_replica_set(*sessions), configured_replicas_),
                         std::back_inserter(names),
                         [&](const std::string& name) { return addressed_replicas_.contains(name); });
  }
  return names;
}

std::uint64_t LogOwner::get_replica_set_epoch() const {
  return catch_up_.is_ready() ? own_copy_.get_header().replica_set_epoch : 0;
}

void LogOwner::fill_notice(wire::ReplicaSetNotice& notice) const {
  if (get_replica_set_epoch() == 0) {
    return;
  }
  const LogHeader& header = own_copy_.get_header();
  notice.set_network_id(header.network_id);
  notice.set_generation(header.generation);
  notice.set_epoch(header.replica_set_epoch);
  notice.mutable_replicas()->Assign(header.replicas.begin(), header.replicas.end());
}

void LogOwner::handle_replica_set_notice(const std::string& router, std::string_view bytes) {
  wire::ReplicaSetNotice notice;
  if (catch_up_.is_ready() || !parse_frame(bytes, notice)) {
    return;
  }
  for (const wire::HostedLog& log : notice.hosted_logs()) {
    if (log.owner() == name_ && log.generation() == catch_up_.get_generation()) {
      catch_up_.add_advertised_replica(router, log.replica_set_epoch());
    }
  }
}

std::optional<CommandError> LogOwner::find_reconfigure_error(
    const RouterSettings& settings, const std::optional<std::string>& storage_error) const {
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

// The own disk may name an outdated replica set, so a removal waits until a replica has named its set.
std::vector<std::string> LogOwner::list_awaited_replicas(const std::vector<std::string>& replicas) const {
  std::vector<std::string> awaited;
  for (const std::string& name : configured_replicas_) {
    const ReplicaStatus* status = find_session(name)->find_status();
    if (status != nullptr && !status->header.replicas.empty()) {
      return {};
    }
    if (status == nullptr && std::ranges::count(replicas, name) > 0) {
      awaited.push_back(name);
    }
  }
  return subtract_names(configured_replicas_, replicas).empty() ? std::vector<std::string>() : awaited;
}

std::optional<std::string> LogOwner::find_unsafe_change(const std::vector<std::string>& replicas) const {
  // Any other copy may be an old one, which no router can tell.
  if (!catch_up_.is_ready()) {
    if (const auto awaited = list_awaited_replicas(replicas); !awaited.empty()) {
      return fmt::format(
          "it has not caught up, and {} may hold the only copies of saved requests; start {}, or first run "
          "`pomona router recover --accept-data-loss`",
          fmt::join(subtract_names(configured_replicas_, replicas), ", "), fmt::join(awaited, " or "));
    }
    const auto unread = subtract_names(catch_up_.find_stored_replica_set(), replicas);
    if (unread.empty()) {
      return std::nullopt;
    }
    // Missing replicas may be put back one at a time.
    const auto missing = subtract_names(catch_up_.find_stored_replica_set(), configured_replicas_);
    if (unread != missing && std::ranges::includes(missing, unread)) {
      return std::nullopt;
    }
    return fmt::format(
        "it has not caught up, and {} may hold the only copies of saved requests; start them, or first run "
        "`pomona router recover --accept-data-loss`",
        fmt::join(unread, ", "));
  }
  const auto serving = catch_up_.is_changing_replica_set() ? previous_replicas_ : get_replica_set(sessions_);
  if (std::ranges::is_permutation(replicas, serving)) {
    return std::nullopt;  // This withdraws a pending change.
  }
  const std::vector<std::string> removed = subtract_names(configured_replicas_, replicas);
  if (removed.size() > 1) {
    return fmt::format("the change removes {}; replace one replica at a time", fmt::join(removed, ", "));
  }
  const auto is_available = [&](const std::string& name) {
    return catch_up_.describe_failure(*find_session(name)).empty();
  };
  if (const auto leaving = subtract_names(serving, replicas);
      leaving.size() > 1 && !std::ranges::includes(subtract_names(serving, configured_replicas_), leaving) &&
      std::ranges::any_of(leaving, is_available)) {
    return fmt::format("with the pending change it removes {}; complete or revert that change first",
                       fmt::join(leaving, ", "));
  }
  // The new set needs an answer from every member. Replacing one of two unreachable replicas is still
  // allowed, because writes have stopped already and the other one is replaced next.
  std::vector<std::string> disconnected = configured_replicas_;
  std::erase_if(disconnected, is_available);
  if (!disconnected.empty() && (removed.empty() || std::ranges::count(disconnected, removed.front()) == 0)) {
    return fmt::format("replicas {} are not connected; restore or replace them first",
                       fmt::join(disconnected, ", "));
  }
  return std::nullopt;
}

bool LogOwner::store_accepted_replicas(const std::vector<std::string>& replicas) {
  const bool is_configured = std::ranges::is_permutation(replicas, configured_replicas_);
  if (!is_configured && (!catch_up_.is_ready() || !own_copy_.needs_acceptance_record(replicas))) {
    return true;
  }
  accepted_replicas_ = replicas;
  if (catch_up_.is_ready()) {
    own_copy_.record_accepted_replicas(replicas);
  }
  return is_configured || own_copy_.is_acceptance_synced();
}

void LogOwner::reconfigure(const RouterSettings& settings) {
  catch_up_.set_network_id(settings.network_id);
  configured_replicas_ = settings.replicas;
  addressed_replicas_.insert(configured_replicas_.begin(), configured_replicas_.end());
  has_sent_probes_ = false;
  store_accepted_replicas(configured_replicas_);
  add_sessions(configured_replicas_);
  context_.output.has_new_replica_names = true;
  switch_replica_set();
}

void LogOwner::remove_sessions(ReplicaSessions& sessions, const std::vector<std::string>& kept_replicas) {
  for (const std::string& replica : subtract_names(get_replica_set(sessions), kept_replicas)) {
    const auto session = std::ranges::find(sessions, replica, &ReplicaSession::get_name);
    session->close_session();
    session->add_counters(counters_);
    sessions.erase(session);
    context_.output.has_new_replica_names = true;
  }
}

void LogOwner::switch_replica_set() {
  // The write of a fetched state cannot be withdrawn.
  if (superseded_cause_ || catch_up_.is_writing_own_copy()) {
    return;
  }
  const auto is_selected = [&](const std::vector<std::string>& replicas) {
    return std::ranges::is_permutation(sessions_ | std::views::transform(&ReplicaSession::get_name),
                                       replicas);
  };
  const auto has_failed = [&](const ReplicaSession& session) {
    return !catch_up_.describe_failure(session).empty();
  };
  if (!catch_up_.is_ready()) {
    if (const auto replicas = choose_catch_up_replicas(); !is_selected(replicas)) {
      select_sessions(replicas);
      catch_up_.handle_replica_set_changed();
    }
  } else if (catch_up_.is_changing_replica_set()) {
    if (!is_selected(configured_replicas_) || std::ranges::any_of(sessions_, has_failed)) {
      select_sessions(previous_replicas_);
      catch_up_.handle_replica_set_restored();
    }
  } else if (!is_selected(configured_replicas_) && probe_configured_replicas()) {
    has_sent_probes_ = false;
    previous_replicas_ = get_replica_set(sessions_);
    select_sessions(configured_replicas_);
    catch_up_.handle_replica_set_changed();
  }
  if (!catch_up_.is_changing_replica_set()) {
    remove_sessions(joining_sessions_, configured_replicas_);
  }
}

void LogOwner::add_sessions(const std::vector<std::string>& replicas) {
  for (const std::string& replica : replicas) {
    if (find_session(replica) == nullptr) {
      joining_sessions_.emplace_back(context_, SessionId{name_, replica});
    }
  }
}

void LogOwner::select_sessions(const std::vector<std::string>& replicas) {
  add_sessions(replicas);
  std::ranges::move(std::exchange(sessions_, {}), std::back_inserter(joining_sessions_));
  for (ReplicaSession& session : std::exchange(joining_sessions_, {})) {
    session.cancel_transfers();
    const bool is_member = std::ranges::count(replicas, session.get_name()) > 0;
    (is_member ? sessions_ : joining_sessions_).push_back(std::move(session));
  }
  std::ranges::sort(sessions_, {}, &ReplicaSession::get_name);
  context_.output.has_new_replica_names = true;
}

// If a majority of another set is still caught up, the change to the configured one is pending. That set
// then serves as it did before the start. But they may also be former members that have missed their removal,
// which only the other configured replicas can show.
std::vector<std::string> LogOwner::choose_catch_up_replicas() const {
  std::map<std::vector<std::string>, std::size_t> caught_up_counts;
  std::vector<std::string> latest_replicas = configured_replicas_;
  std::uint64_t latest_epoch = 0;
  for (const std::string& replica : configured_replicas_) {
    const ReplicaSession& session = *find_session(replica);
    const ReplicaStatus* status = session.find_status();
    if (catch_up_.is_quorum_waived() || (status == nullptr && catch_up_.is_connecting())) {
      return configured_replicas_;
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
  const std::size_t quorum =
      get_majority_count(std::max(latest_replicas.size(), configured_replicas_.size()));
  return caught_up_counts[latest_replicas] >= quorum ? latest_replicas : configured_replicas_;
}

bool LogOwner::probe_configured_replicas() {
  const auto sessions =
      configured_replicas_ |
      std::views::transform([&](const std::string& name) -> ReplicaSession& { return *find_session(name); });
  if (!std::ranges::all_of(sessions, std::bind_front(&CatchUp::is_writable, &catch_up_))) {
    has_sent_probes_ = false;
    return false;
  }
  if (!std::exchange(has_sent_probes_, true)) {
    std::ranges::for_each(sessions, &ReplicaSession::send_probe);
  }
  return std::ranges::none_of(sessions, &ReplicaSession::has_unanswered_probe);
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
