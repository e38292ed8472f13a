// Stages the best state that catch-up has read in the own copy. That needs no quorum, so a router without one
// still signals the newest tunnels that it can know.
#pragma once

#include "core/request_log/own_copy.h"
#include "core/request_log/read_copies.h"
#include "core/request_log/replica_session.h"

namespace pomona {

class StateFetcher {
 public:
  StateFetcher(const Context& context, OwnCopy& own_copy) : context_(context), own_copy_(own_copy) {}

  // `copies` are the headers of the own disk and of `sessions`.
  void stage_best_state(std::span<ReplicaSession> sessions, const ReadCopies& copies);
  // kNever unless a fetch was running when stage_best_state() last returned.
  [[nodiscard]] TimePoint get_next_deadline() const { return race_deadline_; }

 private:
  [[nodiscard]] bool is_staged_state_withdrawn(const ReadCopies& copies) const;
  void race_fetches(std::span<ReplicaSession> sessions, const ReadCopies& copies, const LogHeader& best);

  const Context& context_;
  OwnCopy& own_copy_;
  std::string staged_source_;                // The replica that has sent the staged state.
  std::set<std::string> requested_sources_;  // The replicas that have been asked for the best state.
  TimePoint race_deadline_ = kNever;
};

}  // namespace pomona
