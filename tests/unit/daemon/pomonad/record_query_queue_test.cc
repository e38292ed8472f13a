#include "daemon/pomonad/record_query_queue.h"

#include <utility>  // Asio 1.74 uses std::exchange without including its header.

#include <gmock/gmock.h>

#include <boost/asio/executor_work_guard.hpp>
#include <boost/asio/io_context.hpp>
#include <thread>

namespace pomona {
namespace {

TEST(RecordQueryQueue, AdminGoesFirstAndAbandonedQueriesGiveWay) {
  boost::asio::io_context io;
  const auto work = boost::asio::make_work_guard(io);
  RecordQueryQueue queue(io);
  std::vector<std::string> outcomes;
  const auto submit_query = [&](const std::string& name, bool is_admin, bool is_abandoned) {
    const auto make_job = [&, name](const std::atomic<bool>& is_canceled) {
      return [&, name] {
        while (name == "endless" && !is_canceled) {
          std::this_thread::yield();
        }
        return [&, name] { outcomes.push_back(name); };
      };
    };
    queue.submit_query({{is_admin, [is_abandoned] { return is_abandoned; }},
                        make_job,
                        [&, name](const CommandError& /*error*/) { outcomes.push_back(name + " refused"); }});
  };

  submit_query("endless", false, true);
  submit_query("abandoned", true, true);
  submit_query("reader", false, false);
  submit_query("admin", true, false);
  while (outcomes.size() < 4) {
    io.run_one();
  }

  EXPECT_THAT(outcomes, testing::ElementsAre("abandoned refused", "endless", "admin", "reader"));
}

}  // namespace
}  // namespace pomona
