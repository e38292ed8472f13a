#include "core/feedback/scarcity_reports.h"

#include <gmock/gmock.h>

#include "core/datagram/datagram_forwarder.h"

namespace pomona {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

// Router a, with one link of 1000 Mbit/s.
class ScarcityReportsTest : public testing::Test {
 protected:
  ScarcityReportsTest() {
    const auto make_link = [](const std::string& neighbor) {
      return LinkSettings{.name = "ab", .neighbor = neighbor, .capacity_mbps = 1000, .reservable_mbps = 1000};
    };
    settings.links = {make_link("b")};
    graph.set_router("a", std::array{AdvertisedLink{make_link("b"), 1}});
    graph.set_router("b", std::array{AdvertisedLink{make_link("a"), 1}});
    ledger.configure(settings.links);
  }

  void fill_link() {
    ASSERT_TRUE(ledger.reserve(link, {.lsp = lsp, .bandwidth_mbps = 990}));
    reports.handle_link_changed(ledger.get_link(link));
  }

  std::vector<std::uint32_t> take_reported_free_mbps() {
    wire::ScarcityReports message;
    reports.fill_reports(link, message, kMaxFrameBytes);
    return {message.free_mbps().begin(), message.free_mbps().end()};
  }

  const LinkId link = make_link_id("ab");
  const LspId lsp{TunnelId{1}, 1};
  RouterSettings settings{.name = "a"};
  Context context;
  Graph graph;
  Ledger ledger{context};
  DatagramForwarder datagrams{context};
  TeDatabase ted{context, settings, graph, ledger, datagrams};
  ScarcityReports reports{context, settings, ted};
};

TEST_F(ScarcityReportsTest, LinkThatFillsWithoutARefusalIsNotReported) {
  fill_link();

  EXPECT_THAT(take_reported_free_mbps(), IsEmpty());
}

TEST_F(ScarcityReportsTest, RefusalsAreReportedOnceAndSoIsTheRecovery) {
  fill_link();
  reports.handle_refusal(ledger.get_link(link));
  EXPECT_THAT(take_reported_free_mbps(), ElementsAre(10));
  reports.handle_refusal(ledger.get_link(link));
  EXPECT_THAT(take_reported_free_mbps(), IsEmpty());

  ledger.release(link, lsp);
  reports.handle_link_changed(ledger.get_link(link));
  EXPECT_THAT(take_reported_free_mbps(), ElementsAre(1000));
}

}  // namespace
}  // namespace pomona
