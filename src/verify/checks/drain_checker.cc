#include "verify/checks/drain_checker.h"

#include <fmt/core.h>

namespace pomona::verify {

void DrainChecker::handle_call(const DrainCall& call) {
  Calls& calls = calls_[call.command.drain][call.router];
  calls = {.latest_number = call.number,
           .unanswered_count = calls.unanswered_count + 1,
           .may_be_reordered = calls.unanswered_count > 0 && !options_.keeps_call_order};
}

bool DrainChecker::handle_reply(const DrainReply& reply) {
  auto& router_calls = calls_.at(reply.call.command.drain);
  Calls& calls = router_calls.at(reply.call.router);
  calls.unanswered_count -= reply.error == ErrorCode::kUnavailable ? 0 : 1;
  if (reply.error || calls.latest_number != reply.call.number || calls.may_be_reordered) {
    return false;
  }
  calls.is_drained = reply.call.command.is_drained;
  return std::ranges::none_of(router_calls,
                              [](const auto& entry) { return entry.second.is_drained.value_or(true); });
}

void DrainChecker::check_status(RouterIndex router, const StatusView& status, ViolationLog& log) const {
  for (const auto& [drain, router_calls] : calls_) {
    const auto calls = router_calls.find(router);
    const std::optional<bool> is_drained =
        calls == router_calls.end() ? std::nullopt : calls->second.is_drained;
    if (is_drained && *is_drained != (std::ranges::count(status.drains, drain) > 0)) {
      log.add_violation(kSavedRequests, fmt::format("{} has lost the acknowledged {} of {}", status.name,
                                                    *is_drained ? "drain" : "undrain", drain.name));
    }
  }
}

}  // namespace pomona::verify
