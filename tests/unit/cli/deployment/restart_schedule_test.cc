#include "cli/deployment/restart_schedule.h"

#include <gmock/gmock.h>

namespace pomona {
namespace {

using testing::UnorderedElementsAre;

// The line a - b - c - d - e.
class RestartScheduleTest : public testing::Test {
 protected:
  void SetUp() override {
    for (const char router : std::string_view("abcd")) {
      links[{router}].push_back({.neighbor = {static_cast<char>(router + 1)}});
    }
    for (const char* router : {"a", "b", "c", "d", "e"}) {
      statuses[router] = {};
    }
  }

  // Returns each set of routers that restart side by side, if all take the same time.
  std::vector<std::string> list_rounds() {
    RestartSchedule schedule(statuses, links);
    std::vector<std::string> rounds;
    while (const std::optional<std::string> first = schedule.start_next_router()) {
      std::string& round = rounds.emplace_back(*first);
      while (const std::optional<std::string> router = schedule.start_next_router()) {
        round += *router;
      }
      std::ranges::sort(round);
      std::ranges::for_each(round, [&](char router) { schedule.finish_router({router}); });
    }
    return rounds;
  }

  std::map<std::string, StatusView> statuses;
  LinksByRouter links;
};

TEST_F(RestartScheduleTest, NeighborsTakeTurns) {
  EXPECT_THAT(list_rounds(), UnorderedElementsAre("bd", "ace"));
}

TEST_F(RestartScheduleTest, TheRoutersOfATunnelTakeTurns) {
  for (auto& [router, views] : links) {
    views.front().reservations.push_back({.tunnel = {"a", "video"}});
  }
  EXPECT_THAT(list_rounds(), UnorderedElementsAre("a", "b", "c", "d", "e"));
}

TEST_F(RestartScheduleTest, AnOwnerAndItsReplicasTakeTurns) {
  statuses["a"].replicas = {{.name = "c"}, {.name = "e"}};
  for (const std::string& round : list_rounds()) {
    EXPECT_LE(std::ranges::count_if(round, [](char router) { return router != 'b' && router != 'd'; }), 1);
  }
}

}  // namespace
}  // namespace pomona
