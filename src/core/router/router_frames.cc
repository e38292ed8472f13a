// Splits a received frame among the modules, and builds at most one frame for each link in each slice.
#include <google/protobuf/arena.h>

#include <array>

#include "core/router/router_modules.h"
#include "core/signaling/message_codec.h"

namespace pomona {
namespace {

// A frame whose parts live on the stack unless it is large.
class ScratchFrame {
 public:
  ScratchFrame()
      : arena_(buffer_.data(), buffer_.size()),
        frame_(google::protobuf::Arena::CreateMessage<wire::Frame>(&arena_)) {}

  bool decode(std::string_view bytes) {
    return bytes.size() <= kMaxFrameBytes &&
           frame_->ParseFromArray(bytes.data(), static_cast<int>(bytes.size()));
  }

  wire::Frame& operator*() { return *frame_; }
  wire::Frame* operator->() { return frame_; }

 private:
  alignas(std::max_align_t) std::array<char, std::size_t{16} << 10U> buffer_;
  google::protobuf::Arena arena_;
  wire::Frame* frame_;
};

bool is_keepalive(const wire::Frame& frame) {
  const wire::FloodingBatch& flooding = frame.flooding();
  return !frame.has_signaling() && frame.plan_messages().empty() && !frame.has_scarcity_reports() &&
         !flooding.has_topology() && !flooding.has_bandwidth() && flooding.credit() == 0;
}

}  // namespace

void Router::Modules::preview_frame(LinkId link, std::string_view bytes, TimePoint now) {
  if (!link_state.is_lease_expiring(link, now)) {
    return;
  }
  if (ScratchFrame frame; frame.decode(bytes)) {
    link_state.extend_lease(link, frame->lease(), now);
  }
}

void Router::Modules::receive_frame(LinkId link, std::string_view bytes) {
  ScratchFrame frame;
  const bool is_decoded = frame.decode(bytes);
  if (is_decoded && is_keepalive(*frame) && link_state.is_adjacency_up(link)) {
    // An invalid lease ends the adjacency, and a late one is answered at once.
    if (!link_state.handle_frame(link, *frame) || link_state.needs_frame(link)) {
      begin_input().propagate_changes();
    }
    return;
  }
  begin_input();
  if (!is_decoded) {
    link_state.close_link(link, "a frame does not decode");
  } else if (const auto error = find_batch_error(frame->signaling(), link)) {
    link_state.close_link(link, *error);
  } else if (link_state.handle_frame(link, *frame)) {
    propagate_changes();  // A detour must know the failures that this frame reports.
    if (frame->has_scarcity_reports() && reports.handle_reports(frame->scarcity_reports())) {
      head_end.handle_bandwidth_improved();
    }
    signaling.handle_batch(link, frame->signaling());
    for (wire::PlanMessage& message : *frame->mutable_plan_messages()) {
      planning.handle_message(std::move(message));
    }
    head_end.handle_messages();
    return;
  }
  propagate_changes();
}

TimePoint Router::Modules::get_payload_time(LinkId link) const {
  const TimePoint time =
      signaling.has_messages_for(link) ? context.now.monotonic : planning.get_forwarder().get_send_time(link);
  return time != kNever && link_state.is_writable(link) ? time : kNever;
}

void Router::Modules::send_frames() {
  for (const LinkLedger& link_ledger : ledger.get_links()) {
    const LinkId link = link_ledger.get_id();
    const bool has_payload = get_payload_time(link) <= context.now.monotonic;
    if (!has_payload && !link_state.needs_frame(link)) {
      continue;
    }
    const bool has_signaling = has_payload && signaling.has_messages_for(link);
    ScratchFrame frame;
    const bool is_lease_only = link_state.fill_frame(link, *frame) && !has_payload;
    if (has_signaling) {
      signaling.fill_batch(link, *frame->mutable_signaling());
      if (reports.has_reports_for(link)) {
        reports.fill_reports(link, *frame->mutable_scarcity_reports());
      }
    } else if (has_payload) {
      planning.get_forwarder().fill_frame(link, *frame);
    }
    context.output.link_frames.push_back(
        {link, frame->SerializeAsString(),
         is_lease_only ? FramePriority::kKeepalive : FramePriority::kNormal});
  }
}

}  // namespace pomona
