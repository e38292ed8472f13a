// Bounds the work of one slice. Work is counted, not timed, so a slice does the same in both hosts.
//
// The classes of work run in a fixed order (RFC 4222), and all draw on one budget. What does not fit stays
// queued for the next slice, before which the host reads the links and yields the core.
#pragma once

#include <cstdint>
#include <utility>

namespace pomona {

// One unit is the cost of expanding one label in a path search: about 0.25 us.
using WorkUnits = std::uint64_t;

class WorkBudget {
 public:
  // About 250 us. With longer slices, routers that share a saturated core lose their leases.
  static constexpr WorkUnits kSliceUnits = 1000;

  void begin_slice() { spent_units_ = 0; }
  void charge(WorkUnits units) { spent_units_ += units; }

  [[nodiscard]] bool is_exhausted() const { return spent_units_ >= kSliceUnits; }
  [[nodiscard]] WorkUnits get_spent_units() const { return spent_units_; }

 private:
  WorkUnits spent_units_ = 0;
};

// One class of work in one slice. Its first step always runs, so no class starves the later ones.
class WorkShare {
 public:
  // Each step costs `step_units`, and what its searches charge.
  explicit WorkShare(WorkBudget& budget, WorkUnits step_units = 8)
      : budget_(budget), step_units_(step_units) {}

  // Returns whether another step may start.
  bool take_step() {
    if (!std::exchange(is_first_step_, false) && budget_.is_exhausted()) {
      return false;
    }
    budget_.charge(step_units_);
    return true;
  }

 private:
  WorkBudget& budget_;
  WorkUnits step_units_;
  bool is_first_step_ = true;
};

}  // namespace pomona
