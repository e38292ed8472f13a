// Routers whose links and groups are at the limits of the configuration check.
#include <fmt/core.h>

#include "core/database/record_codec.h"
#include "scenario.h"

namespace pomona {
namespace {

class RecordLimit : public Scenario {
 protected:
  static constexpr std::size_t kLinkCount = 32;

  // Router a gets kLinkCount links with distinct SRLGs. Its record then has about 3,500 bytes left.
  void SetUp() override {
    std::vector<ScenarioLink> links;
    for (std::size_t index = 0; index < kLinkCount * kMaxLinkGroupCount; ++index) {
      if (index % kMaxLinkGroupCount == 0) {
        links.push_back({.name = fmt::format("a{}{}", "bcde"[links.size() % 4], links.size())});
      }
      links.back().srlgs.push_back(make_srlg_name(index));
    }
    start_network(links);
  }

  static std::string make_srlg_name(std::size_t index) { return fmt::format("{:x<60}", index); }

  std::string set_srlg_drain(std::size_t index, bool is_drained) {
    return get_outcome(run_command("a", SetDrain{{DrainKind::kSrlg, make_srlg_name(index)}, is_drained}));
  }

  // Returns the number of drains that were saved before the first refusal.
  std::size_t fill_record_with_drains() {
    std::size_t drain_count = 0;
    while (set_srlg_drain(drain_count, true) == "ok") {
      ++drain_count;
    }
    return drain_count;
  }

  // Adds administrative groups to the settings of router a for as long as the check accepts them.
  RouterSettings make_largest_settings() {
    RouterSettings settings = get_simulator().get_settings("a");
    std::vector<std::string>& groups = settings.links.front().admin_groups;
    while (!find_settings_error(settings)) {
      groups.push_back(make_srlg_name(groups.size()));
    }
    groups.pop_back();
    return settings;
  }
};

TEST_F(RecordLimit, DrainThatOverflowsTheRecordIsRefused) {
  const std::size_t drain_count = fill_record_with_drains();

  EXPECT_GT(drain_count, 300);
  EXPECT_EQ(set_srlg_drain(drain_count, true), "limit_exceeded");
  EXPECT_EQ(set_srlg_drain(0, true), "ok");
  EXPECT_EQ(get_outcome(run_command("a", SetDrain{{DrainKind::kLink, "ab0"}, true})), "ok");
  EXPECT_EQ(set_srlg_drain(0, false), "ok");
  EXPECT_EQ(set_srlg_drain(drain_count, true), "ok");
}

TEST_F(RecordLimit, ConcurrentDrainsCountAgainstTheLimit) {
  const std::size_t max_count = compute_max_drain_count(get_simulator().get_settings("a"));
  for (std::size_t index = 0; index < max_count + 100; ++index) {
    submit_command("a", SetDrain{{DrainKind::kSrlg, make_srlg_name(index)}, true});
  }
  run_for(5s);

  EXPECT_EQ(get_status("a").drains.size(), max_count);
}

TEST_F(RecordLimit, ReloadThatDisplacesDrainsIsRefused) {
  const std::size_t drain_count = fill_record_with_drains();

  EXPECT_EQ(get_outcome(run_command("a", Reconfigure{make_largest_settings()})), "limit_exceeded");
  for (std::size_t index = 0; index < drain_count; ++index) {
    submit_command("a", SetDrain{{DrainKind::kSrlg, make_srlg_name(index)}, false});
  }
  run_for(5s);
  EXPECT_EQ(get_outcome(run_command("a", Reconfigure{make_largest_settings()})), "ok");
}

TEST_F(RecordLimit, RouterStartsWithMoreDrainsThanItsRecordHolds) {
  allow_violations("record_truncated");
  const std::size_t drain_count = fill_record_with_drains();
  const RouterSettings settings = make_largest_settings();
  for (std::size_t index = 0; index < drain_count; ++index) {
    set_drain({DrainKind::kSrlg, make_srlg_name(index)}, true);  // At both ends, as `pomona drain` does.
  }

  apply_action(KillRouterAction{"a"});
  get_simulator().edit_settings(settings);
  apply_action(StartRouterAction{"a"});
  wait_for_convergence();

  EXPECT_EQ(get_status("a").drains.size(), drain_count);
  EXPECT_TRUE(get_link("ab0").is_drained);
  EXPECT_THAT(get_network().get_violations(), testing::Not(testing::IsEmpty()));  // The alarm.
  EXPECT_EQ(get_outcome(run_command("a", Reconfigure{settings})), "ok");
  EXPECT_EQ(set_srlg_drain(0, false), "ok");
}

}  // namespace
}  // namespace pomona
