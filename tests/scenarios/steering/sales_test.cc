// Sells what the capacity search offers, and lets the routers restore it after each single failure.
#include <fmt/core.h>

#include <random>
#include <ranges>

#include "prediction/capacity_search.h"
#include "scenario.h"
#include "verify/access/fan_out.h"

namespace pomona {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class Sales : public Scenario {
 public:
  ReportedNetwork read_network() {
    ReportedNetwork state;
    for (const TopologyRouter& router : get_network().get_topology().routers) {
      const std::span names(&router.name, 1);
      if (auto tunnels = query_routers(get_simulator(), &RouterAccess::fetch_tunnels, names).front()) {
        std::ranges::move(*tunnels, std::back_inserter(state.tunnels));
        state.links[router.name] =
            query_routers(get_simulator(), &RouterAccess::fetch_links, names).front().value();
      }
    }
    return state;
  }

  Capacity quote_capacity(const std::string& head_end, const TunnelSpec& spec, bool must_survive = true) {
    state_ = read_network();
    return find_capacity(state_, {head_end, spec, must_survive, [&](const TunnelSpec& request) {
                                    const Reply reply = run_command(head_end, PreviewTunnel{"sale", request});
                                    return std::get<PathPreview>(reply.value()).path;
                                  }});
  }

 private:
  ReportedNetwork state_;  // A Capacity points to it.
};

std::vector<std::string> list_limiting_tunnels(const Capacity& capacity) {
  std::vector<std::string> names;
  std::ranges::transform(capacity.limiting_tunnels, std::back_inserter(names), &TunnelView::name);
  return names;
}

TEST_F(Sales, CapacityIsTheWidestPathWithoutPreemption) {
  start_network(make_diamond());
  add_tunnel("b/north", {.tail_end = "d", .bandwidth_mbps = 700});
  add_tunnel("a/south", {.tail_end = "c", .bandwidth_mbps = 333});

  const Capacity capacity = quote_capacity("a", {.tail_end = "d", .priority = 0}, /*must_survive=*/false);

  EXPECT_EQ(capacity.bandwidth_mbps, 667);
  EXPECT_THAT(capacity.limiting_links, ElementsAre("ac", "bd"));
  EXPECT_EQ(get_outcome(put_tunnel("a/sale", {.tail_end = "d", .bandwidth_mbps = 668})),
            "refused: insufficient_bandwidth");
  add_tunnel("a/sale", {.tail_end = "d", .bandwidth_mbps = 667});
  EXPECT_EQ(get_path("a/sale"), capacity.path);
}

TEST_F(Sales, CapacityLeavesAnotherTunnelItsOnlyRestorationPath) {
  start_network({{"ab"}, {.name = "ab2", .metric = 20}, {.name = "ab3", .metric = 30, .delay = 5ms}});
  add_tunnel("a/bank", {.tail_end = "b", .bandwidth_mbps = 637, .constraints = {.max_delay = 2ms}});

  const Capacity capacity = quote_capacity("a", {.tail_end = "b"});

  EXPECT_EQ(capacity.unprotected_mbps, 1000);
  EXPECT_EQ(capacity.bandwidth_mbps, 363);
  EXPECT_EQ(capacity.limiting_failure, "ab");
  EXPECT_THAT(capacity.limiting_links, ElementsAre("ab2"));
  EXPECT_THAT(list_limiting_tunnels(capacity), ElementsAre("bank"));
}

TEST_F(Sales, CapacityCountsWhatAHighPriorityMayPreemptAfterAFailure) {
  start_network({{"ab"}, {.name = "ab2", .metric = 20}, {.name = "ab3", .metric = 30, .delay = 5ms}});
  // The bulk tunnel can take any link, and the sale only the first two.
  add_tunnel("a/first", {.tail_end = "b", .bandwidth_mbps = 1000});
  add_tunnel("a/bulk", {.tail_end = "b", .bandwidth_mbps = 400});
  ASSERT_TRUE(delete_tunnel("a/first"));
  wait_for_convergence();
  TunnelSpec spec{.tail_end = "b", .constraints = {.max_delay = 2ms}};

  EXPECT_EQ(quote_capacity("a", spec).bandwidth_mbps, 600);
  spec.priority = 0;
  EXPECT_EQ(quote_capacity("a", spec).bandwidth_mbps, 1000);
}

TEST_F(Sales, NothingSurvivesTheOnlyTransitRouter) {
  start_network({{"ab"}, {"ab2"}, {"bc"}, {"bc2"}});

  const Capacity capacity = quote_capacity("a", {.tail_end = "c"});

  EXPECT_EQ(capacity.bandwidth_mbps, 0);
  EXPECT_EQ(capacity.limiting_failure, "router/b");
  EXPECT_EQ(quote_capacity("a", {.tail_end = "b"}).bandwidth_mbps, 1000);
}

TEST_F(Sales, ATunnelThatAFailureLeavesDownTodayLimitsNothing) {
  start_network({{"ab"}, {.name = "ab2", .metric = 20}, {"bc"}});
  add_tunnel("a/spur", {.tail_end = "c", .bandwidth_mbps = 100});

  EXPECT_EQ(quote_capacity("b", {.tail_end = "a"}).bandwidth_mbps, 1000);
}

// With 400 on the last link, a sale could take the only room of the large tunnel if it came first.
TEST_F(Sales, CapacityHoldsInEveryOrder) {
  start_network({{.name = "ab", .capacity_mbps = 2000},
                 {.name = "ab2", .capacity_mbps = 700, .metric = 20},
                 {.name = "ab3", .capacity_mbps = 400, .metric = 30}});
  add_tunnel("a/large", {.tail_end = "b", .bandwidth_mbps = 600});

  EXPECT_EQ(quote_capacity("a", {.tail_end = "b"}).bandwidth_mbps, 100);
}

TEST_F(Sales, ATunnelOfAFailedRouterIsNotAtRiskAlthoughARepairPreemptsIt) {
  start_network({{"ab"}, {"bd"}, {.name = "ad", .metric = 50}});
  add_tunnel("a/gold", {.tail_end = "d", .bandwidth_mbps = 600, .priority = 0});
  add_tunnel("b/own", {.tail_end = "d", .bandwidth_mbps = 600, .constraints = {.explicit_hops = {{"a"}}}});
  const ReportedNetwork state = read_network();

  const FailurePrediction prediction =
      CutPredictor(NetworkModel(state))
          .predict_failure(**FailureCatalog(state).find_element("b", /*has_routers=*/true));

  EXPECT_EQ(prediction.terminated.size(), 1);
  EXPECT_THAT(prediction.at_risk, IsEmpty());
}

TEST_F(Sales, ASaleNamesItsVictims) {
  start_network({{"ab"}, {.name = "ab2", .capacity_mbps = 300, .metric = 20}});
  add_tunnel("a/large", {.tail_end = "b", .bandwidth_mbps = 700});
  add_tunnel("a/small", {.tail_end = "b", .bandwidth_mbps = 200});
  const ReportedNetwork state = read_network();
  const TunnelSpec spec{.tail_end = "b", .bandwidth_mbps = 900, .priority = 1};
  SalePredictor predictor(state, std::array{TunnelName{"a", "sale"}});
  const auto list_names = [&](const std::set<TunnelIndex>& indexes) {
    std::set<TunnelName> names;
    for (const TunnelIndex index : indexes) {
      names.insert(predictor.get_model().get_tunnels()[index].get_name());
    }
    return names;
  };

  const Sale sale = predictor.place_sale({{.name = "sale", .head_end = "a", .spec = spec}}, true).value();

  EXPECT_THAT(get_tunnel_result(put_tunnel("a/sale", spec)).victims,
              testing::UnorderedElementsAreArray(list_names(sale.victims)));
  EXPECT_THAT(list_names(sale.lost_victims), ElementsAre(TunnelName{"a", "large"}));
  wait_for_convergence();
  EXPECT_TRUE(get_tunnel("a/small").is_up);
}

TEST_F(Sales, AVictimThatLosesBothPathsCanReturnOnAThird) {
  start_network({{"ab"}, {.name = "ab2", .metric = 20}, {.name = "ab3", .capacity_mbps = 700, .metric = 30}});
  add_tunnel("a/bank", {.tail_end = "b", .bandwidth_mbps = 700, .protection = Protection::kStandby});
  const ReportedNetwork state = read_network();
  const TunnelSpec spec{
      .tail_end = "b", .bandwidth_mbps = 900, .priority = 1, .protection = Protection::kStandby};
  SalePredictor predictor(state, std::array{TunnelName{"a", "sale"}});

  const Sale sale = predictor.place_sale({{.name = "sale", .head_end = "a", .spec = spec}}, true).value();

  EXPECT_EQ(sale.victims.size(), 1);
  EXPECT_THAT(sale.lost_victims, IsEmpty());
  add_tunnel("a/sale", spec);
  wait_for_convergence();
  EXPECT_THAT(get_path("a/bank"), ElementsAre("ab3"));
}

// "wide" holds ab from a, and bc from b. The reverse direction can preempt on ab, or use what "wide" has
// left.
TEST_F(Sales, TheReverseDirectionUsesWhatTheVictimsOfTheFirstRelease) {
  start_network({{"ab"}, {"bc"}, {"ca"}});
  add_tunnel("a/wide", {.tail_end = "c", .bandwidth_mbps = 700, .constraints = {.explicit_hops = {{"b"}}}});
  add_tunnel("a/filler", {.tail_end = "c", .bandwidth_mbps = 700, .priority = 0});
  add_tunnel("b/spared", {.tail_end = "a", .bandwidth_mbps = 700});
  const ReportedNetwork state = read_network();
  const std::vector<TunnelView> views{{.name = "sale",
                                       .head_end = "a",
                                       .spec = {.tail_end = "b", .bandwidth_mbps = 700, .priority = 1},
                                       .path = {"ab"}},
                                      {.name = "sale",
                                       .head_end = "b",
                                       .spec = {.tail_end = "a", .bandwidth_mbps = 700, .priority = 1},
                                       .path = {"ab"}}};
  SalePredictor predictor(state, std::array{TunnelName{"a", "sale"}, TunnelName{"b", "sale"}});

  EXPECT_EQ(predictor.place_sale(views, true).value().victims.size(), 1);
  add_tunnel("a/sale", views[0].spec);
  EXPECT_THAT(get_tunnel_result(put_tunnel("b/sale", views[1].spec)).victims, IsEmpty());
}

// Five to eight routers with SRLGs, loads, four priorities, constraints, standbys and diverse pairs. A seed
// determines the state, so each failure gets a network of its own.
class SaleTrial : public Sales {
 public:
  explicit SaleTrial(unsigned seed) : random_(seed) {
    const std::vector<ScenarioLink> links = draw_links();
    start_network(links);
    const std::uint32_t max_mbps = 150 + draw_number(500);
    for (std::uint32_t index = 4 + draw_number(24); index > 0; --index) {
      auto [head_end, spec] = draw_request(max_mbps);
      spec.constraints = draw_constraints();
      const std::string name = "t" + std::to_string(index);
      const std::string tunnel = fmt::format("{}/{}", head_end, name);
      spec.protection = seed % 3 == 1 && index % 3 == 0 ? Protection::kStandby : Protection::kNone;
      if (put_tunnel(tunnel, spec) && draw_number(10) == 0) {
        spec.protection = Protection::kNone;
        spec.constraints = {.diverse_from = name,
                            .diversity = seed % 3 == 1 ? Diversity::kNode : Diversity::kLink};
        std::ignore = put_tunnel(tunnel + "-backup", spec);
      }
    }
    for (const ScenarioLink& link : links) {
      set_load(link.name, draw_number(8) == 0 ? draw_number(900) : 0);
    }
    run_for(10s);
    std::tie(head_end_, spec_) = draw_request(1);
  }

