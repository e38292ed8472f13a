// The networks that `plan` and `capacity` assume, compared with what simulated routers then do.
#include "../tunnel/random_network.h"
#include "cli/planning/planned_table.h"
#include "prediction/capacity_search.h"

namespace pomona {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::Key;

TunnelRequestTable make_table(const std::vector<TunnelRequest>& requests) {
  TunnelRequestTable table{.columns = list_all_tunnel_columns()};
  for (const TunnelRequest& request : requests) {
    table.rows.push_back({.request = request});
  }
  return table;
}

class PlannedNetworks : public Scenario {
 protected:
  ReportedNetwork read_network() {
    wait_for_convergence();
    return SimulatedTarget(get_network(), 0).read_network();
  }

  // Returns the plan, and then applies `table` to the routers.
  PlannedNetwork compare_table(const TunnelRequestTable& table, unsigned seed = 0) {
    PlannedNetwork planned = place_tunnels(read_network(), {});
    EXPECT_TRUE(apply_planned_table(planned, table, /*has_unread_routers=*/false));
    SimulatedTarget target(get_network(), seed);
    const NetworkState network = target.read_state();
    const ChangeOptions options;
    const ChangePlan plan = plan_changes(table, network, options).value();
    ChangeJob job{plan, network, options};
    RouterErrors unanswered;
    submit_changes(target, job, unanswered);
    expect_exact_outcome(planned);
    return planned;
  }

  // Returns the plan, and then follows the manual's procedure for maintenance.
  PlannedNetwork compare_maintenance(const std::string& link) {
    PlannedNetwork planned = place_tunnels(read_network(), {.down_links = {link}});
    set_drain({DrainKind::kLink, link}, true);
    wait_for_convergence();
    cut_link(link);
    expect_exact_outcome(planned);
    return planned;
  }

  void expect_exact_outcome(const PlannedNetwork& planned) {
    const auto describe_tunnels = [](const ReportedNetwork& network) {
      std::set<std::string> lines;
      for (const TunnelView& tunnel : network.tunnels) {
        lines.insert(tunnel.name + (tunnel.is_up ? " up " : " down ") +
                     std::to_string(tunnel.spec.bandwidth_mbps));
      }
      return lines;
    };
    if (const ReportedNetwork actual = read_network(); planned.is_exact) {
      EXPECT_THAT(describe_tunnels(actual), testing::ContainerEq(describe_tunnels(planned.state)));
    }
  }
};

TEST_F(PlannedNetworks, RefusedResizeKeepsItsBandwidthAndEvictsNothing) {
  start_network({{"ab"}});
  add_tunnel("a/archive", {.tail_end = "b", .bandwidth_mbps = 600});
  add_tunnel("a/voice", {.tail_end = "b", .bandwidth_mbps = 300});

  const PlannedNetwork planned =
      compare_table(make_table({{"archive", "a", {.tail_end = "b", .bandwidth_mbps = 800}},
                                {"order", "a", {.tail_end = "b", .bandwidth_mbps = 200}}}));

  EXPECT_TRUE(planned.is_exact);
  EXPECT_THAT(planned.refused_tunnels,
              ElementsAre(Key(TunnelName{"a", "archive"}), Key(TunnelName{"a", "order"})));
}

TEST_F(PlannedNetworks, GrowthThatDoesNotFitFreesNeitherPath) {
  start_network({{"ab", 2000}, {"ab2"}});
  add_tunnel("a/bank", {.tail_end = "b", .bandwidth_mbps = 900, .protection = Protection::kStandby});

  const PlannedNetwork planned = compare_table(make_growth_table(read_network(), 20));

  EXPECT_THAT(planned.refused_tunnels, ElementsAre(Key(TunnelName{"a", "bank"})));
  EXPECT_EQ(find_capacity(planned.state, {"a", {.tail_end = "b"}}).bandwidth_mbps, 1100);
}

TEST_F(PlannedNetworks, MaintenanceNamesTheTunnelsThatRace) {
  start_network({{"ab", 2000}, {"ab2", 1000, 50}, {.name = "fa", .delay = 60ms}});
  add_tunnel("a/near", {.tail_end = "b", .bandwidth_mbps = 600});
  add_tunnel("f/far", {.tail_end = "b", .bandwidth_mbps = 700});

  EXPECT_THAT(compare_maintenance("ab").uncertain_tunnels, Contains(Key(TunnelName{"f", "far"})));
}

TEST_F(PlannedNetworks, SafeSaleLeavesRoomForATunnelThatACutKeepsDown) {
  start_network({{"ab"}, {"bd"}, {.name = "ab2", .metric = 50, .delay = 5ms}});
  add_tunnel("a/old", {.tail_end = "d", .bandwidth_mbps = 800, .constraints = {.max_delay = 3ms}});
  cut_link("bd");
  const ReportedNetwork state = read_network();

  const Capacity capacity = find_capacity(state, {"a", {.tail_end = "b"}, /*must_survive=*/true});

  EXPECT_EQ(capacity.bandwidth_mbps, 200);
  EXPECT_EQ(capacity.limiting_tunnels.at(0)->name, "old");
}

TEST_F(PlannedNetworks, EachPathOfAProtectedRequestHasItsOwnVictims) {
  start_network({{"ab"}, {"ab2", 1200, 20}});
  add_tunnel("a/bulk", {.tail_end = "b", .bandwidth_mbps = 600, .protection = Protection::kStandby});
  add_tunnel("a/video", {.tail_end = "b", .bandwidth_mbps = 500});
  const TunnelSpec spec{
      .tail_end = "b", .bandwidth_mbps = 500, .priority = 0, .protection = Protection::kStandby};
  const ReportedNetwork state = read_network();
  SalePredictor predictor(state, std::array{TunnelName{"a", "bank"}});

  const Sale sale = predictor.place_sale({{.name = "bank", .head_end = "a", .spec = spec}}, true).value();

  std::set<TunnelName> victims;
  for (const TunnelIndex index : sale.victims) {
    victims.insert(predictor.get_model().get_tunnels()[index].get_name());
  }
  EXPECT_THAT(victims, Contains(TunnelName{"a", "video"}));
  EXPECT_THAT(get_tunnel_result(put_tunnel("a/bank", spec)).victims,
              testing::UnorderedElementsAreArray(victims));
}

class RandomPlanTrial : public RandomNetwork<PlannedNetworks> {
 public:
  explicit RandomPlanTrial(unsigned seed) : RandomNetwork(seed, /*scale=*/1) {}

