#include "core/signaling/hop.h"

namespace pomona {

Label Hop::get_out_label() const {
  if (const auto* held = find_state<downstream::ResvHeld>()) {
    return held->resv->label;
  }
  const auto* bound = find_state<downstream::Bound>();
  return bound != nullptr ? bound->label : 0;
}

Claim* Hop::find_claim() const {
  const auto* unconfirmed = find_state<downstream::Unconfirmed>();
  return unconfirmed != nullptr ? unconfirmed->claim.get() : nullptr;
}

}  // namespace pomona
