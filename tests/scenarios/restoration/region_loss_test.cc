// The work that follows the loss of many routers stays in proportion to its results. See
// journal/region-loss.md.
#include "core/wire/frame.pb.h"
#include "scenario.h"

namespace pomona {
namespace {

class RegionLoss : public Scenario {
 protected:
  static constexpr int kLeafCount = 140;
  static constexpr int kBorderCount = 10;

  static std::string get_leaf(int index) { return "leaf" + std::to_string(index); }

  // The hub a with kLeafCount leaves. Each router of `region` has links to kBorderCount of them.
  void start_star(const std::vector<std::string>& region) {
    std::vector<ScenarioLink> links;
    links.reserve(kLeafCount + (region.size() * kBorderCount));
    for (int index = 0; index < kLeafCount; ++index) {
      links.push_back({"a_" + get_leaf(index)});
    }
    for (const std::string& router : region) {
      for (int index = 0; index < kBorderCount; ++index) {
        links.push_back({router + "_" + get_leaf(index)});
      }
    }
    start_network(links);
  }

  // Counts each query once on each link that it crosses.
  void count_queries() {
    get_network().set_output_hook([this](const std::string& /*router*/, Output& output) {
      for (const LinkFrame& link_frame : output.link_frames) {
        wire::Frame frame;
        frame.ParseFromString(link_frame.bytes);
        for (const wire::Datagram& datagram : frame.datagrams()) {
          wire::DatagramPayload payload;
          query_count += payload.ParseFromString(datagram.payload()) && payload.has_ledger_query() ? 1 : 0;
        }
      }
    });
  }

  int query_count = 0;
};

// Each silent router fails the polls until its leases have expired, which takes over 1 s for all three.
TEST_F(RegionLoss, RequestsForALostTailEndQueryNoRouter) {
  start_star({"w", "x", "y", "z"});
  apply_action(PauseRouterAction{"z"});
  run_for(1500ms);
  count_queries();

  std::vector<PendingReply> replies(20);
  for (int index = 0; index < std::ssize(replies); ++index) {
    replies[index] =
        submit_put(get_leaf(kBorderCount + index) + "/t", {.tail_end = "z", .bandwidth_mbps = 10});
  }
  for (const char* router : {"w", "x", "y"}) {
    run_for(600ms);
    apply_action(PauseRouterAction{router});
  }

  for (const PendingReply& reply : replies) {
    EXPECT_EQ(get_outcome(wait_for_reply(reply)), "refused: unreachable");
  }
  EXPECT_EQ(query_count, 0);
  for (const char* router : {"w", "x", "y", "z"}) {
    apply_action(ResumeRouterAction{router});
  }
}

// Each resize frees bandwidth on ab, but never enough for a/down.
TEST_F(RegionLoss, ChurnRarelyRetriesATunnelThatHasLongBeenDown) {
  start_network(make_diamond());
  add_tunnel("a/full", {.tail_end = "b", .bandwidth_mbps = 900});
  add_tunnel("a/down", {.tail_end = "d", .bandwidth_mbps = 600});
  apply_action(KillRouterAction{"c"});
  run_for(3s);
  ASSERT_THAT(get_path("a/down"), testing::IsEmpty());
  const auto measure_churn_units = [this](int resize_count, Duration interval) {
    const std::uint64_t earlier_units = get_status("a").counters.at("work_units_restoration");
    for (int index = 0; index < resize_count; ++index) {
      EXPECT_EQ(get_outcome(resize_tunnel("a/full", 900 + (index % 2 * 10))), "ok");
      run_for(interval);
    }
    return get_status("a").counters.at("work_units_restoration") - earlier_units;
  };

  const std::uint64_t slow_churn_units = measure_churn_units(8, 500ms);
  EXPECT_GT(slow_churn_units, 0);
  EXPECT_LE(measure_churn_units(160, 20ms), 2 * slow_churn_units);

  ASSERT_EQ(get_outcome(delete_tunnel("a/full")), "ok");
  run_for(Timers{}.bandwidth_pacing_interval + 50ms);
  EXPECT_THAT(get_path("a/down"), testing::ElementsAre("ab", "bd"));
}

}  // namespace
}  // namespace pomona
