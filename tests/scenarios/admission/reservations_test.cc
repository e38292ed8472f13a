// A link's bandwidth is counted exactly through races, resizes and late messages.
#include "scenario.h"

namespace pomona {
namespace {

using testing::ElementsAre;
using testing::UnorderedElementsAre;

using Reservations = Scenario;

TEST_F(Reservations, LinkOf400GbpsFillsExactlyAndRefusesOneMoreUnit) {
  start_network({{.name = "ab", .capacity_mbps = 400'000}});
  add_tunnel("a/large", {.tail_end = "b", .bandwidth_mbps = 399'999});
  add_tunnel("a/small", {.tail_end = "b", .bandwidth_mbps = 1});

  EXPECT_EQ(get_outcome(put_tunnel("a/excess", {.tail_end = "b", .bandwidth_mbps = 1})),
            "refused: insufficient_bandwidth");
  EXPECT_EQ(get_link("ab").reserved_mbps, 400'000);
}

TEST_F(Reservations, RaceForTheLastGigabitAdmitsExactlyOneSetup) {
  start_network({{.name = "ac"}, {.name = "bc"}, {.name = "cd"}});

  const PendingReply first = submit_put("a/t", {.tail_end = "d", .bandwidth_mbps = 1000});
  const PendingReply second = submit_put("b/t", {.tail_end = "d", .bandwidth_mbps = 1000});

  EXPECT_THAT((std::array{get_outcome(wait_for_reply(first)), get_outcome(wait_for_reply(second))}),
              UnorderedElementsAre("ok", "refused: insufficient_bandwidth"));
  EXPECT_EQ(get_link("cd").peak_reserved_mbps, 1000);
}

TEST_F(Reservations, SetupsThatBlockEachOtherDoNotLivelock) {
  // Each setup reserves its first link, and then finds the other's first link full.
  start_network({{.name = "ab"}, {.name = "bc"}, {.name = "cd"}, {.name = "da"}});
  const auto make_spec = [](const char* first_hop, const char* second_hop, const char* tail_end) {
    return TunnelSpec{.tail_end = tail_end,
                      .bandwidth_mbps = 1000,
                      .constraints = {.explicit_hops = {{first_hop}, {second_hop}}}};
  };

  const PendingReply first = submit_put("a/t", make_spec("b", "c", "d"));
  const PendingReply second = submit_put("c/t", make_spec("d", "a", "b"));

  EXPECT_THAT((std::array{get_outcome(wait_for_reply(first)), get_outcome(wait_for_reply(second))}),
              UnorderedElementsAre("ok", testing::StartsWith("refused")));
}

TEST_F(Reservations, ResizeOnAFullLinkCountsTheTunnelOnce) {
  start_network({{.name = "ab"}, {.name = "bc"}});
  add_tunnel("a/t", {.tail_end = "c", .bandwidth_mbps = 900});

  EXPECT_EQ(get_outcome(resize_tunnel("a/t", 1000)), "ok");
  run_for(1s);

  EXPECT_EQ(get_link("bc").reserved_mbps, 1000) << "the old instance's teardown freed the shared reservation";
  EXPECT_EQ(get_down_count("a/t"), 0);
}

TEST_F(Reservations, FailedResizeKeepsTheOldPathAndBandwidth) {
  start_network({{.name = "ab"}, {.name = "bc"}});
  add_tunnel("a/t", {.tail_end = "c", .bandwidth_mbps = 400});
  add_tunnel("b/other", {.tail_end = "c", .bandwidth_mbps = 500});

  EXPECT_EQ(get_outcome(resize_tunnel("a/t", 600)), "refused: insufficient_bandwidth");
  run_for(1s);

  EXPECT_EQ(get_tunnel("a/t").spec.bandwidth_mbps, 400);
  EXPECT_EQ(get_link("ab").reserved_mbps, 400);
  EXPECT_EQ(get_events("a/t").size(), 1);
}

TEST_F(Reservations, LateTeardownDoesNotAffectANewerLsp) {
  start_network({{.name = "ab", .delay = 50ms}, {.name = "ac"}, {.name = "cb"}, {.name = "bd"}});
  add_tunnel("a/t", {.tail_end = "d", .bandwidth_mbps = 1000});

  // The new LSP overtakes the teardown on its way to the link that both use.
  ASSERT_EQ(get_outcome(delete_tunnel("a/t")), "ok");
  add_tunnel("a/t", {.tail_end = "d", .bandwidth_mbps = 1000, .constraints = {.max_delay = 10ms}});
  run_for(1s);

  EXPECT_THAT(get_path("a/t"), ElementsAre("ac", "cb", "bd"));
  EXPECT_EQ(get_link("bd").reserved_mbps, 1000);
}

TEST_F(Reservations, StaleViewDoesNotRefuseARequestThatFits) {
  start_network({{.name = "ab"}, {.name = "bc"}, {.name = "cd"}});
  add_tunnel("c/old", {.tail_end = "d", .bandwidth_mbps = 1000});
  wait_for_convergence();

  ASSERT_EQ(get_outcome(delete_tunnel("c/old")), "ok");

  EXPECT_EQ(get_outcome(put_tunnel("a/new", {.tail_end = "d", .bandwidth_mbps = 1000})), "ok");
}

}  // namespace
}  // namespace pomona
