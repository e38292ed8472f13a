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

Merge* Hop::find_merge() const {
  if (const auto* merging = find_state<upstream::Merging>()) {
    return merging->merge.get();
  }
  const auto* detached = find_state<upstream::Detached>();
  return detached != nullptr ? detached->merge.get() : nullptr;
}

}  // namespace pomona
