#include "core/request_log/replica_session.h"

#include <fmt/core.h>

namespace pomona {

Decoded<void> ReplicaSession::handle_frame(std::string_view bytes, const LogCopy& own_copy) {
  if (!connection_) {
    return {};  // This slice has closed the session.
  }
  wire::ReplicaFrame frame;
  if (auto result = parse_frame(bytes, frame); !result) {
    return result;
  }
  const std::uint64_t number = frame.request_number();
  if (number <= connection_->completed_count ||
      number - connection_->completed_count > connection_->outstanding_requests.size()) {
    return tl::unexpected(fmt::format("request_number {} is not outstanding", number));
  }
  connection_->last_response_time = context_->now.monotonic;
  switch (frame.response_case()) {
    case wire::ReplicaFrame::kStatus:
    case wire::ReplicaFrame::kSyncedIndex:
    case wire::ReplicaFrame::kRefusal:
      return handle_completion(frame);
    case wire::ReplicaFrame::kHasDiskProgress:
      return {};
    case wire::ReplicaFrame::kSummary:
      return handle_summary(number, frame.summary());
    case wire::ReplicaFrame::kState:
      // Chunks with another number belong to a fetch that was canceled.
      return number == connection_->fetch_number ? handle_fetched_chunk(frame.state(), own_copy)
                                                 : Decoded<void>();
    default:
      return tl::unexpected<std::string>("a frame holds no known response");
  }
}

Decoded<void> ReplicaSession::handle_completion(const wire::ReplicaFrame& frame) {
  Connection& connection = *connection_;
  TimePoint send_time;
  for (; connection.completed_count < frame.request_number(); ++connection.completed_count) {
    send_time = connection.outstanding_requests.front().send_time;
    connection.backlog_bytes -= connection.outstanding_requests.front().byte_count;
    connection.outstanding_requests.pop_front();
  }
  if (connection.completed_count < connection.hello_number) {
    return {};
  }
  if (frame.has_refusal()) {
    handle_refusal(frame.refusal());
  } else if (frame.has_status()) {
    if (auto result = handle_status(frame.status(), send_time); !result) {
      return result;
    }
  } else if (!connection.status || frame.synced_index() > kMaxLogCounter) {
    return tl::unexpected(
        fmt::format("synced_index {} is invalid or precedes a status", frame.synced_index()));
  } else {
    connection.status->header.position.index = frame.synced_index();
  }
  if (connection.transfer && !connection.transfer->summary &&
      connection.completed_count >= connection.transfer->summarize_number) {
    return tl::unexpected<std::string>("a summarize request was completed without a summary");
  }
  if (is_fetching() && connection.completed_count >= connection.fetch_number) {
    wire::OwnerFrame request;
    request.mutable_fetch();
    connection.fetch_number = send_request(request.SerializeAsString());
  }
  if (connection.sent_state_epoch != 0 && connection.outstanding_requests.empty()) {
    response_timeout_ = kInitialResponseTimeout;
  }
  report_changes();
  return {};
}

Decoded<void> ReplicaSession::handle_status(const wire::ReplicaStatus& message, TimePoint send_time) {
  const std::uint32_t version = message.protocol_version();
  if (version < kMinLogProtocolVersion || version > kMaxLogProtocolVersion) {
    return tl::unexpected(fmt::format("protocol_version {} was not offered", version));
  }
  if (!std::ranges::all_of(message.neighbors(), is_valid_name)) {
    return tl::unexpected<std::string>("neighbors is not a list of router names");
  }
  return decode_header(message.header(), version).map([&](LogHeader header) {
    connection_->protocol_version = version;
    connection_->refusal.clear();
    if (!message.neighbors().empty() && !std::ranges::equal(message.neighbors(), neighbors_)) {
      neighbors_.assign(message.neighbors().begin(), message.neighbors().end());
      has_new_neighbors_ = true;
    }
    connection_->status = {
        .header = std::move(header),
        .is_caught_up = message.synchronization() == wire::ReplicaStatus::SYNCHRONIZATION_CAUGHT_UP,
        .is_storage_failing = message.storage() != wire::ReplicaStatus::STORAGE_WORKING,
        .has_only_links_to_owner = message.has_only_links_to_owner()};
    if (const std::uint64_t age_us = message.write_age_us(); age_us != 0 && age_us <= kMaxLogCounter) {
      connection_->status->earliest_write_time = send_time - Duration(age_us);
    }
  });
}

void ReplicaSession::handle_refusal(const wire::LogRefusal& message) {
  cancel_transfers();
  connection_->status.reset();
  connection_->sent_state_epoch = 0;
  switch (message.cause()) {
    case wire::LogRefusal::CAUSE_PROTOCOL_VERSION:
      connection_->refusal = fmt::format("supports only protocol versions {} to {}",
                                         message.min_protocol_version(), message.max_protocol_version());
      break;
    case wire::LogRefusal::CAUSE_OTHER_NETWORK:
      connection_->refusal = fmt::format(
          "belongs to network {}", is_valid_name(message.network_id()) ? message.network_id() : "(invalid)");
      break;
    default:
      connection_->refusal = "refuses the session";
  }
}

Decoded<void> ReplicaSession::handle_summary(std::uint64_t request_number, const wire::LogSummary& summary) {
  return check_summary(summary).map([&] {
    if (connection_->transfer && connection_->transfer->summarize_number == request_number) {
      connection_->transfer->summary = summary;
    }
  });
}

Decoded<void> ReplicaSession::handle_fetched_chunk(const wire::LogChunk& chunk, const LogCopy& own_copy) {
  ++fetched_chunk_count_;
  auto state = connection_->receiver.add_chunk(chunk, own_copy, connection_->protocol_version);
  if (!state || !*state) {
    return state.map([](const auto& /*incomplete_state*/) {});
  }
  const LogHeader& reported = connection_->status->header;
  if ((*state)->header.position < reported.position || (*state)->header.generation != reported.generation) {
    return tl::unexpected<std::string>("the fetched state is older than the reported position");
  }
  connection_->fetched_state = std::move(*state);
  connection_->fetch_number = 0;
  return {};
}

// The transport reports a replica that is not connected.
void ReplicaSession::report_changes() {
  const std::string failure = describe_failure();
  if (std::exchange(reported_failure_, failure) != failure && !failure.empty()) {
    context_->raise_alarm("replica_unavailable", fmt::format("replica {}: {}", id_.replica, failure));
  }
  const ReplicaStatus* status = find_status();
  if (status == nullptr || status->is_storage_failing) {
    return;
  }
  const LogPosition position = status->header.position;
  // A replica that is added again may erase its copy late, on the notice of its earlier removal.
  if (position < acknowledged_position_ && status->header.replica_set_epoch <= acknowledged_position_.epoch) {
    ++(*counters_)[kRepairCounter];
    context_->raise_alarm(
        "log_copy_repaired",
        fmt::format("refilling replica {}, whose copy fell from epoch {}, index {} to epoch {}, index {}",
                    id_.replica, acknowledged_position_.epoch, acknowledged_position_.index, position.epoch,
                    position.index));
  }
  acknowledged_position_ = position;
}

void ReplicaSession::run_timers() {
  if (!connection_) {
    return;
  }
  const bool is_due = context_->now.monotonic >= get_next_deadline();
  if (is_due && connection_->outstanding_requests.empty()) {
    if (is_refused()) {
      send_hello(connection_->hello);
    } else {
      send_probe();
    }
  } else if (is_due || connection_->backlog_bytes > kMaxAppendBacklogBytes) {
    context_->raise_alarm(
        "replica_unresponsive",
        fmt::format("closed the session with replica {}: {} requests of {} bytes are unanswered", id_.replica,
                    connection_->outstanding_requests.size(), connection_->backlog_bytes));
    if (is_due) {
      response_timeout_ = std::min(2 * response_timeout_, kMaxResponseTimeout);
    }
    ++(*counters_)[kTimeoutCounter];
    close_session();
  }
}

void ReplicaSession::close_session() {
  if (connection_) {
    context_->output.session_closes.push_back(id_);
    connection_.reset();
  }
}

void ReplicaSession::send_hello(const wire::LogHello& hello) {
  wire::OwnerFrame frame;
  *frame.mutable_hello() = hello;
  connection_->hello = frame.hello();
  connection_->hello_number = send_request(frame.SerializeAsString());
  connection_->status.reset();
  cancel_transfers();
}

void ReplicaSession::revoke_other_replica_set(const std::vector<std::string>& replicas) {
  const ReplicaStatus* status = find_status();
  if (status != nullptr && ((status->is_caught_up && status->header.replicas != replicas) ||
                            connection_->completed_count < connection_->last_state_chunk_number)) {
    wire::LogHello hello = connection_->hello;
    hello.mutable_replicas()->Assign(replicas.begin(), replicas.end());
    hello.set_keeps_caught_up(false);
    send_hello(hello);
  }
}

void ReplicaSession::send_probe() {
  wire::OwnerFrame frame;
  frame.mutable_probe();
  connection_->probe_number = send_request(frame.SerializeAsString());
}

void ReplicaSession::send_promise_once(std::uint64_t epoch) {
  if (std::exchange(connection_->sent_promise_epoch, epoch) != epoch) {
    wire::OwnerFrame frame;
    frame.set_promise_epoch(epoch);
    send_request(frame.SerializeAsString());
  }
}

void ReplicaSession::begin_fetch(const LogCopy& own_copy) {
  wire::OwnerFrame frame;
  *frame.mutable_fetch()->mutable_summary() = summarize_copy(own_copy);
  connection_->fetch_number = send_request(frame.SerializeAsString());
}

void ReplicaSession::begin_transfer(const LogHeader& header) {
  OutgoingTransfer& transfer = connection_->transfer.emplace(OutgoingTransfer{header.position.epoch});
  // Until this connection has changed the copy, the status has its digest. That is a summary of one bucket,
  // which suffices for a copy that is equal or empty.
  const std::uint64_t digest = connection_->status->header.digest;
  if (connection_->last_state_chunk_number == 0 && (digest == header.digest || digest == 0)) {
    transfer.summary.emplace().add_bucket_digests(digest);
  } else {
    wire::OwnerFrame frame;
    frame.mutable_summarize();
    transfer.summarize_number = send_request(frame.SerializeAsString());
  }
}

void ReplicaSession::send_state(const LogHeader& header, const LogView& entries) {
  Connection& connection = *connection_;
  if (!connection.transfer) {
    begin_transfer(header);
  }
  if (!connection.transfer->summary) {
    return;
  }
  if (!connection.transfer->sender) {
    connection.transfer->sender.emplace(entries, header.digest, *connection.transfer->summary);
  }
  while (connection.transfer && connection.backlog_bytes < kTransferWindowBytes) {
    wire::OwnerFrame frame;
    *frame.mutable_state() = connection.transfer->sender->take_chunk(header, entries);
    if (frame.state().has_header()) {
      connection.sent_state_epoch = header.position.epoch;
      connection.transfer.reset();
    }
    connection.last_state_chunk_number = send_request(frame.SerializeAsString());
  }
}

void ReplicaSession::send_appends(std::uint64_t epoch, std::span<const LogUpdate> updates,
                                  std::span<const std::string> frames) {
  if (has_sent_state(epoch)) {
    for (const std::string& frame : frames) {
      send_request(frame);
    }
  } else if (connection_ && connection_->transfer && connection_->transfer->sender) {
    for (const LogUpdate& update : updates) {
      connection_->transfer->sender->handle_key_changed(update.key);
    }
  }
}

void ReplicaSession::cancel_transfers() {
  if (connection_) {
    connection_->transfer.reset();
    connection_->fetch_number = 0;
    connection_->fetched_state.reset();
  }
}

std::optional<ReceivedState> ReplicaSession::take_fetched_state() {
  return connection_ ? std::exchange(connection_->fetched_state, std::nullopt) : std::nullopt;
}

std::uint64_t ReplicaSession::send_request(std::string encoded_frame) {
  connection_->outstanding_requests.push_back({context_->now.monotonic, encoded_frame.size()});
  connection_->backlog_bytes += encoded_frame.size();
  context_->output.session_frames.push_back({id_, std::move(encoded_frame)});
  return connection_->completed_count + connection_->outstanding_requests.size();
}

const ReplicaStatus* ReplicaSession::find_status() const {
  return connection_ && connection_->status ? &*connection_->status : nullptr;
}

std::string ReplicaSession::describe_failure() const {
  if (!connection_) {
    return "not connected";
  }
  return connection_->status && connection_->status->is_storage_failing ? "storage failure"
                                                                        : connection_->refusal;
}

bool ReplicaSession::has_sent_state(std::uint64_t epoch) const {
  return connection_ && epoch != 0 && connection_->sent_state_epoch == epoch;
}

std::optional<std::uint64_t> ReplicaSession::find_synced_index(std::uint64_t epoch) const {
  const ReplicaStatus* status = find_status();
  if (status == nullptr || !has_sent_state(epoch) || status->header.position.epoch != epoch ||
      connection_->completed_count < connection_->last_state_chunk_number) {
    return std::nullopt;
  }
  return status->header.position.index;
}

Duration ReplicaSession::get_lag() const {
  return connection_ && !connection_->outstanding_requests.empty()
             ? context_->now.monotonic - connection_->outstanding_requests.front().send_time
             : Duration{};
}

TimePoint ReplicaSession::get_next_deadline() const {
  if (!connection_) {
    return kNever;
  }
  if (connection_->outstanding_requests.empty()) {
    return connection_->last_response_time + (is_refused() ? kHelloInterval : kProbeInterval);
  }
  return std::max(connection_->outstanding_requests.front().send_time, connection_->last_response_time) +
         response_timeout_ + context_->overload.get_timeout_grace();
}

}  // namespace pomona
