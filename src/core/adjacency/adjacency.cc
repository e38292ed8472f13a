#include "core/adjacency/adjacency.h"

#include <fmt/core.h>

#include <utility>

#include "core/model/link_state_timing.h"

namespace pomona {
namespace {

constexpr Duration kProbeSuspensionTime = std::chrono::minutes(1);
// Of one connection, which would need 30 years at 1,000 frames a second.
constexpr std::uint64_t kMaxSignalingCount = std::uint64_t{1} << 40U;

// Only such a frame can give a label to another LSP or route.
bool has_signaling_part(const wire::Frame& frame) {
  return frame.has_signaling() || frame.has_signaling_fragment();
}

// A name from the wire reaches the log only if it is valid.
std::string_view get_printable_name(std::string_view name) {
  return is_valid_name(name) ? name : "(invalid name)";
}

// Returns a message if the sender of `hello` supports none of this router's protocol versions.
std::optional<std::string> find_version_error(const wire::Hello& hello) {
  const int min_version = hello.min_version();
  const int max_version = hello.max_version();
  if (std::max<int>(min_version, kMinProtocolVersion) <= std::min<int>(max_version, kMaxProtocolVersion)) {
    return std::nullopt;
  }
  return fmt::format("router {} offers protocol versions {} to {}; expected one of {} to {}: upgrade {}",
                     get_printable_name(hello.router()), min_version, max_version, int{kMinProtocolVersion},
                     int{kMaxProtocolVersion},
                     max_version < kMinProtocolVersion ? "that router" : "this router");
}

}  // namespace

Adjacency::Adjacency(std::string router, const LinkSettings& link, const Timers& timers)
    : link_(make_link_id(link.name)),
      timers_(apply_link_timers(timers, link.timers)),
      router_(std::move(router)),
      link_name_(link.name),
      neighbor_(link.neighbor) {
  delay_monitor_.set_declared_delay(link.delay);
}

void Adjacency::reconfigure(const LinkSettings& link, const Timers& router_timers) {
  const Timers timers = apply_link_timers(router_timers, link.timers);
  if (connection_ && (timers != timers_ || link.delay != delay_monitor_.get_declared_delay())) {
    connection_->has_sent_timers = false;
  }
  timers_ = timers;
  delay_monitor_.set_declared_delay(link.delay);
}

void Adjacency::open_connection(TimePoint now, std::uint64_t nonce, std::uint64_t boot_id) {
  earlier_signaling_count_ += kMaxSignalingCount;
  connection_ = Connection{.lease = Lease(now, {.hold_time = get_handshake_timeout(timers_)}),
                           .pacer = FramePacer(2 * delay_monitor_.get_declared_delay(), nonce),
                           .nonce = retained_ ? retained_->nonce : nonce,
                           .boot_id = boot_id,
                           .expects_datagrams = retained_ && retained_->had_datagrams};
  delay_monitor_.restart_measurement(nonce);
  update_expiry();
  // A token bucket passes the first probes at once, and the next one would end this adjacency too.
  if (now < probe_lost_at_ + kProbeSuspensionTime) {
    connection_->pacer.get_window().disable_probes();
  }
}

void Adjacency::close_connection(TimePoint now) {
  if (is_up()) {
    damper_.record_loss(now);
    if (connection_->pacer.get_window().has_overdue_probe(now, get_window_timers())) {
      probe_lost_at_ = now;
    }
  }
  connection_.reset();
}

tl::expected<void, std::string> Adjacency::handle_frame(wire::Frame& frame, TimePoint now,
                                                        TimePoint arrival_time,
                                                        std::ptrdiff_t network_link_count) {
  Connection& connection = *connection_;
  if (connection.is_peer_incompatible) {
    return {};
  }
  if (frame.has_hello() == connection.peer_nonce.has_value()) {
    return tl::unexpected<std::string>(frame.has_hello() ? "the peer sent a second hello"
                                                         : "the first frame has no hello");
  }
  if (frame.has_hello()) {
    if (auto error = find_version_error(frame.hello())) {
      connection.is_peer_incompatible = true;
      return tl::unexpected(std::move(*error));
    }
    if (auto result = check_hello(frame.hello()); !result) {
      return result;
    }
    connection.peer_nonce = frame.hello().nonce();
    connection.unchecked_peer_boot_id = frame.hello().boot_id();
    connection.protocol_version = std::min<int>(frame.hello().max_version(), kMaxProtocolVersion);
    connection.is_handshake_reply_due = true;
  }
  apply_peer_timers(frame.lease());
  if (frame.lease().datagram_number() != 0) {
    return tl::unexpected<std::string>("a frame of the stream has a datagram_number");
  }
  if (auto result = handle_lease(frame.lease(), now, std::min(now, arrival_time), network_link_count);
      !result) {
    return result;
  }
  if (connection.burst.is_late()) {
    connection.burst.record_received_bytes(frame.ByteSizeLong());
  }
  connection.received_signaling_count += has_signaling_part(frame) ? 1 : 0;
  if (auto result = connection.pacer.handle_frame(frame); !result) {
    return result;
  }
  if (frame.lease().adjacency_id() == 0) {
    return {};  // The peer is not ready.
  }
  if (frame.lease().echo_timestamp_us() == 0) {
    return tl::unexpected<std::string>("the peer is ready, but echoes no timestamp");
  }
  if (frame.lease().adjacency_id() != compute_id()) {
    return tl::unexpected(
        fmt::format("adjacency_id is {:x}; expected {:x}", frame.lease().adjacency_id(), compute_id()));
  }
  if (!connection.is_up && is_ready(now)) {
    connection.is_up = true;
    // A peer that was damped longer than this end comes up on this reply.
    connection.is_handshake_reply_due = true;
  }
  if (connection.is_up) {
    connection.restart.handle_frame(frame);
  }
  return {};
}

bool Adjacency::detect_duplicate_neighbor(const wire::Frame& frame, TimePoint now) {
  constexpr std::size_t kMaxBootIdCount = 8;
  const std::uint64_t boot_id =
      frame.lease().echo_timestamp_us() == 0 ? 0 : std::exchange(connection_->unchecked_peer_boot_id, 0);
  if (boot_id == 0 || (!peer_boot_ids_.empty() && peer_boot_ids_.back() == boot_id)) {
    return false;
  }
  const bool has_returned = std::erase(peer_boot_ids_, boot_id) > 0;
  if (peer_boot_ids_.size() == kMaxBootIdCount) {
    peer_boot_ids_.erase(peer_boot_ids_.begin());
  }
  peer_boot_ids_.push_back(boot_id);
  if (!has_returned || now < next_duplicate_report_at_) {
    return false;
  }
  next_duplicate_report_at_ = now + std::chrono::minutes(1);
  return true;
}

TimePoint Adjacency::get_expiry() const {
  return connection_ && connection_->thread_lease.is_held && !retained_ ? connection_->held_expiry
                                                                        : get_loop_expiry();
}

TimePoint Adjacency::get_loop_expiry() const {
  // An end that has the peer's hello says that it is ready. The peer may resume on that, however late it
  // arrives, and would take a close for a failure. Its answer gets a whole lease, since a new queue may have
  // delayed the hello.
  if (retained_ && connection_ && connection_->peer_nonce) {
    return std::max(retained_->deadline, connection_->expiry);
  }
  return std::min(connection_ ? connection_->expiry : kNever, retained_ ? retained_->deadline : kNever);
}

void Adjacency::set_writable(bool is_writable) {
  if (connection_) {
    connection_->is_writable = is_writable;
    connection_->blocked_age_bytes = 0;
  }
}

bool Adjacency::needs_frame(TimePoint now) const {
  return connection_ && (get_send_time() <= now || has_handshake_message(now));
}

TimePoint Adjacency::get_send_time() const {
  return std::min(get_keepalive_time(), get_stream_time());
}

TimePoint Adjacency::get_stream_time() const {
  return std::min({get_poll_time(), connection_->pacer.get_send_time(may_send_payload()),
                   may_probe_delay() ? delay_monitor_.get_probe_time() : kNever,
                   has_restart_notice() || connection_->is_age_request_due ? TimePoint{} : kNever});
}

bool Adjacency::fill_frame(wire::Frame& frame, TimePoint now) {
  Connection& connection = *connection_;
  const bool is_keepalive =
      !has_handshake_message(now) && !has_restart_notice() && !connection.is_age_request_due;
  if (!std::exchange(connection.has_sent_hello, true)) {
    wire::Hello& hello = *frame.mutable_hello();
    hello.set_min_version(kMinProtocolVersion);
    hello.set_max_version(kMaxProtocolVersion);
    hello.set_router(router_);
    hello.set_neighbor(neighbor_);
    hello.set_link(link_name_);
    hello.set_nonce(connection.nonce);
    hello.set_boot_id(connection.boot_id);
  }
  fill_lease(*frame.mutable_lease(), now);
  if (!std::exchange(connection.has_sent_timers, true)) {
    wire::LinkTimers& timers = *frame.mutable_lease()->mutable_timers();
    timers.set_keepalive_interval_us(static_cast<std::uint32_t>(timers_.keepalive_interval.count()));
    timers.set_hold_time_us(static_cast<std::uint32_t>(timers_.hold_time.count()));
    timers.set_delay_us(static_cast<std::uint32_t>(delay_monitor_.get_declared_delay().count()));
  }
  connection.has_sent_ready = is_ready(now);
  frame.mutable_lease()->set_adjacency_id(connection.has_sent_ready ? compute_id() : 0);
  connection.is_handshake_reply_due = false;
  connection.is_keepalive_due = false;
  return is_keepalive;
}

void Adjacency::finish_frame(wire::Frame& frame, TimePoint now) {
  Connection& connection = *connection_;
  const AgeCarrier carrier = frame.lsp_ages().empty() ? AgeCarrier::kStream : choose_age_carrier(frame, now);
  if (carrier != AgeCarrier::kStream) {
    connection.repeated_ages.assign(frame.lsp_ages().begin(), frame.lsp_ages().end());
  }
  if (carrier == AgeCarrier::kDatagrams) {
    connection.pacer.get_window().expect_datagrams(measure_age_bytes(frame));
    frame.clear_lsp_ages();
  }
  const bool is_probe = may_probe_delay() && delay_monitor_.take_probe(now);
  if (const std::size_t padding_bytes = delay_monitor_.get_probe_padding(); is_probe && padding_bytes > 0) {
    frame.mutable_probe_padding()->resize(padding_bytes);
  }
  connection.pacer.finish_frame(frame, now, may_send_payload());
  connection.restart.finish_frame(frame, is_signaling_sent());
  connection.sent_signaling_count += has_signaling_part(frame) ? 1 : 0;
  record_assignments(frame);
  // Ages alone can keep a socket full. Other payload then joins them, within the window.
  if (!connection.is_writable) {
    connection.blocked_age_bytes += measure_age_bytes(frame);
    connection.is_writable = connection.blocked_age_bytes >= connection.pacer.get_window().get_size_bytes();
  }
  if (take_poll(now) || is_probe) {
    frame.mutable_lease()->set_requests_ack(true);
  }
  if (std::exchange(connection.is_age_request_due, false)) {
    frame.mutable_lease()->set_requests_ages(true);
    frame.mutable_lease()->set_requests_ack(frame.lease().requests_ack() ||
                                            connection.datagrams.has_recent_loss(now));
    connection.datagram_need = DatagramNeed::kAgeRequest;
  }
  if (connection.silence.get_expiry() != kNever) {
    update_expiry();
  }
}

bool Adjacency::is_backlogged() const {
  return is_overloaded_ || connection_->pacer.get_window().is_busy();
}

// Ages also enter a socket that is not writable: the window bounds them, and a keepalive without them would
// make the evidence a whole interval older.
SendBudgets Adjacency::get_send_budgets() const {
  SendBudgets budgets = is_up() ? connection_->pacer.get_budgets() : SendBudgets{};
  if (is_peer_restarting()) {
    budgets.signaling_bytes = budgets.plan_bytes = 0;
  }
  return may_send_payload() ? budgets : SendBudgets{.age_bytes = budgets.age_bytes};
}

std::uint64_t Adjacency::get_id() const {
  return retained_ ? retained_->id : is_up() ? compute_id() : 0;
}

TimePoint Adjacency::get_next_deadline() const {
  if (!connection_) {
    return get_expiry();
  }
  const bool is_damped = connection_->peer_nonce && !connection_->has_sent_ready;
  return std::min({get_expiry(), is_damped ? damper_.get_release_time() : kNever, get_send_time()});
}

LinkTiming Adjacency::get_timing() const {
  LinkTiming timing = connection_->lease.get_timing();
  const ThreadLease& thread_lease = connection_->thread_lease;
  timing.round_trip = std::max(thread_lease.is_held ? thread_lease.round_trip : timing.round_trip,
                               2 * delay_monitor_.get_declared_delay());
  timing.signaling_count = earlier_signaling_count_ + connection_->received_signaling_count;
  return timing;
}

LinkTiming Adjacency::get_evidence_timing() const {
  LinkTiming timing = get_timing();
  timing.received_at =
      has_newer_thread_timestamp() ? connection_->thread_lease.arrival_time : timing.received_at;
  return timing;
}

Timers Adjacency::get_negotiated_timers() const {
  return {.keepalive_interval = std::max(timers_.keepalive_interval, connection_->peer_keepalive_interval),
          .hold_time = std::max(timers_.hold_time, connection_->peer_hold_time)};
}

// A change needs no confirmation. Longer timers apply from the frame that announces them, which leaves at
// once, and shorter ones never shorten a term that the lease already has.
void Adjacency::apply_peer_timers(const wire::Lease& message) {
  if (message.has_timers()) {
    delay_monitor_.set_reverse_delay(Duration(message.timers().delay_us()));
    connection_->peer_hold_time = std::min(Duration(message.timers().hold_time_us()), kMaxHoldTime);
    connection_->peer_keepalive_interval =
        std::min(Duration(message.timers().keepalive_interval_us()), connection_->peer_hold_time / 2);
  }
}

tl::expected<void, std::string> Adjacency::check_hello(const wire::Hello& hello) const {
  if (hello.router() != neighbor_ || hello.neighbor() != router_ || hello.link() != link_name_) {
    return tl::unexpected(
        fmt::format("the hello is from {} to {} on link {}; expected from {} to {} on link {}",
                    get_printable_name(hello.router()), get_printable_name(hello.neighbor()),
                    get_printable_name(hello.link()), neighbor_, router_, link_name_));
  }
  return {};
}

// Never 0, and the same at both ends.
std::uint64_t Adjacency::compute_id() const {
  return (connection_->nonce + *connection_->peer_nonce) | 1U;
}

bool Adjacency::is_ready(TimePoint now) const {
  return connection_->peer_nonce && now >= damper_.get_release_time();
}

bool Adjacency::has_handshake_message(TimePoint now) const {
  return !connection_->has_sent_timers || connection_->is_handshake_reply_due ||
         (!connection_->has_sent_ready && is_ready(now));
}

}  // namespace pomona
