#include "core/feedback/scarcity_gossip.h"

#include <gmock/gmock.h>

namespace pomona {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

// Router a, with one link of 1000 Mbit/s.
class ScarcityGossipTest : public testing::Test {
 protected:
  ScarcityGossipTest() {
    const auto make_link = [](const std::string& neighbor) {
      return LinkSettings{.name = "ab", .neighbor = neighbor, .capacity_mbps = 1000, .reservable_mbps = 1000};
    };
    settings.links = {make_link("b")};
    graph.set_router("a", std::array{AdvertisedLink{make_link("b"), 1}});
    graph.set_router("b", std::array{AdvertisedLink{make_link("a"), 1}});
    ledger.configure(settings.links);
  }

  void fill_link() {
    ASSERT_TRUE(ledger.reserve(link, {.instance = instance, .bandwidth_mbps = 990}));
    gossip.handle_link_changed(ledger.get_link(link));
  }

  std::vector<std::uint32_t> take_reported_free_mbps() {
    wire::ScarcityReports reports;
    gossip.fill_reports(link, reports);
    return {reports.free_mbps().begin(), reports.free_mbps().end()};
  }

  const LinkId link = make_link_id("ab");
  const InstanceId instance{TunnelId{1}, 1};
  RouterSettings settings{.name = "a"};
  Context context;
  Graph graph;
  Ledger ledger{context};
  NetworkView network{context, settings, graph, ledger};
  ScarcityGossip gossip{context, settings, network};
};

TEST_F(ScarcityGossipTest, LinkThatFillsWithoutARefusalIsNotReported) {
  fill_link();

  EXPECT_THAT(take_reported_free_mbps(), IsEmpty());
}

TEST_F(ScarcityGossipTest, RefusalsAreReportedOnceAndSoIsTheRecovery) {
  fill_link();
  gossip.handle_refusal(ledger.get_link(link));
  EXPECT_THAT(take_reported_free_mbps(), ElementsAre(10));
  gossip.handle_refusal(ledger.get_link(link));
  EXPECT_THAT(take_reported_free_mbps(), IsEmpty());

  ledger.release(link, instance);
  gossip.handle_link_changed(ledger.get_link(link));
  EXPECT_THAT(take_reported_free_mbps(), ElementsAre(1000));
}

}  // namespace
}  // namespace pomona
