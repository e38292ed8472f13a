// Proves that the database has a current topology record of a witness, or of every router of the network,
// for a request log whose replicas may be former ones. See "Former replicas" in
// docs/protocol/saved-requests.md.
#pragma once

#include "core/feedback/topology_poll.h"
#include "core/link_state/link_state.h"
#include "core/request_log/request_log.h"

namespace pomona {

class RecordCensus {
 public:
  RecordCensus(Context& context, LinkState& link_state, TopologyPoll& poll, RequestLog& log)
      : context_(context), link_state_(link_state), poll_(poll), log_(log) {}

  // Requires that the log has handled the notices of all records in the database.
  void advance_census();
  [[nodiscard]] TimePoint get_next_deadline() const { return next_poll_time_; }

 private:
  // Returns the routers that neither are reachable nor have answered as a replica, although they have a
  // configured link to such a router.
  [[nodiscard]] std::vector<std::string> list_unreachable_neighbors();
  void report_witness_neighbors();
  [[nodiscard]] bool is_adjacent(NodeIndex node) const;
  [[nodiscard]] UnreadRouters find_unread_routers();

  Context& context_;
  LinkState& link_state_;
  TopologyPoll& poll_;
  RequestLog& log_;
  const TimePoint start_time_ = context_.now.monotonic;
  // The graph's versions, and the number of answered replicas, for which the log has the unread routers.
  std::optional<std::pair<GraphVersions, std::size_t>> input_versions_;
  std::optional<std::pair<GraphVersions, std::string>> witness_input_;  // Of report_witness_neighbors().
  std::uint64_t checked_result_count_ = 0;
  TimePoint next_poll_time_ = kNever;
};

}  // namespace pomona
