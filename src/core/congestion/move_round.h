// One attempt to move an excess off a link: it asks just enough tunnels, each once, and asks the next ones
// when a tunnel declines or does not answer. A head-end works through its requests in turn, so each of its
// answers restarts the timeouts of the others.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <functional>
#include <map>

#include "core/ledger/link_ledger.h"

namespace pomona {

class MoveRound {
 public:
  explicit MoveRound(TimePoint now) : start_time_(now), widening_start_time_(now) {}

  // Starts over. The tunnels that are still moving are not asked again, nor are those that have declined
  // unless `retries_declined`. A round that is still running keeps its width.
  void restart(TimePoint now, bool retries_declined);

  // Returns the further tunnels to ask, from those that `is_eligible` accepts.
  std::vector<TunnelId> select_requests(const LinkLedger& link, Mbps excess_mbps, TimePoint now,
                                        const std::function<bool(TunnelId)>& is_eligible);
  // Ends the requests whose tunnels have left `link` or timed out.
  void update_requests(const LinkLedger& link, TimePoint now);
  void handle_decline(TunnelId tunnel, TimePoint now);

  [[nodiscard]] TimePoint get_start_time() const { return start_time_; }
  // When a tunnel that was asked last left or declined, or TimePoint::min().
  [[nodiscard]] TimePoint get_answer_time() const { return answer_time_; }
  [[nodiscard]] bool has_open_requests() const { return !open_requests_.empty(); }
  [[nodiscard]] bool has_declined_tunnels() const { return !declined_tunnels_.empty(); }
  [[nodiscard]] TimePoint get_next_timeout() const;

 private:
  struct OpenRequest {
    Mbps bandwidth_mbps = 0;
    RouterId head_end{};
    TimePoint timeout;
  };

  void record_answer(const OpenRequest& request, TimePoint now);
  void mark_declined(TunnelId tunnel);
  [[nodiscard]] Mbps widen_excess(Mbps excess_mbps, TimePoint now) const;

  TimePoint start_time_;
  TimePoint widening_start_time_;
  std::map<TunnelId, OpenRequest> open_requests_;
  absl::flat_hash_set<TunnelId> declined_tunnels_;
  absl::flat_hash_set<RouterId> answering_head_ends_;  // Since the last update_requests.
  TimePoint answer_time_ = TimePoint::min();
  Mbps moved_mbps_ = 0;
  Mbps declined_mbps_ = 0;
};

}  // namespace pomona
