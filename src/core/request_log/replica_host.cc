#include "core/request_log/replica_host.h"

#include <fmt/core.h>

namespace pomona {
namespace {

Decoded<void> check_epoch(std::uint64_t epoch, const LogHeader& header) {
  if (epoch < header.promised_epoch || epoch > kMaxLogCounter) {
    return tl::unexpected(
        fmt::format("epoch {} is out of range: the promised epoch is {}", epoch, header.promised_epoch));
  }
  return {};
}

}  // namespace

ReplicaHost::ReplicaHost(Context& context, std::string name, const StoredState& stored_state)
    : context_(context), name_(std::move(name)) {
  for (const std::string& owner : list_stored_owners(stored_state)) {
    if (owner != name_) {
      HostedCopy& hosted = copies_.emplace(owner, HostedCopy{{context_, owner}}).first->second;
      hosted.copy = hosted.storage.load_copy(stored_state);
    }
  }
}

void ReplicaHost::handle_connected(const std::string& owner) {
  copies_.try_emplace(owner, HostedCopy{{context_, owner}});
  connections_[owner] = {};
}

void ReplicaHost::handle_closed(const std::string& owner) {
  connections_.erase(owner);
}

Decoded<void> ReplicaHost::handle_frame(const std::string& owner, std::string_view bytes) {
  const auto connection = connections_.find(owner);
  if (connection == connections_.end()) {
    return {};  // This slice has closed the session.
  }
  wire::OwnerFrame frame;
  if (bytes.size() > kMaxFrameBytes || !frame.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))) {
    return tl::unexpected(fmt::format("a frame of {} bytes is malformed", bytes.size()));
  }
  const Request request{owner, copies_.at(owner), connection->second};
  ++request.connection.request_count;
  return dispatch_request(request, frame).map([&] {
    defer_status(request);
    send_durable_status(owner, request.connection);
  });
}

Decoded<void> ReplicaHost::dispatch_request(const Request& request, const wire::OwnerFrame& frame) {
  if (frame.has_hello()) {
    return handle_hello(request, frame.hello());
  }
  if (!request.connection.has_hello) {
    return tl::unexpected<std::string>("the first request is not a hello");
  }
  if (frame.has_fetch()) {
    handle_fetch(request);
    return {};
  }
  if (is_storage_failing_) {
    return tl::unexpected<std::string>("a write request arrived although the status reports failing storage");
  }
  switch (frame.request_case()) {
    case wire::OwnerFrame::kPromiseEpoch:
      return handle_promise(request, frame.promise_epoch());
    case wire::OwnerFrame::kState:
      return handle_state(request, frame.state());
    case wire::OwnerFrame::kAppend:
      return handle_append(request, frame.append());
    default:
      return tl::unexpected<std::string>("a frame holds no known request");
  }
}

Decoded<void> ReplicaHost::handle_hello(const Request& request, const wire::LogHello& hello) {
  if (hello.protocol_version() != kLogProtocolVersion) {
    return tl::unexpected(fmt::format("protocol_version is {}, but this router supports only {}",
                                      hello.protocol_version(), kLogProtocolVersion));
  }
  // Majorities of different replica sets need not intersect, so being caught up under one says nothing about
  // the entries committed under another.
  if (!std::ranges::equal(hello.replicas(), request.hosted.copy.header.replicas)) {
    request.hosted.is_caught_up = false;
  }
  request.connection.has_hello = true;
  return {};
}

Decoded<void> ReplicaHost::handle_promise(const Request& request, std::uint64_t epoch) {
  LogHeader& header = request.hosted.copy.header;
  return check_epoch(epoch, header).map([&] {
    header.promised_epoch = epoch;
    request.hosted.storage.write_updates(header, {});
    request.connection.has_state = false;
  });
}

