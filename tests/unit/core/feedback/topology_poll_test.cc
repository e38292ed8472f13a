#include "core/feedback/topology_poll.h"

#include <gtest/gtest.h>

#include "core/datagram/datagram_forwarder.h"

namespace pomona {
namespace {

// One router of the network a - b, with its own copies of both records.
struct PolledRouter {
  PolledRouter(Context& context, const Graph& graph, std::string_view name)
      : id(make_router_id(name)),
        datagrams(context),
        poll(
            context, id, graph, datagrams,
            [this](RouterId router, const wire::DatagramPayload& payload) {
              datagrams.send_payload(std::span(links).first(router == id ? 0 : 1), payload);
            },
            [this] { return links; }) {
    datagrams.handle_adjacency_up(links.front());
    poll.set_record_source([this](RouterId router) { return std::string_view(records.at(router)); });
  }

  RouterId id;
  std::vector<LinkId> links = {make_link_id("ab")};
  std::map<RouterId, std::string> records = {{make_router_id("a"), "a1"}, {make_router_id("b"), "b1"}};
  DatagramForwarder datagrams;
  TopologyPoll poll;
};

class TopologyPollTest : public testing::Test {
 protected:
  TopologyPollTest() {
    graph.set_router("a", std::array{AdvertisedLink{{.name = "ab", .neighbor = "b"}, 1}});
    graph.set_router("b", std::array{AdvertisedLink{{.name = "ab", .neighbor = "a"}, 1}});
  }

  // Returns whether a poll by a confirms its records. With `is_b_old`, b sends only the fields of 0.3.0.
  bool poll_records(bool is_b_old = false) {
    const TimePoint since = context.now.monotonic += std::chrono::seconds(1);
    a.poll.request_poll(since);
    for (int round = 0; round < 4; ++round) {
      deliver_datagrams(a, b, /*is_sender_old=*/false);
      deliver_datagrams(b, a, is_b_old);
    }
    EXPECT_TRUE(a.poll.is_confirmed(since));
    return a.poll.are_records_confirmed(since);
  }

  static void deliver_datagrams(PolledRouter& sender, PolledRouter& receiver, bool is_sender_old) {
    if (sender.poll.get_next_deadline() != kNever) {
      sender.poll.start_poll();
    }
    if (sender.datagrams.get_send_time(sender.links.front()) == kNever) {
      return;
    }
    wire::Frame frame;
    sender.datagrams.fill_frame(sender.links.front(), frame, kMaxDatagramPayloadBytes);
    for (const wire::Datagram& datagram : frame.datagrams()) {
      wire::DatagramPayload payload;
      ASSERT_TRUE(payload.ParseFromString(datagram.payload()));
      if (is_sender_old && payload.has_poll_reply()) {
        payload.mutable_poll_reply()->clear_record_digest();
        payload.mutable_poll_reply()->clear_record_count();
      } else if (is_sender_old && payload.has_poll_result()) {
        payload.mutable_poll_result()->clear_record_digest();
        payload.mutable_poll_result()->clear_record_count();
      }
      receiver.datagrams.send_payload({}, payload);
    }
  }

  Context context;
  Graph graph;
  PolledRouter a{context, graph, "a"};
  PolledRouter b{context, graph, "b"};
};

TEST_F(TopologyPollTest, OutdatedRecordWithTheSameLinksIsNotConfirmed) {
  EXPECT_TRUE(poll_records());
  b.records[b.id] = "b2";
  EXPECT_FALSE(poll_records());
  a.records[b.id] = "b2";
  EXPECT_TRUE(poll_records());
}

TEST_F(TopologyPollTest, RouterWithoutRecordDigestsConfirmsByItsLinks) {
  EXPECT_TRUE(poll_records(/*is_b_old=*/true));
}

}  // namespace
}  // namespace pomona
