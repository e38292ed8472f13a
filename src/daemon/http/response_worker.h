// A thread for the responses whose first step takes too long for the event loop, and cannot be sliced. It
// starts with the first of them, so most routers never have it.
#pragma once

#include "daemon/http/endpoints.h"

namespace boost::asio {
class io_context;   // NOLINT(readability-identifier-naming): declared by Asio.
class thread_pool;  // NOLINT(readability-identifier-naming): declared by Asio.
}  // namespace boost::asio

namespace pomona {

class ResponseWorker {
 public:
  explicit ResponseWorker(boost::asio::io_context& io);
  // Waits for the running factory, and drops the queued ones.
  ~ResponseWorker();
  ResponseWorker(const ResponseWorker&) = delete;
  ResponseWorker& operator=(const ResponseWorker&) = delete;

  // Runs `make_response` on the thread, and then `respond` on the event loop.
  void submit_response(ResponseFactory make_response, ResponseHandler respond);

 private:
  boost::asio::io_context& io_;
  std::unique_ptr<boost::asio::thread_pool> thread_;
};

}  // namespace pomona
