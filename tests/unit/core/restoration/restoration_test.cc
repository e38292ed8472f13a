#include "core/restoration/restoration.h"

#include <gmock/gmock.h>

#include "core/datagram/datagram_forwarder.h"
#include "core/restoration/compact_route.h"
#include "core/restoration/ted_transit_router.h"
#include "core/signaling/message_codec.h"

namespace pomona {
namespace {

using namespace std::chrono_literals;

// Router b is the tail-end of an LSP from a over the link "cut", which is alone in its conduit. The links
// "link1" to "link5" run beside it, with rising metrics.
class RestorationTest : public testing::Test {
 protected:
  RestorationTest() {
    settings.links.push_back({.name = "cut", .metric = 1, .srlgs = {"conduit"}});
    for (std::uint32_t index = 1; index <= 5; ++index) {
      settings.links.push_back({.name = "link" + std::to_string(index), .metric = 10 * index});
    }
    for (LinkSettings& link : settings.links) {
      link.capacity_mbps = link.reservable_mbps = 1000;
      signaling.handle_adjacency_up(make_link_id(link.name));
      datagrams.handle_adjacency_up(make_link_id(link.name));
    }
    ledger.configure(settings.links);
    advertise_links();
    wire::SignalingBatch batch;
    encode_message(path, *batch.add_paths());
    signaling.handle_batch(cut, batch);
  }

  void advertise_links() {
    for (const auto& [router, neighbor] : {std::pair("a", "b"), std::pair("b", "a")}) {
      std::vector<AdvertisedLink> links;
      for (const LinkSettings& link : settings.links) {
        links.push_back({link, 1});
        links.back().settings.neighbor = neighbor;
      }
      graph.set_router(router, links);
    }
    ted.handle_graph_changes(graph.take_changes());
  }

  // An empty `route` has no capacity.
  void set_plan(const Route& route) {
    wire::LinkPlan plan;
    plan.set_link(to_integer(cut));
    wire::LinkPlan::Entry& entry = *plan.add_entries();
    entry.set_tunnel(to_integer(path.lsp.tunnel));
    entry.set_route_hash(compute_route_hash(path.explicit_route));
    entry.set_first_router(to_integer(path.head_end));
    entry.set_merge_index(static_cast<std::uint32_t>(route.size()));
    encode_compact_route(graph, ted.resolve_route(path.head_end, route), *entry.mutable_route());
    plans.update_plan(make_group_id("conduit"), plan);
  }

  void cut_link() {
    signaling.handle_adjacency_down(cut);
    restoration.handle_adjacency_down(cut, /*is_silent=*/false);
    datagrams.handle_adjacency_down(cut);
  }

  // Runs the work that is due, and returns the link of the hop's bypass, "detached" or "abandoned".
  std::string run_restoration() {
    while (restoration.get_next_deadline() <= context.now.monotonic) {
      context.budget.begin_slice();
      restoration.run_due_work();
    }
    const Hop* hop = signaling.get_hops().find(path.lsp);
    if (hop == nullptr || hop->has_state<upstream::Detached>()) {
      return hop == nullptr ? "abandoned" : "detached";
    }
    return ledger.get_link(hop->get_in_link()).get_name();
  }

  void refuse_bypass(const std::string& name, ReasonCode reason = ReasonCode::kInsufficientBandwidth) {
    wire::SignalingBatch batch;
    encode_message(RepairErrMessage{path.lsp, 0, reason}, *batch.add_repair_errors());
    signaling.handle_batch(make_link_id(name), batch);
  }

  // Returns the entry that b has sent to a.
  wire::AbandonedLsps::Lsp take_abandoned_lsp() {
    wire::Frame frame;
    datagrams.fill_frame(make_link_id("link1"), frame, kMaxFrameBytes);
    wire::DatagramPayload payload;
    payload.ParseFromString(frame.datagrams(0).payload());
    return payload.abandoned().lsps().at(0);
  }

