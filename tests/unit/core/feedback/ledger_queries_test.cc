#include "core/feedback/ledger_queries.h"

#include <gtest/gtest.h>

namespace pomona {
namespace {

using namespace std::chrono_literals;

// Router a asks b, which never replies.
class LedgerQueriesTest : public testing::Test {
 protected:
  LedgerQueriesTest() {
    graph.set_router("a", std::array{AdvertisedLink{{.name = "ab", .neighbor = "b"}, 1}});
    graph.set_router("b", std::array{AdvertisedLink{{.name = "ab", .neighbor = "a"}, 1}});
  }

  // Requests the report every 100 ms for 2 s, in slices that start `lag` late.
  int count_queries(Duration lag) {
    const EdgeIndex edge = graph.find_edge(graph.find_node(make_router_id("b")), make_link_id("ab"));
    const TimePoint since = context.now.monotonic;
    for (; context.now.monotonic < since + 2s; context.now.monotonic += 100ms) {
      context.overload.record_slice(context.now.monotonic - lag, context.now.monotonic);
      queries.request_report(edge, since);
      queries.send_queries(context.budget);
    }
    return query_count;
  }

  Context context;
  Graph graph;
  Ledger ledger{context};
  int query_count = 0;
  LedgerQueries queries{context, make_router_id("a"), graph, ledger,
                        [this](RouterId /*owner*/, const auto& /*payload*/) { ++query_count; }};
};

TEST_F(LedgerQueriesTest, UnansweredQueryIsRepeated) {
  EXPECT_EQ(count_queries(0ms), 7);
}

TEST_F(LedgerQueriesTest, LateRouterAwaitsTheReply) {
  EXPECT_EQ(count_queries(20ms), 1);
}

TEST_F(LedgerQueriesTest, ReportIsOverdueOnlyOnceItsQueryWouldBeRepeated) {
  const TimePoint request_time = context.now.monotonic;
  ASSERT_EQ(count_queries(20ms), 1);

  EXPECT_TRUE(queries.is_awaiting_report(
      graph.find_edge(graph.find_node(make_router_id("b")), make_link_id("ab")), request_time));
}

}  // namespace
}  // namespace pomona
