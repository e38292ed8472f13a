// A refusal whose smaller side has many routers confirms their links with one shared poll.
#include "core/wire/frame.pb.h"
#include "scenario.h"

namespace pomona {
namespace {

// A chain of the hubs a, b and c, each with 20 leaves. The tail-end z is behind c.
class TopologyPolls : public Scenario {
 protected:
  static constexpr int kLeafCount = 20;

  static std::string get_leaf(const std::string& hub, int index) {
    return "leaf" + hub + std::to_string(index);
  }

  void start_hubs(std::vector<ScenarioLink> links = {}) {
    links.insert(links.end(), {{"ab"}, {"bc"}, {"cz"}});
    for (const std::string hub : {"a", "b", "c"}) {
      for (int index = 0; index < kLeafCount; ++index) {
        links.push_back({hub + "_" + get_leaf(hub, index)});
      }
    }
    start_network(links);
  }

  const TunnelSpec spec{.tail_end = "z", .bandwidth_mbps = 10};
};

TEST_F(TopologyPolls, RefusalsOfManyHeadEndsShareTheirMessages) {
  start_hubs();
  cut_link("cz");
  wait_for_convergence();
  int datagram_count = 0;
  get_network().set_output_hook([&](const std::string& /*router*/, Output& output) {
    for (const LinkFrame& link_frame : output.link_frames) {
      wire::Frame frame;
      datagram_count += frame.ParseFromString(link_frame.bytes) ? frame.datagrams_size() : 0;
    }
  });

  std::vector<PendingReply> replies(kLeafCount);
  for (int index = 0; index < kLeafCount; ++index) {
    replies[index] = submit_put(get_leaf("a", index) + "/t", spec);
  }

  for (const PendingReply& reply : replies) {
    EXPECT_EQ(get_outcome(wait_for_reply(reply)), "refused: unreachable");
  }
  get_network().set_output_hook([](const std::string& /*router*/, Output& /*output*/) {});
  // A head-end exchanges two datagrams each with c and the coordinator, over at most 4 links. There are at
  // most two polls, with two datagrams for each of 62 links. Queries to all routers take over 7,000.
  EXPECT_LE(datagram_count, kLeafCount * 4 * 4 + 2 * 2 * 62);
}

// The record of the returning link waits for the other links of its routers, which stay down.
TEST_F(TopologyPolls, PreviewFindsALinkThatIsUpBeforeItsRecords) {
  start_hubs({{"ab2"}, {"cz2"}, {"az"}});
  const RouterSettings complete = get_simulator().get_settings("a");
  RouterSettings reduced = complete;
  std::erase_if(reduced.links, [](const LinkSettings& link) { return link.name == "az"; });
  ASSERT_EQ(get_outcome(run_command("a", Reconfigure{reduced})), "ok");
  for (const char* link : {"ab2", "cz", "cz2"}) {
    cut_link(link);
  }
  run_for(15s);
  ASSERT_EQ(get_outcome(run_command("a", Reconfigure{complete})), "ok");
  run_for(20ms);
  ASSERT_TRUE(get_link("az").is_up);

  EXPECT_EQ(get_outcome(run_command(get_leaf("b", 0), PreviewTunnel{"t", spec})), "ok");
}

// The side of the tail-end has 43 routers. No poll ends, because the replies of x, on the other side, are
// lost.
TEST_F(TopologyPolls, QueriesReplacePollsThatKeepFailing) {
  std::vector<ScenarioLink> links{{"ax"}};
  for (int index = kLeafCount; index < 3 * kLeafCount; ++index) {
    links.push_back({"a_" + get_leaf("a", index)});
  }
  start_hubs(links);
  add_tunnel("a/full", {.tail_end = "b", .bandwidth_mbps = 1000});
  int lost_count = 0;
  get_network().set_output_hook([&](const std::string& router, Output& output) {
    for (LinkFrame& link_frame : output.link_frames) {
      if (wire::Frame frame; router == "x" && frame.ParseFromString(link_frame.bytes)) {
        for (wire::Datagram& datagram : *frame.mutable_datagrams()) {
          wire::DatagramPayload payload;
          payload.ParseFromString(datagram.payload());
          if (payload.has_poll_reply()) {
            payload.mutable_poll_reply()->set_poll_id(++lost_count);
            datagram.set_payload(payload.SerializeAsString());
            link_frame.bytes = frame.SerializeAsString();
          }
        }
      }
    }
  });

  EXPECT_EQ(get_outcome(put_tunnel("a/t", spec)), "refused: insufficient_bandwidth");

  get_network().set_output_hook([](const std::string& /*router*/, Output& /*output*/) {});
  EXPECT_GT(lost_count, 0);
}

// The head-end has recorded the cut of "ab" and "xy". The last records of x and y show "xy" as up and full.
TEST_F(TopologyPolls, RefusalAwaitsNoOwnerThatWasLostAfterItsCutWasRecorded) {
  std::vector<ScenarioLink> links{{"ax"}, {"xy"}, {"yc"}};
  for (int index = kLeafCount; index < 3 * kLeafCount; ++index) {
    links.push_back({"a_" + get_leaf("a", index)});
  }
  start_hubs(links);
  add_tunnel("a/full", {.tail_end = "b", .bandwidth_mbps = 1000});
  add_tunnel("x/full", {.tail_end = "y", .bandwidth_mbps = 1000});
  wait_for_convergence();
  ASSERT_EQ(get_outcome(put_tunnel("a/t", spec)), "refused: insufficient_bandwidth");
  cut_link("ax");
  cut_link("yc");
  wait_for_convergence();

  EXPECT_EQ(get_outcome(put_tunnel("a/t", spec)), "refused: insufficient_bandwidth");
}

// The long links stand for late routers: a poll takes 3.2 s, and too many routers rule out queries.
TEST_F(TopologyPolls, StartWithTheRequestIfTheTailEndIsUnreachable) {
  const std::string chain = "cdefghijkl";
  std::vector<ScenarioLink> links;
  for (std::size_t index = 0; index + 1 < chain.size(); ++index) {
    links.push_back({.name = chain.substr(index, 2), .delay = 180ms});
  }
  for (int index = kLeafCount; index < 5 * kLeafCount; ++index) {
    links.push_back({"b_" + get_leaf("b", index)});
  }
  start_hubs(links);
  cut_link("cz");
  wait_for_convergence();

  EXPECT_EQ(get_outcome(put_tunnel("a/t", spec)), "refused: unreachable");
}

// The damping keeps each flapping link out of the records, and at any time one of them is up.
TEST_F(TopologyPolls, ConfirmThatATailEndIsUnreachableWhileOtherLinksFlap) {
  constexpr int kFlappingLinkCount = 16;
  std::vector<ScenarioLink> links;
  links.reserve(kFlappingLinkCount);
  for (int index = 0; index < kFlappingLinkCount; ++index) {
    links.push_back({.name = get_leaf("a", index) + "_" + get_leaf("b", index), .metric = 100, .delay = 5ms});
  }
  for (int index = kLeafCount; index < 5 * kLeafCount; ++index) {
    links.push_back({"b_" + get_leaf("b", index)});
  }
  start_hubs(links);
  cut_link("cz");
  PendingReply reply;
  for (int step = 0; step < 8 * kFlappingLinkCount; ++step) {
    cut_link(links[step % kFlappingLinkCount].name);
    repair_link(links[(step + 3) % kFlappingLinkCount].name);
    reply = step == 6 * kFlappingLinkCount ? submit_put("a/t", spec) : reply;
    run_for(200ms);
  }
  EXPECT_EQ(get_outcome(wait_for_reply(reply)), "refused: unreachable");
}

}  // namespace
}  // namespace pomona
