// The victims of concurrent setups, of setups that preempt on several links, and of large ones.
#include "scenario.h"

namespace pomona {
namespace {

class Victims : public Scenario {
 protected:
  // Adds the tunnels `prefix`0, `prefix`1, ... at the same time.
  void add_tunnels(const std::string& prefix, int count, const TunnelSpec& spec) {
    std::vector<PendingReply> replies;
    replies.reserve(count);
    for (int index = 0; index < count; ++index) {
      replies.push_back(submit_put(prefix + std::to_string(index), spec));
    }
    for (const PendingReply& reply : replies) {
      ASSERT_EQ(get_outcome(wait_for_reply(reply)), "ok");
    }
  }

  [[nodiscard]] std::size_t count_down_events(const std::string& prefix, int count) const {
    std::size_t down_count = 0;
    for (int index = 0; index < count; ++index) {
      down_count += get_down_count(prefix + std::to_string(index));
    }
    return down_count;
  }

  // Preempts `victim_count` tunnels behind a link of 64 kbit/s.
  TunnelResult preempt_behind_slow_link(int victim_count) {
    start_network({{.name = "ab", .capacity_mbps = 10'000}, {.name = "bc", .capacity_mbps = victim_count}});
    cut_link("ab");  // The next adjacency measures its send window at the new rate.
    get_simulator().set_link_conditions("ab", {.rate_kbps = 64});
    repair_link("ab");
    run_for(10s);
    add_tunnel("a/bystander", {.tail_end = "b", .bandwidth_mbps = 1});
    add_tunnels("b/best-effort-customer-", victim_count, {.tail_end = "c", .bandwidth_mbps = 1});
    const Reply reply =
        put_tunnel("a/high", {.tail_end = "c", .bandwidth_mbps = victim_count, .priority = 0});
    EXPECT_EQ(get_down_count("a/bystander"), 0);
    return get_tunnel_result(reply);
  }
};

struct BatchCase {
  int request_count;
  Mbps bandwidth_mbps;
  std::size_t expected_victim_count;
};

std::ostream& operator<<(std::ostream& stream, const BatchCase& batch) {
  return stream << batch.bandwidth_mbps << "Mbps";
}

class BatchVictims : public Victims, public testing::WithParamInterface<BatchCase> {};

TEST_P(BatchVictims, AreAsFewAsThoseOfSequentialRequests) {
  start_network({{.name = "ab", .capacity_mbps = 10'000, .delay = 5ms},
                 {.name = "xb", .capacity_mbps = 10'000, .delay = 5ms},
                 {.name = "bc", .capacity_mbps = 10'000},
                 {.name = "cd", .capacity_mbps = 10'000}});
  add_tunnels("x/low", 10, {.tail_end = "d", .bandwidth_mbps = 1000});

  add_tunnels("a/high", GetParam().request_count,
              {.tail_end = "d", .bandwidth_mbps = GetParam().bandwidth_mbps, .priority = 0});

  EXPECT_EQ(count_down_events("x/low", 10), GetParam().expected_victim_count);
}

INSTANTIATE_TEST_SUITE_P(Sizes, BatchVictims,
                         testing::Values(BatchCase{10, 100, 1}, BatchCase{10, 600, 6}, BatchCase{4, 1500, 6},
                                         BatchCase{60, 50, 3}),
                         testing::PrintToStringParamName());

TEST_F(Victims, UpstreamVictimStaysIfADownstreamOneSufficesOnBothLinks) {
  start_network({{.name = "ab"}, {.name = "bc", .capacity_mbps = 600}});
  add_tunnel("a/small", {.tail_end = "c", .bandwidth_mbps = 100});
  add_tunnel("a/large", {.tail_end = "c", .bandwidth_mbps = 500});

  const Reply reply = put_tunnel("a/high", {.tail_end = "c", .bandwidth_mbps = 500, .priority = 0});

  EXPECT_THAT(get_tunnel_result(reply).victims, testing::ElementsAre(TunnelName{"a", "large"}));
  EXPECT_EQ(get_down_count("a/small"), 0);
}

TEST_F(Victims, LaterLinkKnowsMoreUpstreamVictimsThanAPathCarries) {
  start_network(
      {{.name = "ab", .capacity_mbps = 600}, {.name = "bc"}, {.name = "cd", .capacity_mbps = 1200}});
  add_tunnels("a/low", 600, {.tail_end = "d", .bandwidth_mbps = 1});
  add_tunnels("c/low", 600, {.tail_end = "d", .bandwidth_mbps = 1});

  add_tunnel("a/high", {.tail_end = "d", .bandwidth_mbps = 600, .priority = 0});

  EXPECT_EQ(count_down_events("c/low", 600), 0);
}

TEST_F(Victims, ReplyListsThousands) {
  start_network({{.name = "ab", .capacity_mbps = 3000}, {.name = "bc", .capacity_mbps = 3000}});
  add_tunnels("b/low", 3000, {.tail_end = "c", .bandwidth_mbps = 1});

  const Reply reply = put_tunnel("a/high", {.tail_end = "c", .bandwidth_mbps = 3000, .priority = 0});

  EXPECT_EQ(get_tunnel_result(reply).victims.size(), 3000);
}

TEST_F(Victims, ReplyWaitsForNamesOnASlowLink) {
  EXPECT_EQ(preempt_behind_slow_link(250).victims.size(), 250);
}

TEST_F(Victims, ReplyCountsTheNamesThatASlowLinkCannotDeliverInTime) {
  const TunnelResult result = preempt_behind_slow_link(1000);

  EXPECT_EQ(result.victims.size() + result.unlisted_victim_count, 1000);
}

TEST_F(Victims, LinksWaitForTheirVictimsAtTheSameTime) {
  const std::string chain = "abcdefghijklm";
  const std::string head_ends = "nopqrstuvwxy";
  std::vector<ScenarioLink> links;
  for (std::size_t index = 0; index < head_ends.size(); ++index) {
    links.push_back({.name = chain.substr(index, 2)});
    links.push_back({.name = {head_ends[index], chain[index]}, .delay = 180ms});
  }
  start_network(links);
  for (std::size_t index = 0; index < head_ends.size(); ++index) {
    add_tunnels(head_ends.substr(index, 1) + "/low", 1,
                {.tail_end = {chain[index + 1]}, .bandwidth_mbps = 600});
  }

  const Reply reply = put_tunnel("a/high", {.tail_end = "m", .bandwidth_mbps = 600, .priority = 0});

  EXPECT_EQ(get_tunnel_result(reply).victims.size(), head_ends.size());
}

TEST_F(Victims, RequestThatLosesItsPathAfterPreemptingIsNotRefused) {
  start_network({{.name = "ab"}, {.name = "bc"}, {.name = "xb", .delay = 100ms}});
  add_tunnel("x/low", {.tail_end = "c", .bandwidth_mbps = 600});
  const PendingReply reply = submit_put("a/high", {.tail_end = "c", .bandwidth_mbps = 600, .priority = 0});
  while (get_down_count("x/low") == 0 && !*reply) {
    run_for(10ms);
  }

  cut_link("bc");

  EXPECT_EQ(get_outcome(wait_for_reply(reply)), "timeout");
}

TEST_F(Victims, HigherRankWinsIfTwoPreemptionsNeedLinksInOppositeOrder) {
  start_network({{.name = "ab", .delay = 140ms},
                 {.name = "bc", .delay = 140ms},
                 {.name = "cd", .delay = 140ms},
                 {.name = "da", .delay = 140ms}});
  add_tunnels("a/low", 2, {.tail_end = "b", .bandwidth_mbps = 500});
  add_tunnels("c/low", 2, {.tail_end = "d", .bandwidth_mbps = 500});
  wait_for_convergence();
  const auto submit_over = [&](const std::string& routers, Mbps bandwidth_mbps, Priority priority) {
    TunnelSpec spec{.tail_end = {routers.back()}, .bandwidth_mbps = bandwidth_mbps, .priority = priority};
    for (const char router : routers.substr(1)) {
      spec.constraints.explicit_hops.push_back({std::string{router}});
    }
    return submit_put(routers.substr(0, 1) + "/high", spec);
  };

  const PendingReply large = submit_over("abcd", 1000, 0);
  const PendingReply small = submit_over("cdab", 100, 1);

  ASSERT_EQ(get_outcome(wait_for_reply(large)), "ok");
  EXPECT_EQ(get_events("a/high").front().setup.attempt_count, 1);
  EXPECT_NE(get_outcome(wait_for_reply(small)), "ok");
}

}  // namespace
}  // namespace pomona
