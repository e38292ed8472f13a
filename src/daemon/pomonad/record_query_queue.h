// Runs the queries of records one at a time on a thread of their own. An admin's go first, and those whose
// clients have left give way to any other. Each has a connection, so the limit of those bounds the queue.
#pragma once

#include <atomic>
#include <deque>

#include "daemon/http/background_worker.h"
#include "daemon/http/record_backend.h"

namespace pomona {

class RecordQueryQueue {
 public:
  struct Query {
    RecordClient client;
    // Called on the event loop at the query's turn. The job should end early once `is_canceled` is set.
    std::function<BackgroundJob(const std::atomic<bool>& is_canceled)> make_job;
    std::function<void(CommandError)> handle_refusal;
  };

  explicit RecordQueryQueue(boost::asio::io_context& io) : reader_(io) {}
  ~RecordQueryQueue() { is_canceled_ = true; }
  RecordQueryQueue(const RecordQueryQueue&) = delete;
  RecordQueryQueue& operator=(const RecordQueryQueue&) = delete;

  void submit_query(Query query);

 private:
  void start_next_query();

  std::deque<Query> waiting_queries_;
  std::optional<RecordClient> running_client_;
  std::atomic<bool> is_canceled_ = false;  // The running query.
  BackgroundWorker reader_;
};

}  // namespace pomona
