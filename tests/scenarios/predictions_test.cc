// Each prediction is compared with what the routers then do.
#include <random>

#include "prediction/change_prediction.h"
#include "prediction/cut_prediction.h"
#include "prediction/drain_prediction.h"
#include "scenario.h"
#include "verify/access/fan_out.h"

namespace pomona {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class Predictions : public Scenario {
 protected:
  ReportedNetwork read_state() {
    ReportedNetwork state;
    for (const TopologyRouter& router : get_network().get_topology().routers) {
      const std::span names(&router.name, 1);
      state.links[router.name] =
          query_routers(get_simulator(), &RouterAccess::fetch_links, names).front().value();
      std::ranges::move(query_routers(get_simulator(), &RouterAccess::fetch_tunnels, names).front().value(),
                        std::back_inserter(state.tunnels));
    }
    return state;
  }

  // Expects an exact prediction of every path, and returns the names of the tunnels that stay down.
  std::vector<std::string> check_cut(const std::string& link) {
    wait_for_convergence();
    const ReportedNetwork state = read_state();
    const CutPrediction prediction = predict_cut(NetworkModel(state), {link});
    EXPECT_FALSE(prediction.has_race);
    cut_link(link);
    wait_for_convergence();
    for (const ModelTunnel& tunnel : prediction.outcome.get_tunnels()) {
      std::vector<std::string> path;
      path.reserve(tunnel.edges.size());
      for (const EdgeIndex edge : tunnel.edges) {
        path.emplace_back(prediction.outcome.get_graph().get_link_name(edge));
      }
      EXPECT_EQ(path, get_tunnel(tunnel.view->head_end + "/" + tunnel.view->name).path) << tunnel.view->name;
    }
    std::vector<std::string> names;
    names.reserve(prediction.down.size());
    for (const TunnelIndex index : prediction.down) {
      names.push_back(prediction.outcome.get_tunnels()[index].view->name);
    }
    return names;
  }

  // Expects that exactly the predicted tunnels stay on `link`, and returns their reasons by name.
  std::map<std::string, std::string> check_drain(const std::string& link) {
    wait_for_convergence();
    ReportedNetwork state = read_state();
    state.drains = {{DrainKind::kLink, link}};
    const DrainPrediction prediction = predict_drain(NetworkModel(state), {link});
    EXPECT_FALSE(prediction.has_race);
    set_drain({DrainKind::kLink, link}, true);
    wait_for_convergence();
    std::map<std::string, std::string> reasons;
    for (const TunnelView& tunnel : read_state().tunnels) {
      const auto staying = prediction.staying_tunnels.find({tunnel.head_end, tunnel.name});
      EXPECT_EQ(staying != prediction.staying_tunnels.end(), std::ranges::count(tunnel.path, link) > 0)
          << tunnel.name;
      if (staying != prediction.staying_tunnels.end()) {
        reasons[tunnel.name] = staying->second.reason.message;
      }
    }
    return reasons;
  }

