#pragma once

#include <cstddef>

namespace pomona {

// The size up to which each kind of payload may fill the next frame of a link. All draw on one send window,
// so what the frame already holds counts against each. A kind that gets 0 must wait, and the last message of
// any other may exceed its budget.
struct SendBudgets {
  std::ptrdiff_t signaling_bytes = 0;
  std::ptrdiff_t flooding_bytes = 0;
  std::ptrdiff_t plan_bytes = 0;
  std::ptrdiff_t age_bytes = 0;  // For the evidence ages of a keepalive.
  // A kind with a budget may add this much, whatever the frame already holds.
  std::ptrdiff_t share_bytes = 0;

  [[nodiscard]] bool is_any_exhausted() const {
    return signaling_bytes == 0 || flooding_bytes == 0 || plan_bytes == 0;
  }
};

}  // namespace pomona