  Mbps quote_sale() { return quote_capacity(head_end_, spec_).bandwidth_mbps; }

  // Returns the tunnels that are down afterwards, of the head-ends that answer.
  std::set<std::string> sell_and_fail(Mbps bandwidth_mbps, const Failure& failure) {
    spec_.bandwidth_mbps = bandwidth_mbps;
    EXPECT_THAT(get_tunnel_result(put_tunnel(head_end_ + "/sale", spec_)).victims, IsEmpty());
    // The routers' plans are outdated at first, and a silent cut's leases expire at different times.
    run_for(draw_number(2) == 0 ? 10s : 100ms);
    const CutMode mode = draw_number(3) == 0 ? CutMode::kSilent : CutMode::kSignal;
    for (const std::string& router : failure.routers) {
      apply_action(KillRouterAction{router});
    }
    for (const std::string& link : failure.routers.empty() ? failure.links : std::set<std::string>()) {
      cut_link(link, mode);
    }
    run_for(10s);
    std::set<std::string> names;
    for (const TunnelView& tunnel : read_network().tunnels) {
      if (!tunnel.is_up && !failure.routers.contains(tunnel.spec.tail_end)) {
        names.insert(tunnel.name);
      }
    }
    for (const Violation& violation : get_network().get_violations()) {
      ADD_FAILURE() << violation.promise << ": " << violation.message;
    }
    return names;
  }

