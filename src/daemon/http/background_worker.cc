#include "daemon/http/background_worker.h"

#include <utility>  // Asio 1.74 uses std::exchange without including its header.

#include <sys/resource.h>
#include <unistd.h>

#include <boost/asio/io_context.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/asio/thread_pool.hpp>

namespace pomona {

namespace asio = boost::asio;

BackgroundWorker::BackgroundWorker(asio::io_context& io)
    : io_(io), nice_value_(getpriority(PRIO_PROCESS, gettid())) {}

BackgroundWorker::~BackgroundWorker() = default;

void BackgroundWorker::submit_job(BackgroundJob job) {
  if (!thread_) {
    thread_ = std::make_unique<asio::thread_pool>(1);
    // The thread inherits the loop's priority, which the liveness thread may have raised for a moment.
    asio::post(*thread_, [nice_value = nice_value_] { setpriority(PRIO_PROCESS, gettid(), nice_value); });
  }
  asio::post(*thread_, [&io = io_, job = std::move(job)] {
    // An expired timer makes Asio's epoll descriptor ready, which a posted handler does not. See EventLoop.
    const auto timer = std::make_shared<asio::steady_timer>(io, std::chrono::steady_clock::now());
    timer->async_wait([timer, finish_job = job()](const auto& /*error*/) { finish_job(); });
  });
}

}  // namespace pomona
