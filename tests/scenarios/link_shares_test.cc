// Each kind of payload gets a share of a link, and none ends its adjacency.
#include <fmt/core.h>

#include "scenario.h"

namespace pomona {
namespace {

class LinkShares : public Scenario {
 protected:
  void add_tunnels(const std::string& head_end, std::size_t tunnel_count, const TunnelSpec& spec) {
    constexpr std::size_t kBatchSize = 500;
    for (std::size_t index = 1; index <= tunnel_count; ++index) {
      submit_put(fmt::format("{}/customer-{:05}", head_end, index), spec);
      if (index % kBatchSize == 0 || index == tunnel_count) {
        get_network().wait_for_replies();
      }
    }
    ASSERT_EQ(get_status(head_end).up_tunnel_count, tunnel_count);
  }

  // Costs the link one adjacency loss, since its window must be measured again.
  void reconnect_link(const std::string& link, const LinkConditions& conditions) {
    cut_link(link);
    get_simulator().set_link_conditions(link, conditions);
    repair_link(link);
  }

  std::uint64_t get_loss_count(const std::string& router) {
    return get_status(router).counters.at("adjacency_losses");
  }
};

TEST_F(LinkShares, RecordsCrossALongLinkThatAlwaysHasAgesInFlight) {
  start_network({{.name = "ab", .capacity_mbps = 100'000, .delay = 110ms}, {"bc"}, {"bd"}, {"cd"}});
  add_tunnels("a", 18'000, {.tail_end = "b", .bandwidth_mbps = 1});
  run_for(3s);

  cut_link("bc");
  run_for(1s);

  EXPECT_EQ(get_status("a").database_digest, get_status("b").database_digest);
}

TEST_F(LinkShares, RecordsCrossASlowLinkThatAgesFill) {
  allow_violations("unconfirmed");
  start_network({{.name = "ab", .capacity_mbps = 100'000, .delay = 50ms}, {"bc"}, {"bd"}, {"cd"}});
  add_tunnels("a", 1500, {.tail_end = "b", .bandwidth_mbps = 1});
  reconnect_link("ab", {.rate_kbps = 64});
  run_for(2min);

  cut_link("bc");
  run_for(3s);

  EXPECT_EQ(get_status("a").topology_digest, get_status("b").topology_digest);
  EXPECT_EQ(get_loss_count("a"), 1);
  get_simulator().set_link_conditions("ab", {});
  run_for(15s);
}

}  // namespace
}  // namespace pomona
