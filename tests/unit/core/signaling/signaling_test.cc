#include "signaling_fixture.h"

namespace pomona {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

const LinkId link_ab = make_link_id("ab");
const LinkId link_bc = make_link_id("bc");

// The chain a - b - c. Link ab holds 1000 Mbit/s and link bc 500.
class SignalingTest : public testing::Test {
 protected:
  LspId start_setup(const std::string& name, Mbps bandwidth_mbps, Priority priority = kLowestPriority,
                    bool is_restoration = false) {
    const LspId lsp{make_tunnel_id(make_router_id("a"), name), ++last_lsp_id};
    a.signaling.start_setup({.lsp = lsp,
                             .name = {"a", name},
                             .head_end = make_router_id("a"),
                             .tail_end = make_router_id("c"),
                             .bandwidth_mbps = bandwidth_mbps,
                             .priority = priority,
                             .admission = ReserveMode::kPreempt,
                             .is_restoration = is_restoration,
                             .explicit_route = {link_ab, link_bc}});
    return lsp;
  }

  std::vector<UpstreamMessage> deliver_all() {
    while (deliver_batch(a, link_ab, b) || deliver_batch(b, link_bc, c) || deliver_batch(c, link_bc, b) ||
           deliver_batch(b, link_ab, a)) {
    }
    return a.signaling.take_head_end_messages();
  }

  [[nodiscard]] std::array<Mbps, 2> get_reserved_mbps() const {
    return {a.ledger.get_link(link_ab).get_reserved_mbps(), b.ledger.get_link(link_bc).get_reserved_mbps()};
  }

