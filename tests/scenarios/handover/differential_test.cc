// A restart changes nothing: each seed runs twice, once with a restart after every step, and all that a
// client can read must be equal in the two runs. See docs/protocol/restart.md.
#include <fmt/format.h>

#include <random>

#include "formats/api/codec.h"
#include "formats/api/schema.h"
#include "scenario.h"

namespace pomona {
namespace {

constexpr std::size_t kStepCount = 24;
constexpr Duration kSettlingTime = 7s;
constexpr Duration kRestartTime = 2s;
constexpr Duration kIdleTime = 6s;  // The searches that a restart repeats have their own timers.
constexpr int kVariantCount = 64;
constexpr Duration kVariantDelay = 31ms;

// No two paths have the same metric, so no random choice decides between them.
std::vector<ScenarioLink> make_mesh() {
  std::vector<ScenarioLink> links;
  std::uint32_t offset = 1;
  for (const char* name : {"ab", "ac", "ad", "bc", "be", "cd", "ce", "df", "ef"}) {
    links.push_back({.name = name, .metric = 1000 + (offset *= 2)});
  }
  return links;
}

// Removes the values that depend on the simulator's random latencies. The details of a reason date from the
// last search, which a restart repeats.
void erase_timing(Json& value) {
  if (value.is_object()) {
    for (const char* key : {"path_changed_unix_us", "revision", "history", "load_age_us",
                            "peak_reserved_mbps", "standby_reason", "message", "blocking_links"}) {
      value.erase(key);
    }
  }
  if (value.is_structured()) {
    std::ranges::for_each(value, erase_timing);
  }
}

class RestartDifferential : public Scenario, public testing::WithParamInterface<std::uint64_t> {
 protected:
  struct Step {
    std::string description;
    Json view;        // Once the action has settled.
    Json later_view;  // After the restart that follows, or after the same time.
  };

  // A `variant` other than 0 has other latencies, and delays the last action.
  std::vector<Step> run_steps(std::size_t step_count, bool has_restarts, int variant = 0) {
    start_network(links_, {}, {.seed = static_cast<std::uint64_t>(variant)});
    random_.seed(GetParam());
    tunnels_.clear();
    cut_links_.clear();
    std::vector<Step> steps(step_count);
    for (std::size_t index = 0; index < step_count; ++index) {
      run_for(index + 1 == step_count ? variant * kVariantDelay : Duration{});
      action_time_ = get_simulator().get_time();
      const std::string action = apply_action_at(index);
      run_for(action_time_ + kSettlingTime - get_simulator().get_time());
      const std::string router(1, "aaabcdef"[draw_index(8)]);
      Step& step =
          steps[index] = {fmt::format("step {}: {}, and restart {}", index, action, router), read_view()};
      SCOPED_TRACE(step.description);
      if (has_restarts) {
        restart_gracefully(router);
      }
      run_for(action_time_ + kSettlingTime + kRestartTime - get_simulator().get_time());
      step.later_view = read_view();
      expect_same_history(step.view, step.later_view);
      erase_timing(step.view);
      erase_timing(step.later_view);
      run_for(kIdleTime);
    }
    for (const std::string& link : cut_links_) {
      repair_link(link);
    }
    return steps;
  }

 private:
  std::size_t draw_index(std::size_t count) { return random_() % count; }

