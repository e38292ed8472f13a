// The evidence for a long path that has been repaired.
#include "scenario.h"

namespace pomona {
namespace {

// The parameter shifts the cut against the keepalives.
class RepairEvidence : public Scenario, public testing::WithParamInterface<int> {
 protected:
  // Routers a to u in a line, and `spare`.
  void start_chain(const ScenarioLink& spare, std::uint64_t seed = 1) {
    std::vector<ScenarioLink> links{spare};
    for (char router = 'a'; router < 'u'; ++router) {
      links.push_back({.name = {router, static_cast<char>(router + 1)}, .delay = 3ms});
    }
    start_network(links, {}, {.seed = seed});
  }

  void add_undeclared_delay(const std::string& link, Duration delay) {
    get_simulator().set_link_conditions(link, {.queueing_delay = delay});
    allow_violations("link_delay_exceeded: link " + link + " ");
    run_for(5s);
  }

  // Returns the events of a tunnel over the whole chain that follow a cut of `link`.
  std::vector<TunnelEvent> record_cut(const std::string& link, CutMode mode = CutMode::kSignal) {
    add_tunnel("a/video", {.tail_end = "u", .bandwidth_mbps = 5});
    const std::ptrdiff_t earlier_count = std::ssize(get_events("a/video"));
    run_for(5s + GetParam() * 37ms);
    cut_link(link, mode);
    run_for(10s);
    std::vector<TunnelEvent> events = get_events("a/video");
    events.erase(events.begin(), events.begin() + earlier_count);
    return events;
  }

  static auto has_cause(ChangeCause cause) { return testing::Field(&TunnelEvent::cause, cause); }
  static void expect_one_repair(const std::vector<TunnelEvent>& events) {
    ASSERT_THAT(events, testing::ElementsAre(has_cause(ChangeCause::kRestoration)));
    EXPECT_EQ(events.back().setup.attempt_count, 0);
  }
  static auto is_never_unconfirmed() {
    return testing::Not(testing::Contains(has_cause(ChangeCause::kUnconfirmed)));
  }
};

TEST_P(RepairEvidence, StaysFreshWithUndeclaredDelayBeforeTheBypass) {
  start_chain({.name = "tu2", .metric = 20});
  add_undeclared_delay("ab", 100ms);
  add_undeclared_delay("bc", 100ms);

  EXPECT_THAT(record_cut("tu"), is_never_unconfirmed());
}

TEST_P(RepairEvidence, StaysFreshAfterALongBypass) {
  for (std::uint64_t seed = 1; seed <= 10; ++seed) {
    start_chain({.name = "bc2", .metric = 20, .delay = 190ms}, seed);
    expect_one_repair(record_cut("bc"));
    TearDown();
  }
}

TEST_P(RepairEvidence, RecoversFromUndeclaredDelayOnTheBypass) {
  start_chain({.name = "cd2", .metric = 20});
  add_undeclared_delay("cd2", 190ms);
  allow_violations("lost its path by unconfirmed");
  const std::size_t event_count = record_cut("cd").size();

  run_for(10s);

  EXPECT_EQ(get_events("a/video").size(), 1 + event_count);
}

TEST_P(RepairEvidence, OutlastsTheRepairOfASilentCut) {
  for (std::uint64_t seed = 1; seed <= 4; ++seed) {
    for (const std::string link : {"ab", "cd", "kl", "tu"}) {
      start_chain({.name = link + "2", .metric = 20}, seed);
      SCOPED_TRACE(link + ", seed " + std::to_string(seed));
      expect_one_repair(record_cut(link, CutMode::kSilent));
      TearDown();
    }
  }
}

INSTANTIATE_TEST_SUITE_P(CutTimes, RepairEvidence, testing::Range(0, 6));

}  // namespace
}  // namespace pomona
