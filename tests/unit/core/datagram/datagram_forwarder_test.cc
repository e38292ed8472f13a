#include "core/datagram/datagram_forwarder.h"

#include <gmock/gmock.h>

namespace pomona {
namespace {

TEST(DatagramForwarderTest, UrgentPayloadOvertakesAPlanAndEachReachesTheHandlerOfItsType) {
  const LinkId link = make_link_id("ab");
  Context context;
  DatagramForwarder sender(context);
  DatagramForwarder receiver(context);
  std::vector<std::string> handled_types;
  receiver.add_handler(wire::DatagramPayload::kPlan, [&](auto&&...) { handled_types.emplace_back("plan"); });
  receiver.add_handler(wire::DatagramPayload::kLedgerQuery,
                       [&](auto&&...) { handled_types.emplace_back("query"); });
  wire::DatagramPayload payload;
  payload.mutable_plan();
  sender.send_payload(std::array{link}, payload);  // Dropped: the link has no adjacency.
  sender.handle_adjacency_up(link);
  sender.send_payload(std::array{link}, payload);
  payload.mutable_inventory();
  sender.send_payload(std::array{link}, payload);  // The receiver has no handler.
  payload.mutable_ledger_query();
  sender.send_payload(std::array{link}, payload);

  while (sender.get_send_time(link) != kNever) {
    wire::Frame frame;
    sender.fill_frame(link, frame, kMaxFrameBytes);
    for (const wire::Datagram& datagram : frame.datagrams()) {
      receiver.forward_datagram(datagram);
    }
  }

  EXPECT_THAT(handled_types, testing::ElementsAre("query", "plan"));
}

}  // namespace
}  // namespace pomona