  void add_gold_and_bronze() {
    add_tunnel("a/gold", {.tail_end = "d", .bandwidth_mbps = 600, .priority = 0});
    add_tunnel("a/bronze", {.tail_end = "d", .bandwidth_mbps = 600});
  }
};

TEST_F(Predictions, CutNamesTheVictimAndNotThePreemptor) {
  start_network(make_diamond());
  add_gold_and_bronze();

  EXPECT_THAT(check_cut("ab"), ElementsAre("bronze"));
}

TEST_F(Predictions, CutNamesNoVictimOnALinkThatADownstreamVictimFrees) {
  start_network({{"ab"}, {"bc"}, {.name = "ac", .capacity_mbps = 500}});
  add_tunnel("a/gold", {.tail_end = "c", .bandwidth_mbps = 500, .priority = 1});
  add_tunnel("a/long", {.tail_end = "c", .bandwidth_mbps = 500, .priority = 6});
  add_tunnel("a/short", {.tail_end = "b", .bandwidth_mbps = 500});
  add_tunnel("b/fixed", {.tail_end = "c", .bandwidth_mbps = 500, .priority = 0});

  EXPECT_THAT(check_cut("ac"), ElementsAre("long"));
}

TEST_F(Predictions, CutFollowsAVictimToItsNewPath) {
  start_network({{"ad"}, {.name = "ad2", .metric = 20}, {.name = "ad3", .capacity_mbps = 500, .metric = 30}});
  add_tunnel("a/gold", {.tail_end = "d", .bandwidth_mbps = 700, .priority = 0});
  add_tunnel("a/bronze", {.tail_end = "d", .bandwidth_mbps = 400});

  EXPECT_THAT(check_cut("ad"), IsEmpty());
  EXPECT_THAT(get_path("a/bronze"), ElementsAre("ad3"));
}

TEST_F(Predictions, CutHonorsConstraintsAndDiversity) {
  start_network({{"ad"}, {.name = "ad2", .metric = 20, .delay = 5ms}});
  add_tunnel("a/bounded", {.tail_end = "d", .bandwidth_mbps = 100, .constraints = {.max_delay = 2ms}});
  add_tunnel("a/first", {.tail_end = "d", .bandwidth_mbps = 200});
  add_tunnel("a/second", {.tail_end = "d", .bandwidth_mbps = 200, .constraints = {.diverse_from = "first"}});

  EXPECT_THAT(check_cut("ad"), ElementsAre("first", "bounded"));
}

TEST_F(Predictions, CutUnderShortageIsMarkedAsARace) {
  start_network({{.name = "ad", .capacity_mbps = 2000}, {.name = "ad2", .metric = 20}});
  add_tunnel("a/first", {.tail_end = "d", .bandwidth_mbps = 600});
  add_tunnel("a/second", {.tail_end = "d", .bandwidth_mbps = 600});

  const ReportedNetwork state = read_state();
  const CutPrediction prediction = predict_cut(NetworkModel(state), {"ad"});

  EXPECT_EQ(prediction.down.size(), 1);
  EXPECT_TRUE(prediction.has_race);
}

// The parameter is the seed of a full network with four priorities, in which each link has a plan.
class RandomCutPredictions : public Predictions, public testing::WithParamInterface<unsigned> {};

TEST_P(RandomCutPredictions, NameTheTunnelsThatStayDownUnlessTheyRace) {
  std::mt19937 random(GetParam());
  std::vector<ScenarioLink> links;
  for (const std::string name : {"ab", "bc", "cd", "de", "ef", "af", "ad", "be", "cf"}) {
    links.push_back({.name = name, .metric = static_cast<std::uint32_t>(10 + (random() % 90))});
    links.back().srlgs = {"duct-" + name};
  }
  start_network(links);
  for (unsigned index = 0; index < 8 + (GetParam() % 25); ++index) {
    const std::string routers = "abcdefabcde";
    const std::size_t head_end = random() % 6;
    std::ignore = put_tunnel(routers.substr(head_end, 1) + "/t" + std::to_string(index),
                             {.tail_end = routers.substr(head_end + 1 + (random() % 5), 1),
                              .bandwidth_mbps = static_cast<Mbps>(200 + (random() % 600)),
                              .priority = static_cast<Priority>(4 + (random() % 4))});
  }
  wait_for_convergence();
  run_for(20s);
  const ReportedNetwork before = read_state();
  const CutPrediction prediction = predict_cut(NetworkModel(before), {"ab"});
  cut_link("ab");
  wait_for_convergence();

  for (const ModelTunnel& tunnel : prediction.outcome.get_tunnels()) {
    const bool is_up = get_tunnel(tunnel.view->head_end + "/" + tunnel.view->name).is_up;
    EXPECT_TRUE(prediction.has_race || is_up != tunnel.edges.empty()) << tunnel.view->name;
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, RandomCutPredictions, testing::Range(300U, 400U, 2));

TEST_F(Predictions, DrainNamesTheLowerPriorityThatBlocks) {
  start_network(make_diamond());
  add_gold_and_bronze();

  EXPECT_THAT(
      check_drain("bd"),
      ElementsAre(testing::Pair(
          "gold", "no undrained path to d has 600 Mbit/s free; blocked by lower priorities: a/bronze")));
}

TEST_F(Predictions, DrainGivesTheOnlyDetourToTheHigherPriorityOfADistantHeadEnd) {
  start_network(
      {{.name = "ab", .delay = 20ms}, {.name = "bd", .capacity_mbps = 2000}, {.name = "bd2", .metric = 20}});
  add_tunnel("a/gold", {.tail_end = "d", .bandwidth_mbps = 600, .priority = 0});
  add_tunnel("b/bronze", {.tail_end = "d", .bandwidth_mbps = 600});

  EXPECT_THAT(check_drain("bd"), ElementsAre(testing::Key("bronze")));
}

TEST_F(Predictions, DrainNamesTheConstraintThatKeepsEachTunnel) {
  start_network(
      {{.name = "ad", .admin_groups = {"gold"}}, {.name = "ad2", .metric = 20, .srlgs = {"south"}}});
  add_tunnel("a/free", {.tail_end = "d", .bandwidth_mbps = 100});
  add_tunnel("a/group", {.tail_end = "d",
                         .bandwidth_mbps = 100,
                         .constraints = {.max_hops = 2, .include_admin_groups = {"gold"}}});
  add_tunnel("a/srlg", {.tail_end = "d", .bandwidth_mbps = 100, .constraints = {.exclude_srlgs = {"south"}}});
  add_tunnel("a/first", {.tail_end = "d", .bandwidth_mbps = 100});
  add_tunnel("a/second", {.tail_end = "d", .bandwidth_mbps = 100, .constraints = {.diverse_from = "first"}});

  EXPECT_EQ(check_drain("ad"), (std::map<std::string, std::string>{
                                   {"first", "no undrained path to d is diverse from second"},
                                   {"group", "no undrained path to d meets include_admin_groups"},
                                   {"srlg", "no undrained path to d meets exclude_srlgs"}}));
}

TEST_F(Predictions, TunnelThatStaysOnADrainKeepsItsOtherReservations) {
  start_network(make_diamond());
  add_tunnel("b/pinned", {.tail_end = "d", .bandwidth_mbps = 600, .constraints = {.explicit_hops = {{"a"}}}});
  add_tunnel("a/blocked", {.tail_end = "d", .bandwidth_mbps = 500});

  EXPECT_EQ(check_drain("ab"),
            (std::map<std::string, std::string>{{"blocked", "no undrained path to d has 500 Mbit/s free"},
                                                {"pinned", "no undrained path to d visits explicit_hops"}}));
}

TEST_F(Predictions, DrainSteersAroundALoad) {
  std::vector<ScenarioLink> links = make_diamond();
  links.front().srlgs = {"north"};
  links.push_back({.name = "ad", .capacity_mbps = 2000, .metric = 5});
  start_network(links);
  add_tunnel("a/gold", {.tail_end = "d", .bandwidth_mbps = 600, .priority = 0});
  add_tunnel("a/silver",
             {.tail_end = "d", .bandwidth_mbps = 600, .constraints = {.exclude_srlgs = {"north"}}});
  set_load("ab", 900);

  EXPECT_THAT(check_drain("ad"), ElementsAre(testing::Key("silver")));
}

// The parameter is the capacity of the second detour. With 400, the small tunnel can take the room of the
// large one.
class RacePredictions : public Predictions, public testing::WithParamInterface<Mbps> {};

TEST_P(RacePredictions, AllClearIsExactOnlyIfEveryOrderFits) {
  start_network({{"ac"},
                 {"bc"},
                 {"cd"},
                 {.name = "cd2", .capacity_mbps = 700, .metric = 20},
                 {.name = "cd3", .capacity_mbps = GetParam(), .metric = 30}});
  add_tunnel("a/large", {.tail_end = "d", .bandwidth_mbps = 600});
  add_tunnel("b/small", {.tail_end = "d", .bandwidth_mbps = 400});
  ReportedNetwork state = read_state();

  EXPECT_EQ(predict_cut(NetworkModel(state), {"cd"}).has_race, GetParam() < 600);
  state.drains = {{DrainKind::kLink, "cd"}};
  EXPECT_EQ(predict_drain(NetworkModel(state), {"cd"}).has_race, GetParam() < 600);
}

INSTANTIATE_TEST_SUITE_P(Capacities, RacePredictions, testing::Values(400, 700));

class ChangePredictions : public Predictions {
 protected:
  struct Outcome {
    std::set<std::string> predicted;
    std::set<std::string> actual;  // Reported down, or named by a refused reload.
  };

  // Applies `edit` to the link at `index`.
  Outcome change_link(std::size_t index, const std::function<void(TopologyLink&)>& edit) {
    run_for(10s);
    const ReportedNetwork state = read_state();
    Topology topology = get_network().get_topology();
    TopologyLink& link = topology.links.at(index);
    edit(link);
    Outcome outcome;
    for (const TunnelName& tunnel : predict_change(state, topology).failing_tunnels) {
      outcome.predicted.insert(tunnel.name);
    }
    std::map<std::string, std::size_t> down_counts;
    for (const TunnelView& tunnel : state.tunnels) {
      down_counts[tunnel.name] = get_down_count(tunnel.head_end + "/" + tunnel.name);
    }
    for (const std::string& router : {link.a, link.b}) {
      RouterSettings settings = get_simulator().get_settings(router);
      *std::ranges::find(settings.links, link.name, &LinkSettings::name) = make_link_settings(link, router);
      if (const Reply reply = run_command(router, Reconfigure{std::move(settings)}); !reply) {
        for (const TunnelName& tunnel : reply.error().blocking_tunnels) {
          outcome.actual.insert(tunnel.name);
        }
      }
    }
    run_for(10s);
    for (const TunnelView& tunnel : state.tunnels) {
      if (tunnel.is_up && get_down_count(tunnel.head_end + "/" + tunnel.name) > down_counts[tunnel.name]) {
        outcome.actual.insert(tunnel.name);
      }
    }
    return outcome;
  }

  // Expects a right prediction, and returns it.
  std::set<std::string> check_change(std::size_t index, const std::function<void(TopologyLink&)>& edit) {
    const Outcome outcome = change_link(index, edit);
    EXPECT_EQ(outcome.predicted, outcome.actual);
    change_link(index, [](TopologyLink& /*link*/) {});  // The checkers know only the initial topology.
    return outcome.predicted;
  }
};

TEST_F(ChangePredictions, NameTheVictimOfATunnelThatReturns) {
  start_network({{"ab"}, {"bc"}, {"bc2"}});
  ASSERT_TRUE(reconfigure_link("bc2", [](LinkSettings& link) { link.reservable_mbps = 100; }));
  add_tunnel("a/urgent", {.tail_end = "c", .bandwidth_mbps = 600, .priority = 0});
  cut_link("bc");
  run_for(10s);
  add_tunnel("a/bulk", {.tail_end = "b", .bandwidth_mbps = 600});

  EXPECT_THAT(check_change(2, [](TopologyLink& link) { link.reservable_mbps = 1000; }), ElementsAre("bulk"));
}

TEST_F(ChangePredictions, NameTunnelsThatAreDownOnlyBriefly) {
  start_network({{.name = "ab", .admin_groups = {"fast"}},
                 {.name = "ab2", .metric = 20, .admin_groups = {"fast"}},
                 {.name = "ab3", .metric = 30}});
  add_tunnel("a/urgent", {.tail_end = "b",
                          .bandwidth_mbps = 700,
                          .priority = 0,
                          .constraints = {.include_admin_groups = {"fast"}}});
  add_tunnel("a/bulk", {.tail_end = "b", .bandwidth_mbps = 600});

  EXPECT_THAT(check_change(0, [](TopologyLink& link) { link.admin_groups = {}; }),
              ElementsAre("bulk", "urgent"));
}

TEST_F(ChangePredictions, NameTheTunnelOfAPairThatHasTheConstraint) {
  start_network({{.name = "ab", .srlgs = {"bridge"}}, {.name = "ab2", .metric = 20}});
  add_tunnel("a/primary", {.tail_end = "b", .bandwidth_mbps = 100});
  add_tunnel(
      "a/backup",
      {.tail_end = "b", .bandwidth_mbps = 100, .priority = 0, .constraints = {.diverse_from = "primary"}});

  EXPECT_THAT(check_change(1, [](TopologyLink& link) { link.srlgs = {"bridge"}; }), ElementsAre("backup"));
}

// A network with loads, diverse pairs and four priorities. An earlier cut has left some tunnels down. Each
// trial compares one prediction with what then happens, and returns whether the prediction made a definite
// claim.
class RandomTrial : public ChangePredictions {
 public:
  explicit RandomTrial(unsigned seed) : random_(seed) {
    std::vector<ScenarioLink> links;
    for (const std::string name : {"ab", "bc", "cd", "de", "ef", "af", "ad", "be", "cf", "ce"}) {
      links.push_back({.name = name,
                       .metric = seed % 3 == 0 ? 10 : 10 + draw_number(90),
                       .delay = 1ms * (1 + draw_number(10))});
      if (seed % 2 == 0) {
        links.back().srlgs = {"duct-" + name};
      }
    }
    start_network(links);
    for (unsigned index = 0; index < 4 + (seed % 17); ++index) {
      const std::string routers = "abcdefabcde";
      const std::size_t head_end = draw_number(6);
      const std::string name = "t" + std::to_string(index);
      TunnelSpec spec{.tail_end = routers.substr(head_end + 1 + draw_number(5), 1),
                      .bandwidth_mbps = 100 + draw_number(500),
                      .priority = static_cast<Priority>(4 + draw_number(4))};
      if (put_tunnel(routers.substr(head_end, 1) + "/" + name, spec) && draw_number(4) == 0) {
        spec.constraints.diverse_from = name;
        std::ignore = put_tunnel(routers.substr(head_end, 1) + "/" + name + "-backup", spec);
      }
    }
    for (const ScenarioLink& link : links) {
      set_load(link.name, draw_number(4) == 0 ? draw_number(900) : 0);
    }
    cut_link("ce");
    wait_for_convergence();
    run_for(10s);
    state_ = read_state();
  }

  bool run_cut() {
    const CutPrediction prediction = predict_cut(NetworkModel(state_), {"ab"});
    cut_link("ab");
    wait_for_convergence();
    for (const ModelTunnel& tunnel : prediction.outcome.get_tunnels()) {
      const bool is_up = get_tunnel(tunnel.view->head_end + "/" + tunnel.view->name).is_up;
      EXPECT_TRUE(prediction.has_race || !tunnel.view->is_up || is_up != tunnel.edges.empty())
          << tunnel.view->name;
    }
    return !prediction.has_race && !prediction.affected.empty();
  }

  bool run_drain() {
    state_.drains = {{DrainKind::kLink, "ab"}};
    const DrainPrediction prediction = predict_drain(NetworkModel(state_), {"ab"});
    set_drain({DrainKind::kLink, "ab"}, true);
    wait_for_convergence();
    const auto uses_link = [](const TunnelView& tunnel) { return std::ranges::count(tunnel.path, "ab") > 0; };
    for (const TunnelView& tunnel : read_state().tunnels) {
      EXPECT_TRUE(prediction.has_race ||
                  prediction.staying_tunnels.contains({tunnel.head_end, tunnel.name}) == uses_link(tunnel))
          << tunnel.name;
    }
    return !prediction.has_race && std::ranges::any_of(state_.tunnels, uses_link);
  }

  bool run_change() {
    const Outcome outcome = change_link(0, [&](TopologyLink& link) {
      if (!link.srlgs.empty() && draw_number(2) == 0) {
        link.srlgs = {"duct-ad", "duct-be"};
      } else {
        link.reservable_mbps = link.capacity_mbps = 1 + draw_number(1500);
      }
    });
    EXPECT_TRUE(!outcome.predicted.empty() || outcome.actual.empty()) << *outcome.actual.begin();
    return outcome.predicted.empty();
  }

 private:
  void TestBody() override {}
  std::uint32_t draw_number(std::uint32_t count) { return static_cast<std::uint32_t>(random_() % count); }

  std::mt19937 random_;
  ReportedNetwork state_;
};

class RandomPredictions : public testing::TestWithParam<int> {};

constexpr std::array kTrials{&RandomTrial::run_cut, &RandomTrial::run_drain, &RandomTrial::run_change};

// tests/known_issues runs it, and expects it to fail.
TEST_P(RandomPredictions, DISABLED_AnswersForKnownSeedsAreRight) {
  for (const unsigned seed : {1747U, 2035U, 3911U, 5110U, 5126U, 5556U, 6355U, 6378U, 7971U, 8463U}) {
    SCOPED_TRACE("seed " + std::to_string(seed));
    std::invoke(kTrials.at(GetParam()), RandomTrial(seed));
  }
}

TEST_P(RandomPredictions, DefiniteAnswersAreRightAndFrequent) {
  constexpr unsigned kSeedCount = 150;
  constexpr std::array kMinDefiniteCounts{kSeedCount / 5, kSeedCount / 2, kSeedCount / 2};
  unsigned definite_count = 0;
  for (unsigned seed = 0; seed < kSeedCount; ++seed) {
    SCOPED_TRACE("seed " + std::to_string(seed));
    definite_count += std::invoke(kTrials.at(GetParam()), RandomTrial(seed)) ? 1 : 0;
  }
  EXPECT_GE(definite_count, kMinDefiniteCounts.at(GetParam()));
}

INSTANTIATE_TEST_SUITE_P(CutDrainAndChange, RandomPredictions, testing::Range(0, 3));

}  // namespace
}  // namespace pomona
