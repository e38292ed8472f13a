#include "daemon/transport/connection.h"

#include <fmt/core.h>
#include <sys/socket.h>

#include "daemon/transport/clock.h"
#include "daemon/transport/framing.h"

namespace pomona {
namespace {

// One read for each wake-up bounds what a single peer adds to a slice.
constexpr std::size_t kMaxReadBytes = std::size_t{64} << 10U;
// A replica session has no flow control, so a peer that stops reading is disconnected at this backlog.
constexpr std::size_t kMaxUnsentBytes = std::size_t{256} << 20U;
constexpr std::size_t kMaxIdleBufferBytes = 1024;

// How late a delayed segment may leave, in order to share a wake-up. See journal/event-loop.md.
constexpr Duration kFrameSlack = std::chrono::microseconds(50);
constexpr Duration kKeepaliveSlack = std::chrono::milliseconds(10);

void erase_prefix(std::string& buffer, std::size_t size) {
  buffer.erase(0, size);
  if (buffer.empty() && buffer.capacity() > kMaxIdleBufferBytes) {
    buffer.shrink_to_fit();
  }
}

}  // namespace

Connection::Connection(const Environment& environment, FileDescriptor socket, Peer peer,
                       TimePoint handshake_deadline)
    : environment_(environment),
      timeout_time_(handshake_deadline),
      socket_(std::move(socket)),
      watch_(environment.poller, socket_.get(),
             [this](std::uint32_t events) { handle_socket_events(events); }),
      peer_(std::move(peer)) {
  watch_.set_events(EPOLLIN);
}

void Connection::start_dialing(const TlsContext& context, const Preamble& preamble, const NetworkKey& key) {
  // A socket that is still connecting refuses the write with EAGAIN, like one that is full.
  tls_.emplace(context, preamble, key);
  flush_frames(read_monotonic_clock());
}

void Connection::start_accepting(const TlsContext& context, TlsChannel::KeySelector select_key) {
  tls_.emplace(context, std::move(select_key));
}

void Connection::queue_frame(std::string_view frame, bool is_keepalive) {
  append_frame(queued_plaintext_, frame);
  has_urgent_frame_ = has_urgent_frame_ || !is_keepalive;
  ++environment_.counters.frames_sent;
}

void Connection::flush_frames(TimePoint now) {
  Duration slack = kFrameSlack;
  if (!queued_plaintext_.empty()) {
    slack = std::exchange(has_urgent_frame_, false) ? kFrameSlack : kKeepaliveSlack;
    if (const auto result = tls_->encrypt(queued_plaintext_); !result) {
      fail(result.error());
      return;
    }
    erase_prefix(queued_plaintext_, queued_plaintext_.size());
  }
  if (std::string ciphertext = tls_->take_ciphertext(); !ciphertext.empty()) {
    delay_line_.push_bytes(now, std::move(ciphertext), slack);
    run_timers(now);
  }
}

void Connection::run_timers(TimePoint now) {
  const bool was_waiting_for_socket = !unsent_ciphertext_.empty();
  bool is_close_due = false;
  while (auto segment = delay_line_.pop_due_segment(now)) {
    is_close_due = segment->is_close;
    if (unsent_ciphertext_.empty()) {
      unsent_ciphertext_ = std::move(segment->bytes);
    } else {
      unsent_ciphertext_ += segment->bytes;
    }
  }
  if (unsent_ciphertext_.size() > kMaxUnsentBytes) {
    fail(fmt::format("the peer has not read {} bytes", unsent_ciphertext_.size()));
  } else if (!was_waiting_for_socket && !unsent_ciphertext_.empty()) {
    write_socket();
  }
  if (phase_ == Phase::kHandshaking && now >= timeout_time_) {
    fail("the handshake timed out");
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
  delay_line_.push_close(now);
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
  delay_line_ = DelayLine();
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
      fail(size == 0 ? "the peer closed the connection" : format_system_error());
    }
    return;
  }
  environment_.counters.bytes_received += size;
  const auto result = tls_->decrypt({buffer.data(), static_cast<std::size_t>(size)}, received_plaintext_);
  if (!result) {
    fail(result.error());
    return;
  }
  if (phase_ == Phase::kHandshaking) {
    if (tls_->is_established()) {
      phase_ = Phase::kEstablished;
      timeout_time_ = kNever;
      environment_.listener.handle_established(*this);
    }
    flush_frames(read_monotonic_clock());
  }
  report_frames();
}

void Connection::report_frames() {
  std::string_view remainder = received_plaintext_;
  while (phase_ == Phase::kEstablished) {
    const auto frame = consume_frame(remainder);
    if (!frame) {
      fail(frame.error());
    } else if (frame->has_value()) {
      ++environment_.counters.frames_received;
      environment_.listener.handle_event(*this, StreamEvent::Kind::kFrame, **frame);
    } else {
      break;
    }
  }
  erase_prefix(received_plaintext_, received_plaintext_.size() - remainder.size());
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
        *this, is_blocked ? StreamEvent::Kind::kBlocked : StreamEvent::Kind::kWritable, {});
  }
}

}  // namespace pomona
