#include "core/request_log/replica_session.h"

#include <fmt/core.h>

namespace pomona {

Decoded<void> ReplicaSession::handle_frame(std::string_view bytes) {
  if (!connection_) {
    return {};  // This slice has closed the session.
  }
  wire::ReplicaFrame frame;
  if (bytes.size() > kMaxFrameBytes || !frame.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))) {
    return tl::unexpected(fmt::format("a frame of {} bytes is malformed", bytes.size()));
  }
  const std::uint64_t number = frame.request_number();
  if (number <= connection_->completed_count ||
      number - connection_->completed_count > connection_->outstanding_requests.size()) {
    return tl::unexpected(fmt::format("request_number {} is not outstanding", number));
  }
  if (frame.has_status()) {
    return handle_status(number, frame.status());
  }
  if (!frame.has_state()) {
    return tl::unexpected<std::string>("a frame holds no known response");
  }
  // Chunks with another number belong to a fetch that a later one has replaced.
  return number == connection_->fetch_number ? handle_fetched_chunk(frame.state()) : Decoded<void>();
}

Decoded<void> ReplicaSession::handle_status(std::uint64_t request_number,
                                            const wire::ReplicaStatus& message) {
  Connection& connection = *connection_;
  const auto position = decode_position(message.promised_epoch(), message.epoch(), message.index());
  if (!position) {
    return tl::unexpected(position.error());
  }
  if (is_fetching() && request_number >= connection.fetch_number) {
    return tl::unexpected<std::string>("a status precedes the last chunk of the fetched state");
  }
  for (; connection.completed_count < request_number; ++connection.completed_count) {
    connection.backlog_bytes -= connection.outstanding_requests.front().append_bytes;
    connection.outstanding_requests.pop_front();
  }
  if (request_number >= connection.hello_number) {
    connection.status = {message.promised_epoch(), *position, message.is_caught_up(),
                         message.is_storage_failing()};
  }
  if (connection.sent_state_epoch != 0 && connection.outstanding_requests.empty()) {
    response_timeout_ = kInitialResponseTimeout;
  }
  return {};
}

Decoded<void> ReplicaSession::handle_fetched_chunk(const wire::LogChunk& chunk) {
  auto assembled = connection_->assembler.add_chunk(chunk);
  if (!assembled) {
    return tl::unexpected(assembled.error());
  }
  if (*assembled) {
    if (!connection_->status || (*assembled)->header.position < connection_->status->position) {
      return tl::unexpected<std::string>("the fetched state is older than the reported position");
    }
    connection_->fetched_copy = std::move(*assembled);
    connection_->fetch_number = 0;
  }
  return {};
}

bool ReplicaSession::close_if_unresponsive() {
  if (!connection_) {
    return false;
  }
  const bool is_overdue = context_->now.monotonic >= get_response_deadline();
  if (!is_overdue && connection_->backlog_bytes <= kMaxAppendBacklogBytes) {
    return false;
  }
  context_->raise_alarm(
      "replica_unresponsive",
      fmt::format("closed the session with replica {}: {} requests with {} bytes of appends are unanswered",
                  id_.replica, connection_->outstanding_requests.size(), connection_->backlog_bytes));
  if (is_overdue) {
    response_timeout_ = std::min(2 * response_timeout_, kMaxResponseTimeout);
  }
  close_session();
  return true;
}

void ReplicaSession::close_session() {
  if (connection_) {
    context_->output.session_closes.push_back(id_);
    connection_.reset();
  }
}

void ReplicaSession::send_hello(const std::vector<std::string>& replicas) {
  wire::OwnerFrame frame;
  frame.mutable_hello()->set_protocol_version(kLogProtocolVersion);
  frame.mutable_hello()->mutable_replicas()->Add(replicas.begin(), replicas.end());
  connection_->hello_number = send_request(frame.SerializeAsString());
  connection_->status.reset();
  connection_->fetch_number = 0;
}

void ReplicaSession::send_promise_once(std::uint64_t epoch) {
  if (std::exchange(connection_->sent_promise_epoch, epoch) != epoch) {
    wire::OwnerFrame frame;
    frame.set_promise_epoch(epoch);
    send_request(frame.SerializeAsString());
  }
}

void ReplicaSession::send_fetch() {
  wire::OwnerFrame frame;
  frame.mutable_fetch();
  connection_->fetch_number = send_request(frame.SerializeAsString());
  connection_->assembler = {};
  connection_->fetched_copy.reset();
}

void ReplicaSession::send_state(std::uint64_t epoch, std::vector<wire::LogChunk> chunks) {
  for (wire::LogChunk& chunk : chunks) {
    wire::OwnerFrame frame;
    *frame.mutable_state() = std::move(chunk);
    connection_->last_state_chunk_number = send_request(frame.SerializeAsString());
  }
  connection_->sent_state_epoch = epoch;
}

void ReplicaSession::send_append(const std::string& encoded_frame) {
  send_request(encoded_frame, encoded_frame.size());
}

std::uint64_t ReplicaSession::send_request(std::string encoded_frame, std::size_t append_bytes) {
  context_->output.session_frames.push_back({id_, std::move(encoded_frame)});
  connection_->outstanding_requests.push_back({context_->now.monotonic, append_bytes});
  connection_->backlog_bytes += append_bytes;
  return connection_->completed_count + connection_->outstanding_requests.size();
}

const ReplicaStatus* ReplicaSession::find_status() const {
  return connection_ && connection_->status ? &*connection_->status : nullptr;
}

bool ReplicaSession::has_sent_state(std::uint64_t epoch) const {
  return connection_ && epoch != 0 && connection_->sent_state_epoch == epoch;
}

std::optional<std::uint64_t> ReplicaSession::find_synced_index(std::uint64_t epoch) const {
  const ReplicaStatus* status = find_status();
  if (status == nullptr || !has_sent_state(epoch) || status->position.epoch != epoch ||
      connection_->completed_count < connection_->last_state_chunk_number) {
    return std::nullopt;
  }
  return status->position.index;
}

std::optional<LogCopy> ReplicaSession::take_fetched_copy() {
  return connection_ ? std::exchange(connection_->fetched_copy, std::nullopt) : std::nullopt;
}

TimePoint ReplicaSession::get_response_deadline() const {
  if (!connection_ || connection_->outstanding_requests.empty()) {
    return kNever;
  }
  return connection_->outstanding_requests.front().send_time + response_timeout_;
}

}  // namespace pomona
