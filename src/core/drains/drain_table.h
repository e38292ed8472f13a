// The drains of one router. Each is an entry of the request log, so it survives what a tunnel survives. A
// link is drained while any drain names it or one of its SRLGs.
#pragma once

#include <deque>
#include <set>

#include "core/request_log/request_log.h"

namespace pomona {

class DrainTable {
 public:
  DrainTable(Context& context, const RouterSettings& settings, RequestLog& log);

  // Requires that the request log is ready.
  void submit_command(RequestId request, const SetDrain& command);
  // Reads the drains from the request log.
  void load_drains();
  // Answers the commands that were committed or timed out. Returns whether one was committed.
  bool finish_commands();
  [[nodiscard]] TimePoint get_next_deadline() const;

  [[nodiscard]] const std::set<Drain>& get_drains() const { return drains_; }
  [[nodiscard]] bool is_router_drained() const;
  [[nodiscard]] std::set<LinkId> get_drained_links() const;

 private:
  struct PendingCommand {
    std::uint64_t index;
    RequestId request;
    TimePoint deadline;  // kNever once the client has its reply.
  };

  Context& context_;
  const RouterSettings& settings_;
  RequestLog& log_;
  std::set<Drain> drains_;
  std::deque<PendingCommand> pending_commands_;
};

}  // namespace pomona