  TestRouter a{"a", {"ab"}};
  TestRouter b{"b", {"ab", "bc"}};
  TestRouter c{"c", {"bc"}};
  std::uint64_t last_lsp_id = 0;
};

TEST_F(SignalingTest, ResvDoesNotChangeTheLinksUpToItsHop) {
  const LspId lsp = start_setup("t", 100);
  deliver_batch(a, link_ab, b);
  deliver_batch(b, link_bc, c);
  wire::SignalingBatch batch;
  c.signaling.fill_batch(link_bc, batch, kMaxFrameBytes / 4);
  encode_ids(Route{make_link_id("other"), link_bc}, *batch.mutable_resvs(0)->mutable_recorded_route());
  b.signaling.handle_batch(link_bc, batch);
  EXPECT_THAT(b.signaling.get_hops().find(lsp)->path.explicit_route, ElementsAre(link_ab, link_bc));
}

TEST_F(SignalingTest, ResvReportsTheFreeBandwidthOfEachLink) {
  start_setup("t", 100);
  EXPECT_THAT(std::get<ResvMessage>(deliver_all().at(0)).samples, ElementsAre(400, 900));
  EXPECT_THAT(get_reserved_mbps(), ElementsAre(100, 100));
}

TEST_F(SignalingTest, RefusalNamesTheLinkAndReleasesUpstream) {
  start_setup("t", 600);
  const auto error = std::get<PathErrMessage>(deliver_all().at(0));
  EXPECT_EQ(error.reason, ReasonCode::kInsufficientBandwidth);
  EXPECT_EQ(error.hop_index, 1);
  EXPECT_THAT(error.samples, ElementsAre(500, 1000));
  EXPECT_THAT(get_reserved_mbps(), ElementsAre(0, 0));
}

TEST_F(SignalingTest, SetupThatEndsBeforeItsPathLeavesSendsNothing) {
  a.signaling.tear_down(start_setup("t", 100));
  wire::SignalingBatch batch;
  a.signaling.fill_batch(link_ab, batch, kMaxFrameBytes / 4);
  EXPECT_EQ(batch.ByteSizeLong(), 0);
}

TEST_F(SignalingTest, LostAdjacencyReleasesBothSidesWhereNothingIsRepaired) {
  b.settings.restoration = c.settings.restoration = {.detours = false, .plans = false};
  start_setup("t", 100);
  deliver_all();
  b.signaling.handle_adjacency_down(link_bc);
  b.signaling.get_segment_repair().run_due_work();
  c.signaling.handle_adjacency_down(link_bc);
  EXPECT_EQ(std::get<PathErrMessage>(deliver_all().at(0)).reason, ReasonCode::kLinkDown);
  for (const TestRouter* router : {&a, &b, &c}) {
    EXPECT_EQ(router->signaling.get_hops().size(), 0);
  }
}

TEST_F(SignalingTest, MessageOnAnotherAdjacencyChangesNothing) {
  const LspId lsp = start_setup("t", 100);
  deliver_all();
  wire::SignalingBatch tear;
  tear.add_path_tears(to_integer(lsp.tunnel));
  tear.add_path_tears(lsp.lsp_id);
  tear.add_path_tears(0);  // Any label.
  b.signaling.handle_batch(link_bc, tear);
  wire::SignalingBatch error;
  encode_message(PathErrMessage{.lsp = lsp}, *error.add_path_errors());
  b.signaling.handle_batch(link_ab, error);
  EXPECT_THAT(deliver_all(), IsEmpty());
  EXPECT_THAT(get_reserved_mbps(), ElementsAre(100, 100));
}

TEST_F(SignalingTest, ResvWaitsUntilTheVictimIsTornDown) {
  const LspId victim = start_setup("victim", 400);
  deliver_all();
  start_setup("claimant", 300, 0);
  const std::vector<UpstreamMessage> messages = deliver_all();
  ASSERT_EQ(messages.size(), 2);
  EXPECT_THAT(std::get<VictimListMessage>(messages[0]).victims, ElementsAre(TunnelName{"a", "victim"}));
  EXPECT_EQ(std::get<NoticeMessage>(messages[1]).lsp, victim);
  EXPECT_THAT(get_reserved_mbps(), ElementsAre(700, 400));

  a.signaling.tear_down(victim);
  EXPECT_THAT(std::get<ResvMessage>(deliver_all().at(0)).victims, ElementsAre(TunnelName{"a", "victim"}));
  EXPECT_THAT(get_reserved_mbps(), ElementsAre(300, 300));
}

TEST_F(SignalingTest, LastLabelsAreLeftToRestorations) {
  LabelAllocator& labels = c.signaling.get_hops().get_allocator();
  labels.enter_range();
  while (!labels.has_only_reserve()) {
    labels.allocate_label();
  }
  start_setup("request", 100);
  const auto error = std::get<PathErrMessage>(deliver_all().at(0));
  EXPECT_EQ(error.limit, RouterLimit::kFarEndLabels);
  EXPECT_EQ(error.hop_index, 1);

  start_setup("saved", 100, kLowestPriority, /*is_restoration=*/true);
  EXPECT_TRUE(std::holds_alternative<ResvMessage>(deliver_all().at(0)));
}

TEST_F(SignalingTest, RefusalNamesTheLimitOfVictims) {
  constexpr auto kReservableMbps = static_cast<Mbps>(kMaxVictimCount) + 1;
  a.ledger.configure(
      {{{.name = "ab", .capacity_mbps = kReservableMbps, .reservable_mbps = kReservableMbps}}});
  for (std::uint64_t index = 0; index <= kMaxVictimCount; ++index) {
    ASSERT_TRUE(a.ledger.reserve(link_ab, {.lsp = {TunnelId{index}, 1}, .bandwidth_mbps = 1}));
  }
  start_setup("claimant", kReservableMbps, 0);
  EXPECT_EQ(std::get<PathErrMessage>(deliver_all().at(0)).limit, RouterLimit::kVictims);
}

TEST_F(SignalingTest, ProbeFollowsTheLabels) {
  const LspId lsp = start_setup("t", 100);
  deliver_all();
  a.signaling.send_probe(lsp, 1);
  const auto probe = std::get<ProbeMessage>(deliver_all().at(0));
  EXPECT_TRUE(probe.is_complete);
  ASSERT_EQ(probe.hops.size(), 3);
  EXPECT_EQ(probe.hops[0].out_label, probe.hops[1].in_label);
  EXPECT_EQ(probe.hops[1].out_label, probe.hops[2].in_label);
}

TEST(SignalingBatch, PathForAnotherLinkIsInvalid) {
  wire::SignalingBatch batch;
  encode_message(PathMessage{.name = {"a", "t"}, .bandwidth_mbps = 1, .explicit_route = {link_ab}},
                 *batch.add_paths());
  EXPECT_EQ(find_batch_error(batch, link_ab), std::nullopt);
  EXPECT_NE(find_batch_error(batch, link_bc), std::nullopt);
}

}  // namespace
}  // namespace pomona
