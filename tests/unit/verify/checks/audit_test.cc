// The audit accepts the state of a simulated network, and finds each defect that a test then puts into it.
#include "verify/checks/audit.h"

#include "formats/placement/router_settings.h"
#include "testbed/sim/simulator.h"
#include "tests/support/diamond_topology.h"
#include "verify/checks/convergence.h"
#include "verify/checks/live_audit.h"
#include "violation_matchers.h"

namespace pomona::verify {
namespace {

using namespace std::chrono_literals;
using testing::Contains;
using testing::ElementsAre;
using testing::IsEmpty;

// The tunnel a/t is up on the upper path.
class AuditTest : public testing::Test {
 protected:
  AuditTest() {
    run_for(simulator, 3s);
    simulator.submit_command("a", PutTunnel{"t", {.tail_end = "d", .bandwidth_mbps = 100}},
                             [](const Reply&) {});
    run_for(simulator, 3s);
    snapshot = collect_snapshot(simulator, graph, options.is_router_expected);
  }

  std::vector<Violation> run_audit() {
    ViolationLog log;
    audit_snapshot(graph, snapshot, options, log);
    return log.get_violations();
  }

  TunnelView& get_tunnel() { return snapshot[0].tunnels->front(); }
  LinkView& get_link(RouterIndex router, const std::string& name) {
    return *std::ranges::find(*snapshot[router].links, name, &LinkView::name);
  }
  TunnelView& add_down_tunnel(const Constraints& constraints) {
    return snapshot[0].tunnels->emplace_back(
        TunnelView{.name = "down",
                   .spec = {.tail_end = "d", .bandwidth_mbps = 950, .constraints = constraints},
                   .reason = Reason{}});
  }

