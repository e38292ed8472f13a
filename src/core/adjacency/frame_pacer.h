// Fits the frames of one connection to its send window: it acknowledges, fragments, reassembles and pads
// them.
#pragma once

#include "core/adjacency/fragment_stream.h"
#include "core/adjacency/send_budgets.h"
#include "core/adjacency/send_window.h"

namespace pomona {

inline std::ptrdiff_t measure_age_bytes(const wire::Frame& frame) {
  return frame.lsp_ages_size() * std::ptrdiff_t{sizeof(std::uint32_t)};
}

inline std::span<const std::uint32_t> get_ages(const wire::Frame& frame) {
  return {frame.lsp_ages().data(), static_cast<std::size_t>(frame.lsp_ages_size())};
}

class FramePacer {
 public:
  explicit FramePacer(Duration declared_round_trip, std::uint64_t nonce = 0)
      : window_(declared_round_trip, nonce) {}

  // Call it for every received frame and datagram.
  void handle_acknowledgment(const wire::Lease& lease, TimePoint now, const WindowConditions& conditions);
  // Call it for every frame of the stream. It adds the parts that the frame's fragments complete.
  tl::expected<void, std::string> handle_frame(wire::Frame& frame);
  [[nodiscard]] std::uint64_t get_received_frame_count() const { return received_frame_count_; }

  [[nodiscard]] SendBudgets get_budgets() const;
  [[nodiscard]] SendWindow& get_window() { return window_; }
  [[nodiscard]] const SendWindow& get_window() const { return window_; }

  // When an acknowledgment, a fragment or a probe needs a frame, or kNever.
  [[nodiscard]] TimePoint get_send_time(bool may_add_payload) const;
  // Call it for every frame, once that has its payload. Without `may_add_payload` it only counts the frame
  // and acknowledges.
  void finish_frame(wire::Frame& frame, TimePoint now, bool may_add_payload);
  // Evidence for a new route must not overtake the message that reports the route.
  void remove_ages_of_unsent_resvs(wire::Frame& frame) const;
  // The link is too slow for its ages. That applies until the record in progress has left.
  void record_overdue_ages() { are_ages_overdue_ = flooding_stream_.fragments.has_unsent_bytes(); }
  // The labels that the last signaling part assigns.
  [[nodiscard]] std::span<const std::uint32_t> get_fragmented_labels() const { return fragmented_labels_; }

 private:
  // One kind of payload.
  struct PayloadStream {
    wire::Fragment* (wire::Frame::*get_fragment_field)();
    FragmentStream fragments;
    std::int64_t end_offset = 0;  // The bytes sent on the connection, up to the last frame that carried it.
  };

  [[nodiscard]] std::ptrdiff_t get_share_bytes() const { return window_.get_size_bytes() / 4; }
  // What `stream` may send now, whole or in fragments.
  [[nodiscard]] std::ptrdiff_t get_free_bytes(const PayloadStream& stream) const;
  [[nodiscard]] std::ptrdiff_t get_budget(const PayloadStream& stream) const {
    return stream.fragments.has_unsent_bytes() ? 0 : get_free_bytes(stream);
  }
  [[nodiscard]] bool can_send_fragment(const PayloadStream& stream) const {
    return stream.fragments.has_unsent_bytes() && get_free_bytes(stream) > 0;
  }
  void remove_oversized_parts(wire::Frame& frame);
  void remove_oversized_signaling(wire::Frame& frame);
  void add_fragment(wire::Frame& frame);
  void record_payload(const wire::Frame& frame);

  SendWindow window_;
  PayloadStream signaling_stream_{&wire::Frame::mutable_signaling_fragment};
  PayloadStream flooding_stream_{&wire::Frame::mutable_flooding_fragment};
  PayloadStream plan_stream_{&wire::Frame::mutable_plan_fragment};
  std::uint64_t received_frame_count_ = 0;
  bool is_ack_due_ = false;
  bool are_ages_overdue_ = false;
  std::vector<std::uint32_t> fragmented_labels_;  // Of the Resvs in the last signaling part, sorted.
};

}  // namespace pomona
