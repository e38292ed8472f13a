#include "daemon/pomonad/record_query_queue.h"

#include <algorithm>

namespace pomona {

void RecordQueryQueue::submit_query(Query query) {
  waiting_queries_.push_back(std::move(query));
  start_next_query();
}

void RecordQueryQueue::start_next_query() {
  // A client that has closed only its own side of the connection still reads, so the last query stays.
  const auto abandoned = std::ranges::stable_partition(
      waiting_queries_, [](const Query& query) { return !query.client.is_abandoned(); });
  const std::ptrdiff_t kept_count = abandoned.begin() - waiting_queries_.begin();
  while (std::ssize(waiting_queries_) > std::max<std::ptrdiff_t>(kept_count, 1)) {
    const Query query = std::move(waiting_queries_.back());
    waiting_queries_.pop_back();
    query.handle_refusal(
        {ErrorCode::kOverloaded, "the client has closed its connection, and other queries wait"});
  }
  if (running_client_) {
    is_canceled_ = is_canceled_ || (kept_count > 0 && running_client_->is_abandoned());
    return;
  }
  if (waiting_queries_.empty()) {
    return;
  }
  const auto next = std::ranges::max_element(waiting_queries_, {},
                                             [](const Query& query) { return query.client.is_admin; });
  const Query query = std::move(*next);
  waiting_queries_.erase(next);
  running_client_ = query.client;
  is_canceled_ = false;
  reader_.submit_job([this, job = query.make_job(is_canceled_)] {
    return [this, respond = job()] {
      respond();
      running_client_.reset();
      start_next_query();
    };
  });
}

}  // namespace pomona
