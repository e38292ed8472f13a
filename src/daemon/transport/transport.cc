#include "daemon/transport/transport.h"

#include <fmt/core.h>

#include <set>

#include "daemon/transport/clock.h"

namespace pomona {

Transport::Transport(Poller& poller, FileDescriptor listener, FileDescriptor datagram_socket,
                     TransportSettings settings, FailureHandler report_failure)
    : poller_(poller),
      report_failure_(std::move(report_failure)),
      listener_(std::move(listener)),
      listener_watch_(poller, listener_.get(), [this](std::uint32_t /*events*/) { accept_connection(); }),
      datagrams_({poller, *this, counters_}, std::move(datagram_socket),
                 std::bind_front(&Transport::receive_restart_datagram, this)) {
  apply_settings(std::move(settings));
  listener_watch_.set_events(EPOLLIN);
}

void Transport::apply_settings(TransportSettings settings) {
  apply_due_emulation_states();
  if (selected_replicas_) {
    settings.replicas.merge(settings_.replicas);
  }
  settings_ = std::move(settings);
  for (const TransportLink& link : settings_.links) {
    const LinkId id = make_link_id(link.name);
    configure_stream(id, link.neighbor,
                     settings_.name < link.neighbor ? std::optional(link.address) : std::nullopt);
    Stream& stream = streams_.at(id);
    stream.link = link.name;
    stream.emulated_delay = link.emulated_delay;
    stream.emulated_loss_probability = link.emulated_loss_probability;
    const bool is_outdated = stream.emulated_state_time > settings_.read_time;
    apply_emulation_state(
        id, is_outdated ? stream.emulated_state : link.emulated_state.value_or(stream.emulated_state),
        read_monotonic_clock());
  }
  update_streams();
}

void Transport::wait_for_key_proofs(std::function<void()> handler) {
  key_proofs_handler_ = std::move(handler);
  report_key_proofs();
}

void Transport::report_key_proofs() {
  if (key_proofs_handler_ && std::ranges::none_of(connections_, &Connection::is_awaiting_key_proof)) {
    std::exchange(key_proofs_handler_, nullptr)();
  }
}

void Transport::select_replicas(const std::vector<std::string>& names) {
  selected_replicas_.emplace(names.begin(), names.end());
  update_streams();
}

void Transport::update_streams() {
  std::set<StreamId> configured_ids;
  for (const TransportLink& link : settings_.links) {
    configured_ids.insert(make_link_id(link.name));
  }
  for (const auto& [replica, address] : settings_.replicas) {
    if (!selected_replicas_ || selected_replicas_->contains(replica)) {
      const SessionId id{.owner = settings_.name, .replica = replica};
      configured_ids.insert(id);
      configure_stream(id, replica, address);
    }
  }
  for (auto entry = streams_.begin(); entry != streams_.end();) {
    const auto& [id, stream] = *entry;
    const bool is_accepted_session = stream.link.empty() && stream.dialer == nullptr;
    if (is_accepted_session || configured_ids.contains(id)) {
      ++entry;
      continue;
    }
    close_connections(id, "removed from the configuration");
    events_.discard_events(id);
    entry = streams_.erase(entry);
  }
  for (const auto& connection : connections_) {
    connection->apply_keys(settings_.tls.get_keys(), settings_.hold_time);
    unflushed_connections_.push_back(connection.get());
  }
  flush_frames();
}

void Transport::configure_stream(const StreamId& id, const std::string& peer,
                                 const std::optional<Endpoint>& dial_address) {
  Stream& stream = streams_[id];
  const auto old_address = stream.dialer ? std::optional(stream.dialer->get_endpoint()) : std::nullopt;
  if (stream.peer != peer || old_address != dial_address) {
    // The handshake has named the peer, so a working connection outlasts the address that it was dialed at.
    if (stream.peer != peer || stream.connection == nullptr ||
        stream.connection->get_phase() != Connection::Phase::kEstablished) {
      close_connections(id, "the configured peer changed");
    }
    stream.peer = peer;
    stream.dialer = dial_address ? std::make_unique<Dialer>(*dial_address) : nullptr;
  }
}

void Transport::set_emulation_state(LinkId link, EmulationState state) {
  apply_due_emulation_states();
  apply_emulation_state(link, state, read_monotonic_clock());
}

void Transport::apply_due_emulation_states() {
  if (emulation_schedule_.get_change_count() == 0) {
    return;
  }
  const TimePoint now = read_monotonic_clock();
  while (const auto change = emulation_schedule_.pop_due_change(now)) {
    // A reload may have removed the link.
    if (streams_.contains(change->link)) {
      apply_emulation_state(change->link, change->state, change->time);
    }
  }
}

void Transport::apply_emulation_state(LinkId link, EmulationState state, TimePoint time) {
  const StreamId id = link;
  Stream& stream = streams_.at(id);
  stream.emulated_state_time = time;
  const bool was_up = stream.emulated_state == EmulationState::kUp;
  // Only the return of a signal is visible to an end. After a silent cut it keeps its retry schedule.
  if (std::exchange(stream.emulated_state, state) == EmulationState::kSignal && stream.dialer) {
    stream.dialer->retry_immediately();
    next_dial_time_ = {};
  }
  for (const auto& connection : connections_) {
    if (connection->get_peer().stream == id) {
      connection->set_emulated_loss(stream.emulated_loss_probability);
      connection->set_emulation(stream.emulated_delay, state);
    }
  }
  datagrams_.invalidate_stall_notices();
  update_liveness_path(link);
  if (state != EmulationState::kUp) {
    restart_datagrams_.handle_cut(link);
  }
  if (state == EmulationState::kSignal) {
    if (was_up && restart_datagrams_.has_path(link) &&
        (stream.connection == nullptr || stream.connection->get_phase() != Connection::Phase::kEstablished)) {
      // An adjacency that a restart retains has no connection.
      events_.push_event({id, StreamEvent::Kind::kClosed, "loss of signal", time});
    }
    stream.signal_loss_time = was_up ? time : kNever;
    close_connections(id, "loss of signal");
    stream.signal_loss_time = kNever;
  }
}

std::shared_ptr<LivenessPath> Transport::open_liveness_path(LinkId link, LivenessSessionId session) {
  auto path =
      find_announced_connection(link) == nullptr ? nullptr : datagrams_.open_liveness_path(link, session);
  update_liveness_path(link);
  return path;
}

void Transport::update_liveness_path(LinkId link) {
  if (const auto stream = streams_.find(link); stream != streams_.end()) {
    datagrams_.update_liveness_path(link, emulation_schedule_.find_cut_time(link),
                                    stream->second.emulated_loss_probability);
  }
}

void Transport::send_datagrams(std::span<const LinkFrame> datagrams) {
  if (datagrams.empty()) {
    return;
  }
  apply_due_emulation_states();
  const TimePoint now = read_monotonic_clock();
  for (const auto& [link, bytes] : datagrams) {
    if (!events_.has_connected_event(link)) {
      datagrams_.queue_datagram(link, bytes, now);
    }
  }
  datagrams_.flush_datagrams(now);
}

void Transport::queue_frame(const StreamId& stream, std::string_view frame) {
  if (Connection* connection = find_announced_connection(stream)) {
    connection->queue_frame(frame);
    unflushed_connections_.push_back(connection);
  }
}

void Transport::flush_frames() {
  apply_due_emulation_states();
  datagrams_.update_stall_notices();
  if (unflushed_connections_.empty()) {
    return;
  }
  const TimePoint now = read_monotonic_clock();
  for (Connection* connection : unflushed_connections_) {
    if (connection->is_active()) {
      connection->flush_frames(now);
      if (connection->has_timers()) {
        schedule_connection(*connection);
      }
    }
  }
  unflushed_connections_.clear();
}

void Transport::close_stream(const StreamId& stream) {
  if (Connection* connection = find_announced_connection(stream)) {
    close_connection(*connection, "");
  }
  if (!events_.has_connected_event(stream)) {
    events_.discard_events(stream);
  }
}

void Transport::schedule_connection(Connection& connection) {
  if (std::ranges::find(scheduled_connections_, &connection) == scheduled_connections_.end()) {
    scheduled_connections_.push_back(&connection);
  }
}

void Transport::run_connection_timers(TimePoint now) {
  // A failure schedules its own connection, which is already listed, so the list does not change.
  for (Connection* connection : scheduled_connections_) {
    connection->run_timers(now);
  }
  const auto is_finished = [](const auto& connection) {
    return connection->get_phase() == Connection::Phase::kFinished;
  };
  const bool has_finished = std::erase_if(scheduled_connections_, is_finished) > 0;
  std::erase_if(scheduled_connections_, std::not_fn(&Connection::has_timers));
  if (has_finished) {
    std::erase_if(connections_, is_finished);
  }
}

void Transport::run_timers(TimePoint now) {
  flush_frames();
  datagrams_.flush_datagrams(now);
  restart_datagrams_.flush_datagrams(now);
  run_connection_timers(now);
  report_key_proofs();
  if (now >= accept_resume_time_) {
    accept_resume_time_ = kNever;
    listener_watch_.set_events(EPOLLIN);
  }
}

TimePoint Transport::get_next_deadline() const {
  TimePoint deadline = std::min({accept_resume_time_, emulation_schedule_.get_next_due_time(),
                                 datagrams_.get_next_deadline(), restart_datagrams_.get_next_deadline()});
  TimePoint delivery_deadline = kNever;
  for (Connection* connection : scheduled_connections_) {
    deadline = std::min(deadline, connection->get_timeout_time());
    delivery_deadline = std::min(delivery_deadline, connection->get_delivery_deadline());
  }
  if (delivery_deadline == kNever) {
    return deadline;
  }
  // One wake-up delivers every segment that is due before the first slack ends, and waits for no other.
  TimePoint delivery_time = TimePoint::min();
  for (Connection* connection : scheduled_connections_) {
    delivery_time = std::max(delivery_time, connection->get_last_due_time(delivery_deadline));
  }
  return std::min(deadline, delivery_time);
}

void Transport::close_connections(const StreamId& id, std::string_view cause) {
  for (const auto& connection : connections_) {
    if (connection->get_peer().stream == id) {
      close_connection(*connection, cause);
    }
  }
  next_dial_time_ = {};
}

void Transport::close_connection(Connection& connection, std::string_view cause) {
  release_stream(connection, cause);
  // By then the peer's lease has expired, so the end of the socket tells it nothing new.
  const Duration linger_time = 3 * settings_.hold_time;
  connection.close(read_monotonic_clock(), linger_time);
  schedule_connection(connection);
}

void Transport::release_stream(Connection& connection, std::string_view cause) {
  const std::optional<StreamId>& id = connection.get_peer().stream;
  const auto entry = id ? streams_.find(*id) : streams_.end();
  if (entry == streams_.end() || entry->second.connection != &connection) {
    return;
  }
  entry->second.connection = nullptr;
  datagrams_.remove_connection(connection);
  next_dial_time_ = {};
  if (connection.get_phase() == Connection::Phase::kEstablished) {
    handle_event(connection, StreamEvent::Kind::kClosed, std::string(cause), entry->second.signal_loss_time);
  }
}

Connection* Transport::find_announced_connection(const StreamId& id) {
  const auto entry = streams_.find(id);
  Connection* connection = entry == streams_.end() ? nullptr : entry->second.connection;
  const bool is_established =
      connection != nullptr && connection->get_phase() == Connection::Phase::kEstablished;
  return is_established && !events_.has_connected_event(id) ? connection : nullptr;
}

std::string Transport::describe_stream(const Stream& stream) {
  return stream.link.empty() ? fmt::format("replica session with {}", stream.peer)
                             : fmt::format("link {} to {}", stream.link, stream.peer);
}

void Transport::handle_established(Connection& connection) {
  ++counters_.handshakes;
  // The stream of an accepted replica session is created here, so only a holder of the key can add one.
  const StreamId& id = *connection.get_peer().stream;
  Stream& stream = streams_[id];
  if (stream.peer.empty()) {
    stream.peer = std::get<SessionId>(id).owner;
  }
  if (stream.connection != nullptr && stream.connection != &connection) {
    close_connection(*stream.connection, "the peer opened a new connection");
  }
  stream.connection = &connection;
  stream.last_failure.clear();
  if (const auto* link = std::get_if<LinkId>(&id)) {
    set_link_timeout(connection.get_socket());
    connection.set_emulated_loss(stream.emulated_loss_probability);
    datagrams_.add_connection(*link, connection);
  }
  if (stream.dialer) {
    stream.dialer->handle_established(read_monotonic_clock());
    stream.previous_group = connection.get_tls().get_negotiated_group();
  }
  handle_event(connection, StreamEvent::Kind::kConnected, {}, kNever);
  connection.apply_keys(settings_.tls.get_keys(), settings_.hold_time);
}

void Transport::handle_event(Connection& connection, StreamEvent::Kind kind, std::string data,
                             TimePoint arrival_time) {
  const StreamId& id = *connection.get_peer().stream;
  const auto* link = std::get_if<LinkId>(&id);
  if ((kind == StreamEvent::Kind::kFrame || kind == StreamEvent::Kind::kDatagram) && link != nullptr &&
      emulation_schedule_.is_signal_lost(*link, arrival_time)) {
    return;  // The socket was read before the next run_timers, which closes the connection.
  }
  events_.push_event({id, kind, std::move(data), arrival_time});
}

void Transport::handle_failure(Connection& connection, std::string_view cause) {
  release_stream(connection, cause);
  schedule_connection(connection);
  const Connection::Peer& peer = connection.get_peer();
  if (connection.get_phase() == Connection::Phase::kEstablished) {
    report_failure_("connection_lost",
                    fmt::format("{}: {}", describe_stream(streams_.at(*peer.stream)), cause));
  } else if (peer.is_dialed) {
    report_dial_failure(streams_.at(*peer.stream), cause);
  } else {
    ++counters_.refused_connections;
    report_failure_("connection_refused", fmt::format("connection from {}: {}", peer.address, cause));
  }
}

}  // namespace pomona
