// When each priority may start to leave a drain. Head-ends share no order of their moves, so each priority
// that has reservations on a drained element gets an interval before the lower ones.
#pragma once

#include <array>

#include "core/feedback/te_database.h"

namespace pomona {

class DrainOrder {
 public:
  DrainOrder(const Context& context, TeDatabase& ted) : context_(context), ted_(ted) {}

  void handle_new_drain();
  // While the owners of the drained links are being asked, returns an upper bound. The caller then asks again
  // at get_next_check_time().
  [[nodiscard]] TimePoint get_start_time(Priority priority);
  [[nodiscard]] TimePoint get_next_check_time() const { return next_check_time_; }

 private:
  [[nodiscard]] std::vector<EdgeIndex> list_drained_edges() const;
  [[nodiscard]] Duration estimate_diameter() const;
  void compute_start_times(std::span<const EdgeIndex> drained_edges);

  const Context& context_;
  TeDatabase& ted_;
  TimePoint drain_time_;
  TimePoint query_time_ = kNever;
  TimePoint next_check_time_ = kNever;  // kNever once `start_times_` are valid.
  std::array<TimePoint, kPriorityCount> start_times_{};
};

}  // namespace pomona
