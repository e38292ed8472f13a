// The live audit under continuous writes: it passes a correct network, and still finds each lasting defect.
#include "verify/checks/live_audit.h"

#include "formats/placement/router_settings.h"
#include "testbed/sim/simulator.h"
#include "violation_matchers.h"

namespace pomona::verify {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::IsEmpty;

// Each answer takes 7 ms, so writes fall between the queries. A test may edit the answers.
class SlowAccess final : public RouterAccess {
 public:
  template <typename View>
  using Edit = std::function<void(const std::string& router, View&)>;

  explicit SlowAccess(Simulator& simulator) : simulator_(simulator) {}

  template <typename View>
  void set_edit(Edit<View> edit) {
    std::get<Edit<View>>(edits_) = std::move(edit);
  }

  [[nodiscard]] UnixTime get_time() const override { return simulator_.get_time(); }
  bool run_until(UnixTime deadline, const std::function<bool()>& is_done) override {
    return simulator_.run_until(deadline, is_done);
  }
  void fetch_status(const std::string& router, QueryHandler<StatusView> handler) override {
    simulator_.fetch_status(router, delay_answer(router, handler));
  }
  void fetch_links(const std::string& router, QueryHandler<std::vector<LinkView>> handler) override {
    simulator_.fetch_links(router, delay_answer(router, handler));
  }
  void fetch_tunnels(const std::string& router, QueryHandler<std::vector<TunnelView>> handler) override {
    simulator_.fetch_tunnels(router, delay_answer(router, handler));
  }
  void fetch_database(const std::string& router, QueryHandler<DatabaseView> handler) override {
    simulator_.fetch_database(router, delay_answer(router, handler));
  }
  void fetch_routes(const std::string& router, QueryHandler<std::vector<RouteView>> handler) override {
    simulator_.fetch_routes(router, handler);
  }
  void fetch_events(const std::string& router, std::uint64_t after_number,
                    QueryHandler<EventPage> handler) override {
    simulator_.fetch_events(router, after_number, delay_answer(router, handler));
  }

 private:
  template <typename View>
  QueryHandler<View> delay_answer(const std::string& router, const QueryHandler<View>& handler) {
    return [=, this](QueryResult<View> view) {
      if (const Edit<View>& edit = std::get<Edit<View>>(edits_); edit && view) {
        edit(router, *view);
      }
      simulator_.schedule_handler(7ms, [=] { handler(view); });
    };
  }

  Simulator& simulator_;
  std::tuple<Edit<StatusView>, Edit<std::vector<LinkView>>, Edit<std::vector<TunnelView>>, Edit<DatabaseView>,
             Edit<EventPage>>
      edits_;
};

// A ring of 30 routers, so that most databases are not read in full. r0/still is never written again.
class LiveAuditTest : public testing::Test {
 protected:
  LiveAuditTest() {
    run_for(simulator, 5s);
    simulator.submit_command("r0", PutTunnel{"still", {.tail_end = "r2", .bandwidth_mbps = 100}},
                             [](const Reply&) {});
    for (const std::string router : {"r0", "r1", "r9", "r12"}) {
      write_continuously(router, 0);
    }
    run_for(simulator, 5s);
  }

  Topology make_ring() {
    Topology ring;
    for (int index = 0; index < 30; ++index) {
      routers.push_back("r" + std::to_string(index));
      ring.routers.push_back({.name = routers.back()});
      ring.links.push_back({.name = "l" + std::to_string(index),
                            .a = routers.back(),
                            .b = "r" + std::to_string((index + 1) % 30),
                            .capacity_mbps = 1000,
                            .reservable_mbps = 1000,
                            .metric = 10,
                            .delay = 1ms});
    }
    return ring;
  }

  void write_continuously(const std::string& router, Mbps count) {
    const std::string name = "hot" + std::to_string(count % 3);
    const Command command = count % 7 == 6
                                ? Command(DeleteTunnel{name})
                                : PutTunnel{name, {.tail_end = "r5", .bandwidth_mbps = 1 + (count % 41)}};
    simulator.submit_command(router, command,
                             [=, this](const Reply&) { write_continuously(router, count + 1); });
  }

  // Drains and undrains a router that carries no tunnel, until `end`.
  void change_topology_until(UnixTime end, bool is_drained = true) {
    simulator.submit_command("r20", SetDrain{{DrainKind::kRouter, "r20"}, is_drained}, [](const Reply&) {});
    if (simulator.get_time() < end) {
      simulator.schedule_handler(700ms, [=, this] { change_topology_until(end, !is_drained); });
    }
  }

  void hide_still_tunnel() {
    access.set_edit<std::vector<TunnelView>>([](const std::string& /*router*/, auto& tunnels) {
      std::erase_if(tunnels, [](const TunnelView& tunnel) { return tunnel.name == "still"; });
    });
  }

  std::vector<Violation> run_check(const LiveAuditOptions& options = {.wait_timeout = 15s}) {
    return audit_live_network(access, routers, options).violations;
  }

