#include "signaling_fixture.h"

namespace pomona {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::IsEmpty;

Route make_route(const std::vector<std::string>& links) {
  Route route;
  std::ranges::transform(links, std::back_inserter(route), make_link_id);
  return route;
}

// The line a-b-c-d-e. Link bc fails. Its bypasses are b-x-d and the link bd.
class SegmentRepairTest : public testing::Test {
 protected:
  SegmentRepairTest() {
    for (const char name : std::string("abcdex")) {
      std::vector<std::string> own_links;
      std::ranges::copy_if(links, std::back_inserter(own_links),
                           [&](const std::string& link) { return link.find(name) != std::string::npos; });
      routers.try_emplace(name, std::string{name}, own_links);
    }
  }

  LspId add_lsp(const std::string& name, Mbps bandwidth_mbps, bool is_head_end_routed = false) {
    const LspId lsp{make_tunnel_id(make_router_id("a"), name), 1};
    routers.at('a').signaling.start_setup({.lsp = lsp,
                                           .name = {"a", name},
                                           .head_end = make_router_id("a"),
                                           .tail_end = make_router_id("e"),
                                           .bandwidth_mbps = bandwidth_mbps,
                                           .is_head_end_routed = is_head_end_routed,
                                           .explicit_route = make_route({"ab", "bc", "cd", "de"})});
    EXPECT_TRUE(std::holds_alternative<ResvMessage>(deliver_all().at(0)));
    return lsp;
  }

  bool deliver(char sender, const std::string& link) {
    return deliver_batch(routers.at(sender), make_link_id(link), routers.at(link[link[0] == sender ? 1 : 0]));
  }

  // Returns what has reached the head-end.
  std::vector<UpstreamMessage> deliver_all() {
    while (std::ranges::any_of(
        links, [&](const auto& link) { return deliver(link[0], link) || deliver(link[1], link); })) {
    }
    return routers.at('a').signaling.take_head_end_messages();
  }

  void cut_link(const std::string& link) {
    for (const char name : link) {
      routers.at(name).signaling.handle_adjacency_down(make_link_id(link));
    }
  }

  // Runs the timers, and delivers nothing.
  void advance_time(Duration duration) {
    for (auto& [name, router] : routers) {
      router.context.now.monotonic += duration;
      while (get_repair(name).get_next_deadline() <= router.context.now.monotonic) {
        std::ranges::move(get_repair(name).take_detached_hops(), std::back_inserter(detached_hops[name]));
        router.context.budget.begin_slice();
        get_repair(name).run_due_work();
      }
    }
  }

  // Continues the next Detached hop of `router` over `bypass` from b to d, whose links take `round_trip`.
  void splice_next_hop(char router, const std::vector<std::string>& bypass, Duration round_trip = {}) {
    advance_time({});
    Hop* hop = get_repair(router).find_detached_hop(detached_hops.at(router).at(0));
    detached_hops.at(router).pop_front();
    ASSERT_NE(hop, nullptr);
    Route route = make_route(bypass);
    route.insert(route.begin(), make_link_id("ab"));
    route.push_back(make_link_id("de"));
    get_repair(router).splice_hop(
        *hop, {.lsp = hop->path.lsp,
               .route = route,
               .merge_index = static_cast<std::uint32_t>(route.size() - 1),
               .age_limit = AgeLimit::compute_for_tail_end(route.size(), round_trip).extend({}),
               .context = {make_route({"ab", "bc"})}});
  }

  DetachCause get_detach_cause(char router, LspId lsp) {
    return find_hop(router, lsp)->find_state<upstream::Detached>()->cause;
  }

  void make_late(char router) {
    for (TimePoint time; routers.at(router).context.overload.get_batching_delay() < 100ms; time += 100ms) {
      routers.at(router).context.overload.record_slice(time, time + 100ms);
    }
  }

  SegmentRepair& get_repair(char router) { return routers.at(router).signaling.get_segment_repair(); }
  const Hop* find_hop(char router, LspId lsp) { return routers.at(router).signaling.get_hops().find(lsp); }
  template <typename State>
  bool has_state(char router, LspId lsp) {
    return find_hop(router, lsp) != nullptr && find_hop(router, lsp)->has_state<State>();
  }

  // Returns each direction that has a reservation, as the names of its sender and its receiver.
  std::vector<std::string> list_reserved_directions() {
    std::vector<std::string> directions;
    for (const std::string& link : links) {
      for (const std::string& direction : {link, std::string{link[1], link[0]}}) {
        if (routers.at(direction[0]).ledger.get_link(make_link_id(link)).get_reserved_mbps() > 0) {
          directions.push_back(direction);
        }
      }
    }
    return directions;
  }

