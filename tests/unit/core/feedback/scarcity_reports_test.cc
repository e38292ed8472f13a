#include "core/feedback/scarcity_reports.h"

#include <gmock/gmock.h>

#include "core/datagram/datagram_forwarder.h"

namespace pomona {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::IsEmpty;

// Router a, with one link of 1000 Mbit/s.
class ScarcityReportsTest : public testing::Test {
 protected:
  ScarcityReportsTest() {
    const auto make_link = [](const std::string& neighbor, const std::string& name = "ab") {
      return LinkSettings{.name = name, .neighbor = neighbor, .capacity_mbps = 1000, .reservable_mbps = 1000};
    };
    settings.links = {make_link("b")};
    graph.set_router("a", std::array{AdvertisedLink{make_link("b"), 1}});
    graph.set_router("b",
                     std::array{AdvertisedLink{make_link("a"), 1}, AdvertisedLink{make_link("c", "bc"), 1}});
    ledger.configure(settings.links);
  }

  void fill_link() {
    ASSERT_TRUE(ledger.reserve(link, {.lsp = lsp, .bandwidth_mbps = 990}));
    reports.handle_link_changed(ledger.get_link(link));
  }

  std::vector<std::uint32_t> take_reported_free_mbps() {
    wire::ScarcityReports message;
    if (reports.has_reports_for(link)) {
      reports.fill_reports(link, message, kMaxFrameBytes);
    }
    return {message.free_mbps().begin(), message.free_mbps().end()};
  }

  // Receives a report of a link that b owns.
  void receive_report(LinkId arrival_link, std::uint32_t free_mbps, LinkId reported_link = make_link_id("ab"),
                      std::chrono::milliseconds age = {}) {
    wire::ScarcityReports message;
    message.add_owners(to_integer(make_router_id("b")));
    message.add_links(to_integer(reported_link));
    message.add_sequences(++last_sequence);
    message.add_free_mbps(free_mbps);
    message.add_ages_ms(static_cast<std::uint32_t>(age.count()));
    reports.handle_reports(arrival_link, message, context.now.monotonic);
  }

  void advance_time(Duration duration) {
    context.now.monotonic += duration;
    ted.expire_feedback();
  }

  // Receives a report of the link bc every 10 ms.
  void run_contention(Duration duration) {
    for (const TimePoint end = context.now.monotonic + duration; context.now.monotonic < end;) {
      receive_report(link, 0, make_link_id("bc"));
      advance_time(10ms);
    }
  }

  Mbps get_remote_free_mbps() {
    return ted.get_bandwidth().get_free_mbps(graph.find_edge(graph.find_node(make_router_id("b")), link));
  }

  const LinkId link = make_link_id("ab");
  const LspId lsp{TunnelId{1}, 1};
  std::uint64_t last_sequence = 0;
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

TEST_F(ScarcityReportsTest, LinkThatFillsAfterTheLossOfARegionIsReported) {
  for (std::size_t index = 0; index < kMinRegionCauseCount; ++index) {
    const std::string survivor = "survivor" + std::to_string(index);
    const std::string lost = "lost" + std::to_string(index);
    graph.set_router(survivor, std::array{AdvertisedLink{{.name = lost, .neighbor = lost, .delay = 1ms}, 1}});
    graph.set_router(lost, std::array{AdvertisedLink{{.name = lost, .neighbor = survivor, .delay = 1ms}, 1}});
    ted.record_failure(graph.find_edge(graph.find_node(make_router_id(survivor)), make_link_id(lost)));
  }

  fill_link();

  EXPECT_THAT(take_reported_free_mbps(), ElementsAre(10));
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

TEST_F(ScarcityReportsTest, SmallReleaseIsReportedOnlyIfItLasts) {
  const auto set_small_reservation = [this](bool is_reserved) {
    const LspId small_lsp{TunnelId{2}, 1};
    if (is_reserved) {
      ASSERT_TRUE(ledger.reserve(link, {.lsp = small_lsp, .bandwidth_mbps = 90}));
    } else {
      ledger.release(link, small_lsp);
    }
    reports.handle_link_changed(ledger.get_link(link));
  };
  ASSERT_TRUE(ledger.reserve(link, {.lsp = lsp, .bandwidth_mbps = 900}));
  set_small_reservation(true);
  reports.handle_refusal(ledger.get_link(link));
  EXPECT_THAT(take_reported_free_mbps(), ElementsAre(10));

  set_small_reservation(false);
  EXPECT_THAT(take_reported_free_mbps(), IsEmpty());
  set_small_reservation(true);
  advance_time(150ms);
  EXPECT_THAT(take_reported_free_mbps(), IsEmpty());

  set_small_reservation(false);
  EXPECT_THAT(take_reported_free_mbps(), ElementsAre(100));
}

TEST_F(ScarcityReportsTest, RefusalOfALargeSetupIsReported) {
  ASSERT_TRUE(ledger.reserve(link, {.lsp = lsp, .bandwidth_mbps = 700}));
  reports.handle_refusal(ledger.get_link(link));

  EXPECT_THAT(take_reported_free_mbps(), ElementsAre(300));
}

TEST_F(ScarcityReportsTest, ReportDoesNotReturnOnItsArrivalLink) {
  receive_report(make_link_id("other"), 5);
  EXPECT_THAT(take_reported_free_mbps(), ElementsAre(5));
  receive_report(link, 6);
  EXPECT_THAT(take_reported_free_mbps(), IsEmpty());
}

TEST_F(ScarcityReportsTest, FullLogStillAcceptsReportsOfNearbyLinks) {
  for (int index = 0; index < 3000; ++index) {
    receive_report(link, 0, make_link_id(std::to_string(index)));
  }
  receive_report(link, 5, link, 300ms);
  EXPECT_EQ(get_remote_free_mbps(), 1000);
  receive_report(link, 5, link, 20ms);
  EXPECT_EQ(get_remote_free_mbps(), 5);
}

TEST_F(ScarcityReportsTest, ReportOutlastsOtherFeedbackOnlyDuringContention) {
  receive_report(link, 5);
  advance_time(400ms);
  EXPECT_EQ(get_remote_free_mbps(), 1000);

  receive_report(link, 5);
  run_contention(1000ms);
  EXPECT_EQ(get_remote_free_mbps(), 5);
  run_contention(700ms);
  EXPECT_EQ(get_remote_free_mbps(), 1000);
}

TEST_F(ScarcityReportsTest, RetainedReportEndsWithTheContention) {
  receive_report(link, 5);
  run_contention(500ms);
  advance_time(400ms);

  EXPECT_EQ(get_remote_free_mbps(), 1000);
}

}  // namespace
}  // namespace pomona
