// What the modules of one router share: the current time, the work budget, the overload policy, the random
// source and the batch of outputs.
#pragma once

#include <functional>
#include <random>
#include <utility>

#include "core/model/output.h"
#include "core/model/overload_policy.h"
#include "core/model/work_budget.h"

namespace pomona {

struct Context {
  Instant now;
  WorkBudget budget;
  OverloadPolicy overload;
  std::mt19937_64 random;
  Output output;
  std::uint64_t last_storage_sequence = 0;
  std::uint32_t clock_id = 0;  // Equal for the processes whose monotonic clocks are, or 0 if unknown.
  std::function<bool(RequestId)> is_request_abandoned = [](RequestId /*request*/) { return false; };

  // Queues one atomic write. Returns the sequence that Router::handle_storage_synced later reports.
  std::uint64_t write_storage(std::vector<StorageMutation> mutations) {
    output.storage_writes.push_back({++last_storage_sequence, std::move(mutations)});
    return last_storage_sequence;
  }

  void send_reply(RequestId request, Reply reply) { output.replies.emplace_back(request, std::move(reply)); }

  void raise_alarm(std::string code, std::string message) {
    output.events.emplace_back(AlarmEvent{std::move(code), std::move(message)});
  }

  // Returns a uniformly distributed duration from 0 to `maximum`.
  Duration draw_jitter(Duration maximum) {
    return Duration(std::uniform_int_distribution<Duration::rep>(0, maximum.count())(random));
  }
};

}  // namespace pomona