  const LinkId cut = make_link_id("cut");
  const PathMessage path{.lsp = {make_tunnel_id(make_router_id("a"), "t"), 1},
                         .name = {"a", "t"},
                         .head_end = make_router_id("a"),
                         .tail_end = make_router_id("b"),
                         .bandwidth_mbps = 100,
                         .explicit_route = {cut}};
  RouterSettings settings{.name = "b"};
  Context context{.now = {TimePoint(1s)}};
  Graph graph;
  Ledger ledger{context};
  DatagramForwarder datagrams{context};
  TeDatabase ted{context, settings, graph, ledger, datagrams};
  TedTransitRouter transit_router{ted};
  Signaling signaling{context, settings, ledger, transit_router};
  PlanTable plans{ted};
  Restoration restoration{context, settings, ted, signaling, plans, datagrams};
};

TEST_F(RestorationTest, SearchesAnotherBypassAfterEachRefusalUntilEveryLinkIsFull) {
  cut_link();
  for (const std::string link : {"link1", "link2", "link3", "link4", "link5"}) {
    ASSERT_EQ(run_restoration(), link);
    refuse_bypass(link);
  }
  EXPECT_EQ(run_restoration(), "abandoned");
  const wire::AbandonedLsps::Lsp abandoned = take_abandoned_lsp();
  EXPECT_EQ(decode_lsp(abandoned), path.lsp);
  EXPECT_EQ(decode_planned_route(abandoned), std::nullopt);
}

TEST_F(RestorationTest, AbandonsAnLspWhosePrefixIsGone) {
  cut_link();
  refuse_bypass(run_restoration(), ReasonCode::kUnreachable);
  EXPECT_EQ(run_restoration(), "abandoned");
}

TEST_F(RestorationTest, WaitsForTheOtherLinksOfTheConduit) {
  settings.links[1].srlgs = {"conduit"};
  advertise_links();
  cut_link();
  EXPECT_EQ(run_restoration(), "detached");
  context.now.monotonic = restoration.get_next_deadline();
  EXPECT_EQ(run_restoration(), "link1");
}

TEST_F(RestorationTest, FollowsThePlanFirstAndThenSearches) {
  set_plan({make_link_id("link3")});
  cut_link();
  ASSERT_EQ(run_restoration(), "link3");
  refuse_bypass("link3");
  EXPECT_EQ(run_restoration(), "link1");
}

TEST_F(RestorationTest, EntryWithoutCapacityAbandonsTheLspWithoutASearch) {
  set_plan({});
  cut_link();
  EXPECT_EQ(run_restoration(), "abandoned");
  EXPECT_EQ(decode_planned_route(take_abandoned_lsp()), Route{});
}

TEST_F(RestorationTest, EntryWithoutCapacityEndsWithAnyStructuralChange) {
  set_plan({});
  settings.links[5].metric = 51;
  advertise_links();
  cut_link();
  EXPECT_EQ(run_restoration(), "link1");
}

TEST_F(RestorationTest, EntryOutlastsTheRemovalOfAnotherLink) {
  set_plan({make_link_id("link3")});
  settings.links.pop_back();
  advertise_links();
  context.now.monotonic += 1s;
  ted.expire_feedback();
  cut_link();
  EXPECT_EQ(run_restoration(), "link3");
}

TEST_F(RestorationTest, EntryEndsWhenAnotherLinkTakesTheIndexOfItsBypass) {
  set_plan({make_link_id("link3")});
  LinkSettings link = settings.links[3];
  settings.links.erase(settings.links.begin() + 3);
  advertise_links();
  link.name = "new";
  settings.links.push_back(link);
  advertise_links();
  ledger.configure(settings.links);
  signaling.handle_adjacency_up(make_link_id("new"));
  cut_link();
  EXPECT_EQ(run_restoration(), "link1");
}

TEST_F(RestorationTest, EntryEndsWithANewDelayOfTheLspsOwnRoute) {
  set_plan({make_link_id("link3")});
  settings.links[0].delay += 1ms;
  advertise_links();
  cut_link();
  EXPECT_EQ(run_restoration(), "link1");
}

TEST_F(RestorationTest, AbandonsAnLspWhoseBypassesKeepMeetingFailedLinks) {
  settings.links.push_back({.name = "link6", .capacity_mbps = 1000, .reservable_mbps = 1000, .metric = 60});
  signaling.handle_adjacency_up(make_link_id("link6"));
  datagrams.handle_adjacency_up(make_link_id("link6"));
  ledger.configure(settings.links);
  advertise_links();
  cut_link();
  for (const std::string link : {"link1", "link2", "link3", "link4", "link5"}) {
    ASSERT_EQ(run_restoration(), link);
    ted.record_failure(graph.find_edge(ted.get_own_node(), make_link_id(link)));
    ted.record_failure(graph.find_edge(graph.find_node(path.head_end), make_link_id(link)));
    refuse_bypass(link);
  }
  EXPECT_EQ(run_restoration(), "abandoned");
}

}  // namespace
}  // namespace pomona
