#include "reports/failures.h"

#include <gtest/gtest.h>

#include <nlohmann/json.hpp>

namespace pomona {
namespace {

using namespace std::chrono_literals;

OutageView make_outage(Duration start, std::optional<Duration> end, std::string cause = "link_failure") {
  return {.head_end = "a",
          .bandwidth_mbps = 10,
          .start = UnixTime(start),
          .end = end ? std::optional(UnixTime(*end)) : std::nullopt,
          .cause = std::move(cause)};
}

TEST(Failures, GroupsOutagesByStartAndCause) {
  const Json failures = summarize_failures(std::vector{make_outage(20s, 21s), make_outage(10s, 10'020ms),
                                                       make_outage(10'100ms, std::nullopt, "unconfirmed"),
                                                       make_outage(10'050ms, 11s, "preemption")});

  ASSERT_EQ(failures.size(), 3);
  EXPECT_EQ(failures[0]["median_us"], 20'000);
  EXPECT_EQ(failures[0]["p99_us"], nullptr);
  EXPECT_EQ(failures[0]["end_unix_us"], nullptr);
  EXPECT_EQ(failures[0]["curve"][1],
            Json({{"elapsed_us", 20'000}, {"down_tunnel_count", 1}, {"down_mbps", 10}}));
  EXPECT_EQ(failures[1]["cause"], "preemption");
  EXPECT_EQ(failures[2]["end_unix_us"], 21'000'000);
}

TEST(Failures, NamesOnlyTheSrlgsThatExplainEveryOutage) {
  const Json failure =
      summarize_failures(std::vector<OutageView>{{},
                                                 {.links = {"ab"}, .srlgs = {"bridge", "duct"}},
                                                 {},
                                                 {.links = {"cd"}, .srlgs = {"duct", "river"}}})
          .at(0);

  EXPECT_EQ(failure["links"], Json::array({"ab", "cd"}));
  EXPECT_EQ(failure["srlgs"], Json::array({"duct"}));
}

TEST(Failures, CurveOfALargeFailureIsBoundedAndComplete) {
  std::vector<OutageView> outages;
  for (int index = 1; index <= 1000; ++index) {
    outages.push_back(make_outage(10s, 10s + index * 1ms));
  }

  const Json failure = summarize_failures(outages).at(0);

  EXPECT_EQ(failure["p99_us"], 990'000);
  EXPECT_EQ(failure["curve"].size(), 65);
  EXPECT_EQ(failure["curve"].back(),
            Json({{"elapsed_us", 1'000'000}, {"down_tunnel_count", 0}, {"down_mbps", 0}}));
}

}  // namespace
}  // namespace pomona
