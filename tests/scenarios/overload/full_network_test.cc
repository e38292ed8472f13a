// A burst of requests, of which half fit, meets a cut on a machine that it saturates.
#include <fmt/format.h>

#include <random>

#include "scenario.h"

namespace pomona {
namespace {

class FullNetwork : public Scenario {
 protected:
  static constexpr std::size_t kRouterCount = 60;

  static std::string get_router(std::size_t index) { return fmt::format("r{}", index); }

  // Each router has links to its six nearest neighbors in a plane.
  std::vector<ScenarioLink> make_links() {
    std::vector<std::pair<double, double>> points(kRouterCount);
    std::ranges::generate(points, [&] { return std::pair(draw(2000) / 1000.0, draw(1000) / 1000.0); });
    std::ranges::sort(points);
    const auto get_distance = [&](std::size_t a, std::size_t b) {
      return std::hypot(points[a].first - points[b].first, points[a].second - points[b].second);
    };
    std::set<std::pair<std::size_t, std::size_t>> pairs;
    for (std::size_t a = 0; a < kRouterCount; ++a) {
      std::vector<std::size_t> others(kRouterCount);
      std::iota(others.begin(), others.end(), 0);
      std::ranges::stable_sort(others, {}, [&](std::size_t b) { return get_distance(a, b); });
      std::ranges::for_each(std::span(others).subspan(1, 6),
                            [&](std::size_t b) { pairs.insert(std::minmax(a, b)); });
    }
    std::vector<ScenarioLink> links;
    for (const auto& [a, b] : pairs) {
      links.push_back({get_router(a) + "_" + get_router(b), 10'000,
                       static_cast<std::uint32_t>(get_distance(a, b) * 100) + 1,
                       Duration(static_cast<int>(get_distance(a, b) * 30'000) + 50)});
      if (a < kRouterCount / 2 && b >= kRouterCount / 2 && points[a].second < 0.3) {
        conduit_links.push_back(links.back().name);
        links.back().srlgs = {"conduit"};
      }
    }
    return links;
  }

  std::vector<PendingReply> submit_requests(std::size_t count) {
    std::vector<PendingReply> replies;
    while (replies.size() < count) {
      const std::size_t head_end = draw(kRouterCount);
      replies.push_back(
          submit_put(fmt::format("{}/t{}", get_router(head_end), ++request_count_),
                     {.tail_end = get_router((head_end + 1 + draw(kRouterCount - 1)) % kRouterCount),
                      .bandwidth_mbps = std::array{10, 20, 50, 100, 100, 200, 500, 1000}.at(draw(8)),
                      .priority = std::array<Priority, 4>{1, 4, 7, 7}.at(draw(4))}));
    }
    return replies;
  }

  std::vector<std::string> conduit_links;

 private:
  unsigned draw(std::size_t count) { return random_() % count; }

  std::mt19937 random_{1};
  std::size_t request_count_ = 0;
};

TEST_F(FullNetwork, GivesEachRequestOfABurstAVerdict) {
  start_network(make_links(), {}, {.cpu_model = CpuModel{.core_count = 2}});
  for (int wave = 0; wave < 4; ++wave) {
    submit_requests(500);
    get_network().wait_for_replies();
  }
  run_for(8s);
  const std::vector<PendingReply> replies = submit_requests(5000);
  run_for(20ms);
  std::ranges::for_each(conduit_links, [this](const std::string& link) { cut_link(link); });
  for (const PendingReply& reply : replies) {
    if (const Reply answer = wait_for_reply(reply); !answer) {
      EXPECT_THAT(answer.error().message, testing::Not(testing::StartsWith("request timed out")));
    }
  }
}

}  // namespace
}  // namespace pomona
