// Random sets of routers of very full networks stop together, and start up to 10 s apart.
#include <fmt/format.h>

#include <cstdlib>
#include <random>

#include "scenario.h"

namespace pomona {
namespace {

unsigned read_seed_setting(const char* name, unsigned default_value) {
  const char* text = std::getenv(name);
  return text == nullptr ? default_value : static_cast<unsigned>(std::stoul(text));
}

bool restarts_all_routers(unsigned seed) {
  return seed % 4 < 2;
}

class StaggeredRestartTrial : public Scenario {
 public:
  explicit StaggeredRestartTrial(unsigned seed) : seed_(seed), random_(seed) {}

  // Returns whether every tunnel that was up has returned.
  bool run_trial() {
    start_network(draw_links());
    fill_network();
    run_for(35s);  // The paths settle.
    const auto is_down = [this](const std::string& name) { return !get_tunnel(name).is_up; };
    std::erase_if(tunnels_, is_down);
    restart_routers();
    wait_for_convergence();
    const bool is_complete = std::ranges::none_of(tunnels_, is_down);
    TearDown();
    return is_complete;
  }

 private:
  void TestBody() override {}
  std::uint32_t draw_number(std::size_t count) { return static_cast<std::uint32_t>(random_() % count); }
  [[nodiscard]] std::string get_router_name(std::uint32_t index) const {
    return {static_cast<char>('a' + (index % router_count_))};
  }
  std::string draw_other_router(std::uint32_t index) {
    return get_router_name(index + 1 + draw_number(router_count_ - 1));
  }

  std::vector<ScenarioLink> draw_links() {
    std::vector<ScenarioLink> links(router_count_ + 1 + draw_number(router_count_));
    for (std::uint32_t index = 0; index < links.size(); ++index) {
      links[index] = {.name = get_router_name(index) +
                              (index < router_count_ ? get_router_name(index + 1)
                                                     : draw_other_router(index) + std::to_string(index)),
                      .capacity_mbps = draw_number(4) == 0 ? 2000 : 1000,
                      .metric = 10 + draw_number(90),
                      .delay = 1ms * (1 + draw_number(5))};
    }
    return links;
  }

  // Odd seeds have three priorities and protected tunnels.
  void fill_network() {
    const bool is_mixed = seed_ % 2 == 1;
    for (std::uint32_t index = 0; index < 6 * router_count_; ++index) {
      const std::uint32_t head_end = draw_number(router_count_);
      const std::string name = fmt::format("{}/t{}", get_router_name(head_end), index);
      const TunnelSpec spec{
          .tail_end = draw_other_router(head_end),
          .bandwidth_mbps = 100 + draw_number(600),
          .priority = static_cast<Priority>(kLowestPriority - (is_mixed ? draw_number(3) : 0)),
          .protection = is_mixed && draw_number(5) == 0 ? Protection::kStandby : Protection::kNone};
      if (put_tunnel(name, spec)) {
        tunnels_.push_back(name);
      }
    }
  }

  void restart_routers() {
    std::multimap<Duration, std::string> starts;
    for (std::uint32_t index = 0; index < router_count_; ++index) {
      if (restarts_all_routers(seed_) || draw_number(2) == 0) {
        apply_action(KillRouterAction{get_router_name(index)});
        starts.emplace(1ms * draw_number(10'000), get_router_name(index));
      }
    }
    Duration elapsed{};
    for (const auto& [time, router] : starts) {
      run_for(time - std::exchange(elapsed, time));
      apply_action(StartRouterAction{router});
    }
  }

  unsigned seed_;
  std::mt19937 random_;
  std::uint32_t router_count_ = 5 + draw_number(6);
  std::vector<std::string> tunnels_;
};

// Some layouts cannot be undone without an outage: see journal/earlier-paths.md, by which about 2% of the
// networks lose a tunnel if all routers stop, and 13% if half of them do. POMONA_FIRST_SEED and
// POMONA_SEED_COUNT select other seeds.
TEST(StaggeredRestart, OfAllRoutersRarelyLeavesATunnelDown) {
  const unsigned first_seed = read_seed_setting("POMONA_FIRST_SEED", 0);
  const unsigned seed_count = read_seed_setting("POMONA_SEED_COUNT", 192);
  std::vector<unsigned> incomplete_seeds;
  for (unsigned seed = first_seed; seed < first_seed + seed_count; ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    if (!StaggeredRestartTrial(seed).run_trial()) {
      incomplete_seeds.push_back(seed);
    }
  }
  fmt::print("a tunnel stayed down with the seeds {}\n", fmt::join(incomplete_seeds, " "));
  EXPECT_LE(std::ranges::count_if(incomplete_seeds, restarts_all_routers), seed_count / 24);
  EXPECT_LE(std::ranges::count_if(incomplete_seeds, std::not_fn(restarts_all_routers)), seed_count / 14);
}

}  // namespace
}  // namespace pomona