  // Only `a` is a head-end, so that few setups race.
  std::string apply_action_at(std::size_t step) {
    const std::string& link = links_[draw_index(links_.size())].name;
    const std::string name = tunnels_.empty() ? "" : tunnels_[draw_index(tunnels_.size())];
    const TunnelSpec spec{.tail_end = std::string(1, "cef"[draw_index(3)]),
                          .bandwidth_mbps = static_cast<Mbps>(200 + 50 * draw_index(8) + step),
                          .priority = static_cast<Priority>(draw_index(3) == 0 ? 2 : 7),
                          .protection = draw_index(3) == 0 ? Protection::kStandby : Protection::kNone};
    const std::size_t kind = step < 4 ? 0 : draw_index(12);
    if (kind <= 1) {
      const std::string new_name = fmt::format("t{}", step);
      if (put_tunnel("a/" + new_name, spec)) {
        tunnels_.push_back(new_name);
      }
      return "add " + new_name;
    }
    if (kind <= 3 && !cut_links_.empty()) {
      const std::string repaired = cut_links_.extract(cut_links_.begin()).value();
      repair_link(repaired);
      return "repair " + repaired;
    }
    if (kind <= 5 && cut_links_.insert(link).second) {
      cut_link(link);
      return "cut " + link;
    }
    if (kind == 6) {
      set_load(link, spec.bandwidth_mbps * static_cast<Mbps>(draw_index(2)));
      return "load " + link;
    }
    if (kind == 7) {
      set_drain({DrainKind::kLink, link}, !get_link(link).is_drained);
      return "toggle the drain of " + link;
    }
    if (kind == 8) {
      std::ignore = run_command("a", SwitchTunnel{name});
      return "switch " + name;
    }
    if (kind >= 10 && !cut_links_.contains("ac")) {  // Always the same link, which so becomes unstable.
      cut_link("ac");
      run_for(8s);
      action_time_ = get_simulator().get_time();
      repair_link("ac");
      return "flap ac";
    }
    const RestoreOptions restore{.hold_down = true};
    std::ignore = run_command("a", PutTunnel{name, get_tunnel("a/" + name).spec, {}, restore});
    return "hold down " + name;
  }

  void restart_gracefully(const std::string& router) {
    const std::uint64_t boot_id = get_simulator().get_boot_id(router);
    EXPECT_EQ(get_outcome(run_command(router, RestartRouter{})), "ok");
    run_for(kRestartTime / 2);
    EXPECT_NE(get_simulator().get_boot_id(router), boot_id) << get_status(router).restart_error;
  }

  Json read_view() {
    Json view;
    for (const std::string& name : tunnels_) {
      view["tunnels"][name] = encode_json(get_tunnel("a/" + name));
    }
    for (const ScenarioLink& link : links_) {
      view["links"][link.name] = encode_json(get_link(link.name));
    }
    for (const TopologyRouter& router : get_simulator().get_topology().routers) {
      const StatusView status = get_status(router.name);
      view["routers"][router.name] = {{"is_ready", status.is_ready}, {"drain_count", status.drains.size()}};
    }
    return view;
  }

  // The values that erase_timing removes must not fall back.
  static void expect_same_history(const Json& before, const Json& after) {
    for (const auto& [name, tunnel] : before["tunnels"].items()) {
      if (const Json& later = after["tunnels"][name]; later["path"] == tunnel["path"]) {
        EXPECT_EQ(later["path_changed_unix_us"], tunnel["path_changed_unix_us"]) << name;
        EXPECT_THAT(later["history"], testing::Contains(tunnel["history"].back())) << name;
        EXPECT_EQ(later["revision"], tunnel["revision"]) << name;
      }
    }
    for (const auto& [name, link] : before["links"].items()) {
      EXPECT_GE(after["links"][name]["peak_reserved_mbps"], link["peak_reserved_mbps"]) << name;
      EXPECT_GE(after["links"][name].value("load_age_us", Json()), link.value("load_age_us", Json())) << name;
    }
  }

  const std::vector<ScenarioLink> links_ = make_mesh();
  std::mt19937_64 random_;  // NOLINT(cert-msc32-c,cert-msc51-cpp): run_steps seeds it.
  std::vector<std::string> tunnels_;
  std::set<std::string> cut_links_;
  UnixTime action_time_;
};

TEST_P(RestartDifferential, ClientsSeeTheSameWithAndWithoutRestarts) {
  const std::vector<Step> expected = run_steps(kStepCount, /*has_restarts=*/false);
  const std::vector<Step> actual = run_steps(kStepCount, /*has_restarts=*/true);
  for (std::size_t index = 0; index < kStepCount; ++index) {
    SCOPED_TRACE(expected[index].description);
    if (expected[index].view != actual[index].view) {
      // The action may start a race. Its outcome must then be one that a run without restarts has too.
      for (int variant = 1; variant <= kVariantCount; ++variant) {
        if (run_steps(index + 1, /*has_restarts=*/false, variant).back().view == actual[index].view) {
          return;
        }
      }
      FAIL() << Json::diff(expected[index].view, actual[index].view);
    }
    ASSERT_EQ(Json::diff(expected[index].later_view, actual[index].later_view), Json::array());
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, RestartDifferential, testing::Range<std::uint64_t>(1, 41));

}  // namespace
}  // namespace pomona
