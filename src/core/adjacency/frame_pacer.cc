#include "core/adjacency/frame_pacer.h"

#include <utility>

namespace pomona {
namespace {

std::ptrdiff_t measure_bytes(const google::protobuf::MessageLite& message) {
  return static_cast<std::ptrdiff_t>(message.ByteSizeLong());
}

}  // namespace

tl::expected<void, std::string> FramePacer::handle_frame(wire::Frame& frame, TimePoint now,
                                                         const Timers& timers) {
  const wire::Lease& lease = frame.lease();
  ++received_frame_count_;
  is_ack_due_ |= lease.requests_ack();
  window_.handle_acknowledgment(
      lease.received_frame_count(),
      Duration(std::min<std::uint64_t>(lease.echo_delay_us(), kMaxHoldTime.count())), now, timers);
  if (frame.has_flooding_fragment()) {
    return flooding_stream_.handle_fragment(frame.flooding_fragment(), frame);
  }
  if (frame.has_plan_fragment()) {
    return plan_stream_.handle_fragment(frame.plan_fragment(), frame);
  }
  return {};
}

TimePoint FramePacer::get_send_time(bool may_add_payload) const {
  if (is_ack_due_ || (may_add_payload && has_unsent_fragments() && window_.get_free_bulk_bytes() > 0)) {
    return TimePoint{};
  }
  return may_add_payload ? window_.get_probe_time() : kNever;
}

bool FramePacer::finish_frame(wire::Frame& frame, TimePoint now, bool may_add_payload) {
  frame.mutable_lease()->set_received_frame_count(received_frame_count_);
  std::ptrdiff_t byte_count = measure_bytes(frame);
  if (byte_count >
      std::max(window_.get_free_bulk_bytes(), window_.get_free_bytes() / 2) + SendWindow::kMinBytes) {
    remove_oversized_parts(frame);
  }
  const bool has_fragment = may_add_payload && has_unsent_fragments() && window_.get_free_bulk_bytes() > 0;
  if (has_fragment) {
    add_fragment(frame);
  }
  if (has_fragment || has_unsent_fragments()) {
    byte_count = measure_bytes(frame);
  }
  const bool is_probe = may_add_payload && window_.get_probe_time() <= now;
  if (is_probe && byte_count < window_.get_probe_bytes()) {
    frame.mutable_probe_padding()->resize(window_.get_probe_bytes() - byte_count);
    byte_count = window_.get_probe_bytes();
  }
  frame.mutable_lease()->set_requests_ack(window_.record_frame(byte_count, now, is_probe));
  return std::exchange(is_ack_due_, false) || has_fragment || frame.lease().requests_ack();
}

void FramePacer::remove_oversized_parts(wire::Frame& frame) {
  if (!frame.plan_messages().empty()) {
    wire::Frame part;
    part.mutable_plan_messages()->Swap(frame.mutable_plan_messages());
    plan_stream_.start_part(part);
  }
  if (measure_bytes(frame.flooding()) > window_.get_free_bulk_bytes() + SendWindow::kMinBytes) {
    wire::Frame part;
    part.mutable_flooding()->Swap(frame.mutable_flooding());
    frame.clear_flooding();
    flooding_stream_.start_part(part);
  }
}

void FramePacer::add_fragment(wire::Frame& frame) {
  // The floor keeps a stream moving beside signaling that fills every frame.
  const std::ptrdiff_t free_bytes = window_.get_free_bulk_bytes();
  const auto max_bytes =
      static_cast<std::size_t>(std::max(free_bytes - measure_bytes(frame), free_bytes / 4));
  if (flooding_stream_.has_unsent_bytes()) {
    flooding_stream_.fill_fragment(*frame.mutable_flooding_fragment(), max_bytes);
  } else {
    plan_stream_.fill_fragment(*frame.mutable_plan_fragment(), max_bytes);
  }
}

}  // namespace pomona
