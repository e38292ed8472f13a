// The part of Adjacency that sends and receives keepalives as datagrams. See docs/protocol/keepalives.md.
#include "core/adjacency/adjacency.h"

namespace pomona {
namespace {

constexpr int kAgesPerDatagram = 256;
// A longer list could overflow the peer's socket, which all its links share.
constexpr int kMaxDatagramsPerList = 16;
// A list of ages is small if this many fit the send window.
constexpr std::ptrdiff_t kMinWindowPerCopiedList = 8;
// For this many datagrams of a connection, a small list also takes both ways.
constexpr std::uint64_t kInitialDatagramCount = 24;
// The answer to a request for ages must arrive before evidence that has reached its limit expires.
constexpr Duration kMaxRequestRoundTrip = (kMaxEvidenceAge - kTargetEvidenceAge) / 2;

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
  connection.is_up = true;
  if (!is_newest) {
    frame.clear_flooding();
  } else if (message.requests_ack()) {
    connection.heartbeats.set_time(now);
  }
  if (message.signaling_frame_count() > connection.received_signaling_count) {
    connection.datagrams.hold_ages(get_age_origin(message), get_ages(frame));
    frame.clear_lsp_ages();
  }
  return {};
}

AgeOrigin Adjacency::get_age_origin(const wire::Lease& message) const {
  return {connection_->lease.get_age_origin_time(message, connection_->lease.get_timing().received_at),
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
  add_datagrams(frame, now, datagrams);
  return true;
}

// An overloaded router has long leases, which outlast a retransmission. On a link with a small window, whose
// bottleneck many others may share, a second keepalive would only lengthen the queue.
void Adjacency::add_due_datagram(TimePoint now, std::vector<LinkFrame>& datagrams) {
  Connection& connection = *connection_;
  const DatagramNeed need = std::exchange(connection.datagram_need, DatagramNeed::kNone);
  std::vector<std::uint32_t> ages = std::exchange(connection.repeated_ages, {});
  const bool is_lease_needed = need != DatagramNeed::kNone && (!connection.datagrams.is_confirmed() ||
                                                               (!is_overloaded_ && !has_small_window()));
  if ((!is_lease_needed && ages.empty()) || !is_up() || !connection.datagrams.is_worth_sending(now)) {
    return;
  }
  wire::Frame frame;
  fill_lease(*frame.mutable_lease(), now);
  frame.mutable_lease()->set_requests_ack(
      need == DatagramNeed::kPoll ||
      (need == DatagramNeed::kAgeRequest && connection.datagrams.has_recent_loss(now)));
  frame.mutable_lease()->set_requests_ages(need == DatagramNeed::kAgeRequest);
  ages.resize(std::min(ages.size(), std::size_t{kAgesPerDatagram} * kMaxDatagramsPerList));
  frame.mutable_lsp_ages()->Assign(ages.begin(), ages.end());
  connection.pacer.remove_ages_of_unsent_resvs(frame);
  add_datagrams(frame, now, datagrams);
}

void Adjacency::request_ages() {
  if (is_up() && connection_->datagrams.get_received_number() > 0) {
    connection_->is_age_request_due = true;
  }
}

bool Adjacency::needs_redundant_ages(TimePoint now) const {
  return suspects_loss(now) || get_timing().round_trip > kMaxRequestRoundTrip;
}

void Adjacency::record_assignments(const wire::Frame& frame) {
  Connection& connection = *connection_;
  const auto record_label = [&connection](Label label) {
    connection.assignments.record_label(label, connection.pacer.get_window().get_stream_frame_count(),
                                        connection.sent_signaling_count);
  };
  std::ranges::for_each(frame.signaling().resvs(), record_label, &wire::Resv::label);
  std::ranges::for_each(frame.signaling().repair_resvs(), record_label, &wire::RepairResv::label);
  if (frame.signaling_fragment().is_last()) {
    std::ranges::for_each(connection.pacer.get_fragmented_labels(), record_label);
  }
}

// A slow link loses packets to its own queue, which copies would lengthen. Under overload, a missing
// acknowledgment is probably late.
bool Adjacency::suspects_loss(TimePoint now) const {
  const DatagramPath& path = connection_->datagrams;
  return connection_->pacer.get_window().is_fast() && path.get_received_number() > 0 && !path.is_blocked() &&
         (path.has_recent_loss(now) || (!path.is_confirmed() && !is_overloaded_));
}

bool Adjacency::is_long() const {
  return 2 * std::max(delay_monitor_.get_declared_delay(), delay_monitor_.get_measured_delay()) >
         kMaxRequestRoundTrip;
}

// A lost segment or TCP's pacing can hold the stream of a long link for longer than evidence can wait. A copy
// of a large list would lengthen the queue of a slow link, so that takes only datagrams.
Adjacency::AgeCarrier Adjacency::choose_age_carrier(const wire::Frame& frame, TimePoint now) const {
  const DatagramPath& path = connection_->datagrams;
  if (suspects_loss(now)) {
    return AgeCarrier::kBoth;
  }
  const SendWindow& window = connection_->pacer.get_window();
  const std::ptrdiff_t age_bytes = measure_age_bytes(frame);
  const bool is_small = kMinWindowPerCopiedList * age_bytes <= window.get_size_bytes();
  // A new connection knows nothing yet of the link's rate or loss, and a restart has aged the evidence.
  if (is_small && path.get_sent_number() < kInitialDatagramCount) {
    return AgeCarrier::kBoth;
  }
  if (!is_long() || path.get_received_number() == 0 || path.is_blocked()) {
    return AgeCarrier::kStream;
  }
  if (is_small) {
    return AgeCarrier::kBoth;
  }
  // A list that fills the window needs the stream's congestion control.
  const bool fits_datagrams =
      age_bytes + std::ptrdiff_t{sizeof(std::uint32_t)} <= window.get_free_age_bytes() &&
      frame.lsp_ages_size() <= kAgesPerDatagram * kMaxDatagramsPerList;
  return path.is_confirmed() && fits_datagrams ? AgeCarrier::kDatagrams : AgeCarrier::kStream;
}

// A lost segment stalls the stream, so the ages that need not wait for it get datagrams of their own.
void Adjacency::add_datagrams(wire::Frame& frame, TimePoint now, std::vector<LinkFrame>& datagrams) {
  const LabelAssignments& assignments = connection_->assignments;
  const bool separates_labels = suspects_loss(now) || is_long();
  if (frame.lsp_ages().empty() || (frame.lsp_ages_size() <= kAgesPerDatagram && !separates_labels)) {
    add_datagram(frame, assignments.get_sent_count(), now, datagrams);
    return;
  }
  std::vector<std::uint32_t> ages(frame.lsp_ages().begin(), frame.lsp_ages().end());
  const auto boundary = ages.begin() + (separates_labels ? assignments.partition_ages(ages) : 0);
  for (auto first = ages.begin(); first != ages.end(); first += frame.lsp_ages_size()) {
    const bool is_acknowledged = first < boundary;
    const std::ptrdiff_t count = (is_acknowledged ? boundary : ages.end()) - first;
    frame.mutable_lsp_ages()->Assign(first, first + std::min<std::ptrdiff_t>(kAgesPerDatagram, count));
    add_datagram(frame, is_acknowledged ? assignments.get_acknowledged_count() : assignments.get_sent_count(),
                 now, datagrams);
    frame.clear_flooding();
  }
}

void Adjacency::add_datagram(wire::Frame& frame, std::uint64_t signaling_count, TimePoint now,
                             std::vector<LinkFrame>& datagrams) {
  Connection& connection = *connection_;
  wire::Lease& message = *frame.mutable_lease();
  message.clear_adjacency_id();
  message.set_received_frame_count(connection.pacer.get_received_frame_count());
  message.set_datagram_number(connection.datagrams.record_sending(now));
  message.set_signaling_frame_count(signaling_count);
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
