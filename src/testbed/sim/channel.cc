#include "testbed/sim/channel.h"

#include <algorithm>

#include "core/model/invariant.h"
#include "core/model/overloaded.h"

namespace pomona {
namespace {

using namespace std::chrono_literals;

constexpr Duration kRetryInterval = 250ms;
// TCP keepalive, which only replica sessions use: the times of the probes, the last of which is the timeout.
constexpr std::array<Duration, 4> kKeepaliveProbeTimes{5s, 7s, 9s, 11s};
constexpr Duration kHandshakeCpuTime{600};
constexpr std::int64_t kHeaderBytes = 78;          // Of IPv4, TCP with timestamps, TLS and the framing.
constexpr std::int64_t kDatagramHeaderBytes = 68;  // Of IPv4, UDP and the envelope.
constexpr int kHandshakeTraversalCount = 4;        // One round trip each for TCP and TLS 1.3.

}  // namespace

Channel::Channel(Environment& environment, Identity identity, SimulatedHost& initiator,
                 SimulatedHost& acceptor, Delays delays)
    : environment_(environment),
      identity_(std::move(identity)),
      source_(environment.random.draw_bits()),
      delays_(delays),
      ends_{End{.host = &initiator}, End{.host = &acceptor}} {}

void Channel::send_frame(const SimulatedHost& host, std::string bytes) {
  POMONA_CHECK(!bytes.empty() && bytes.size() <= kMaxFrameBytes, "router {} sent a frame of {} bytes",
               host.get_settings().name, bytes.size());
  const std::size_t end_index = get_end_index(host);
  const Connection& connection = ends_[end_index].connection;
  if (!connection) {
    return;
  }
  Direction& direction = (*connection)[end_index];
  direction.unread_bytes += bytes.size();
  send_segment(connection, end_index, ends_[end_index].host->charge_sent_frame(), std::move(bytes));
  if (direction.unread_bytes > environment_.options.send_buffer_bytes) {
    set_writable(connection, end_index, false);
  }
}

void Channel::send_datagram(const SimulatedHost& host, const std::string& bytes) {
  const std::size_t end_index = get_end_index(host);
  const Connection& connection = ends_[end_index].connection;
  if (!connection) {
    return;
  }
  Direction& direction = (*connection)[end_index];
  const TimePoint send_time = ends_[end_index].host->charge_sent_frame();
  if (!direction.line.is_passing()) {
    direction.line.drop_segments_after(send_time);
    return;
  }
  const auto shared_bytes = std::make_shared<const std::string>(bytes);
  for (const TimePoint arrival : transmit_datagram(direction, end_index, send_time, bytes)) {
    direction.last_datagram_arrival = std::max(direction.last_datagram_arrival, arrival);
    environment_.scheduler.schedule_at(arrival, [this, connection, end_index, shared_bytes] {
      (*connection)[end_index].due_datagrams.push_back(shared_bytes);
      deliver_datagrams(connection, end_index);
    });
  }
}

void Channel::set_liveness_session(const SimulatedHost& host, LivenessSessionId session) {
  if (const std::size_t end_index = get_end_index(host); ends_[end_index].connection) {
    (*ends_[end_index].connection)[end_index].liveness_session = session;
  }
}

// As in the daemon, a cut drops only those that leave after it.
void Channel::send_liveness_datagram(const SimulatedHost& host, LivenessSessionId session,
                                     const std::string& bytes) {
  const std::size_t end_index = get_end_index(host);
  const Connection& connection = ends_[end_index].connection;
  if (!connection || (*connection)[end_index].liveness_session != session ||
      !(*connection)[end_index].line.is_passing()) {
    return;
  }
  const End& receiver = ends_[1 - end_index];
  for (const TimePoint arrival :
       transmit_datagram((*connection)[end_index], end_index, environment_.scheduler.get_time(), bytes)) {
    if (receiver.connection == connection && receiver.emulation_state != EmulationState::kSignal) {
      receiver.host->post_liveness_datagram((*connection)[1 - end_index].liveness_session, arrival, bytes);
    }
  }
}

std::vector<TimePoint> Channel::transmit_datagram(Direction& direction, std::size_t sender_index,
                                                  TimePoint time, const std::string& bytes) {
  POMONA_CHECK(bytes.size() <= kMaxLinkDatagramBytes, "router {} sent a datagram of {} bytes",
               ends_[sender_index].host->get_settings().name, bytes.size());
  time = enqueue_packet(direction, sender_index, time, kDatagramHeaderBytes + std::ssize(bytes)) +
         delays_.at(sender_index);
  Random& random = environment_.random;
  const auto is_drawn = [&random](double probability) {
    return probability > 0 && random.draw_chance(probability);
  };
  if (is_partitioned_ || loss_.draw_loss() || is_drawn(conditions_.datagram_loss)) {
    return {};
  }
  std::vector<TimePoint> arrivals(is_drawn(conditions_.datagram_duplication) ? 2 : 1, time);
  const Duration max_jitter = conditions_.datagram_jitter;
  for (TimePoint& arrival : arrivals) {
    arrival += max_jitter > Duration{} ? random.draw_duration({}, max_jitter) : Duration{};
  }
  return arrivals;
}

// The keys need no model, since a router ignores these datagrams unless it retains the adjacency.
void Channel::send_restart_datagram(const SimulatedHost& host, const std::string& bytes) {
  const std::size_t end_index = get_end_index(host);
  const TimePoint send_time = ends_[end_index].host->charge_sent_frame();
  if (ends_[end_index].emulation_state != EmulationState::kUp || loss_.draw_loss() ||
      (conditions_.datagram_loss > 0 && environment_.random.draw_chance(conditions_.datagram_loss))) {
    return;
  }
  Direction direction;
  const TimePoint arrival =
      enqueue_packet(direction, end_index, send_time, kDatagramHeaderBytes + std::ssize(bytes)) +
      delays_.at(end_index);
  environment_.scheduler.schedule_at(
      arrival, [this, end_index, bytes, cut_count = ends_[end_index].cut_count] {
        const End& receiver = ends_[1 - end_index];
        if (ends_[end_index].cut_count == cut_count && receiver.emulation_state != EmulationState::kSignal) {
          receiver.host->post_input(source_ + 1, [this, bytes](Router& router) {
            router.handle_restart_datagram(std::get<LinkId>(identity_), bytes);
          });
        }
      });
}

// Like frames, they wait in the delay line of a paused sender.
void Channel::deliver_datagrams(const Connection& connection, std::size_t sender_index) {
  if (ends_[sender_index].host->get_state() == ProcessState::kPaused) {
    return;
  }
  Direction& direction = (*connection)[sender_index];
  for (const auto& bytes : std::exchange(direction.due_datagrams, {})) {
    if (!direction.line.has_dropped() && ends_[1 - sender_index].emulation_state != EmulationState::kSignal) {
      post_datagram(connection, 1 - sender_index, bytes);
    }
  }
}

void Channel::set_conditions(const LinkConditions& conditions) {
  conditions_ = conditions;
  loss_ = conditions.packet_loss > 0 ? PacketLoss(conditions.packet_loss, environment_.random.draw_bits())
                                     : PacketLoss();
}

void Channel::close_connection(const SimulatedHost& host) {
  const std::size_t end_index = get_end_index(host);
  if (ends_[end_index].connection) {
    close_end(ends_[end_index].connection, end_index);
  }
}

void Channel::set_emulation_state(const SimulatedHost& host, EmulationState state) {
  const std::size_t end_index = get_end_index(host);
  const bool was_up = std::exchange(ends_[end_index].emulation_state, state) == EmulationState::kUp;
  ends_[end_index].cut_count += state == EmulationState::kUp ? 0 : 1;
  if (was_up && state == EmulationState::kSignal && !ends_[end_index].connection &&
      ends_[end_index].has_restart_path) {
    // An adjacency that a restart retains has no connection.
    post_closed(nullptr, end_index, "loss of signal", host.read_clocks().monotonic);
  }
  for (const Connection& connection : list_connections()) {
    Direction& direction = (*connection)[end_index];
    direction.line.set_state(state);
    if (state != EmulationState::kUp && direction.last_datagram_arrival > environment_.scheduler.get_time()) {
      direction.line.drop_segments_after(TimePoint::min());
    }
    if (state == EmulationState::kSignal) {
      post_closed(connection, end_index, "loss of signal",
                  was_up ? host.read_clocks().monotonic : TimePoint::min());
    }
  }
}

void Channel::set_configured(const SimulatedHost& host, bool is_configured) {
  ends_[get_end_index(host)].is_configured = is_configured;
  if (is_configured) {
    schedule_handshake(Duration::zero());
  } else {
    close_connection(host);
  }
}

void Channel::handle_host_killed(const SimulatedHost& host, bool is_power_loss) {
  const std::size_t end_index = get_end_index(host);
  for (const Connection& connection : list_connections()) {
    Direction& direction = (*connection)[end_index];
    if (is_power_loss && std::holds_alternative<SessionId>(identity_)) {
      schedule_keepalive_probes(connection, end_index);
    }
    if (is_power_loss || direction.is_closed) {
      continue;
    }
    // The process may die with segments that it has not yet handed to the kernel.
    if (!direction.line.has_dropped() && environment_.random.draw_chance(0.5)) {
      direction.line = DelayLine(delays_.at(end_index));
      direction.line.set_state(ends_[end_index].emulation_state);
    }
    close_end(connection, end_index);
  }
  ends_[end_index].connection = nullptr;
  if (end_index == kInitiator) {
    is_connecting_ = false;
    ++handshake_number_;
  }
}

void Channel::resume_traffic() {
  for (const Connection& connection : list_connections()) {
    for (const std::size_t end_index : {kInitiator, kAcceptor}) {
      deliver_segments(connection, end_index);
      deliver_datagrams(connection, end_index);
    }
  }
  schedule_handshake(Duration::zero());
}

void Channel::set_partitioned(bool is_partitioned) {
  is_partitioned_ = is_partitioned;
  resume_traffic();
}

void Channel::reset_connection() {
  for (const Connection& connection : list_connections()) {
    for (const std::size_t end_index : {kInitiator, kAcceptor}) {
      (*connection)[end_index].line.set_state(EmulationState::kSilent);
      post_closed(connection, end_index, "connection timed out");
    }
  }
}

std::size_t Channel::get_end_index(const SimulatedHost& host) const {
  return &host == ends_[kInitiator].host ? kInitiator : kAcceptor;
}

bool Channel::can_end_connect(std::size_t end_index) const {
  const End& end = ends_[end_index];
  return end.is_configured && can_connect(end.emulation_state) &&
         end.host->get_state() == ProcessState::kRunning;
}

void Channel::schedule_handshake(Duration backoff) {
  const End& initiator = ends_[kInitiator];
  if (is_connecting_ || initiator.connection || !initiator.is_configured ||
      initiator.host->get_state() == ProcessState::kDead) {
    return;
  }
  is_connecting_ = true;
  const Duration handshake_time =
      kHandshakeTraversalCount * (std::ranges::max(delays_) + conditions_.queueing_delay) +
      environment_.draw_latency(kHandshakeCpuTime);
  environment_.scheduler.schedule_after(backoff + handshake_time, [this, number = ++handshake_number_] {
    if (number == handshake_number_) {
      finish_handshake();
    }
  });
}

void Channel::finish_handshake() {
  if (is_partitioned_ || !can_end_connect(kInitiator) || !can_end_connect(kAcceptor)) {
    is_connecting_ = false;
    schedule_handshake(kRetryInterval);
    return;
  }
  const auto make_direction = [this](std::size_t end_index) {
    return Direction{.line = DelayLine(delays_.at(end_index)),
                     .boot_id = ends_[end_index].host->get_boot_id()};
  };
  const Connection connection = std::make_shared<Connection::element_type>(
      std::array{make_direction(kInitiator), make_direction(kAcceptor)});
  connections_.push_back(connection);
  post_connected(connection, kInitiator);
  // An empty segment is the last message of the handshake. Only its arrival tells the acceptor.
  send_segment(connection, kInitiator, environment_.scheduler.get_time(), std::string());
}

void Channel::post_connected(const Connection& connection, std::size_t end_index) {
  ends_[end_index].host->post_input(source_, [this, connection, end_index](Router& router) {
    End& end = ends_[end_index];
    if (end.connection) {
      close_end(end.connection, end_index);
    }
    is_connecting_ = is_connecting_ && end_index != kInitiator;
    if (!end.is_configured || (*connection)[end_index].is_closed) {
      close_end(connection, end_index);
      return;
    }
    end.connection = connection;
    std::visit(Overloaded{[&](LinkId link) { router.handle_link_connected(link); },
                          [&](const SessionId& session) { router.handle_session_connected(session); }},
               identity_);
  });
}

void Channel::post_frame(const Connection& connection, std::size_t end_index, std::string bytes) {
  const auto frame = std::make_shared<const std::string>(std::move(bytes));
  const auto preview = [this, connection, end_index, frame](Router& router, Instant now) {
    if (const auto* link = std::get_if<LinkId>(&identity_);
        link != nullptr && ends_[end_index].connection == connection) {
      router.preview_link_frame(now, *link, *frame);
    }
  };
  const std::optional<CpuModel>& model = environment_.options.cpu_model;
  const TimePoint arrival_time =
      model && model->reports_arrival_times ? ends_[end_index].host->read_clocks().monotonic : kNever;
  const auto deliver = [this, connection, end_index, frame, arrival_time](Router& router) {
    Direction& incoming = (*connection)[1 - end_index];
    incoming.unread_bytes -= frame->size();
    ends_[end_index].host->charge_received_frame(frame->size());
    if (incoming.unread_bytes <= environment_.options.send_buffer_bytes / 2) {
      set_writable(connection, 1 - end_index, true);
    }
    if (ends_[end_index].connection == connection) {
      std::visit(Overloaded{[&](LinkId link) { router.handle_link_frame(link, *frame, arrival_time); },
                            [&](const SessionId& session) { router.handle_session_frame(session, *frame); }},
                 identity_);
    }
  };
  ends_[end_index].host->post_input(source_, deliver, preview);
}

void Channel::post_datagram(const Connection& connection, std::size_t end_index,
                            const std::shared_ptr<const std::string>& bytes) {
  const auto preview = [this, connection, end_index, bytes](Router& router, Instant now) {
    if (ends_[end_index].connection == connection) {
      router.preview_link_frame(now, std::get<LinkId>(identity_), *bytes);
    }
  };
  const auto deliver = [this, connection, end_index, bytes](Router& router) {
    ends_[end_index].host->charge_received_frame(bytes->size());
    if (ends_[end_index].connection == connection) {
      router.handle_link_datagram(std::get<LinkId>(identity_), *bytes);
    }
  };
  ends_[end_index].host->post_input(source_ + 1, deliver, preview);
}

void Channel::post_closed(const Connection& connection, std::size_t end_index, std::string_view cause,
                          TimePoint signal_loss_time) {
  ends_[end_index].host->post_input(
      source_, [this, connection, end_index, cause, signal_loss_time](Router& router) {
        if (ends_[end_index].connection == connection) {
          std::visit(Overloaded{[&](LinkId link) {
                                  router.record_signal_loss(link, signal_loss_time);
                                  router.handle_link_closed(link, cause);
                                },
                                [&](const SessionId& session) { router.handle_session_closed(session); }},
                     identity_);
        }
        if (connection) {
          close_end(connection, end_index);
        }
      });
}

void Channel::set_writable(const Connection& connection, std::size_t end_index, bool is_writable) {
  const auto* link = std::get_if<LinkId>(&identity_);
  if (link == nullptr || std::exchange((*connection)[end_index].is_writable, is_writable) == is_writable) {
    return;
  }
  ends_[end_index].host->post_input(source_,
                                    [this, connection, end_index, link, is_writable](Router& router) {
                                      if (ends_[end_index].connection == connection) {
                                        router.set_link_writable(*link, is_writable);
                                      }
                                    });
}

// `connection` is a copy, because the caller may pass the member that this function clears.
// NOLINTNEXTLINE(performance-unnecessary-value-param)
void Channel::close_end(Connection connection, std::size_t end_index) {
  Direction& direction = (*connection)[end_index];
  if (!std::exchange(direction.is_closed, true)) {
    send_segment(connection, end_index, environment_.scheduler.get_time(), std::nullopt);
  }
  if (ends_[end_index].connection == connection) {
    ends_[end_index].connection = nullptr;
  }
  schedule_handshake(kRetryInterval);
}

// A machine that has restarted answers a probe with a TCP reset.
void Channel::schedule_keepalive_probes(const Connection& connection, std::size_t lost_index) {
  for (const Duration delay : kKeepaliveProbeTimes) {
    environment_.scheduler.schedule_after(delay, [this, connection, lost_index, delay] {
      if (delay == kKeepaliveProbeTimes.back() ||
          ends_[lost_index].host->get_state() != ProcessState::kDead) {
        post_closed(connection, 1 - lost_index, "connection reset");
      }
    });
  }
}

TimePoint Channel::enqueue_packet(Direction& direction, std::size_t sender_index, TimePoint time,
                                  std::int64_t byte_count) {
  if (conditions_.rate_kbps > 0) {
    TimePoint& idle_time =
        conditions_.bottleneck ? conditions_.bottleneck->at(sender_index) : direction.serialized_until;
    const Duration burst_time = Duration(1ms) * 8 * conditions_.burst_bytes / conditions_.rate_kbps;
    idle_time =
        std::max(idle_time, time - burst_time) + Duration(1ms) * 8 * byte_count / conditions_.rate_kbps;
    time = std::max(time, idle_time);
  }
  direction.queued_until = std::max(direction.queued_until, time + conditions_.queueing_delay);
  return direction.queued_until;
}

void Channel::send_segment(const Connection& connection, std::size_t sender_index, TimePoint time,
                           std::optional<std::string> bytes) {
  Direction& direction = (*connection)[sender_index];
  const std::size_t size = bytes ? bytes->size() : 0;
  time = enqueue_packet(direction, sender_index, time, kHeaderBytes + static_cast<std::int64_t>(size)) +
         loss_.draw_retransmission_delay(size, delays_[kInitiator] + delays_[kAcceptor]);
  if (conditions_.stream_jitter > Duration{}) {
    time += environment_.random.draw_duration({}, conditions_.stream_jitter);
  }
  if (bytes) {
    direction.line.push_bytes(time, std::move(*bytes));
  } else {
    direction.line.push_close(time);
  }
  environment_.scheduler.schedule_at(time + delays_.at(sender_index), [this, connection, sender_index] {
    deliver_segments(connection, sender_index);
  });
}

void Channel::deliver_segments(const Connection& connection, std::size_t sender_index) {
  // A delay line in the sending process stops with a pause, which makes its frames arrive late.
  if (is_partitioned_ || ends_[sender_index].host->get_state() == ProcessState::kPaused) {
    return;
  }
  const std::size_t receiver_index = 1 - sender_index;
  const End& receiver = ends_[receiver_index];
  while (auto segment = (*connection)[sender_index].line.pop_due_segment(environment_.scheduler.get_time())) {
    if (receiver.host->get_state() == ProcessState::kDead ||
        receiver.emulation_state == EmulationState::kSignal) {
      continue;
    }
    if (receiver.host->get_boot_id() != (*connection)[receiver_index].boot_id) {
      close_end(connection, receiver_index);  // A machine that has restarted answers with a TCP reset.
    } else if (segment->is_close) {
      post_closed(connection, receiver_index, "closed by the peer");
    } else if (segment->bytes.empty()) {
      post_connected(connection, receiver_index);
    } else {
      post_frame(connection, receiver_index, std::move(segment->bytes));
    }
  }
}

std::vector<Channel::Connection> Channel::list_connections() {
  std::erase_if(connections_, [](const Connection& connection) {
    return std::ranges::all_of(*connection, [](const Direction& direction) {
      return direction.is_closed && direction.line.get_next_due_time() == kNever;
    });
  });
  return connections_;
}

}  // namespace pomona
