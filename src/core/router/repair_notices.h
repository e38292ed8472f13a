// Tells other routers that repairs have precedence, since they may share cores and links with the repairs.
//
// A notice holds only the remaining time. A busy router sends it on the links of the flooding topology. It
// also joins any other frame, so the repairs themselves carry it around a broken tree. It is a hint: a lost
// notice costs only time. See journal/repair-precedence.md.
#pragma once

#include "core/ledger/ledger.h"
#include "core/link_state/link_state.h"

namespace pomona {

class RepairNotices {
 public:
  RepairNotices(Context& context, const Ledger& ledger, const LinkState& link_state)
      : context_(context), ledger_(ledger), link_state_(link_state) {}

  // Call it after the work of each slice.
  void record_slice();
  // An own link has failed.
  void handle_failure() { open_window(kRepairWindow); }
  // Requires an adjacency on `link`.
  void handle_frame(LinkId link, const wire::Frame& frame);

  [[nodiscard]] bool needs_frame(LinkId link) const;
  void fill_frame(LinkId link, wire::Frame& frame);

  // When to send signaling that is due at `due_time`. It waits only where frames compete for the cores.
  [[nodiscard]] TimePoint get_send_time(TimePoint due_time) const;

 private:
  // A frame with Splices or RepairResvs has arrived at `arrival_time`.
  void handle_repairs(TimePoint arrival_time);
  void open_window(Duration length);
  [[nodiscard]] Duration get_remaining_time() const;

  Context& context_;
  const Ledger& ledger_;
  const LinkState& link_state_;
  WorkUnits deferrable_units_ = 0;  // Spent on requests, moves and plans so far.
  TimePoint busy_until_ = TimePoint::min();
  TimePoint slice_end_;                           // Of the last slice, by a generous estimate.
  TimePoint contended_until_ = TimePoint::min();  // A repair has recently waited for a core.
  bool starts_frames_ = false;                    // The router was busy when the last window opened.
  std::vector<LinkId> unnotified_links_;          // No notice of the last window has crossed them.
};

}  // namespace pomona