  const std::vector<std::string> links{"ab", "bc", "bd", "bx", "cd", "xd", "de"};
  std::map<char, TestRouter> routers;
  std::map<char, std::deque<DetachedHop>> detached_hops;
};

TEST_F(SegmentRepairTest, HopsPassThroughTheStatesOfOneRepair) {
  const LspId lsp = add_lsp("t", 100);
  cut_link("bc");
  EXPECT_TRUE(has_state<downstream::Broken>('b', lsp));
  EXPECT_TRUE(has_state<upstream::Detached>('c', lsp));

  splice_next_hop('c', {"bx", "xd"});
  EXPECT_EQ(find_hop('c', lsp), nullptr);
  const Route new_route = make_route({"ab", "bx", "xd", "de"});
  EXPECT_EQ(std::get<RepairedMessage>(deliver_all().at(0)).route, new_route);
  EXPECT_TRUE(has_state<upstream::Merging>('d', lsp));
  EXPECT_EQ(find_hop('b', lsp)->get_out_label(), find_hop('x', lsp)->in_label);
  EXPECT_THAT(list_reserved_directions(), ElementsAre("ab", "bx", "xd", "de"));
  EXPECT_NE(find_hop('e', lsp)->path.explicit_route, new_route);

  advance_time(200ms);
  EXPECT_THAT(deliver_all(), IsEmpty());
  EXPECT_FALSE(has_state<upstream::Merging>('d', lsp));
  EXPECT_EQ(find_hop('e', lsp)->path.explicit_route, new_route);
  EXPECT_EQ(get_repair('b').get_next_deadline(), kNever);
}

TEST_F(SegmentRepairTest, RefusalDetachesOnlyTheHopBeforeItWhichMayMergeFurtherDownstream) {
  const LspId lsp = add_lsp("t", 100);
  cut_link("bc");
  routers.at('b').ledger.set_admission_limit(make_link_id("bx"), 99);
  splice_next_hop('c', {"bx", "xd"});
  EXPECT_THAT(deliver_all(), IsEmpty());
  advance_time({});

  EXPECT_EQ(get_detach_cause('x', lsp), DetachCause::kBypassBlocked);
  EXPECT_EQ(detached_hops.at('x').at(0).full_link.link, make_link_id("bx"));
  EXPECT_EQ(detached_hops.at('x').at(0).full_link.free_mbps, 99);
  EXPECT_EQ(find_hop('x', lsp)->find_state<upstream::Detached>()->context->old_route,
            make_route({"ab", "bc"}));
  EXPECT_THAT(list_reserved_directions(), ElementsAre("ab", "xd", "de"));

  splice_next_hop('x', {"bd"});
  EXPECT_EQ(std::get<RepairedMessage>(deliver_all().at(0)).route, make_route({"ab", "bd", "de"}));
  EXPECT_THAT(list_reserved_directions(), ElementsAre("ab", "bd", "de"));
}

TEST_F(SegmentRepairTest, HopsOfAFullIncomingLinkBlockABypassWithoutARefusal) {
  routers.at('b').signaling.start_setup({.lsp = {make_tunnel_id(make_router_id("b"), "filler"), 1},
                                         .name = {"b", "filler"},
                                         .tail_end = make_router_id("x"),
                                         .bandwidth_mbps = 450,
                                         .explicit_route = make_route({"bx"})});
  const LspId lsp = add_lsp("t", 100);
  cut_link("bc");
  splice_next_hop('c', {"bx", "xd"});
  deliver('c', "cd");
  deliver('d', "xd");

  EXPECT_EQ(get_detach_cause('x', lsp), DetachCause::kBypassBlocked);
  EXPECT_FALSE(deliver('x', "bx"));
}

TEST_F(SegmentRepairTest, HopsOfABypassAreMergingUntilTheRouteUpdateOfTheBranchPoint) {
  const LspId lsp = add_lsp("t", 100);
  cut_link("bc");
  splice_next_hop('c', {"bx", "xd"});
  deliver_all();
  advance_time(190ms);
  deliver_all();
  EXPECT_TRUE(has_state<upstream::Merging>('x', lsp));
  EXPECT_TRUE(has_state<upstream::Merging>('d', lsp));
  advance_time(10ms);
  deliver_all();
  EXPECT_FALSE(has_state<upstream::Merging>('x', lsp));
  EXPECT_FALSE(has_state<upstream::Merging>('d', lsp));
}

TEST_F(SegmentRepairTest, MergePointLowersTheLimitsOfTheSuffixIfTheRouteUpdateIsLate) {
  const LspId lsp = add_lsp("t", 100);
  const auto get_tail_end_limit = [&] {
    return routers.at('e').signaling.get_evidence().get_limit(find_hop('e', lsp)->in_label).age;
  };
  const Duration old_limit = get_tail_end_limit();
  cut_link("bc");
  splice_next_hop('c', {"bx", "xd"}, 300ms);
  deliver('c', "cd");
  advance_time(590ms);
  EXPECT_FALSE(deliver('d', "de"));

  advance_time(10ms);
  deliver('d', "de");
  EXPECT_EQ(get_tail_end_limit(), old_limit - 300ms);
}

TEST_F(SegmentRepairTest, LateRoutersWaitForTheBatchesOfOthers) {
  const LspId lsp = add_lsp("t", 100);
  make_late('b');
  make_late('d');
  cut_link("bc");
  splice_next_hop('c', {"bx", "xd"});
  deliver('c', "cd");
  advance_time(990ms);
  EXPECT_TRUE(has_state<upstream::Merging>('d', lsp));
  EXPECT_TRUE(has_state<downstream::Broken>('b', lsp));
  advance_time(kMaxEvidenceAge - 990ms);
  EXPECT_EQ(find_hop('b', lsp), nullptr);
}

TEST_F(SegmentRepairTest, BrokenHopFailsAfterItsTimeoutAndALateRepairLeaksNothing) {
  const LspId lsp = add_lsp("t", 100);
  routers.at('b').transit_router.round_trip = 50ms;
  cut_link("bc");
  advance_time(240ms);
  EXPECT_THAT(deliver_all(), IsEmpty());
  advance_time(10ms);
  EXPECT_EQ(std::get<PathErrMessage>(deliver_all().at(0)).hop_index, 1);

  splice_next_hop('c', {"bx", "xd"});
  EXPECT_THAT(deliver_all(), IsEmpty());
  advance_time({});
  EXPECT_EQ(get_detach_cause('b', lsp), DetachCause::kPrefixLost);
  get_repair('b').abandon_hop(*get_repair('b').find_detached_hop(detached_hops.at('b').at(0)));
  deliver_all();
  EXPECT_THAT(list_reserved_directions(), IsEmpty());
}

TEST_F(SegmentRepairTest, ArrivingRepairExtendsTheWaitOfTheOthersButATimeoutDoesNot) {
  const std::array lsps{add_lsp("first", 100), add_lsp("second", 100), add_lsp("third", 100)};
  cut_link("bc");
  advance_time(150ms);
  splice_next_hop('c', {"bd"});
  deliver_all();
  advance_time(190ms);
  EXPECT_TRUE(has_state<downstream::Broken>('b', lsps[1]));
  advance_time(10ms);
  EXPECT_TRUE(has_state<downstream::Bound>('b', lsps[0]));
  EXPECT_EQ(routers.at('b').signaling.get_hops().size(), 1);
}

TEST_F(SegmentRepairTest, AbandonmentEndsOnlyAnLspWithTheLostLinkAndCarriesThePlannedRoute) {
  const LspId lsp = add_lsp("t", 100);
  EXPECT_TRUE(get_repair('b').handle_abandoned_lsp(lsp, make_route({"bx"}), Route{}));
  EXPECT_FALSE(get_repair('x').handle_abandoned_lsp(lsp, make_route({"cd"}), Route{}));
  EXPECT_THAT(deliver_all(), IsEmpty());

  EXPECT_TRUE(get_repair('b').handle_abandoned_lsp(lsp, make_route({"cd"}), make_route({"ab", "bd"})));
  const auto error = std::get<PathErrMessage>(deliver_all().at(0));
  EXPECT_EQ(error.hop_index, 2);
  EXPECT_EQ(error.planned_route, make_route({"ab", "bd"}));
  EXPECT_THAT(list_reserved_directions(), IsEmpty());
}

TEST_F(SegmentRepairTest, LspThatOnlyItsHeadEndRoutesFailsWithoutAWait) {
  add_lsp("t", 100, /*is_head_end_routed=*/true);
  cut_link("bc");
  advance_time({});
  EXPECT_EQ(std::get<PathErrMessage>(deliver_all().at(0)).reason, ReasonCode::kLinkDown);
  EXPECT_THAT(list_reserved_directions(), IsEmpty());
}

TEST_F(SegmentRepairTest, HopThatLosesBothLinksEnds) {
  const LspId lsp = add_lsp("t", 100);
  cut_link("bc");
  cut_link("ab");
  cut_link("cd");
  advance_time({});
  EXPECT_EQ(find_hop('b', lsp), nullptr);
  EXPECT_EQ(find_hop('c', lsp), nullptr);
  EXPECT_EQ(get_repair('c').find_detached_hop(detached_hops.at('c').at(0)), nullptr);
  EXPECT_THAT(list_reserved_directions(), ElementsAre("de"));
}

TEST_F(SegmentRepairTest, LinkThatReturnsAtOnceHasNoOldReservation) {
  add_lsp("t", 500);
  cut_link("bc");
  routers.at('b').signaling.handle_adjacency_up(make_link_id("bc"));
  EXPECT_THAT(list_reserved_directions(), ElementsAre("ab", "cd", "de"));
}

TEST_F(SegmentRepairTest, BatchListsEachLinkOnceAndIsRefusedWithAnIndexBeyondThatList) {
  for (const std::string name : {"t1", "t2", "t3"}) {
    add_lsp(name, 100);
  }
  cut_link("bc");
  for (int count = 0; count < 3; ++count) {
    splice_next_hop('c', {"bx", "xd"});
  }
  deliver('c', "cd");
  wire::SignalingBatch batch;
  routers.at('d').signaling.fill_batch(make_link_id("xd"), batch, kMaxFrameBytes);
  ASSERT_EQ(batch.repair_resvs_size(), 3);
  EXPECT_EQ(batch.links_size(), 5);
  EXPECT_EQ(find_batch_error(batch, make_link_id("xd")), std::nullopt);

  batch.mutable_links()->RemoveLast();
  EXPECT_NE(find_batch_error(batch, make_link_id("xd")), std::nullopt);
}

}  // namespace
}  // namespace pomona
