#include "core/adjacency/frame_pacer.h"

#include <utility>

#include "core/adjacency/lease.h"
#include "core/model/evidence_limits.h"
#include "core/wire/datagram_class.h"

namespace pomona {
namespace {

constexpr Duration kMaxAcknowledgmentDelay = std::chrono::minutes(1);

std::ptrdiff_t measure_bytes(const google::protobuf::MessageLite& message) {
  return static_cast<std::ptrdiff_t>(message.ByteSizeLong());
}

// A frame that has one of these has no other plan messages.
bool has_signaling_datagrams(const wire::Frame& frame) {
  return !frame.datagrams().empty() && counts_as_signaling(frame.datagrams(0));
}

bool has_bulk_datagrams(const wire::Frame& frame) {
  return !frame.datagrams().empty() && !has_signaling_datagrams(frame);
}

std::ptrdiff_t measure_signaling_bytes(const wire::Frame& frame) {
  std::ptrdiff_t byte_count = frame.has_signaling() ? measure_bytes(frame.signaling()) : 0;
  for (const wire::Datagram& message : frame.datagrams()) {
    byte_count += counts_as_signaling(message) ? measure_bytes(message) : 0;
  }
  return byte_count;
}

}  // namespace

void FramePacer::handle_acknowledgment(const wire::Lease& lease, TimePoint now,
                                       const WindowConditions& conditions) {
  window_.handle_acknowledgment(
      {lease.received_frame_count(),
       Duration(std::min<std::uint64_t>(lease.echo_delay_us(), kMaxAcknowledgmentDelay.count())),
       Duration(std::min<std::uint64_t>(lease.timestamp_us(), Duration::max().count() / 2)),
       lease.received_datagram_number(), lease.is_backlogged()},
      now, conditions);
}

tl::expected<void, std::string> FramePacer::handle_frame(wire::Frame& frame) {
  ++received_frame_count_;
  is_ack_due_ |= frame.lease().requests_ack();
  if (frame.has_signaling_fragment()) {
    return signaling_stream_.fragments.handle_fragment(frame.signaling_fragment(), frame);
  }
  if (frame.has_flooding_fragment()) {
    return flooding_stream_.fragments.handle_fragment(frame.flooding_fragment(), frame);
  }
  if (frame.has_plan_fragment()) {
    return plan_stream_.fragments.handle_fragment(frame.plan_fragment(), frame);
  }
  return {};
}

SendBudgets FramePacer::get_budgets() const {
  return {.signaling_bytes = get_budget(signaling_stream_),
          .flooding_bytes = get_budget(flooding_stream_),
          .plan_bytes = get_budget(plan_stream_),
          .age_bytes = window_.get_free_age_bytes(),
          .share_bytes = get_share_bytes()};
}

// Once the link has delivered a whole window of other payload, a kind gets its share even of a full window.
std::ptrdiff_t FramePacer::get_free_bytes(const PayloadStream& stream) const {
  const std::ptrdiff_t free_bytes =
      &stream == &signaling_stream_ ? window_.get_free_bytes() : window_.get_free_bulk_bytes();
  if (window_.get_acknowledged_bytes() < stream.end_offset + window_.get_size_bytes()) {
    return free_bytes;
  }
  // Ages that cannot arrive in time anyway must not make a large record miss P4 too.
  const int flooding_share_count = are_ages_overdue_ ? 8 : 2;
  return std::max(free_bytes, (&stream == &flooding_stream_ ? flooding_share_count : 1) * get_share_bytes());
}

TimePoint FramePacer::get_send_time(bool may_add_payload) const {
  if (is_ack_due_ ||
      (may_add_payload && (can_send_fragment(signaling_stream_) || can_send_fragment(flooding_stream_) ||
                           can_send_fragment(plan_stream_)))) {
    return TimePoint{};
  }
  return may_add_payload ? window_.get_probe_time() : kNever;
}

void FramePacer::finish_frame(wire::Frame& frame, TimePoint now, bool may_add_payload) {
  frame.mutable_lease()->set_received_frame_count(received_frame_count_);
  remove_oversized_signaling(frame);
  remove_ages_of_unsent_resvs(frame);
  remove_oversized_parts(frame);
  if (may_add_payload) {
    add_fragment(frame);
  }
  std::ptrdiff_t byte_count = measure_bytes(frame);
  const bool is_probe = may_add_payload && window_.get_probe_time() <= now;
  if (is_probe && byte_count < window_.get_probe_bytes()) {
    frame.mutable_probe_padding()->append(window_.get_probe_bytes() - byte_count, '\0');
    byte_count = window_.get_probe_bytes();
  }
  frame.mutable_lease()->set_requests_ack(
      window_.record_frame(byte_count, measure_age_bytes(frame), now, is_probe));
  record_payload(frame);
  is_ack_due_ = false;
  are_ages_overdue_ &= flooding_stream_.fragments.has_unsent_bytes();
}

void FramePacer::remove_oversized_parts(wire::Frame& frame) {
  if (frame.has_flooding() &&
      measure_bytes(frame.flooding()) > get_free_bytes(flooding_stream_) + SendWindow::kMinBytes) {
    wire::Frame part;
    part.mutable_flooding()->Swap(frame.mutable_flooding());
    frame.clear_flooding();
    flooding_stream_.fragments.start_part(part);
  }
  if (has_bulk_datagrams(frame) &&
      measure_bytes(frame) >
          std::max(get_free_bytes(plan_stream_), window_.get_free_bytes() / 2) + SendWindow::kMinBytes) {
    wire::Frame part;
    part.mutable_datagrams()->Swap(frame.mutable_datagrams());
    plan_stream_.fragments.start_part(part);
  }
}

void FramePacer::remove_oversized_signaling(wire::Frame& frame) {
  // The sender's count of bytes omits each message's tag and length, which add up to an eighth.
  if (measure_signaling_bytes(frame) <= get_free_bytes(signaling_stream_) * 9 / 8 + SendWindow::kMinBytes) {
    return;
  }
  fragmented_labels_.clear();
  std::ranges::transform(frame.signaling().resvs(), std::back_inserter(fragmented_labels_),
                         &wire::Resv::label);
  std::ranges::transform(frame.signaling().repair_resvs(), std::back_inserter(fragmented_labels_),
                         &wire::RepairResv::label);
  std::ranges::sort(fragmented_labels_);
  wire::Frame part;
  part.mutable_lease()->set_echo_timestamp_us(get_age_echo_timestamp_us(frame.lease()));
  part.mutable_signaling()->Swap(frame.mutable_signaling());
  frame.clear_signaling();
  if (has_signaling_datagrams(frame)) {
    part.mutable_datagrams()->Swap(frame.mutable_datagrams());
  }
  signaling_stream_.fragments.start_part(part);
}

void FramePacer::remove_ages_of_unsent_resvs(wire::Frame& frame) const {
  if (signaling_stream_.fragments.has_unsent_bytes()) {
    const auto removed = std::ranges::remove_if(*frame.mutable_lsp_ages(), [this](std::uint32_t age) {
      return std::ranges::binary_search(fragmented_labels_, age >> kAgeBitCount);
    });
    frame.mutable_lsp_ages()->erase(removed.begin(), removed.end());
  }
}

// A frame has one fragment, of the kind that has waited longest.
void FramePacer::add_fragment(wire::Frame& frame) {
  PayloadStream* next = nullptr;
  for (PayloadStream* stream : {&signaling_stream_, &flooding_stream_, &plan_stream_}) {
    if (can_send_fragment(*stream) && (next == nullptr || stream->end_offset < next->end_offset)) {
      next = stream;
    }
  }
  if (next == nullptr) {
    return;
  }
  // The floor keeps a stream moving beside other payload that fills every frame.
  const std::ptrdiff_t free_bytes = get_free_bytes(*next);
  const auto max_bytes = static_cast<std::size_t>(
      std::max(free_bytes - measure_bytes(frame), std::min(free_bytes, get_share_bytes())));
  next->fragments.fill_fragment(*(frame.*next->get_fragment_field)(), max_bytes);
}

void FramePacer::record_payload(const wire::Frame& frame) {
  const std::int64_t end_offset = window_.get_sent_bytes();
  if (frame.has_signaling() || frame.has_signaling_fragment() || !frame.failures().empty() ||
      has_signaling_datagrams(frame)) {
    signaling_stream_.end_offset = end_offset;
  }
  if (frame.flooding().has_topology() || frame.flooding().has_bandwidth() || frame.has_flooding_fragment()) {
    flooding_stream_.end_offset = end_offset;
  }
  if (has_bulk_datagrams(frame) || frame.has_plan_fragment()) {
    plan_stream_.end_offset = end_offset;
  }
}

}  // namespace pomona
