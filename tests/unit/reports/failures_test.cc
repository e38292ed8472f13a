#include "reports/failures.h"

#include <gtest/gtest.h>

#include <nlohmann/json.hpp>

namespace pomona {
namespace {

using namespace std::chrono_literals;

OutageView make_outage(Duration start, std::optional<Duration> end, std::string cause = "link_failure") {
  return {.head_end = "a",
          .name = std::to_string(end.value_or(start).count()),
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

OutageView make_link_outage(Duration start, Duration end, const std::string& link, const std::string& srlg) {
  OutageView outage = make_outage(start, end);
  outage.links = {link};
  outage.srlgs = {srlg};
  return outage;
}

TEST(Failures, CutsOfTwoConduitsAreTwoFailuresWithEachTunnelsOwnDuration) {
  const Json failures = summarize_failures({make_link_outage(10s, 10'020ms, "ab", "duct"),
                                            make_link_outage(10'150ms, 10'174ms, "ef", "river"),
                                            make_link_outage(10'200ms, 10'222ms, "cd", "duct")});

  ASSERT_EQ(failures.size(), 2);
  EXPECT_EQ(failures[0]["srlgs"], Json::array({"duct"}));
  EXPECT_EQ(failures[0]["p99_us"], 22'000);
  EXPECT_EQ(failures[1]["median_us"], 24'000);
}

TEST(Failures, LinkOfAConduitThatIsDatedEarlyBelongsToItsCut) {
  EXPECT_EQ(summarize_failures({make_link_outage(9600ms, 10'020ms, "ab", "duct"),
                                make_link_outage(10s, 10'022ms, "cd", "duct")})
                .size(),
            1);
}

TEST(Failures, CountsATunnelWithTwoOutagesOnce) {
  std::vector outages{make_outage(10s, 10'020ms), make_outage(10'200ms, 10'230ms)};
  outages[1].name = outages[0].name;

  const Json failure = summarize_failures(outages).at(0);

  EXPECT_EQ(failure["tunnel_count"], 1);
  EXPECT_EQ(failure["bandwidth_mbps"], 10);
  EXPECT_EQ(failure["median_us"], 50'000);
}

TEST(Failures, DeadRouterIsOneFailureWithItsOwnTunnelsAndBlamesNoSrlg) {
  std::vector outages{make_outage(6s, 16s, "head_end_down"), make_link_outage(10s, 10'020ms, "ab", "duct"),
                      make_link_outage(10s, 10'030ms, "ac", "duct")};
  outages[1].routers = outages[2].routers = {"a"};

  const Json failures = summarize_failures(outages);

  ASSERT_EQ(failures.size(), 1);
  EXPECT_EQ(failures[0]["routers"], Json::array({"a"}));
  EXPECT_EQ(failures[0]["srlgs"], Json::array());
  EXPECT_EQ(failures[0]["tunnel_count"], 3);
  EXPECT_EQ(failures[0]["p99_us"], 6'000'000);
}

TEST(Failures, OwnTunnelsThatAreDatedLaterBelongToTheNearestFailureOfTheirRouter) {
  std::vector outages{make_link_outage(10s, 10'020ms, "ab", "duct"),
                      make_outage(10'100ms, 12s, "head_end_down"),
                      make_link_outage(13s, 13'020ms, "ab", "duct"), make_outage(17s, 20s, "head_end_down")};
  outages[0].routers = outages[2].routers = {"a"};

  const Json failures = summarize_failures(outages);

  ASSERT_EQ(failures.size(), 2);
  EXPECT_EQ(failures[0]["end_unix_us"], 12'000'000);
  EXPECT_EQ(failures[1]["end_unix_us"], 20'000'000);
}

TEST(Failures, DeletedTunnelNeverReturns) {
  std::vector outages{make_outage(10s, 10'020ms), make_outage(10s, 20s)};
  outages[1].ends_with_deletion = true;

  const Json failure = summarize_failures(outages).at(0);

  EXPECT_EQ(failure["down_tunnel_count"], 0);
  EXPECT_EQ(failure["deleted_tunnel_count"], 1);
  EXPECT_EQ(failure["curve"].back()["down_tunnel_count"], 1);
  EXPECT_EQ(failure["p99_us"], 20'000);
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
