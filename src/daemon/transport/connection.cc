#include "daemon/transport/connection.h"

#include <fmt/core.h>
#include <sys/socket.h>

#include "daemon/transport/buffer_pool.h"
#include "daemon/transport/clock.h"
#include "daemon/transport/sockets.h"

namespace pomona {
namespace {

// One read for each wake-up bounds what a single peer adds to a slice.
constexpr std::size_t kMaxReadBytes = std::size_t{64} << 10U;
// A replica session has no flow control, so a peer that stops reading is disconnected at this backlog.
constexpr std::size_t kMaxUnsentBytes = std::size_t{256} << 20U;

// How late a delayed segment may leave, in order to share a wake-up.
constexpr Duration kFrameSlack = std::chrono::microseconds(50);

constexpr std::string_view kRevocationCause =
    "the peer has proved no network key that this router still lists";

Marker make_ports_marker(std::uint16_t sender_port, std::uint16_t receiver_port) {
  return {Marker::Kind::kPorts, TimePoint(Duration(std::int64_t{read_clock_id()} << 32U |
                                                   std::int64_t{sender_port} << 16U | receiver_port))};
}

void append_buffer(std::string& buffer, std::string suffix) {
  if (buffer.empty()) {
    buffer = std::move(suffix);
  } else {
    buffer += suffix;
  }
}

// The connections of one thread share it.
BufferPool& get_buffer_pool() {
  thread_local BufferPool pool;
  return pool;
}

// Returns `buffer`, for appending. erase_prefix gives its memory back.
std::string& prepare_buffer(std::string& buffer) {
  if (buffer.empty() && buffer.capacity() < BufferPool::kMinBufferBytes) {
    buffer = get_buffer_pool().take_buffer();
  }
  return buffer;
}

void erase_prefix(std::string& buffer, std::size_t size) {
  if (size == buffer.size()) {
    get_buffer_pool().return_buffer(std::exchange(buffer, {}));
  } else {
    buffer.erase(0, size);
  }
}

}  // namespace

Connection::Connection(const Environment& environment, FileDescriptor socket, Peer peer,
                       Duration connect_timeout)
    : environment_(environment),
      timeout_time_(read_monotonic_clock() + connect_timeout),
      connect_timeout_(connect_timeout),
      socket_(std::move(socket)),
      watch_(environment.poller, socket_.get(),
             [this](std::uint32_t events) { handle_socket_events(events); }),
      peer_(std::move(peer)) {
  watch_.set_events(EPOLLIN);
}

void Connection::start_dialing(const TlsContext& context, const Preamble& preamble, const NetworkKey& key,
                               std::string_view previous_group) {
  // A socket that is still connecting refuses the write with EAGAIN, like one that is full.
  tls_.emplace(context, preamble, key, previous_group);
  flush_frames(read_monotonic_clock());
}

void Connection::start_accepting(const TlsContext& context, TlsChannel::KeySelector select_key) {
  tls_.emplace(context, std::move(select_key));
}

void Connection::apply_keys(const std::vector<NetworkKey>& keys, Duration proof_timeout) {
  const bool is_revoked = is_active() && tls_->is_peer_revoked(keys);
  if (is_revoked && phase_ == Phase::kHandshaking) {
    fail(kRevocationCause);
  } else if (phase_ == Phase::kEstablished) {
    awaited_keys_ = is_revoked ? keys : std::vector<NetworkKey>{};
    timeout_time_ = is_revoked ? std::min(timeout_time_, read_monotonic_clock() + proof_timeout) : kNever;
    for (const KeyProof& proof : tls_->prove_keys(keys)) {
      append_key_proof(queued_plaintext_, proof);
    }
  }
}

void Connection::queue_frame(std::string_view frame) {
  append_frame(prepare_buffer(queued_plaintext_), frame);
  ++environment_.counters.frames_sent;
}

void Connection::flush_frames(TimePoint now) {
  const bool is_marked = !queued_plaintext_.empty() && is_local_;
  const TimePoint send_time =
      now + loss_.draw_retransmission_delay(queued_plaintext_.size(), 2 * outgoing_.get_delay());
  const TimePoint due_time = std::max(last_marked_due_time_, send_time + outgoing_.get_delay());
  if (is_marked) {
    prepend_marker(queued_plaintext_, {Marker::Kind::kFramesDue, due_time});
  }
  std::string ciphertext = encrypt_queued_plaintext();
  if (is_marked && outgoing_.is_empty() && outgoing_.is_passing()) {
    last_marked_due_time_ = due_time;
    send_ciphertext(std::move(ciphertext));
  } else if (!ciphertext.empty()) {
    outgoing_.push_bytes(send_time, std::move(ciphertext), kFrameSlack);
    run_timers(now);
  }
}

TimePoint Connection::admit_datagram(TimePoint now) {
  if (!outgoing_.is_passing()) {
    outgoing_.drop_segments_after(now);
    return kNever;
  }
  const TimePoint due_time = now + outgoing_.get_delay();
  last_marked_due_time_ = is_local_ ? std::max(last_marked_due_time_, due_time) : last_marked_due_time_;
  return loss_.draw_loss() ? kNever : due_time;
}

void Connection::set_emulated_loss(double probability) {
  loss_ = PacketLoss(probability, probability > 0 ? std::random_device()() : 0);
}

std::string Connection::encrypt_queued_plaintext() {
  if (!queued_plaintext_.empty()) {
    prepare_buffer(tls_->get_ciphertext());
    const auto result = tls_->encrypt(queued_plaintext_);
    erase_prefix(queued_plaintext_, queued_plaintext_.size());
    if (!result) {
      fail(result.error());
      return {};
    }
  }
  return tls_->take_ciphertext();
}

void Connection::set_emulation(Duration delay, EmulationState state) {
  const TimePoint now = read_monotonic_clock();
  const bool was_passing = outgoing_.is_passing();
  outgoing_.set_delay(delay);
  outgoing_.set_state(state);
  if (state != EmulationState::kUp && was_passing && last_marked_due_time_ > now &&
      phase_ != Phase::kFinished) {
    outgoing_.drop_segments_after(TimePoint::min());
    prepend_marker(queued_plaintext_, {Marker::Kind::kCut, now});
    send_ciphertext(encrypt_queued_plaintext());
  }
}

TimePoint Connection::get_delivery_deadline() const {
  return std::min(outgoing_.get_delivery_deadline(), incoming_.get_delivery_deadline());
}

TimePoint Connection::get_last_due_time(TimePoint limit) const {
  return std::max(outgoing_.get_last_due_time(limit), incoming_.get_last_due_time(limit));
}

void Connection::run_timers(TimePoint now) {
  report_due_frames(now);
  std::string ciphertext;
  bool is_close_due = false;
  while (auto segment = outgoing_.pop_due_segment(now)) {
    is_close_due = segment->is_close;
    append_buffer(ciphertext, std::move(segment->bytes));
  }
  send_ciphertext(std::move(ciphertext));
  if (phase_ == Phase::kHandshaking && now >= timeout_time_) {
    fail("the handshake timed out");
  } else if (is_awaiting_key_proof() && now >= timeout_time_) {
    fail(kRevocationCause);
  } else if (is_close_due || now >= timeout_time_) {
    finish();
  }
}

void Connection::close(TimePoint now, Duration linger_time) {
  if (!is_active()) {
    return;
  }
  phase_ = Phase::kClosing;
  timeout_time_ = now + linger_time;
  watch_.set_events(0);
  incoming_.drop_segments_after(TimePoint::min());
  outgoing_.push_close(now);
}

void Connection::fail(std::string_view cause) {
  if (is_active()) {
    environment_.listener.handle_failure(*this, cause);
  }
  finish();
}

void Connection::finish() {
  phase_ = Phase::kFinished;
  watch_.set_events(0);
  socket_ = FileDescriptor();
  incoming_.drop_segments_after(TimePoint::min());
  outgoing_.drop_segments_after(TimePoint::min());
  unsent_ciphertext_.clear();
}

void Connection::handle_socket_events(std::uint32_t events) {
  if ((events & ~static_cast<std::uint32_t>(EPOLLOUT)) != 0) {
    read_socket();
  }
  if ((events & EPOLLOUT) != 0 && is_active() && !unsent_ciphertext_.empty()) {
    write_socket();
  }
}

void Connection::read_socket() {
  std::array<char, kMaxReadBytes> buffer;
  const ssize_t size = recv(socket_.get(), buffer.data(), buffer.size(), 0);
  ++environment_.counters.read_calls;
  if (size <= 0) {
    if (size == 0 || errno != EAGAIN) {
      const std::string cause = size == 0 ? "the peer closed the connection" : format_system_error();
      report_due_frames(read_monotonic_clock());
      fail(cause);
    }
    return;
  }
  environment_.counters.bytes_received += size;
  const auto result =
      tls_->decrypt({buffer.data(), static_cast<std::size_t>(size)}, prepare_buffer(received_plaintext_));
  if (!result) {
    fail(result.error());
    return;
  }
  if (phase_ == Phase::kHandshaking) {
    start_handshake_timeout();
    if (tls_->is_established()) {
      if (!peer_.stream) {  // A trial connection. Its handshake timeout has scheduled it for destruction.
        finish();
        return;
      }
      handle_established();
    }
    flush_frames(read_monotonic_clock());
  }
  consume_plaintext();
}

void Connection::handle_established() {
  phase_ = Phase::kEstablished;
  timeout_time_ = kNever;
  if (const auto ports = find_local_ports(socket_); ports && std::holds_alternative<LinkId>(*peer_.stream)) {
    prepend_marker(queued_plaintext_, make_ports_marker(ports->own_port, ports->peer_port));
  }
  environment_.listener.handle_established(*this);
}

void Connection::handle_key_proof(const KeyProof& proof) {
  tls_->add_peer_proof(proof);
  if (is_awaiting_key_proof() && !tls_->is_peer_revoked(awaited_keys_)) {
    awaited_keys_.clear();
    timeout_time_ = kNever;
  }
}

void Connection::handle_ports_marker(const Marker& marker) {
  const auto ports = find_local_ports(socket_);
  is_local_ = ports && marker == make_ports_marker(ports->peer_port, ports->own_port);
}

void Connection::consume_plaintext() {
  const TimePoint now = read_monotonic_clock();
  std::string_view remainder = received_plaintext_;
  while (phase_ == Phase::kEstablished) {
    const auto item = consume_item(remainder);
    if (!item) {
      fail(item.error());
    } else if (!item->has_value()) {
      break;
    } else if (const auto* marker = std::get_if<Marker>(&**item)) {
      handle_marker(*marker, now);
    } else if (const auto* proof = std::get_if<KeyProof>(&**item)) {
      handle_key_proof(*proof);
    } else {
      handle_frame(std::get<std::string_view>(**item), now);
    }
  }
  erase_prefix(received_plaintext_, received_plaintext_.size() - remainder.size());
}

void Connection::handle_marker(const Marker& marker, TimePoint now) {
  if (marker.kind == Marker::Kind::kPorts) {
    handle_ports_marker(marker);
  } else if (marker.time > now + kMaxMarkedDelay) {
    fail("an emulation marker is too far in the future");
  } else if (marker.kind == Marker::Kind::kCut) {
    incoming_.drop_segments_after(marker.time);
    cut_time_ = marker.time;
  } else {
    incoming_marker_ = marker;
  }
}

void Connection::handle_frame(std::string_view frame, TimePoint now) {
  ++environment_.counters.frames_received;
  if (incoming_marker_.time <= now && incoming_.is_empty()) {
    const bool is_marked = incoming_marker_.time != TimePoint();
    environment_.listener.handle_event(*this, StreamEvent::Kind::kFrame, std::string(frame),
                                       is_marked ? incoming_marker_.time : now);
  } else {
    incoming_.push_bytes(incoming_marker_.time, std::string(frame), kFrameSlack);
    environment_.listener.schedule_connection(*this);
  }
}

void Connection::report_due_frames(TimePoint now) {
  while (auto segment = incoming_.pop_due_segment(now)) {
    environment_.listener.handle_event(*this, StreamEvent::Kind::kFrame, std::move(segment->bytes),
                                       segment->due_time);
  }
}

void Connection::send_ciphertext(std::string ciphertext) {
  if (ciphertext.empty()) {
    return;
  }
  const bool is_waiting_for_socket = !unsent_ciphertext_.empty();
  append_buffer(unsent_ciphertext_, std::move(ciphertext));
  if (unsent_ciphertext_.size() > kMaxUnsentBytes) {
    fail(fmt::format("the peer has not read {} bytes", unsent_ciphertext_.size()));
  } else if (!is_waiting_for_socket) {
    write_socket();
  }
}

// A proxy accepts at once, and then needs a round trip of its own before that of TLS. A link's round trip is
// shorter than the hold time.
void Connection::start_handshake_timeout() {
  if (const auto timeout = std::exchange(connect_timeout_, std::nullopt)) {
    timeout_time_ = read_monotonic_clock() + 2 * *timeout;
  }
}

void Connection::write_socket() {
  const std::string_view unsent = std::string_view(unsent_ciphertext_).substr(sent_prefix_size_);
  const ssize_t size = send(socket_.get(), unsent.data(), unsent.size(), MSG_NOSIGNAL);
  ++environment_.counters.write_calls;
  if (size < 0 && errno != EAGAIN) {
    fail(format_system_error());
    return;
  }
  const std::size_t sent_size = std::max<ssize_t>(size, 0);
  environment_.counters.bytes_sent += sent_size;
  sent_prefix_size_ += sent_size;
  if (sent_size > 0 && phase_ == Phase::kHandshaking) {
    start_handshake_timeout();
  }
  // Erasing only from half the size on keeps the cost of a long backlog linear.
  if (2 * sent_prefix_size_ >= unsent_ciphertext_.size()) {
    erase_prefix(unsent_ciphertext_, std::exchange(sent_prefix_size_, 0));
  }
  if (!is_active()) {
    return;
  }
  const bool is_blocked = !unsent_ciphertext_.empty();
  watch_.set_events(is_blocked ? EPOLLIN | EPOLLOUT : EPOLLIN);
  if (phase_ == Phase::kEstablished && std::exchange(is_blocked_, is_blocked) != is_blocked) {
    environment_.listener.handle_event(
        *this, is_blocked ? StreamEvent::Kind::kBlocked : StreamEvent::Kind::kWritable, {}, kNever);
  }
}

}  // namespace pomona
