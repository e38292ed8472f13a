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

TEST_F(Predictions, LossOfTheStandbyPutsNoProtectedTunnelAtRisk) {
  start_network({{"xa"},
                 {"ab"},
                 {"bz"},
                 {"ac", 1000, 20},
                 {"cz", 1000, 20},
                 {"ad", 1000, 30},
                 {"dz", 1000, 30},
                 {"ae", 1000, 40},
                 {"ez", 1000, 40}});
  add_tunnel("a/p", {.tail_end = "z", .bandwidth_mbps = 600, .protection = Protection::kStandby});
  wait_for_convergence();
  add_tunnel("x/u", {.tail_end = "z", .bandwidth_mbps = 600});
  wait_for_convergence();
  const ReportedNetwork state = read_state();
  const NetworkModel model(state);
  for (const std::string link : {"bz", "cz"}) {
    const CutPrediction prediction = predict_cut(model, {link, "dz"});
    EXPECT_FALSE(prediction.at_risk.contains(model.find_tunnel("a", "p").value())) << link;
    EXPECT_TRUE(prediction.at_risk.contains(model.find_tunnel("x", "u").value())) << link;
  }
}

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

TEST_F(Predictions, CutMovesNoPartnerOntoADrainedLink) {
  start_network({{"ad"}, {.name = "ad2", .metric = 20}, {.name = "ad3", .metric = 30, .delay = 5ms}});
  add_tunnel("a/main", {.tail_end = "d", .bandwidth_mbps = 100, .constraints = {.max_delay = 2ms}});
  add_tunnel("a/backup", {.tail_end = "d", .bandwidth_mbps = 100, .constraints = {.diverse_from = "main"}});
  set_drain({DrainKind::kLink, "ad3"}, true);

  EXPECT_THAT(check_cut("ad"), ElementsAre("main"));
}