  // Returns whether the answer was called exact or safe.
  bool run_trial() {
    const std::vector<ScenarioLink> links = start_random_network();
    switch (seed_ % 4) {
      case 0:
        return compare_table(draw_orders(), seed_).is_exact;
      case 1:
        return compare_table(make_growth_table(read_network(), 1 + draw_number(30)), seed_).is_exact;
      case 2:
        return compare_maintenance(links[draw_number(links.size() - 1)].name).is_exact;
      default:
        return sell_before_repair(links.back().name);
    }
  }

 private:
  std::vector<ScenarioLink> start_random_network() {
    std::vector<ScenarioLink> links = draw_links();
    start_network(links);
    add_tunnels(4 + draw_number(16));
    if (seed_ % 4 == 3 || draw_chance(2)) {
      cut_link(links.back().name);
    }
    return links;
  }

  // Returns the tunnels that lack a path or a standby path afterwards.
  std::set<TunnelName> repair_and_list_losses(const std::string& link) {
    wait_for_convergence();
    repair_link(link);
    std::set<TunnelName> names;
    for (const TunnelView& tunnel : read_network().tunnels) {
      if (!tunnel.is_up || tunnel.standby_reason) {
        names.insert({tunnel.head_end, tunnel.name});
      }
    }
    return names;
  }

  TunnelRequestTable draw_orders() {
    std::vector<TunnelRequest> rows;
    for (const TunnelView& tunnel : read_network().tunnels) {
      if (draw_chance(5)) {
        edit_tunnel(rows.emplace_back(TunnelRequest{tunnel.name, tunnel.head_end, tunnel.spec}));
      }
    }
    rows.push_back(draw_tunnel(rows));
    return make_table(rows);
  }

  bool sell_before_repair(const std::string& link) {
    const ReportedNetwork state = read_network();
    TunnelSpec spec{.tail_end = draw_other_router("a")};
    const auto preview_path = [&](const TunnelSpec& request) {
      const Reply reply = run_command("a", PreviewTunnel{"sale", request});
      return reply ? std::get<PathPreview>(*reply).path : LinkNames();
    };
    spec.bandwidth_mbps =
        find_capacity(state, {"a", spec, /*must_survive=*/true, preview_path}).bandwidth_mbps;
    if (spec.bandwidth_mbps == 0) {
      return false;
    }
    // The same network without the sale loses these tunnels, or may lose them.
    RandomPlanTrial control(seed_);
    control.start_random_network();
    std::set<TunnelName> expected_losses = control.repair_and_list_losses(link);
    const NetworkModel model(state);
    const FailurePrediction without_sale = RepairPredictor(state, {}).predict_repair({});
    for (const auto& [index, loss_count] : without_sale.at_risk) {
      expected_losses.insert(model.get_tunnels()[index].get_name());
    }
    add_tunnel("a/sale", spec);
    EXPECT_THAT(repair_and_list_losses(link), testing::IsSubsetOf(expected_losses));
    return true;
  }
};

using RandomPlans = testing::TestWithParam<unsigned>;

// POMONA_FIRST_SEED and POMONA_SEED_COUNT select other seeds.
TEST_P(RandomPlans, ExactAndSafeAnswersAreRight) {
  const unsigned seed_count = read_setting("POMONA_SEED_COUNT", 96) / 4;
  const unsigned first_seed =
      read_setting("POMONA_FIRST_SEED", kFirstProtectedSeed) + (GetParam() * seed_count);
  std::size_t certain_count = 0;
  for (unsigned seed = first_seed; seed < first_seed + seed_count; ++seed) {
    SCOPED_TRACE("seed " + std::to_string(seed));
    certain_count += RandomPlanTrial(seed).run_trial() ? 1 : 0;
  }
  std::cout << certain_count << " of " << seed_count << " answers were exact or safe\n";
  EXPECT_GT(certain_count, seed_count / 4);
}

INSTANTIATE_TEST_SUITE_P(Quarters, RandomPlans, testing::Range(0U, 4U));

}  // namespace
}  // namespace pomona
