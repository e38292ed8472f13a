// A thread for work that takes too long for the event loop and cannot be sliced, such as parsing a large
// body. It starts with the first job, so most routers never have it.
#pragma once

#include "daemon/http/endpoints.h"

namespace boost::asio {
class io_context;   // NOLINT(readability-identifier-naming): declared by Asio.
class thread_pool;  // NOLINT(readability-identifier-naming): declared by Asio.
}  // namespace boost::asio

namespace pomona {

class BackgroundWorker {
 public:
  explicit BackgroundWorker(boost::asio::io_context& io);
  // Waits for the running job, and drops the queued ones.
  ~BackgroundWorker();
  BackgroundWorker(const BackgroundWorker&) = delete;
  BackgroundWorker& operator=(const BackgroundWorker&) = delete;

  void submit_job(BackgroundJob job);

 private:
  boost::asio::io_context& io_;
  int nice_value_;  // Of the event loop, when it was not urgent.
  std::unique_ptr<boost::asio::thread_pool> thread_;
};

}  // namespace pomona
