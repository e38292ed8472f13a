#include "core/request_log/request_log.h"

#include <fmt/core.h>

#include "core/request_log/log_owner.h"
#include "core/request_log/replica_host.h"
#include "core/request_log/witness_table.h"

namespace pomona {
namespace {

// The host would apply this output to the session's next connection.
void discard_session_output(Output& output, const SessionId& session) {
  std::erase_if(output.session_frames, [&](const SessionFrame& frame) { return frame.session == session; });
  std::erase(output.session_closes, session);
}

std::string describe_missing_replica_list(const std::string& router) {
  return fmt::format("{} refuses writes: {}", router, kMissingReplicaListError);
}

}  // namespace

RequestLog::RequestLog(Context& context, const RouterSettings& settings, const StoredState& stored_state)
    : context_(context),
      owner_(std::make_unique<LogOwner>(context, settings, stored_state)),
      replica_host_(std::make_unique<ReplicaHost>(context, settings, stored_state)),
      witness_table_(std::make_unique<WitnessTable>(context, settings.name, stored_state)),
      storage_monitor_(context),
      stall_timeout_(settings.timers.request_timeout),
      is_replica_list_missing_(settings.is_replica_list_missing),
      max_change_bytes_(settings.max_change_bytes) {
  if (is_replica_list_missing_) {
    context_.raise_alarm("replicas_not_configured", describe_missing_replica_list(settings.name));
  }
}

RequestLog::~RequestLog() = default;

bool RequestLog::is_ready() const {
  return owner_->get_catch_up().is_ready();
}

bool RequestLog::has_read_quorum() const {
  return owner_->get_catch_up().has_read_best_state();
}

bool RequestLog::is_starting() const {
  return !is_ready() && owner_->get_catch_up().is_connecting();
}

const LogEntries& RequestLog::get_entries() const {
  return owner_->get_copy().get_content().entries;
}

std::optional<std::uint64_t> RequestLog::find_state_digest() const {
  return owner_->get_catch_up().has_any_copy() ? std::optional(owner_->get_copy().get_header().digest)
                                               : std::nullopt;
}

bool RequestLog::is_fetching() const {
  return owner_->get_catch_up().is_fetching();
}

std::uint64_t RequestLog::append(std::string key, std::optional<std::string> value,
                                 Duration max_write_delay) {
  hints_.erase(key);
  return owner_->append_entry(std::move(key), std::move(value), max_write_delay);
}

// encode_appends keeps a segment and the entry that follows it in one frame.
std::uint64_t RequestLog::append_change(std::string key, std::optional<std::string> value,
                                        const Change& change, Duration max_write_delay) {
  if (!changes_) {
    changes_.emplace(get_entries());
  }
  auto [segment_key, segment] = changes_->add_change(change, context_.now.wall);
  // This many segments outweigh the largest change, and a lowered limit takes effect in steps.
  constexpr int kMaxDroppedCount = 128;
  for (int count = 0; count < kMaxDroppedCount; ++count) {
    std::optional<std::string> excess_key = changes_->take_excess_key(max_change_bytes_);
    if (!excess_key) {
      break;
    }
    append(std::move(*excess_key), std::nullopt, max_write_delay);
  }
  append(std::move(segment_key), std::move(segment), max_write_delay);
  return append(std::move(key), std::move(value), max_write_delay);
}

bool RequestLog::was_disk_outdated() const {
  return owner_->get_catch_up().was_disk_outdated();
}

void RequestLog::save_hint(std::string key, std::optional<std::string> value) {
  hints_.insert_or_assign(std::move(key), std::move(value));
  hint_deadline_ = std::min(hint_deadline_, context_.now.monotonic + kHintDelay);
}

void RequestLog::append_due_hints() {
  hint_window_.handle_commit(get_commit_index(), context_.now.monotonic);
  if (hint_deadline_ > context_.now.monotonic || hint_window_.is_full(get_commit_index())) {
    return;
  }
  if (find_commit_error() || !owner_->get_catch_up().is_established()) {
    hint_deadline_ = context_.now.monotonic + kHintDelay;
    return;
  }
  // The comparison below needs all earlier appends.
  owner_->write_appends();
  for (WorkShare share(context_.budget);
       !hints_.empty() && !hint_window_.is_full(get_commit_index()) && share.take_step();) {
    auto hint = hints_.extract(hints_.begin());
    const LogEntry* entry = owner_->get_copy().get_written_entries().find_entry(hint.key());
    if (entry != nullptr ? hint.mapped() != entry->value : hint.mapped().has_value()) {
      hint_window_.record_hint(owner_->append_entry(std::move(hint.key()), std::move(hint.mapped())),
                               context_.now.monotonic);
    }
  }
  hint_deadline_ = hints_.empty() ? kNever : hint_deadline_;
}

std::uint64_t RequestLog::get_commit_index() const {
  return owner_->get_copy().get_commit_index();
}

std::uint64_t RequestLog::get_known_commit_index() const {
  return owner_->get_copy().get_header().commit_index;
}

std::uint64_t RequestLog::get_trusted_index() const {
  return owner_->get_copy().get_trusted_index();
}

std::optional<CommandError> RequestLog::find_read_error() const {
  std::optional<CommandError> error = owner_->find_read_error();
  // A disk that fails during catch-up is the cause, and the message names it.
  if (error && !is_ready()) {
    error->message = find_write_error()->message;
  }
  return error;
}

std::optional<CommandError> RequestLog::find_write_error() const {
  std::optional<CommandError> error = find_commit_error();
  if (!error && is_replica_list_missing_) {
    error = {ErrorCode::kNotReady, describe_missing_replica_list(owner_->get_name())};
  }
  return error;
}

std::optional<CommandError> RequestLog::find_commit_error() const {
  if (const auto& error = storage_monitor_.get_error()) {
    return CommandError{ErrorCode::kStorageFailure,
                        fmt::format("{} cannot save requests: {}", owner_->get_name(), *error)};
  }
  return owner_->find_write_error();
}

bool RequestLog::is_owned(const SessionId& session) const {
  return session.owner == owner_->get_name();
}

void RequestLog::handle_session_connected(const SessionId& session) {
  discard_session_output(context_.output, session);
  if (is_owned(session)) {
    owner_->handle_connected(session.replica);
  } else if (session.replica == owner_->get_name() && is_valid_name(session.owner)) {
    replica_host_->handle_connected(session.owner);
  } else {
    context_.output.session_closes.push_back(session);
  }
}

void RequestLog::handle_session_closed(const SessionId& session) {
  discard_session_output(context_.output, session);
  if (is_owned(session)) {
    owner_->handle_closed(session.replica);
  } else if (session.replica == owner_->get_name()) {
    replica_host_->handle_closed(session.owner);
  }
}

void RequestLog::handle_session_frame(const SessionId& session, std::string_view bytes) {
  Decoded<void> result;
  if (is_owned(session)) {
    result = owner_->handle_frame(session.replica, bytes);
  } else if (session.replica == owner_->get_name()) {
    result = replica_host_->handle_frame(session.owner, bytes);
  }
  if (!result) {
    context_.raise_alarm("invalid_session_frame",
                         fmt::format("closed the session of owner {} with replica {}: {}", session.owner,
                                     session.replica, result.error()));
    handle_session_closed(session);
    context_.output.session_closes.push_back(session);
  }
}

void RequestLog::handle_storage_synced(std::uint64_t sequence) {
  storage_monitor_.handle_storage_synced(sequence);
  owner_->handle_storage_synced(sequence);
  replica_host_->handle_storage_synced(sequence);
  witness_table_->handle_storage_synced(sequence);
}

void RequestLog::handle_storage_failed(std::string_view message) {
  storage_monitor_.handle_storage_failed(message);
  replica_host_->handle_storage_failed();
}

std::vector<std::string> RequestLog::get_replica_names() const {
  return owner_->get_replica_names();
}

std::string RequestLog::make_replica_set_notice() const {
  wire::ReplicaSetNotice notice;
  owner_->fill_notice(notice);
  replica_host_->fill_notice(notice);
  witness_table_->fill_notice(notice);
  return notice.SerializeAsString();
}

NoticeVersion RequestLog::get_notice_version() const {
  return {owner_->get_notice_epoch(),
          replica_host_->get_notice_version() + witness_table_->get_notice_version()};
}

void RequestLog::handle_replica_set_notice(const std::string& router, std::string_view bytes) {
  if (wire::ReplicaSetNotice notice; parse_frame(bytes, notice)) {
    owner_->handle_replica_set_notice(router, notice);
    replica_host_->handle_replica_set_notice(router, notice);
    witness_table_->handle_notice(router, notice);
  }
}

bool RequestLog::is_waiting_for_topology() const {
  return owner_->get_catch_up().is_waiting_for_topology();
}

void RequestLog::handle_topology_loaded() {
  owner_->get_catch_up().handle_topology_loaded();
}

bool RequestLog::needs_census() const {
  return owner_->get_catch_up().needs_census();
}

const std::map<std::string, std::vector<std::string>>& RequestLog::get_answered_neighbors() const {
  return owner_->get_catch_up().get_answered_neighbors();
}

bool RequestLog::can_complete_census() const {
  return owner_->get_catch_up().can_complete_census();
}

std::vector<std::string> RequestLog::list_unread_witnesses() const {
  const LogHeader& staged = owner_->get_copy().get_header();
  return owner_->get_catch_up().get_witnesses().has_read_witness(staged) ? ReplicaNames()
                                                                         : staged.witnesses.current;
}

void RequestLog::handle_witness_read(const std::string& router) {
  owner_->get_catch_up().get_witnesses().handle_record_read(router);
}

const std::string* RequestLog::find_only_witness() const {
  const ReplicaNames& witnesses = owner_->get_copy().get_header().witnesses.current;
  return is_ready() && witnesses.size() == 1 ? &witnesses.front() : nullptr;
}

void RequestLog::set_witness_neighbors(const std::string& witness, std::vector<std::string> neighbors) {
  if (CatchUp& catch_up = owner_->get_catch_up();
      catch_up.get_witnesses().set_witness_neighbors(witness, std::move(neighbors))) {
    catch_up.handle_new_neighbors();
  }
}

void RequestLog::set_unread_routers(UnreadRouters routers) {
  owner_->get_catch_up().set_unread_routers(std::move(routers));
}

void RequestLog::handle_census_completed() {
  owner_->get_catch_up().handle_census_completed();
}

void RequestLog::flush() {
  append_due_hints();
  owner_->run_timers();
  storage_monitor_.run_timer(stall_timeout_);
  if (storage_monitor_.get_error()) {
    replica_host_->handle_storage_failed();
  }
}

TimePoint RequestLog::get_next_deadline() const {
  return std::min({owner_->get_next_deadline(), storage_monitor_.get_next_deadline(),
                   hint_window_.is_full(get_commit_index()) ? kNever : hint_deadline_});
}

void RequestLog::fill_status(StatusView& status) const {
  owner_->fill_status(status);
  status.counters["log_storage_failures"] = storage_monitor_.get_failure_count();
}

std::optional<CommandError> RequestLog::find_reconfigure_error(const RouterSettings& settings) const {
  return owner_->find_reconfigure_error(settings, storage_monitor_.get_error());
}

bool RequestLog::store_accepted_replicas(const std::vector<std::string>& replicas) {
  return owner_->store_accepted_replicas(replicas);
}

void RequestLog::reconfigure(const RouterSettings& settings) {
  stall_timeout_ = settings.timers.request_timeout;
  is_replica_list_missing_ = settings.is_replica_list_missing;
  max_change_bytes_ = settings.max_change_bytes;
  replica_host_->reconfigure(settings);
  owner_->reconfigure(settings);
}

void RequestLog::erase_hosted_copy(RequestId request, const std::string& owner) {
  replica_host_->erase_copy(request, owner);
}

void RequestLog::recover_accepting_data_loss() {
  owner_->get_catch_up().begin_recovery();
}

}  // namespace pomona
