// P2 for drains: a router keeps the state that it last acknowledged.
#pragma once

#include "verify/checks/checker_options.h"
#include "verify/checks/history.h"
#include "verify/checks/violations.h"

namespace pomona::verify {

class DrainChecker {
 public:
  // `options` must outlive the checker.
  explicit DrainChecker(const CheckerOptions& options) : options_(options) {}

  void handle_call(const DrainCall& call);
  // Returns whether the reply ends the drain: every router that was asked has acknowledged its end.
  bool handle_reply(const DrainReply& reply);

  // No call may be outstanding.
  void check_status(RouterIndex router, const StatusView& status, ViolationLog& log) const;

 private:
  // Of one drain at one router.
  struct Calls {
    std::uint64_t latest_number = 0;
    std::optional<bool> is_drained;  // nullopt until the latest call is acknowledged.
    std::size_t unanswered_count = 0;
    bool may_be_reordered = false;  // An earlier call may run after the latest.
  };

  const CheckerOptions& options_;
  std::map<Drain, std::map<RouterIndex, Calls>> calls_;
};

}  // namespace pomona::verify
