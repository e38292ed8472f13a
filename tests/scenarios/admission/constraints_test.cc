#include "scenario.h"

namespace pomona {
namespace {

using testing::ElementsAre;
using testing::EndsWith;

struct ConstraintCase {
  std::string name;
  Constraints constraints;
  ReasonCode reason;
};

void PrintTo(const ConstraintCase& constraint_case, std::ostream* stream) {
  *stream << constraint_case.name;
}

class ConstraintAfterReroute : public Scenario, public testing::WithParamInterface<ConstraintCase> {};

// After the cut of bd1, the shortest way around, over x, breaks every constraint. Only bd2 keeps them.
TEST_P(ConstraintAfterReroute, HoldsOrTheTunnelGoesDownWithItsReason) {
  start_network({{.name = "ab", .admin_groups = {"gold"}},
                 {.name = "bd1", .admin_groups = {"gold"}},
                 {.name = "bd2", .metric = 100, .admin_groups = {"gold"}},
                 {.name = "bx", .delay = 9ms, .srlgs = {"coast"}, .admin_groups = {"leased"}},
                 {.name = "xd", .admin_groups = {"gold"}}});
  add_tunnel("a/t", {.tail_end = "d", .bandwidth_mbps = 100, .constraints = GetParam().constraints});

  cut_link("bd1");
  run_for(500ms);
  EXPECT_THAT(get_path("a/t"), ElementsAre("ab", "bd2"));

  cut_link("bd2");
  wait_for_convergence();
  EXPECT_EQ(get_tunnel("a/t").reason.value().code, GetParam().reason);
  for (const TunnelEvent& event : get_events("a/t")) {
    EXPECT_THAT(event.path, testing::Not(testing::Contains("bx")));
  }
}

INSTANTIATE_TEST_SUITE_P(
    Constraints, ConstraintAfterReroute,
    testing::Values(
        ConstraintCase{"max_delay", {.max_delay = 5ms}, ReasonCode::kMaxDelay},
        ConstraintCase{"max_hops", {.max_hops = 2}, ReasonCode::kMaxHops},
        ConstraintCase{"include_groups", {.include_admin_groups = {"gold"}}, ReasonCode::kAdminGroup},
        ConstraintCase{"exclude_groups", {.exclude_admin_groups = {"leased"}}, ReasonCode::kAdminGroup},
        ConstraintCase{"exclude_srlgs", {.exclude_srlgs = {"coast"}}, ReasonCode::kExcludedSrlg},
        ConstraintCase{"strict_hops", {.explicit_hops = {{"b"}, {"d"}}}, ReasonCode::kExplicitHop}),
    testing::PrintToStringParamName());

using ConstrainedPaths = Scenario;

TEST_F(ConstrainedPaths, LooseHopIsVisited) {
  start_network(make_diamond());

  add_tunnel("a/t", {.tail_end = "d",
                     .bandwidth_mbps = 100,
                     .constraints = {.explicit_hops = {{.router = "c", .strict = false}}}});

  EXPECT_THAT(get_path("a/t"), ElementsAre("ac", "cd"));
}

TEST_F(ConstrainedPaths, DiverseTunnelAvoidsTheLinksAndSrlgsOfItsPartner) {
  start_network({{.name = "ab1", .srlgs = {"conduit"}},
                 {.name = "ab2", .metric = 20, .srlgs = {"conduit"}},
                 {.name = "ab3", .metric = 30}});
  add_tunnel("a/primary", {.tail_end = "b", .bandwidth_mbps = 100});

  add_tunnel("a/backup",
             {.tail_end = "b", .bandwidth_mbps = 100, .constraints = {.diverse_from = "primary"}});
  EXPECT_THAT(get_path("a/backup"), ElementsAre("ab3"));

  cut_link("ab3");
  wait_for_convergence();
  EXPECT_EQ(get_tunnel("a/backup").reason.value().code, ReasonCode::kDiversity);
}

TEST_F(ConstrainedPaths, DiversePairOnATrapTopologyMovesBothTunnels) {
  // The shortest path, a-b-c-d, uses a link of each of the only two disjoint paths. The SRLG keeps the second
  // tunnel from crossing bc in the opposite direction.
  start_network({{.name = "ab", .metric = 1},
                 {.name = "bc", .metric = 1, .srlgs = {"middle"}},
                 {.name = "cd", .metric = 1},
                 {.name = "ac"},
                 {.name = "bd"}});
  add_tunnel("a/primary", {.tail_end = "d", .bandwidth_mbps = 100});
  ASSERT_THAT(get_path("a/primary"), ElementsAre("ab", "bc", "cd"));

  add_tunnel("a/backup",
             {.tail_end = "d", .bandwidth_mbps = 100, .constraints = {.diverse_from = "primary"}});

  EXPECT_THAT((std::array{get_path("a/primary"), get_path("a/backup")}),
              testing::UnorderedElementsAre(LinkNames{"ab", "bd"}, LinkNames{"ac", "cd"}));
  EXPECT_EQ(get_down_count("a/primary"), 0);
}

TEST_F(ConstrainedPaths, TunnelLeavesALinkThatJoinsAnExcludedSrlg) {
  std::vector<ScenarioLink> links = make_diamond();
  links.push_back({.name = "bc", .srlgs = {"coast"}});
  start_network(links);
  add_tunnel("a/t", {.tail_end = "d", .bandwidth_mbps = 100, .constraints = {.exclude_srlgs = {"coast"}}});

  ASSERT_EQ(get_outcome(reconfigure_link("bd", [](LinkSettings& link) { link.srlgs = {"coast"}; })), "ok");
  run_for(4s);

  EXPECT_THAT(get_path("a/t"), ElementsAre("ac", "cd"));
  ASSERT_EQ(get_outcome(reconfigure_link("bd", [](LinkSettings& link) { link.srlgs = {}; })), "ok");
}

// Seven loose hops would need eight distinct hubs between them, and the search cannot try every assignment of
// seven.
TEST_F(ConstrainedPaths, TruncatedSearchIsNoRefusal) {
  std::vector<ScenarioLink> links;
  for (const char router : std::string_view("abcdefghi")) {
    for (const char hub : std::string_view("tuvwxyz")) {
      links.push_back({.name = {router, hub}});
    }
  }
  start_network(links);
  TunnelSpec spec{.tail_end = "i", .bandwidth_mbps = 1};
  for (const char router : std::string_view("bcdefgh")) {
    spec.constraints.explicit_hops.push_back({{router}, false});
  }
  allow_violations("the error timeout");

  for (const Reply& reply : {run_command("a", PreviewTunnel{"t", spec}), put_tunnel("a/t", spec)}) {
    ASSERT_EQ(get_outcome(reply), "timeout");
    EXPECT_THAT(reply.error().message, testing::HasSubstr("effort limit"));
  }
  spec.bandwidth_mbps = 2000;
  EXPECT_THAT(get_outcome(put_tunnel("a/t", spec)), testing::StartsWith("refused"));
}

TEST_F(ConstrainedPaths, LeastPossibleValueOfABoundMeetsTheOtherConstraints) {
  start_network({{.name = "az", .delay = 9ms},
                 {.name = "az2", .metric = 1, .delay = 12ms},
                 {"ab"},
                 {"bz"},
                 {"bc"},
                 {.name = "ac", .delay = 4ms},
                 {.name = "cz", .delay = 4ms}});
  const auto get_message = [this](Constraints constraints) {
    return put_tunnel("a/t", {.tail_end = "z", .bandwidth_mbps = 1, .constraints = std::move(constraints)})
        .error()
        .message;
  };

  EXPECT_THAT(get_message({.max_delay = 1ms, .explicit_hops = {{"c", false}}}), EndsWith("possible is 6000"));
  EXPECT_THAT(get_message({.max_delay = 1ms, .max_hops = 1}), EndsWith("possible is 9000"));
  EXPECT_THAT(get_message({.max_hops = 1, .explicit_hops = {{"c", false}}}), EndsWith("possible is 2"));
  EXPECT_THAT(get_message({.max_delay = 7ms, .max_hops = 1, .explicit_hops = {{"c", false}}}),
              EndsWith("possible is 3"));
}

class ExcludedGroups : public Scenario {
 protected:
  void SetUp() override {
    start_network({{"ab"}, {"bc"}, {.name = "cd", .srlgs = {"duct"}}}, {.timers = {.record_max_age = 10s}});
    cut_link("bc");
    run_for(1s);
  }

