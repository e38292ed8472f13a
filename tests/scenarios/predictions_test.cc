// Each prediction is compared with what the routers then do.
#include <random>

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

}  // namespace
}  // namespace pomona
