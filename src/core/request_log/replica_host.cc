#include "core/request_log/replica_host.h"

#include <fmt/core.h>

#include "core/request_log/legacy_copy_adoption.h"

namespace pomona {
namespace {

// The window doubles with each request, so a canceled fetch leaves little queued on a slow session.
constexpr std::size_t kInitialFetchWindowBytes = std::size_t{8} << 10U;

Decoded<void> check_epoch(std::uint64_t epoch, const LogHeader& header) {
  if (epoch < header.promised_epoch || epoch > kMaxLogCounter) {
    return tl::unexpected(
        fmt::format("epoch {} is out of range: the promised epoch is {}", epoch, header.promised_epoch));
  }
  return {};
}

// While a log has had no other set than its three replicas, no configuration can name former ones.
bool is_advertised(const LogHeader& header) {
  return header.has_state() &&
         (header.replicas.size() <= 2 || header.replica_set_epoch != 0 || !header.accepted_replicas.empty());
}

}  // namespace

ReplicaHost::ReplicaHost(Context& context, const RouterSettings& settings, const StoredState& stored_state)
    : context_(context), name_(settings.name) {
  reconfigure(settings);
  for (const std::string& owner : list_stored_owners(stored_state)) {
    if (owner != name_) {
      HostedCopy& hosted = find_or_add_copy(owner);
      hosted.copy = hosted.storage.load_copy(stored_state);
      notice_version_ += is_advertised(hosted.copy.header) ? 1 : 0;
    }
  }
}

void ReplicaHost::reconfigure(const RouterSettings& settings) {
  network_id_ = settings.network_id;
  const std::set<std::string> old_neighbors = std::exchange(neighbors_, {});
  for (const LinkSettings& link : settings.links) {
    neighbors_.insert(link.neighbor);
  }
  for (auto& [owner, connection] : connections_) {
    connection.has_old_neighbors |= neighbors_ != old_neighbors;
  }
}

ReplicaHost::HostedCopy& ReplicaHost::find_or_add_copy(const std::string& owner) {
  return copies_.try_emplace(owner, HostedCopy{{context_, name_, owner}}).first->second;
}

const std::string& ReplicaHost::get_network_id(const HostedCopy& hosted) const {
  return network_id_.empty() ? hosted.copy.header.network_id : network_id_;
}

bool ReplicaHost::is_other_network(const HostedCopy& hosted, const std::string& network_id) const {
  return !network_id.empty() && !get_network_id(hosted).empty() && network_id != get_network_id(hosted);
}

void ReplicaHost::handle_connected(const std::string& owner) {
  find_or_add_copy(owner);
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
  const Request request{owner, copies_.at(owner), connection->second};
  ++request.connection.request_count;
  wire::OwnerFrame frame;
  return parse_frame(bytes, frame).and_then([&] { return dispatch_request(request, frame); }).map([&] {
    defer_response(request, frame);
    send_durable_responses(owner, request.connection);
  });
}

Decoded<void> ReplicaHost::dispatch_request(const Request& request, const wire::OwnerFrame& frame) {
  if (frame.has_hello()) {
    return handle_hello(request, frame.hello());
  }
  if (request.connection.protocol_version == 0) {
    return tl::unexpected<std::string>("the first request is not a hello, or the hello was refused");
  }
  if (is_storage_failing_ && (frame.has_promise_epoch() || frame.has_state() || frame.has_append())) {
    return tl::unexpected<std::string>("a write request arrived although the status reports failing storage");
  }
  switch (frame.request_case()) {
    case wire::OwnerFrame::kPromiseEpoch:
      return handle_promise(request, frame.promise_epoch());
    case wire::OwnerFrame::kState:
      return handle_state(request, frame.state());
    case wire::OwnerFrame::kAppend:
      return handle_append(request, frame.append());
    case wire::OwnerFrame::kFetch:
      return handle_fetch(request, frame.fetch());
    case wire::OwnerFrame::kSummarize: {
      wire::ReplicaFrame response;
      response.set_request_number(request.connection.request_count);
      *response.mutable_summary() = summarize_copy(request.hosted.copy);
      send_frame(request.owner, response);
      return {};
    }
    case wire::OwnerFrame::kProbe:
      return {};
    default:
      return tl::unexpected<std::string>("a frame holds no known request");
  }
}

Decoded<void> ReplicaHost::handle_hello(const Request& request, const wire::LogHello& hello) {
  const std::uint32_t version = std::min(hello.max_protocol_version(), kMaxLogProtocolVersion);
  if (!hello.network_id().empty() && !is_valid_name(hello.network_id())) {
    return tl::unexpected<std::string>("network_id is not a name");
  }
  if (version < std::max(hello.min_protocol_version(), kMinLogProtocolVersion)) {
    refuse_hello(request, wire::LogRefusal::CAUSE_PROTOCOL_VERSION,
                 fmt::format("it needs protocol versions {} to {}, and this router has {} to {}",
                             hello.min_protocol_version(), hello.max_protocol_version(),
                             kMinLogProtocolVersion, kMaxLogProtocolVersion));
    return {};
  }
  if (is_other_network(request.hosted, hello.network_id())) {
    refuse_hello(request, wire::LogRefusal::CAUSE_OTHER_NETWORK,
                 fmt::format("it belongs to network {}, and this router to network {}", hello.network_id(),
                             get_network_id(request.hosted)));
    return {};
  }
  // Majorities of different replica sets need not intersect, so being caught up under one says nothing about
  // the entries committed under another.
  const LogHeader& header = request.hosted.copy.header;
  if ((!hello.keeps_caught_up() && !std::ranges::equal(hello.replicas(), header.replicas)) ||
      hello.generation() != header.generation) {
    request.hosted.is_caught_up = false;
  }
  request.hosted.reported_refusal.clear();
  request.connection.refusal.reset();
  request.connection.protocol_version = version;
  request.connection.accepts_progress = hello.accepts_progress();
  return {};
}

void ReplicaHost::refuse_hello(const Request& request, wire::LogRefusal::Cause cause,
                               const std::string& message) {
  request.connection.protocol_version = 0;
  wire::LogRefusal& refusal = request.connection.refusal.emplace();
  refusal.set_cause(cause);
  refusal.set_min_protocol_version(kMinLogProtocolVersion);
  refusal.set_max_protocol_version(kMaxLogProtocolVersion);
  refusal.set_network_id(get_network_id(request.hosted));
  if (std::exchange(request.hosted.reported_refusal, message) != message) {
    context_.raise_alarm("replica_session_refused",
                         fmt::format("refused to be a replica of {}: {}", request.owner, message));
  }
}

Decoded<void> ReplicaHost::handle_promise(const Request& request, std::uint64_t epoch) {
  LogHeader& header = request.hosted.copy.header;
  return check_epoch(epoch, header).map([&] {
    header.promised_epoch = epoch;
    request.hosted.storage.write_changes(header);
    request.connection.has_state = false;
  });
}

Decoded<void> ReplicaHost::handle_state(const Request& request, const wire::LogChunk& chunk) {
  Connection& connection = request.connection;
  HostedCopy& hosted = request.hosted;
  connection.has_state = false;
  auto received = connection.receiver.add_chunk(chunk, hosted.copy, connection.protocol_version);
  if (!received || !*received) {
    return received.map([](const auto& /*incomplete_state*/) {});
  }
  ReceivedState& state = **received;
  if (state.header.position < hosted.copy.header.position ||
      state.header.generation < hosted.copy.header.generation) {
    return tl::unexpected(
        fmt::format("the state of generation {} at epoch {}, index {} is older than the stored copy",
                    state.header.generation, state.header.position.epoch, state.header.position.index));
  }
  if (is_other_network(hosted, state.header.network_id)) {
    return tl::unexpected(fmt::format("a state belongs to network {}", state.header.network_id));
  }
  return check_epoch(state.header.position.epoch, hosted.copy.header).map([&] {
    notice_version_ += is_advertised(hosted.copy.header) || is_advertised(state.header) ? 1 : 0;
    if (const LogCopy& copy = hosted.copy; copy.header.generation == state.header.generation) {
      save_overwritten_entries(context_, name_, request.owner, copy.header, LogView(copy.entries),
                               state.header, LogView(copy.entries, &state.changes));
    }
    hosted.copy.header = std::move(state.header);
    hosted.storage.write_changes(hosted.copy.header, state.changes);
    apply_changes(hosted.copy.entries, std::move(state.changes));
    hosted.is_caught_up = true;
    connection.has_state = true;
  });
}

Decoded<void> ReplicaHost::handle_append(const Request& request, const wire::LogAppend& append) {
  if (!request.connection.has_state) {
    return tl::unexpected<std::string>("an append precedes the state of its epoch");
  }
  LogCopy& copy = request.hosted.copy;
  std::uint64_t index = copy.header.position.index;
  if (append.previous_index() != index) {
    return tl::unexpected(
        fmt::format("an append has previous_index {}, expected {}", append.previous_index(), index));
  }
  for (const wire::LogUpdate& update : append.updates()) {
    if (update.index() <= index) {
      return tl::unexpected(
          fmt::format("an append has index {}, expected more than {}", update.index(), index));
    }
    index = update.index();
  }
  LogChanges changes;
  return decode_updates(append.updates(), changes).map([&] {
    copy.header.position.index = index;
    copy.header.commit_index = append.commit_index();
    copy.header.digest += LogView(copy.entries).compute_digest_change(changes);
    request.hosted.storage.write_changes(copy.header, changes);
    apply_changes(copy.entries, std::move(changes));
  });
}

// Sends one window of chunks. The owner asks for the next one when the request is completed.
Decoded<void> ReplicaHost::handle_fetch(const Request& request, const wire::LogFetch& fetch) {
  const LogCopy& copy = request.hosted.copy;
  std::optional<StateSender>& sender = request.connection.sender;
  std::size_t& window_bytes = request.connection.fetch_window_bytes;
  if (fetch.has_summary()) {
    if (auto result = check_summary(fetch.summary()); !result) {
      return result;
    }
    sender.emplace(LogView(copy.entries), copy.header.digest, fetch.summary());
    window_bytes = kInitialFetchWindowBytes;
  } else if (!sender) {
    return tl::unexpected<std::string>("a fetch continues no transfer");
  }
  for (std::size_t byte_count = 0; sender && byte_count < window_bytes;) {
    wire::ReplicaFrame frame;
    frame.set_request_number(request.connection.request_count);
    *frame.mutable_state() = sender->take_chunk(copy.header, LogView(copy.entries));
    byte_count += send_frame(request.owner, frame);
    if (frame.state().has_header()) {
      sender.reset();
    }
  }
  window_bytes = std::min(2 * window_bytes, kTransferWindowBytes);
  return {};
}

// The answer to a hello also waits for earlier writes. So an owner sends no data to a replica whose disk has
// stalled, and the replica's storage queue stays bounded.
void ReplicaHost::defer_response(const Request& request, const wire::OwnerFrame& frame) const {
  const LogHeader& header = request.hosted.copy.header;
  DeferredResponse& deferred = request.connection.deferred_responses.emplace_back();
  deferred.storage_sequence = is_storage_failing_ ? 0 : request.hosted.storage.get_last_sequence();
  deferred.request_time = context_.now.monotonic;
  deferred.acknowledges_write = frame.has_append() || frame.state().has_header();
  deferred.frame.set_request_number(request.connection.request_count);
  if (request.connection.refusal) {
    *deferred.frame.mutable_refusal() = *request.connection.refusal;
  } else if (frame.has_hello() || frame.has_promise_epoch() || frame.has_fetch() ||
             frame.state().has_header() || request.connection.has_old_neighbors) {
    wire::ReplicaStatus& status = *deferred.frame.mutable_status();
    status.set_protocol_version(request.connection.protocol_version);
    *status.mutable_header() = encode_header(header);
    status.set_synchronization(request.hosted.is_caught_up ? wire::ReplicaStatus::SYNCHRONIZATION_CAUGHT_UP
                                                           : wire::ReplicaStatus::SYNCHRONIZATION_UNKNOWN);
    status.set_storage(is_storage_failing_ ? wire::ReplicaStatus::STORAGE_FAILING
                                           : wire::ReplicaStatus::STORAGE_WORKING);
    status.set_has_only_links_to_owner(neighbors_.size() == 1 && neighbors_.contains(request.owner));
    status.set_hosts_outages(true);
    if (std::exchange(request.connection.has_old_neighbors, false) || frame.has_hello()) {
      status.mutable_neighbors()->Assign(neighbors_.begin(), neighbors_.end());
    }
    if (const auto& write_time = request.hosted.write_time) {
      status.set_write_age_us(std::max(context_.now.monotonic - *write_time, Duration(1)).count());
    }
  } else {
    deferred.frame.set_synced_index(header.position.index);
  }
}

void ReplicaHost::send_durable_responses(const std::string& owner, Connection& connection) {
  auto& responses = connection.deferred_responses;
  const auto is_front_durable = [&] {
    return !responses.empty() && responses.front().storage_sequence <= synced_sequence_;
  };
  while (is_front_durable()) {
    if (responses.front().acknowledges_write) {
      copies_.at(owner).write_time = context_.now.monotonic;
    }
    const wire::ReplicaFrame frame = std::move(responses.front().frame);
    responses.pop_front();
    if (!frame.has_synced_index() || !is_front_durable()) {
      send_frame(owner, frame);
    }
  }
}

// A response can wait for several syncs. The owner's timeout should expire only if the disk completes none.
void ReplicaHost::report_disk_progress(const std::string& owner, const Connection& connection) {
  constexpr Duration kMinReportedWait = std::chrono::milliseconds(250);
  if (const auto& responses = connection.deferred_responses;
      connection.accepts_progress && !responses.empty() &&
      responses.front().request_time + kMinReportedWait <= context_.now.monotonic) {
    wire::ReplicaFrame frame;
    frame.set_request_number(responses.front().frame.request_number());
    frame.set_has_disk_progress(true);
    send_frame(owner, frame);
  }
}

std::size_t ReplicaHost::send_frame(const std::string& owner, const wire::ReplicaFrame& frame) {
  context_.output.session_frames.push_back({{owner, name_}, frame.SerializeAsString()});
  return context_.output.session_frames.back().bytes.size();
}

void ReplicaHost::handle_replica_set_notice(const std::string& owner, const wire::ReplicaSetNotice& notice) {
  const auto hosted = copies_.find(owner);
  if (hosted == copies_.end() || std::ranges::count(notice.replicas(), name_) > 0) {
    return;
  }
  const LogHeader& header = hosted->second.copy.header;
  const LogHeader successor{.promised_epoch = std::max(header.promised_epoch, notice.epoch()),
                            .replicas = {notice.replicas().begin(), notice.replicas().end()},
                            .replica_set_epoch = notice.epoch(),
                            .network_id = notice.network_id(),
                            .generation = notice.generation()};
  if (notice.epoch() <= std::max(header.position.epoch, header.replica_set_epoch) ||
      notice.generation() < header.generation || is_other_network(hosted->second, notice.network_id()) ||
      !decode_header(encode_header(successor))) {
    return;
  }
  notice_version_ += is_advertised(header) ? 1 : 0;
  hosted->second.storage.erase_entries(hosted->second.copy, successor);
  hosted->second.is_caught_up = false;
  if (connections_.erase(owner) > 0) {
    context_.output.session_closes.push_back({owner, name_});
  }
}

void ReplicaHost::fill_notice(wire::ReplicaSetNotice& notice) const {
  for (const auto& [owner, hosted] : copies_) {
    if (const LogHeader& header = hosted.copy.header; is_advertised(header)) {
      wire::HostedLog& log = *notice.add_hosted_logs();
      log.set_owner(owner);
      log.set_generation(header.generation);
      // An only replica can also be ahead of a copy from a later change, if that change was withdrawn.
      log.set_replica_set_epoch(header.replicas.size() == 1 ? header.position.epoch
                                                            : header.replica_set_epoch);
    }
  }
}

void ReplicaHost::erase_copy(RequestId request, const std::string& owner) {
  if (owner == name_ || connections_.contains(owner)) {
    context_.send_reply(request,
                        make_error(ErrorCode::kRefused, fmt::format("{} still runs; stop it first", owner)));
    return;
  }
  erasures_[request] = 0;
  if (const auto entry = copies_.find(owner); entry != copies_.end()) {
    HostedCopy& hosted = entry->second;
    // The copy then reads as damaged, so an owner that returns on an empty disk does not start empty.
    LogHeader header = hosted.copy.header;
    notice_version_ += is_advertised(header) ? 1 : 0;
    header.position.epoch = header.digest = 0;
    hosted.storage.erase_entries(hosted.copy, std::move(header));
    hosted.is_caught_up = false;
    erasures_[request] = hosted.storage.get_last_sequence();
  }
  finish_erasures();
}

void ReplicaHost::finish_erasures() {
  for (const auto& [request, sequence] : std::exchange(erasures_, {})) {
    if (sequence <= synced_sequence_) {
      context_.send_reply(request, Done{});
    } else if (is_storage_failing_) {
      context_.send_reply(
          request, make_error(ErrorCode::kStorageFailure, fmt::format("{} cannot write to its disk", name_)));
    } else {
      erasures_.emplace(request, sequence);
    }
  }
}

void ReplicaHost::handle_storage_synced(std::uint64_t sequence) {
  synced_sequence_ = sequence;
  set_storage_failing(false);
  finish_erasures();
  for (auto& [owner, connection] : connections_) {
    send_durable_responses(owner, connection);
    report_disk_progress(owner, connection);
  }
}

void ReplicaHost::handle_storage_failed() {
  set_storage_failing(true);
  finish_erasures();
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