  std::vector<std::string> routers;
  const Topology topology = make_ring();
  Simulator simulator{topology, make_router_settings(topology)};
  SlowAccess access{simulator};
};

TEST_F(LiveAuditTest, PassesLongBeforeItsTimeout) {
  const UnixTime start = simulator.get_time();
  EXPECT_THAT(run_check(), IsEmpty());
  EXPECT_THAT(run_check({}), IsEmpty());
  EXPECT_LT(simulator.get_time() - start, 10s);
}

TEST_F(LiveAuditTest, BlamesNoWriteWhileTheTopologyKeepsChanging) {
  change_topology_until(kEndOfTime);
  for (const Duration timeout : {100ms, 300ms, 500ms, 700ms, 900ms, 1100ms, 15000ms}) {
    EXPECT_THAT(run_check({.wait_timeout = timeout}), IsEmpty()) << timeout.count();
  }
}

TEST_F(LiveAuditTest, DoesNotPassALeakWhileTheTopologyKeepsChanging) {
  hide_still_tunnel();
  change_topology_until(simulator.get_time() + 30s);
  EXPECT_THAT(run_check(), ElementsAre(is_violation("liveness", "the topology keeps changing")));
  EXPECT_THAT(run_check(), ElementsAre(is_violation("leak", "r0/still"), is_violation("leak", "r0/still")));
}

TEST_F(LiveAuditTest, FindsALeak) {
  hide_still_tunnel();
  EXPECT_THAT(run_check(), ElementsAre(is_violation("leak", "r0/still"), is_violation("leak", "r0/still")));
}

TEST_F(LiveAuditTest, FindsALeakThatIsReleasedAndReservedAgainWithoutAWrite) {
  hide_still_tunnel();
  access.set_edit<EventPage>([](const std::string& /*router*/, EventPage& page) {
    page.events.push_back(
        {.event = LedgerEvent{make_link_id("l0"), make_tunnel_id(make_router_id("r0"), "still")}});
  });
  EXPECT_THAT(run_check(), testing::Contains(is_violation("leak", "l0 from r0")));
}

TEST_F(LiveAuditTest, FindsOneStaleRecordAtAnyRouter) {
  for (const std::string stale_router : {"r0", "r1"}) {  // Only the first is in the initial sample.
    access.set_edit<StatusView>([&](const std::string& router, StatusView& status) {
      status.database_digest += router == stale_router ? 1 : 0;
    });
    access.set_edit<DatabaseView>([&](const std::string& router, DatabaseView& database) {
      if (router == stale_router) {
        --std::ranges::find(database.links, "r20", &DatabaseLinkView::from)->unreserved_mbps[7];
      }
    });
    EXPECT_THAT(run_check(), ElementsAre(is_violation("P4", "of r20 is"))) << stale_router;
  }
}

TEST_F(LiveAuditTest, FindsATunnelThatKeepsMoving) {
  access.set_edit<std::vector<TunnelView>>([&](const std::string& /*router*/, auto& tunnels) {
    for (TunnelView& tunnel : tunnels) {
      tunnel.path_changed = tunnel.name == "still"
                                ? std::chrono::floor<std::chrono::seconds>(simulator.get_time())
                                : tunnel.path_changed;
    }
  });
  EXPECT_THAT(run_check(), ElementsAre(is_violation("liveness", "r0/still keeps moving")));
  EXPECT_THAT(run_check({}), ElementsAre(is_violation("liveness", "r0/still keeps moving")));
}

TEST_F(LiveAuditTest, AcceptsMovesThatEnd) {
  const UnixTime last_move = simulator.get_time() + 2s;
  access.set_edit<std::vector<TunnelView>>([&](const std::string& /*router*/, auto& tunnels) {
    for (TunnelView& tunnel : tunnels) {
      tunnel.path_changed = std::min(simulator.get_time(), last_move);
    }
  });
  EXPECT_THAT(run_check({}), IsEmpty());
}

TEST_F(LiveAuditTest, AcceptsATunnelThatWasWrittenJustBeforeTheTimeout) {
  const UnixTime write_time = simulator.get_time();
  access.set_edit<std::vector<TunnelView>>([&](const std::string& /*router*/, auto& tunnels) {
    for (TunnelView& tunnel : tunnels) {
      tunnel.path_changed = write_time;
    }
  });
  EXPECT_THAT(run_check({.wait_timeout = 100ms}), IsEmpty());
}

TEST_F(LiveAuditTest, DoesNotPassWhileARouterStillMovesTunnels) {
  access.set_edit<StatusView>(
      [](const std::string& router, StatusView& status) { status.has_pending_moves = router == "r3"; });
  EXPECT_THAT(run_check(), ElementsAre(is_violation("liveness", "r3 is still moving tunnels")));
}

TEST_F(LiveAuditTest, AllUpAlsoFailsForWhatIsDown) {
  for (const char* link : {"l0", "l29"}) {
    simulator.apply_action(CutAction{{CutTargetKind::kLink, link}}, [](const auto&) {});
  }
  EXPECT_THAT(run_check(), IsEmpty());
  EXPECT_THAT(run_check({.wait_timeout = 5s, .requires_all_up = true}),
              testing::IsSupersetOf(
                  {is_violation("down", "link l0 is down"), is_violation("down", "r0/still is down")}));
}

}  // namespace
}  // namespace pomona::verify