 private:
  void TestBody() override {}
  std::uint32_t draw_number(std::uint32_t count) { return static_cast<std::uint32_t>(random_() % count); }
  [[nodiscard]] std::string get_router_name(std::uint32_t index) const {
    return {static_cast<char>('a' + (index % router_count_))};
  }

  std::vector<ScenarioLink> draw_links() {
    std::vector<ScenarioLink> links(router_count_ + 3 + draw_number(router_count_));
    for (std::uint32_t index = 0; index < links.size(); ++index) {
      const std::uint32_t distance = index < router_count_ ? 1 : 1 + draw_number(router_count_ - 1);
      links[index] = {
          .name = get_router_name(index) + get_router_name(index + distance) + std::to_string(index),
          .capacity_mbps = 1000 * Mbps{1 + draw_number(2)},
          .metric = draw_number(3) == 0 ? 10 : 10 + draw_number(90),
          .delay = 1ms * (1 + draw_number(10))};
      if (draw_number(3) == 0) {
        links[index].srlgs = {"duct-" + std::to_string(draw_number(4))};
      }
    }
    return links;
  }

  std::pair<std::string, TunnelSpec> draw_request(std::uint32_t max_mbps) {
    const std::uint32_t head_end = draw_number(router_count_);
    return {get_router_name(head_end),
            {.tail_end = get_router_name(head_end + 1 + draw_number(router_count_ - 1)),
             .bandwidth_mbps = 20 + draw_number(max_mbps),
             .priority = static_cast<Priority>(4 + draw_number(4))}};
  }