TEST_F(Predictions, CutMovesBothPartnersThatBlockTheOnlyPath) {
  start_network({{"ad"}, {.name = "ad2", .metric = 20}, {.name = "ad3", .metric = 30, .delay = 5ms}});
  add_tunnel("a/main", {.tail_end = "d", .bandwidth_mbps = 100, .constraints = {.max_delay = 2ms}});
  for (const char* name : {"a/first", "a/second"}) {
    add_tunnel(name, {.tail_end = "d", .bandwidth_mbps = 100, .constraints = {.diverse_from = "main"}});
  }

  EXPECT_THAT(check_cut("ad"), IsEmpty());
  EXPECT_THAT(get_path("a/main"), ElementsAre("ad2"));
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

// A cut, a drain or a change, and what the routers made of it.
struct Observation {
  ReportedNetwork before;          // With the new drain.
  std::set<std::string> links;     // Of the cut or the drain.
  Topology topology;               // After the change.
  std::set<std::string> tunnels;   // Left down by the cut, left on the drain, or taken down by the change.
  std::set<std::string> victims;   // Preempted after the cut.
  std::set<std::string> blockers;  // Named by a refused reload.
};

std::set<std::string> predict_failing_tunnels(const Observation& change) {
  std::set<std::string> names;
  for (const TunnelName& tunnel :
       predict_change(change.before, change.topology, Rollout::kRouterByRouter).failing_tunnels) {
    names.insert(tunnel.name);
  }
  return names;
}

class ChangePredictions : public Predictions {
 protected:
  // Runs `action`, and returns the tunnels that were up and that it takes down, with `cause` if that is
  // given. A protected victim counts too if it switches to its standby.
  std::set<std::string> record_outages(const std::function<void()>& action,
                                       std::optional<ChangeCause> cause = {}) {
    std::map<std::string, std::size_t> event_counts;
    for (const TunnelView& tunnel : read_state().tunnels) {
      if (const std::string name = tunnel.head_end + "/" + tunnel.name; tunnel.is_up) {
        event_counts[name] = get_events(name).size();
      }
    }
    action();
    std::set<std::string> names;
    for (const auto& [name, event_count] : event_counts) {
      const std::vector<TunnelEvent> events = get_events(name);
      for (const TunnelEvent& event : std::span(events).subspan(event_count)) {
        const bool is_switched_victim =
            cause == ChangeCause::kPreemption && event.cause == ChangeCause::kSwitchover;
        if (is_switched_victim ||
            (event.state == TunnelState::kDown && event.cause == cause.value_or(event.cause))) {
          names.insert(event.name);
        }
      }
    }
    return names;
  }

  // Gives `link` to both of its ends, or removes it there. Returns the tunnels that a refusal names.
  std::set<std::string> reload_link(const TopologyLink& link, bool is_removed = false) {
    std::set<std::string> blockers;
    for (const std::string& router : {link.a, link.b}) {
      RouterSettings settings = get_simulator().get_settings(router);
      const auto existing = std::ranges::find(settings.links, link.name, &LinkSettings::name);
      if (is_removed) {
        settings.links.erase(existing);
      } else if (existing == settings.links.end()) {
        settings.links.push_back(make_link_settings(link, router));
      } else {
        *existing = make_link_settings(link, router);
      }
      if (const Reply reply = run_command(router, Reconfigure{std::move(settings)}); !reply) {
        for (const TunnelName& tunnel : reply.error().blocking_tunnels) {
          blockers.insert(tunnel.name);
        }
      }
    }
    return blockers;
  }

  Observation observe_change(Topology topology, std::size_t link_index, bool is_removed = false) {
    run_for(10s);
    Observation change{.before = read_state()};
    change.tunnels = record_outages([&] {
      change.blockers = reload_link(topology.links.at(link_index), is_removed);
      run_for(10s);
    });
    if (is_removed) {
      topology.links.erase(topology.links.begin() + static_cast<std::ptrdiff_t>(link_index));
    }
    change.topology = std::move(topology);
    return change;
  }

  // Applies `edit` to the link at `index`. Expects a right prediction, and returns it.
  std::set<std::string> check_change(std::size_t index, const std::function<void(TopologyLink&)>& edit) {
    Topology topology = get_network().get_topology();
    edit(topology.links.at(index));
    const Observation change = observe_change(topology, index);
    EXPECT_EQ(predict_failing_tunnels(change), change.tunnels);
    EXPECT_THAT(change.blockers, IsEmpty());
    observe_change(get_network().get_topology(), index);  // The checkers know only the initial topology.
    return change.tunnels;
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

TEST_F(ChangePredictions, NameATunnelWithoutConstraintsWhosePathGetsTooLong) {
  start_network({{"ab"}, {"bc"}});
  add_tunnel("a/video", {.tail_end = "c", .bandwidth_mbps = 100});
  Topology topology = get_network().get_topology();
  topology.links[0].delay = topology.links[1].delay = 500ms;

  EXPECT_THAT(predict_failing_tunnels({.before = read_state(), .topology = topology}), ElementsAre("video"));
}

TEST_F(ChangePredictions, NameATunnelThatIsDownBetweenTwoReloads) {
  std::vector<ScenarioLink> links = make_diamond();
  links[3].srlgs = {"bridge"};
  start_network(links);
  add_tunnel("a/video",
             {.tail_end = "d", .bandwidth_mbps = 100, .constraints = {.exclude_srlgs = {"bridge"}}});
  Topology topology = get_network().get_topology();
  std::swap(topology.links[1].srlgs, topology.links[3].srlgs);

  const ChangePrediction prediction = predict_change(read_state(), topology, Rollout::kRouterByRouter);

  EXPECT_THAT(prediction.failing_tunnels, ElementsAre(TunnelName{"a", "video"}));
  EXPECT_TRUE(prediction.has_race);
}

TEST_F(ChangePredictions, PassTheReplacementOfTheOnlyLinkIfTheNewOneComesFirst) {
  start_network({{"ab"}, {"bc"}});
  add_tunnel("a/video", {.tail_end = "c", .bandwidth_mbps = 100});
  Topology topology = get_network().get_topology();
  topology.links[0].name = "ab2";

  EXPECT_THAT(predict_change(read_state(), topology, Rollout::kAdditionsFirst).failing_tunnels, IsEmpty());
  EXPECT_THAT(predict_change(read_state(), topology, Rollout::kRouterByRouter).failing_tunnels,
              ElementsAre(TunnelName{"a", "video"}));
}

TEST_F(ChangePredictions, NameATunnelWhoseOnlyNewLinkInheritsTheDrainOfARemovedOne) {
  start_network({{"ab"}, {"bc"}});
  add_tunnel("a/video", {.tail_end = "c", .bandwidth_mbps = 100});
  Topology topology = get_network().get_topology();
  topology.links[0].name = "ab2";
  ReportedNetwork state = read_state();
  state.drain_routers[{DrainKind::kLink, "ab0"}] = {"a", "b"};

  EXPECT_THAT(predict_change(state, topology, Rollout::kAdditionsFirst).failing_tunnels,
              ElementsAre(TunnelName{"a", "video"}));
}

// On the slower detour, each tunnel needs the link from b to c that the one before it leaves.
class DependentMoves : public ChangePredictions, public testing::WithParamInterface<std::uint32_t> {};

// The parameter is the length of the chain.
TEST_P(DependentMoves, PassIfEachNeedsWhatTheLastHasFreed) {
  std::vector<ScenarioLink> links{
      {.name = "ab", .capacity_mbps = 9000, .admin_groups = {"all"}},
      {.name = "ab2", .capacity_mbps = 9000, .metric = 20, .delay = 2ms, .admin_groups = {"all"}},
      {.name = "ha", .capacity_mbps = 9000, .admin_groups = {"all"}}};
  for (std::uint32_t index = 0; index <= GetParam(); ++index) {
    links.push_back({.name = "bc" + std::to_string(index),
                     .metric = 50 - index,
                     .delay = 1ms * index,
                     .admin_groups = {"g" + std::to_string(index), "g" + std::to_string(index + 1)}});
  }
  start_network(links);
  for (std::uint32_t index = 1; index <= GetParam(); ++index) {
    add_tunnel("h/t" + std::to_string(index),
               {.tail_end = "c",
                .bandwidth_mbps = 600,
                .constraints = {.max_delay = 1ms * (index + 2),
                                .include_admin_groups = {"all", "g" + std::to_string(index)}}});
  }

  EXPECT_THAT(check_change(0, [](TopologyLink& link) { link.reservable_mbps = 1; }), IsEmpty());
}

INSTANTIATE_TEST_SUITE_P(Lengths, DependentMoves, testing::Values(3U, 12U));

// A network with loads, diverse pairs and four priorities. An earlier cut has left some tunnels down.
// Below this seed it has six routers, and each trial concerns the link ab. From it on, the size, the SRLGs,
// the constraints, an earlier drain and the kind of each cut, drain and change vary too.
constexpr unsigned kFirstVariedSeed = 1'000'000;
// From this seed on, some tunnels are protected, and some pairs are node-diverse.
constexpr unsigned kFirstProtectedSeed = 19'700'000;

class RandomTrial : public ChangePredictions {
 public:
  explicit RandomTrial(unsigned seed) : seed_(seed), random_(seed) {
    const std::vector<ScenarioLink> links = draw_links();
    start_network(links);
    topology_ = get_network().get_topology();
    if (draw_variation(6)) {
      absent_link_index_ = links.size() - 2;
      reload_link(topology_.links[*absent_link_index_], /*is_removed=*/true);
    }
    add_tunnels();
    for (std::size_t index = 0; index < links.size(); ++index) {
      if (index != absent_link_index_) {
        set_load(links[index].name, draw_number(4) == 0 ? draw_number(900) : 0);
      }
    }
    cut_link(links.back().name);
    if (draw_variation(5)) {
      drains_ = {{DrainKind::kLink, links[2].name}};
      set_drain(*drains_.begin(), true);
    }
    wait_for_convergence();
    run_for(10s);
  }

  Observation run_cut() {
    const bool is_srlg = !get_first_link().srlgs.empty() && draw_variation(2);
    const CutTarget target{is_srlg ? CutTargetKind::kSrlg : CutTargetKind::kLink,
                           is_srlg ? get_first_link().srlgs.back() : "ab"};
    Observation cut{.before = read_state(), .links = list_links(target.name)};
    cut.before.drains = drains_;
    cut.victims = record_outages(
        [&] {
          apply_action(CutAction{target, draw_variation(3) ? CutMode::kSilent : CutMode::kSignal});
          run_for(10s);
        },
        ChangeCause::kPreemption);
    for (const TunnelView& tunnel : cut.before.tunnels) {
      if (tunnel.is_up && !get_tunnel(tunnel.head_end + "/" + tunnel.name).is_up) {
        cut.tunnels.insert(tunnel.name);
      }
    }
    return cut;
  }

  Observation run_drain() {
    Drain target{DrainKind::kLink, "ab"};
    if (draw_variation(3)) {
      target = {DrainKind::kRouter, "a"};
    } else if (!absent_link_index_ && !get_first_link().srlgs.empty() && draw_variation(2)) {
      target = {DrainKind::kSrlg, get_first_link().srlgs.back()};
    }
    Observation drain{.before = read_state(), .links = list_links(target.name)};
    drain.before.drains = drains_;
    drain.before.drains.insert(target);
    set_drain(target, true);
    run_for(10s);
    for (const TunnelView& tunnel : read_state().tunnels) {
      if (std::ranges::find_first_of(tunnel.path, drain.links) != tunnel.path.end() ||
          std::ranges::find_first_of(tunnel.standby_path, drain.links) != tunnel.standby_path.end()) {
        drain.tunnels.insert(tunnel.name);
      }
    }
    return drain;
  }

  Observation run_change() {
    const bool is_removed = !absent_link_index_ && draw_variation(6);
    if (!absent_link_index_ && !is_removed) {
      edit_link(topology_.links.front());
    }
    Observation change = observe_change(topology_, absent_link_index_.value_or(0), is_removed);
    change.before.drains = drains_;
    return change;
  }

  // The trial is no registered test, so its TearDown does not run.
  void report_violations() {
    for (const Violation& violation : get_network().get_violations()) {
      ADD_FAILURE() << violation.promise << ": " << violation.message;
    }
  }

 private:
  void TestBody() override {}
  std::uint32_t draw_number(std::uint32_t count) { return static_cast<std::uint32_t>(random_() % count); }
  // Returns true for one of `count` varied seeds.
  bool draw_variation(std::uint32_t count) { return seed_ >= kFirstVariedSeed && draw_number(count) == 0; }
  [[nodiscard]] const TopologyLink& get_first_link() const { return topology_.links.front(); }
  [[nodiscard]] std::string get_router_name(std::uint32_t index) const {
    return {static_cast<char>('a' + (index % router_count_))};
  }

  std::vector<ScenarioLink> draw_links() {
    std::vector<std::string> names{"ab", "bc", "cd", "de", "ef", "af", "ad", "be", "cf", "ce"};
    if (draw_variation(1)) {
      router_count_ = 4 + draw_number(5);
      names.resize(router_count_ + 3 + draw_number(router_count_));
      for (std::uint32_t index = 0; index < names.size(); ++index) {
        const std::uint32_t distance = index < router_count_ ? 1 : 1 + draw_number(router_count_ - 1);
        names[index] = get_router_name(index) + get_router_name(index + distance) +
                       (index < router_count_ ? "" : std::to_string(index));
      }
    }
    std::vector<ScenarioLink> links;
    for (const std::string& name : names) {
      ScenarioLink& link =
          links.emplace_back(ScenarioLink{.name = name,
                                          .capacity_mbps = draw_variation(3) ? 2000 : 1000,
                                          .metric = seed_ % 3 == 0 ? 10 : 10 + draw_number(90),
                                          .delay = 1ms * (1 + draw_number(10))});
      if (seed_ % 2 == 0) {
        link.srlgs = {"duct-" + name};
      }
      if (draw_variation(2)) {
        link.srlgs.push_back("shared-" + std::to_string(draw_number(4)));
      }
      if (draw_variation(5)) {
        link.admin_groups = {"leased"};
      }
    }
    return links;
  }

  Constraints draw_constraints(std::uint32_t head_end) {
    if (draw_variation(10)) {
      return {.max_delay = 1ms * (8 + draw_number(20))};
    }
    if (draw_variation(10)) {
      return {.max_hops = 2 + draw_number(2)};
    }
    if (draw_variation(10)) {
      return {.exclude_admin_groups = {"leased"}};
    }
    if (draw_variation(15)) {
      return {.explicit_hops = {{get_router_name(head_end + 1 + draw_number(router_count_ - 1))}}};
    }
    return draw_variation(15) ? Constraints{.exclude_srlgs = {"shared-0"}} : Constraints{};
  }

  void add_tunnels() {
    for (unsigned index = 0; index < 4 + (seed_ % 17); ++index) {
      const std::uint32_t head_end = draw_number(router_count_);
      const std::string name = "t" + std::to_string(index);
      TunnelSpec spec{.tail_end = get_router_name(head_end + 1 + draw_number(router_count_ - 1)),
                      .bandwidth_mbps = 100 + draw_number(500),
                      .priority = static_cast<Priority>(4 + draw_number(4)),
                      .constraints = draw_constraints(head_end)};
      if (seed_ >= kFirstProtectedSeed && draw_number(3) == 0) {
        spec.protection = Protection::kStandby;
      }
      if (put_tunnel(get_router_name(head_end) + "/" + name, spec) && draw_number(4) == 0) {
        if (draw_variation(2)) {
          spec.bandwidth_mbps = 100 + draw_number(500);
          spec.priority = static_cast<Priority>(4 + draw_number(4));
        }
        spec.constraints = {.diverse_from = name};
        spec.protection = Protection::kNone;
        if (seed_ >= kFirstProtectedSeed && draw_number(2) == 0) {
          spec.constraints.diversity = Diversity::kNode;
        }
        std::ignore = put_tunnel(get_router_name(head_end) + "/" + name + "-backup", spec);
      }
    }
  }

  // `element` is the name of a link, a router or an SRLG.
  [[nodiscard]] std::set<std::string> list_links(const std::string& element) const {
    std::set<std::string> links;
    for (const TopologyLink& link : topology_.links) {
      if (link.name == element || link.a == element || link.b == element ||
          std::ranges::count(link.srlgs, element) > 0) {
        links.insert(link.name);
      }
    }
    return links;
  }

  void edit_link(TopologyLink& link) {
    if (draw_variation(6)) {
      link.metric = 1 + draw_number(200);
    } else if (draw_variation(5)) {
      link.admin_groups.resize(1 - link.admin_groups.size(), "leased");
    } else if (draw_variation(5)) {
      link.delay = 1ms * (1 + draw_number(20));
    } else if (draw_variation(3)) {
      link.srlgs = {"shared-" + std::to_string(draw_number(4))};
    } else if (!link.srlgs.empty() && draw_number(2) == 0) {
      link.srlgs = {"duct-ad", "duct-be"};
    } else {
      link.reservable_mbps = link.capacity_mbps = 1 + draw_number(1500);
    }
  }

  unsigned seed_;
  std::mt19937 random_;
  std::uint32_t router_count_ = 6;
  Topology topology_;
  std::optional<std::size_t> absent_link_index_;  // The routers lack it until the change adds it.
  std::set<Drain> drains_;
};

std::set<std::string> list_tunnel_names(const NetworkModel& model, const auto& indexes) {
  std::set<std::string> names;
  for (const TunnelIndex index : indexes) {
    names.insert(model.get_tunnels()[index].view->name);
  }
  return names;
}

// Each of these compares a prediction with what happened, and returns whether it made a definite claim.
bool compare_cut(const Observation& cut) {
  const CutPrediction prediction = predict_cut(NetworkModel(cut.before), cut.links);
  if (!prediction.has_race) {
    EXPECT_EQ(list_tunnel_names(prediction.outcome, prediction.down), cut.tunnels);
    EXPECT_EQ(list_tunnel_names(prediction.outcome, prediction.victims), cut.victims);
  }
  return !prediction.has_race && !prediction.affected.empty();
}

bool compare_drain(const Observation& drain) {
  const DrainPrediction prediction = predict_drain(NetworkModel(drain.before), drain.links);
  bool has_moves = false;
  for (const TunnelView& tunnel : drain.before.tunnels) {
    if (!drain.before.drains.contains({DrainKind::kRouter, tunnel.head_end}) &&
        !drain.before.drains.contains({DrainKind::kRouter, tunnel.spec.tail_end})) {
      const bool stays = prediction.staying_tunnels.contains({tunnel.head_end, tunnel.name});
      EXPECT_TRUE(prediction.has_race || stays == drain.tunnels.contains(tunnel.name)) << tunnel.name;
      has_moves |= std::ranges::find_first_of(tunnel.path, drain.links) != tunnel.path.end();
    }
  }
  return !prediction.has_race && has_moves;
}

bool compare_change(const Observation& change) {
  const std::set<std::string> predicted = predict_failing_tunnels(change);
  if (change.blockers.empty()) {
    EXPECT_THAT(change.tunnels, testing::IsSubsetOf(predicted));
  } else {  // A refusal names every tunnel of the link, also those that would fit.
    EXPECT_THAT(predicted,
                testing::Contains(testing::AnyOfArray(change.blockers.begin(), change.blockers.end())));
  }
  return predicted.empty();
}

bool run_trial(int kind, unsigned seed) {
  SCOPED_TRACE("seed " + std::to_string(seed));
  RandomTrial trial(seed);
  const bool is_definite = kind == 0   ? compare_cut(trial.run_cut())
                           : kind == 1 ? compare_drain(trial.run_drain())
                                       : compare_change(trial.run_change());
  trial.report_violations();
  return is_definite;
}

using KnownSeedPredictions = testing::TestWithParam<int>;

TEST_P(KnownSeedPredictions, AreRight) {
  for (const unsigned seed :
       {35U,        704U,       1747U,      2035U,      3911U,      5110U,      5126U,
        5556U,      6355U,      6378U,      7971U,      8463U,      104'187U,   1'000'997U,
        1'001'091U, 1'011'090U, 1'015'765U, 1'021'627U, 1'021'658U, 1'024'562U, 3'001'600U}) {
    run_trial(GetParam(), seed);
  }
}

INSTANTIATE_TEST_SUITE_P(CutDrainAndChange, KnownSeedPredictions, testing::Range(0, 3));

TEST(ReloadedDelay, IsTheDelayThatTheCheckersUse) {
  for (const unsigned seed : {6'300'565U, 6'302'451U}) {
    run_trial(2, seed);
  }
}

struct TrialSeries {
  int kind = 0;
  unsigned seed_offset = 0;
  unsigned seed_count = 0;
  unsigned min_definite_count = 0;
};

void PrintTo(const TrialSeries& series, std::ostream* stream) {
  *stream << "kind " << series.kind << " from seed " << series.seed_offset;
}

class RandomPredictions : public testing::TestWithParam<TrialSeries> {
 protected:
  static void check_seeds(unsigned first_seed) {
    const TrialSeries& series = GetParam();
    unsigned definite_count = 0;
    for (unsigned index = 0; index < series.seed_count; ++index) {
      definite_count += run_trial(series.kind, first_seed + series.seed_offset + index) ? 1 : 0;
    }
    EXPECT_GE(definite_count, series.min_definite_count);
  }
};

TEST_P(RandomPredictions, DefiniteAnswersAreRightAndFrequent) {
  check_seeds(0);
}

TEST_P(RandomPredictions, DefiniteAnswersForVariedNetworksAreRightAndFrequent) {
  check_seeds(kFirstVariedSeed);
}

TEST_P(RandomPredictions, DefiniteAnswersWithStandbysAreRightAndFrequent) {
  const char* offset = std::getenv("POMONA_FIRST_SEED");
  check_seeds(kFirstProtectedSeed + (offset != nullptr ? static_cast<unsigned>(std::stoul(offset)) : 0));
}

// A change takes the longest, so its 150 seeds are three cases that can run in parallel.
INSTANTIATE_TEST_SUITE_P(CutDrainAndChange, RandomPredictions,
                         testing::Values(TrialSeries{0, 0, 150, 30}, TrialSeries{1, 0, 150, 75},
                                         TrialSeries{2, 0, 50, 25}, TrialSeries{2, 50, 50, 25},
                                         TrialSeries{2, 100, 50, 25}));

}  // namespace
}  // namespace pomona
