#include "daemon/http/background_worker.h"

#include <utility>  // Asio 1.74 uses std::exchange without including its header.

#include <gtest/gtest.h>
#include <sys/resource.h>
#include <unistd.h>

#include <boost/asio/executor_work_guard.hpp>
#include <boost/asio/io_context.hpp>
#include <boost/asio/post.hpp>
#include <future>

namespace pomona {
namespace {

TEST(BackgroundWorker, TheEventLoopRunsDuringAJob) {
  boost::asio::io_context io;
  auto work = boost::asio::make_work_guard(io);
  std::promise<std::string> body;
  BackgroundWorker worker(io);
  std::string received_body;
  worker.submit_job([&]() -> std::function<void()> {
    return [&, text = body.get_future().get()] {
      EXPECT_TRUE(io.get_executor().running_in_this_thread());
      received_body = text;
      work.reset();
    };
  });
  boost::asio::post(io, [&] { body.set_value("from the event loop"); });
  io.run();
  EXPECT_EQ(received_body, "from the event loop");
}

TEST(BackgroundWorker, InheritsNoRaisedPriority) {
  boost::asio::io_context io;
  std::promise<int> job_nice_value;
  BackgroundWorker worker(io);
  const int nice_value = getpriority(PRIO_PROCESS, gettid());
  if (setpriority(PRIO_PROCESS, gettid(), nice_value - 1) != 0) {
    GTEST_SKIP() << "raising the priority needs CAP_SYS_NICE";
  }
  worker.submit_job([&]() -> std::function<void()> {
    job_nice_value.set_value(getpriority(PRIO_PROCESS, gettid()));
    return [] {};
  });
  setpriority(PRIO_PROCESS, gettid(), nice_value);

  EXPECT_EQ(job_nice_value.get_future().get(), nice_value);
}

}  // namespace
}  // namespace pomona
