#include "core/request_log/request_log.h"

#include <fmt/core.h>

#include "core/request_log/log_owner.h"
#include "core/request_log/replica_host.h"

namespace pomona {
namespace {

// The host would apply this output to the session's next connection.
void discard_session_output(Output& output, const SessionId& session) {
  std::erase_if(output.session_frames, [&](const SessionFrame& frame) { return frame.session == session; });
  std::erase(output.session_closes, session);
}

}  // namespace

RequestLog::RequestLog(Context& context, const RouterSettings& settings, const StoredState& stored_state)
    : context_(context),
      owner_(std::make_unique<LogOwner>(context, settings, stored_state)),
      replica_host_(std::make_unique<ReplicaHost>(context, settings.name, stored_state)) {}

RequestLog::~RequestLog() = default;

bool RequestLog::is_ready() const {
  return owner_->is_ready();
}

const LogEntries& RequestLog::get_entries() const {
  return owner_->get_copy().get_entries();
}

std::uint64_t RequestLog::append(std::string key, std::optional<std::string> value) {
  return owner_->append_entry(std::move(key), std::move(value));
}

std::uint64_t RequestLog::get_commit_index() const {
  return owner_->get_copy().get_commit_index();
}

std::optional<CommandError> RequestLog::find_write_error() const {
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
  owner_->handle_storage_synced(sequence);
  replica_host_->handle_storage_synced(sequence);
}

void RequestLog::handle_storage_failed(std::string_view message) {
  owner_->handle_storage_failed(message);
  replica_host_->handle_storage_failed();
}

std::vector<std::string> RequestLog::get_replica_names() const {
  return owner_->get_replica_names();
}

void RequestLog::flush() {
  owner_->flush_appends();
}

TimePoint RequestLog::get_next_deadline() const {
  return owner_->get_next_deadline();
}

void RequestLog::fill_status(StatusView& status) const {
  owner_->fill_status(status);
}

std::optional<CommandError> RequestLog::find_reconfigure_error(
    const std::vector<std::string>& replicas) const {
  return owner_->find_reconfigure_error(replicas);
}

void RequestLog::reconfigure(const std::vector<std::string>& replicas) {
  owner_->set_replicas(replicas);
}

void RequestLog::recover_accepting_data_loss() {
  owner_->waive_quorum();
}

}  // namespace pomona
