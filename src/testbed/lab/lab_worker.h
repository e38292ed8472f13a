// Runs blocking work (files, processes) on other threads, so that the event loop keeps a workload's timing.
#pragma once

#include <utility>

#include <boost/asio/io_context.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/thread_pool.hpp>

#include "testbed/interface/testbed.h"

namespace pomona {

class LabWorker {
 public:
  explicit LabWorker(boost::asio::io_context& io, std::size_t thread_count = 1)
      : io_(&io), threads_(thread_count) {}
  // Finishes the jobs that are queued.
  ~LabWorker() { threads_.join(); }
  LabWorker(const LabWorker&) = delete;
  LabWorker& operator=(const LabWorker&) = delete;

  // With one thread, jobs run one at a time, in order. `handler` then runs on the event loop, with the job's
  // exception as the error.
  void submit_job(std::function<void()> job, ActionHandler handler) {
    post(threads_, [this, job = std::move(job), handler = std::move(handler)]() mutable {
      tl::expected<void, std::string> result;
      try {
        job();
      } catch (const std::exception& error) {
        result = tl::unexpected<std::string>(error.what());
      }
      post(*io_, [handler = std::move(handler), result] { handler(result); });
    });
  }

 private:
  boost::asio::io_context* io_;
  boost::asio::thread_pool threads_;
};

}  // namespace pomona
