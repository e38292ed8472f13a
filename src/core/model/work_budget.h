// Bounds the work of one slice. Work is counted, not timed, so a slice does the same in both hosts.
//
// The classes of work run in a fixed order (RFC 4222), and all draw on one budget. What does not fit stays
// queued for the next slice, before which the host reads the links and yields the core.
#pragma once

#include <array>
#include <cstdint>
#include <utility>

#include "core/model/work_class.h"

namespace pomona {

// One unit is the cost of expanding one label in a path search: about 0.25 us.
using WorkUnits = std::uint64_t;

class WorkBudget {
 public:
  static const WorkUnits kSliceUnits;

  void begin_slice() { spent_units_ = 0; }
  // Calls `run` with the budget of a whole slice, whatever this slice has spent before.
  void run_first(const auto& run) {
    const WorkUnits earlier_units = std::exchange(spent_units_, 0);
    run();
    spent_units_ += earlier_units;
  }
  // Later charges count for `work_class`. Returns the previous class.
  WorkClass switch_class(WorkClass work_class) { return std::exchange(current_class_, work_class); }
  void charge(WorkUnits units) {
    spent_units_ += units;
    total_units_[get_class_index(current_class_)] += units;
  }

  // Whether this slice has spent the units of `slice_count` slices.
  [[nodiscard]] bool is_exhausted(WorkUnits slice_count = 1) const {
    return spent_units_ >= slice_count * kSliceUnits;
  }
  // In this slice.
  [[nodiscard]] WorkUnits get_spent_units() const { return spent_units_; }
  // In all slices.
  [[nodiscard]] WorkUnits get_total_units(WorkClass work_class) const {
    return total_units_[get_class_index(work_class)];
  }

 private:
  WorkUnits spent_units_ = 0;
  WorkClass current_class_ = WorkClass::kLiveness;
  std::array<WorkUnits, kWorkClassCount> total_units_{};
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
