// Fits the frames of one connection to its send window: it acknowledges, fragments, reassembles and pads
// them.
#pragma once

#include "core/adjacency/fragment_stream.h"
#include "core/adjacency/send_budgets.h"
#include "core/adjacency/send_window.h"

namespace pomona {

class FramePacer {
 public:
  // Call it for every received frame. It adds the parts that the frame's fragments complete.
  tl::expected<void, std::string> handle_frame(wire::Frame& frame, TimePoint now, const Timers& timers);

  [[nodiscard]] SendBudgets get_budgets() const {
    return {.signaling_bytes = window_.get_free_bytes(),
            .flooding_bytes = get_bulk_budget(flooding_stream_),
            .plan_bytes = get_bulk_budget(plan_stream_),
            .age_bytes = window_.get_free_age_bytes()};
  }

  // When an acknowledgment, a fragment or a probe needs a frame, or kNever.
  [[nodiscard]] TimePoint get_send_time(bool may_add_payload) const;
  // Call it for every frame, once that has its payload. Without `may_add_payload` it only counts the frame
  // and acknowledges. Returns whether the peer must read the frame at once for what this added.
  bool finish_frame(wire::Frame& frame, TimePoint now, bool may_add_payload);

 private:
  [[nodiscard]] std::ptrdiff_t get_bulk_budget(const FragmentStream& stream) const {
    return stream.has_unsent_bytes() ? 0 : window_.get_free_bulk_bytes();
  }
  [[nodiscard]] bool has_unsent_fragments() const {
    return flooding_stream_.has_unsent_bytes() || plan_stream_.has_unsent_bytes();
  }
  void remove_oversized_parts(wire::Frame& frame);
  void add_fragment(wire::Frame& frame);

  SendWindow window_;
  FragmentStream flooding_stream_;
  FragmentStream plan_stream_;  // Apart, so that a large plan delays no record.
  std::uint64_t received_frame_count_ = 0;
  bool is_ack_due_ = false;
};

}  // namespace pomona