Decoded<void> ReplicaHost::handle_state(const Request& request, const wire::LogChunk& chunk) {
  auto assembled = request.connection.assembler.add_chunk(chunk);
  if (!assembled || !*assembled) {
    return assembled.map([](const auto& /*incomplete_state*/) {});
  }
  LogCopy& state = **assembled;
  HostedCopy& hosted = request.hosted;
  if (state.header.position < hosted.copy.header.position) {
    return tl::unexpected(fmt::format("the state at epoch {}, index {} is older than the stored copy",
                                      state.header.position.epoch, state.header.position.index));
  }
  return check_epoch(state.header.position.epoch, hosted.copy.header).map([&] {
    hosted.storage.write_state(state.header, hosted.copy.entries, state.entries);
    hosted.copy = std::move(state);
    hosted.is_caught_up = true;
    request.connection.has_state = true;
  });
}

Decoded<void> ReplicaHost::handle_append(const Request& request, const wire::LogChunk& chunk) {
  if (!request.connection.has_state) {
    return tl::unexpected<std::string>("an append precedes the state of its epoch");
  }
  auto updates = decode_updates(chunk);
  if (!updates) {
    return tl::unexpected(updates.error());
  }
  LogCopy& copy = request.hosted.copy;
  std::uint64_t index = copy.header.position.index;
  for (const LogUpdate& update : *updates) {
    if (update.index != ++index) {
      return tl::unexpected(fmt::format("an append has index {}, expected {}", update.index, index));
    }
  }
  copy.header.position.index = index;
  request.hosted.storage.write_updates(copy.header, *updates);
  for (LogUpdate& update : *updates) {
    apply_update(copy.entries, std::move(update));
  }
  return {};
}

void ReplicaHost::handle_fetch(const Request& request) {
  for (wire::LogChunk& chunk : encode_state(request.hosted.copy.header, request.hosted.copy.entries)) {
    wire::ReplicaFrame frame;
    frame.set_request_number(request.connection.request_count);
    *frame.mutable_state() = std::move(chunk);
    send_frame(request.owner, frame);
  }
}

// The answer to a hello also waits for earlier writes. So an owner sends no data to a replica whose disk has
// stalled, and the replica's storage queue stays bounded.
void ReplicaHost::defer_status(const Request& request) const {
  const LogHeader& header = request.hosted.copy.header;
  DeferredStatus& deferred = request.connection.deferred_statuses.emplace_back();
  deferred.storage_sequence = is_storage_failing_ ? 0 : request.hosted.storage.get_last_sequence();
  deferred.frame.set_request_number(request.connection.request_count);
  wire::ReplicaStatus& status = *deferred.frame.mutable_status();
  status.set_promised_epoch(header.promised_epoch);
  status.set_epoch(header.position.epoch);
  status.set_index(header.position.index);
  status.set_is_caught_up(request.hosted.is_caught_up);
  status.set_is_storage_failing(is_storage_failing_);
}

void ReplicaHost::send_durable_status(const std::string& owner, Connection& connection) {
  auto& statuses = connection.deferred_statuses;
  const auto first_unsynced = std::ranges::find_if(
      statuses, [&](const DeferredStatus& status) { return status.storage_sequence > synced_sequence_; });
  if (first_unsynced != statuses.begin()) {
    send_frame(owner, std::prev(first_unsynced)->frame);
    statuses.erase(statuses.begin(), first_unsynced);
  }
}

void ReplicaHost::send_frame(const std::string& owner, const wire::ReplicaFrame& frame) {
  context_.output.session_frames.push_back({{owner, name_}, frame.SerializeAsString()});
}

void ReplicaHost::handle_storage_synced(std::uint64_t sequence) {
  synced_sequence_ = sequence;
  set_storage_failing(false);
  for (auto& [owner, connection] : connections_) {
    send_durable_status(owner, connection);
  }
}

void ReplicaHost::handle_storage_failed() {
  set_storage_failing(true);
}

// Storage health is constant for the lifetime of a connection: owners learn of a change by reconnecting.
void ReplicaHost::set_storage_failing(bool is_failing) {
  if (std::exchange(is_storage_failing_, is_failing) == is_failing) {
    return;
  }
  for (const auto& [owner, connection] : connections_) {
    context_.output.session_closes.push_back({owner, name_});
  }
  connections_.clear();
}

}  // namespace pomona