  std::string put_excluding(Constraints constraints) {
    return get_outcome(
        put_tunnel("a/t", {.tail_end = "b", .bandwidth_mbps = 1, .constraints = std::move(constraints)}));
  }
};

TEST_F(ExcludedGroups, IncludeOneThatALinkJoinedWhileItWasDown) {
  ASSERT_EQ(put_excluding({.exclude_admin_groups = {"flaky"}}), "invalid_request");
  ASSERT_EQ(get_outcome(reconfigure_link("bc", [](LinkSettings& link) { link.admin_groups = {"flaky"}; })),
            "ok");
  run_for(1s);

  EXPECT_EQ(put_excluding({.exclude_admin_groups = {"flaky"}}), "ok");
  ASSERT_EQ(get_outcome(reconfigure_link("bc", [](LinkSettings& link) { link.admin_groups = {}; })), "ok");
}

TEST_F(ExcludedGroups, IncludeThoseWhoseRecordsHaveAgedOut) {
  run_for(20s);

  EXPECT_EQ(put_excluding({.exclude_srlgs = {"dcut"}}), "invalid_request");
  EXPECT_EQ(put_excluding({.exclude_srlgs = {"duct"}}), "ok");
}

TEST_F(ExcludedGroups, AreNotDeniedByARouterThatHasNeverSeenTheOtherPartition) {
  run_for(20s);
  restart_router("a");
  wait_for_convergence();

  EXPECT_EQ(put_excluding({.exclude_srlgs = {"duct"}}), "not_ready");
}

}  // namespace
}  // namespace pomona
