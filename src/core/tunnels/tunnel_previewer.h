// Answers previews in the order of arrival, with the selection steps that a request would take.
#pragma once

#include <map>

#include "core/tunnels/group_catalog.h"
#include "core/tunnels/path_selector.h"

namespace pomona {

class TunnelPreviewer : HeadEndPart {
 public:
  TunnelPreviewer(const HeadEndPart& part, GroupCatalog& groups, const PathSelector& selector)
      : HeadEndPart(part), groups_(groups), selector_(selector) {}

  void submit_preview(RequestId request, PreviewTunnel command);
  [[nodiscard]] TimePoint get_next_deadline() const {
    return previews_.empty() ? kNever : previews_.begin()->first;
  }
  // Runs one bounded search. Requires that the deadline has come.
  void run_next_step();

 private:
  struct Preview {
    RequestId request{};
    Tunnel unsaved;  // Stands for the tunnel while none of its name is saved.
    Setup setup;     // Its `search_from` is when the next step is due.
    SearchCursor cursor;
    // For an assumed partner. `setup` then lacks diverse_from, and shows whether the tunnel fits alone.
    std::string partner_name;
    std::shared_ptr<const Demand> partner_demand;
    Diversity partner_diversity = Diversity::kLink;
  };

  // Returns the reply once there is one.
  [[nodiscard]] std::optional<Reply> advance_preview(Preview& preview);
  [[nodiscard]] Selection select_path(const Preview& preview) const;
  // Returns whether a refusal or a preemption is not confirmed yet, so that the selection must be repeated.
  [[nodiscard]] bool await_confirmation(Setup& setup, const Selection& selection);

  GroupCatalog& groups_;
  const PathSelector& selector_;
  std::multimap<TimePoint, Preview> previews_;    // By the time from which their next step is due.
  TimePoint next_batch_time_ = TimePoint::min();  // A new preview takes no step before this.
};

}  // namespace pomona
