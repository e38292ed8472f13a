#include "core/restoration/failure_notifier.h"

#include <gtest/gtest.h>

#include "core/datagram/datagram_forwarder.h"

namespace pomona {
namespace {

AdvertisedLink make_live_link(std::string name, std::string neighbor) {
  return {{.name = std::move(name), .neighbor = std::move(neighbor)}, /*adjacency_id=*/1};
}

TEST(FailureNotifierTest, FloodsAFailureWhoseFarEndHasSinceLeftTheDatabase) {
  const RouterSettings settings{.name = "a"};
  Context context;
  Graph graph;
  Ledger ledger{context};
  DatagramForwarder datagrams{context};
  TeDatabase ted{context, settings, graph, ledger, datagrams};
  FailureNotifier notifier{context, ted};
  notifier.set_version_source([](LinkId /*link*/) { return wire::PROTOCOL_VERSION_0_4; });
  graph.set_router("a", std::array{make_live_link("ab", "b")});
  const NodeIndex b = graph.set_router("b", std::array{make_live_link("ab", "a"), make_live_link("bc", "c")});
  graph.set_router("c", std::array{make_live_link("bc", "b")});
  ted.handle_graph_changes(graph.take_changes());
  const EdgeIndex edge = graph.find_edge(b, make_link_id("bc"));
  ted.record_failure(edge);
  ted.record_failure(graph.get_edge(edge).reverse);
  graph.set_router("c", {});
  ted.handle_graph_changes(graph.take_changes());

  notifier.start_flooding();
  notifier.run_due_work();

  wire::Frame frame;
  notifier.fill_frame(make_link_id("ab"), frame, /*max_bytes=*/1000);
  EXPECT_EQ(frame.failures_size(), 1);
}

}  // namespace
}  // namespace pomona
