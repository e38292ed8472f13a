// The part of Adjacency that sends and receives keepalives as datagrams. See docs/protocol/keepalives.md.
#include "core/adjacency/adjacency.h"

namespace pomona {
namespace {

constexpr int kAgesPerDatagram = 256;
// A longer list could overflow the peer's socket, which all its links share.
constexpr int kMaxDatagramsPerList = 16;

}  // namespace

tl::expected<void, std::string> Adjacency::handle_datagram(wire::Frame& frame, TimePoint now,
                                                           TimePoint arrival_time,
                                                           std::ptrdiff_t network_link_count) {
  Connection& connection = *connection_;
  const wire::Lease& message = frame.lease();
  if (message.datagram_number() == 0 || message.echo_timestamp_us() == 0) {
    return tl::unexpected<std::string>("a datagram has no datagram_number or no echo_timestamp_us");
  }
  const bool is_newest = message.datagram_number() > connection.datagrams.get_received_number();
  connection.datagrams.record_arrival(message.datagram_number(), now);
  if (auto result = handle_lease(message, now, std::min(now, arrival_time), network_link_count); !result) {
    return result;
  }
  if (!is_newest) {
    frame.clear_flooding();
  } else if (message.requests_ack()) {
    connection.heartbeat_time = now;
  }
  if (message.signaling_frame_count() > connection.received_signaling_count) {
    connection.datagrams.hold_ages(get_age_origin(message), get_ages(frame));
    frame.clear_lsp_ages();
  }
  return {};
}

AgeOrigin Adjacency::get_age_origin(const wire::Lease& message) const {
  return {connection_->lease.get_echoed_time(message),
          earlier_signaling_count_ + std::min(message.signaling_frame_count(), UINT64_MAX / 2)};
}

std::vector<EarlyAges> Adjacency::take_early_ages() {
  return connection_->datagrams.take_ages(earlier_signaling_count_ + connection_->received_signaling_count);
}

// A list that needs an acknowledgment stays on the stream, whose congestion control a slow link needs.
bool Adjacency::send_as_datagrams(wire::Frame& frame, TimePoint now, std::vector<LinkFrame>& datagrams) {
  Connection& connection = *connection_;
  if (!connection.datagrams.is_confirmed() || get_stream_time() <= now ||
      (may_probe_delay() && delay_monitor_.is_probe_due(now)) ||
      frame.lsp_ages_size() > kAgesPerDatagram * kMaxDatagramsPerList ||
      !connection.pacer.get_window().admits_datagrams(measure_age_bytes(frame))) {
    return false;
  }
  connection.pacer.remove_ages_of_unsent_resvs(frame);
  if (frame.lsp_ages_size() <= kAgesPerDatagram) {
    add_datagram(frame, now, datagrams);
    return true;
  }
  const std::vector<std::uint32_t> ages(frame.lsp_ages().begin(), frame.lsp_ages().end());
  for (auto first = ages.begin(); first != ages.end(); first += frame.lsp_ages_size()) {
    frame.mutable_lsp_ages()->Assign(first,
                                     first + std::min<std::ptrdiff_t>(kAgesPerDatagram, ages.end() - first));
    add_datagram(frame, now, datagrams);
    frame.clear_flooding();
  }
  return true;
}

// An overloaded router has long leases, which outlast a retransmission. On a link with a small window, whose
// bottleneck many others may share, a second keepalive would only lengthen the queue.
void Adjacency::add_due_datagram(TimePoint now, std::vector<LinkFrame>& datagrams) {
  Connection& connection = *connection_;
  const DatagramNeed need = std::exchange(connection.datagram_need, DatagramNeed::kNone);
  if (need == DatagramNeed::kNone || !is_up() || !connection.datagrams.is_worth_sending(now) ||
      (connection.datagrams.is_confirmed() && (is_overloaded_ || has_small_window()))) {
    return;
  }
  wire::Frame frame;
  fill_lease(*frame.mutable_lease(), now);
  frame.mutable_lease()->set_requests_ack(need == DatagramNeed::kPoll);
  add_datagram(frame, now, datagrams);
}

void Adjacency::add_datagram(wire::Frame& frame, TimePoint now, std::vector<LinkFrame>& datagrams) {
  Connection& connection = *connection_;
  wire::Lease& message = *frame.mutable_lease();
  message.clear_adjacency_id();
  message.set_received_frame_count(connection.pacer.get_received_frame_count());
  message.set_datagram_number(connection.datagrams.record_sending(now));
  message.set_signaling_frame_count(connection.sent_signaling_count);
  datagrams.push_back({link_, frame.SerializeAsString()});
  connection.pacer.get_window().record_datagram(std::ssize(datagrams.back().bytes), measure_age_bytes(frame),
                                                now, message.datagram_number());
  connection.datagram_need = DatagramNeed::kNone;
  // Lost ages can expire on a long path before the next ones arrive.
  if (!frame.lsp_ages().empty() && connection.datagrams.has_recent_loss(now) &&
      connection.pacer.get_window().is_fast()) {
    datagrams.push_back(datagrams.back());
  }
}

}  // namespace pomona