  Constraints draw_constraints() {
    switch (draw_number(12)) {
      case 0:
        return {.max_delay = 1ms * (10 + draw_number(20))};
      case 1:
        return {.max_hops = 2 + draw_number(2)};
      default:
        return {};
    }
  }

  std::mt19937 random_;
  std::uint32_t router_count_ = 5 + draw_number(4);
  std::string head_end_;
  TunnelSpec spec_;
};

// Returns whether anything was offered.
bool check_sale(unsigned seed) {
  SCOPED_TRACE("seed " + std::to_string(seed));
  SaleTrial quote(seed);
  const ReportedNetwork state = quote.read_network();
  const Mbps bandwidth_mbps = quote.quote_sale();
  if (bandwidth_mbps == 0) {
    return false;
  }
  const NetworkModel model(state);
  CutPredictor predictor(model);
  for (const Failure& failure : FailureCatalog(state).list_single_failures(kAllFailureKinds)) {
    const FailurePrediction today = predictor.predict_failure(failure);
    std::set<std::string> unsafe_tunnels;
    for (TunnelIndex index = 0; index < model.get_tunnels().size(); ++index) {
      if (model.get_tunnels()[index].edges.empty() || today.at_risk.contains(index)) {
        unsafe_tunnels.insert(model.get_tunnels()[index].view->name);
      }
    }
    EXPECT_THAT(SaleTrial(seed).sell_and_fail(bandwidth_mbps, failure), testing::IsSubsetOf(unsafe_tunnels))
        << "after a sale of " << bandwidth_mbps << " Mbit/s and the failure of " << failure.name;
  }
  return true;
}

// The parameter is the first seed, to which POMONA_FIRST_SEED is added. A case ends with the first seed that
// offers anything.
using RandomSales = testing::TestWithParam<unsigned>;

TEST_P(RandomSales, LeaveNoTunnelDownThatWasCalledSafe) {
  constexpr unsigned kMaxSeedCount = 12;
  const char* offset = std::getenv("POMONA_FIRST_SEED");
  const auto first_seed = static_cast<unsigned>(GetParam() + (offset != nullptr ? std::stoul(offset) : 0));
  EXPECT_TRUE(std::ranges::any_of(std::views::iota(first_seed, first_seed + kMaxSeedCount), check_sale));
}

INSTANTIATE_TEST_SUITE_P(Seeds, RandomSales, testing::Range(0U, 48U, 3U));
// Only these seeds have protected tunnels and node diversity.
INSTANTIATE_TEST_SUITE_P(ProtectedSeeds, RandomSales, testing::Range(1U, 40U, 3U));

}  // namespace
}  // namespace pomona
