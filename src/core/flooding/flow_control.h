// Bounds the flooding work that waits in one adjacency's stream.
//
// Leases travel in the same stream, so a receiver reads them only after the records before them. Socket
// buffers hold megabytes, which a saturated receiver needs longer than the hold time to install. With a
// window, that backlog stays in the sender's queue instead, where a newer version replaces an older one. See
// journal/scale.md.
#pragma once

#include <algorithm>
#include <cstdint>
#include <utility>

#include "core/wire/link_state.pb.h"

namespace pomona {

class FlowControl {
 public:
  // A unit of cost is about a microsecond of the receiver's CPU time.
  static constexpr std::uint64_t kWindow = 768;
  static constexpr std::uint64_t kTopologyBodyCost = 16;

  static std::uint64_t compute_cost(const wire::FloodingBatch& message) {
    return (kTopologyBodyCost * message.topology().bodies_size()) + message.topology().content_hashes_size() +
           message.bandwidth().bodies_size() + message.bandwidth().content_hashes_size();
  }

  // One frame may overshoot the window.
  [[nodiscard]] bool is_window_open() const { return outstanding_cost_ < kWindow; }
  // Whether the peer's window is closed. Less credit than that waits for the next frame.
  [[nodiscard]] bool is_credit_due() const { return unreturned_credit_ >= kWindow; }

  void handle_credit(std::uint64_t credit) { outstanding_cost_ -= std::min(outstanding_cost_, credit); }
  void record_processed(const wire::FloodingBatch& message) { unreturned_credit_ += compute_cost(message); }

  // Call it after the message has its records.
  void finish_message(wire::FloodingBatch& message) {
    outstanding_cost_ += compute_cost(message);
    message.set_credit(std::exchange(unreturned_credit_, 0));
  }

 private:
  std::uint64_t outstanding_cost_ = 0;
  std::uint64_t unreturned_credit_ = 0;
};

}  // namespace pomona