  const NetworkGraph graph{make_diamond_topology()};
  const std::vector<std::string> routers{"a", "b", "c", "d"};
  Simulator simulator{graph.get_topology(), make_router_settings(graph.get_topology())};
  AuditOptions options = make_audit_options(graph, simulator.get_faults());
  NetworkSnapshot snapshot;
};

TEST_F(AuditTest, AcceptsACorrectState) {
  EXPECT_THAT(get_tunnel().path, ElementsAre("ab", "bd"));
  EXPECT_THAT(run_audit(), IsEmpty());
}

TEST_F(AuditTest, FindsPastOverbooking) {
  get_link(0, "ab").peak_reserved_mbps = 1001;
  EXPECT_THAT(run_audit(), ElementsAre(is_violation("P1", "peak_reserved_mbps is 1001")));
}

TEST_F(AuditTest, FindsMissingAndLeakedReservations) {
  get_tunnel().path = {"ac", "cd"};
  EXPECT_THAT(run_audit(), ElementsAre(is_violation("P3", "ac from a reserves 0"),
                                       is_violation("P3", "cd from c reserves 0"),
                                       is_violation("leak", "ab from a"), is_violation("leak", "bd from b")));
}

TEST_F(AuditTest, FindsEachDefectOfAStandbyPath) {
  get_tunnel().spec.protection = Protection::kStandby;
  EXPECT_THAT(run_audit(), ElementsAre(is_violation("constraint", "no standby path, and no reason")));
  get_tunnel().standby_path = {"ac", "cd"};
  EXPECT_THAT(run_audit(), ElementsAre(is_violation("P3", "ac from a reserves 0"),
                                       is_violation("P3", "cd from c reserves 0")));
  get_tunnel().standby_path = get_tunnel().path;
  EXPECT_THAT(run_audit(), Contains(is_violation("constraint", "its two paths share")));
}

TEST_F(AuditTest, FindsATunnelOverADownLink) {
  get_link(3, "bd").is_up = false;
  EXPECT_THAT(run_audit(), Contains(is_violation("P3", "bd from b is down")));
  EXPECT_THAT(run_audit(), Contains(is_violation("liveness", "bd from d is down without a fault")));
}

TEST_F(AuditTest, FindsEachBrokenConstraint) {
  const std::map<std::string, Constraints> cases{
      {"max_delay_us", {.max_delay = 5ms}},
      {"max_hops", {.max_hops = 1}},
      {"include_admin_groups", {.include_admin_groups = {"silver"}}},
      {"exclude_admin_groups", {.exclude_admin_groups = {"gold"}}},
      {"exclude_srlgs", {.exclude_srlgs = {"north"}}},
      {"explicit hops", {.explicit_hops = {{"c", false}}}}};
  for (const auto& [name, constraints] : cases) {
    get_tunnel().spec.constraints = constraints;
    EXPECT_THAT(run_audit(), ElementsAre(is_violation("constraint", name)));
  }
}

TEST_F(AuditTest, FindsADiversePairOnOnePath) {
  TunnelView partner = get_tunnel();
  partner.name = "partner";
  partner.spec.constraints.diverse_from = "t";
  snapshot[0].tunnels->push_back(partner);
  EXPECT_THAT(run_audit(), Contains(is_violation("constraint", "a/t and a/partner must be diverse")));
}

TEST_F(AuditTest, DownTunnelNeedsAReasonAndNoFeasiblePath) {
  TunnelView& tunnel = add_down_tunnel({.exclude_srlgs = {"south"}});
  EXPECT_THAT(run_audit(), IsEmpty());
  tunnel.spec.constraints = {};
  tunnel.reason.reset();
  EXPECT_THAT(run_audit(),
              ElementsAre(is_violation("P2", "without a reason"), is_violation("P2", "a path has 950")));
}

TEST_F(AuditTest, FindsAWrongSrlgGroupOrDelayInADatabase) {
  DatabaseLinkView& entry = snapshot[1].database->links.front();
  entry.srlgs.emplace_back("other");
  EXPECT_THAT(run_audit(), ElementsAre(is_violation("P4", "srlgs")));
  entry.admin_groups.emplace_back("other");
  EXPECT_THAT(run_audit(), ElementsAre(is_violation("P4", "admin_groups")));
  entry.delay += 1ms;
  EXPECT_THAT(run_audit(), ElementsAre(is_violation("P4", "delay_us")));
}

TEST_F(AuditTest, FindsARouterThatWithholdsItsDatabase) {
  snapshot[1].database.reset();
  snapshot[1].has_unanswered_sample = true;
  EXPECT_THAT(run_audit(), ElementsAre(is_violation("liveness", "b does not answer")));
}

TEST_F(AuditTest, FindsAStaleDatabaseOnlyIfItMustBeExact) {
  ++snapshot[1].status->database_digest;
  --snapshot[1].database->links.front().unreserved_mbps[3];
  EXPECT_THAT(run_audit(),
              ElementsAre(is_violation("P4", "different digests"), is_violation("P4", "unreserved_mbps")));
  options.requires_exact_databases = false;
  EXPECT_THAT(run_audit(), IsEmpty());
}

TEST_F(AuditTest, FindsADrainThatNeitherEndOfTheLinkHas) {
  snapshot[1].database->links.front().is_drained = true;
  EXPECT_THAT(run_audit(), ElementsAre(is_violation("P4", "is_drained true, expected false")));
}

TEST_F(AuditTest, FindsAMissingEqualCostNextHop) {
  std::ranges::find(*snapshot[1].routes, "c", &RouteView::destination)->next_hops.pop_back();
  EXPECT_THAT(run_audit(), ElementsAre(is_violation("P4", "expected [ab, bd]")));
}

TEST_F(AuditTest, FindsEventsThatDoNotAddUpToTheState) {
  ViolationLog log;
  audit_mirror(NetworkMirror(graph), snapshot, log);
  EXPECT_THAT(log.get_violations(), Contains(is_violation("events", "a/t")));
}

TEST_F(AuditTest, LiveAuditNeedsOnlyTheRoutersNames) {
  simulator.apply_action(CutAction{{CutTargetKind::kSrlg, "north"}}, [](const auto&) {});
  EXPECT_THAT(audit_live_network(simulator, routers).violations, IsEmpty());
  const LiveAudit audit = audit_live_network(simulator, routers, {.wait_timeout = 30s});
  EXPECT_THAT(audit.violations, IsEmpty());
  EXPECT_EQ(audit.down_link_count, 2);
  EXPECT_EQ(audit.up_tunnel_count, 1);
}

TEST_F(AuditTest, LiveAuditOfSomeRoutersReportsOnlyThatItMissesTheOthers) {
  for (const std::string& router : routers) {
    const auto violations = audit_live_network(simulator, {&router, 1}, {.wait_timeout = 0s}).violations;
    EXPECT_THAT(violations, testing::Each(is_violation("liveness", "not in the inventory"))) << router;
    EXPECT_EQ(violations.size(), 3) << router;
  }
}

TEST_F(AuditTest, LiveAuditNamesADeadRouter) {
  simulator.apply_action(KillRouterAction{"a"}, [](const auto&) {});
  EXPECT_THAT(audit_live_network(simulator, routers, {.wait_timeout = 30s}).violations,
              ElementsAre(is_violation("liveness", "a does not answer")));
}

}  // namespace
}  // namespace pomona::verify
