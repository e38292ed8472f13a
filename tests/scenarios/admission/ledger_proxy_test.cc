// Head-ends that one wide cut blocks share its ledger queries.
#include <fmt/format.h>

#include "core/wire/frame.pb.h"
#include "scenario.h"

namespace pomona {
namespace {

// The head-ends h0 to h9 reach z only over m and one of 20 owners, whose links to z have 400 Mbit/s free.
class WideCut : public Scenario {
 protected:
  static constexpr int kHeadEndCount = 10;
  static constexpr int kOwnerCount = 20;

  void SetUp() override {
    std::vector<ScenarioLink> links;
    links.reserve(kHeadEndCount + 2 * kOwnerCount);
    for (int index = 0; index < kHeadEndCount; ++index) {
      links.push_back({fmt::format("h{}_m", index)});
    }
    for (int index = 0; index < kOwnerCount; ++index) {
      links.insert(links.end(), {{fmt::format("m_o{}", index)}, {fmt::format("o{}_z", index)}});
    }
    start_network(links);
    for (int index = 0; index < kOwnerCount; ++index) {
      add_tunnel(fmt::format("o{}/filler", index), {.tail_end = "z", .bandwidth_mbps = 600});
    }
    wait_for_convergence();
  }

  // Calls `edit` with each ledger query that m forwards. All queries to the owners pass m or z.
  void edit_queries(const std::function<void(wire::LedgerQuery&)>& edit) {
    get_network().set_output_hook([edit](const std::string& router, Output& output) {
      for (LinkFrame& link_frame : output.link_frames) {
        wire::Frame frame;
        if ((router != "m" && router != "z") || !frame.ParseFromString(link_frame.bytes)) {
          continue;
        }
        for (wire::Datagram& datagram : *frame.mutable_datagrams()) {
          if (wire::DatagramPayload payload;
              payload.ParseFromString(datagram.payload()) && payload.has_ledger_query()) {
            edit(*payload.mutable_ledger_query());
            datagram.set_payload(payload.SerializeAsString());
          }
        }
        link_frame.bytes = frame.SerializeAsString();
      }
    });
  }

  void expect_refusals() {
    std::vector<PendingReply> replies;
    replies.reserve(kHeadEndCount);
    for (int index = 0; index < kHeadEndCount; ++index) {
      replies.push_back(submit_put(fmt::format("h{}/t", index), {.tail_end = "z", .bandwidth_mbps = 500}));
    }
    for (const PendingReply& reply : replies) {
      EXPECT_EQ(get_outcome(wait_for_reply(reply)), "refused: insufficient_bandwidth");
    }
  }

  int query_count = 0;
};

TEST_F(WideCut, RefusalsShareTheQueriesToItsOwners) {
  edit_queries([this](wire::LedgerQuery& /*query*/) { ++query_count; });

  expect_refusals();

  EXPECT_LT(query_count, kHeadEndCount * kOwnerCount / 3);
}

TEST_F(WideCut, ProxyOfAnEarlierReleaseOnlyDelaysTheRefusals) {
  edit_queries([](wire::LedgerQuery& query) { query.clear_owners(); });

  expect_refusals();
}

TEST_F(WideCut, ProxyDoesNotAnswerWithAnEarlierReport) {
  const TunnelSpec spec{.tail_end = "z", .bandwidth_mbps = 500};
  for (const char* filler : {"o3/filler", "o11/filler"}) {
    ASSERT_EQ(get_outcome(run_command("h0", PreviewTunnel{"t", spec})), "refused: insufficient_bandwidth");
    ASSERT_EQ(get_outcome(resize_tunnel(filler, 450)), "ok");

    EXPECT_EQ(get_outcome(run_command("h1", PreviewTunnel{"t", spec})), "ok");

    ASSERT_EQ(get_outcome(resize_tunnel(filler, 600)), "ok");
    wait_for_convergence();
  }
}

}  // namespace
}  // namespace pomona
