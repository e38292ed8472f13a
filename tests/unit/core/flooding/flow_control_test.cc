#include "core/flooding/flow_control.h"

#include <gtest/gtest.h>

namespace pomona {
namespace {

wire::FloodingBatch send_topology_record(FlowControl& sender) {
  wire::FloodingBatch message;
  message.mutable_topology()->add_bodies("body");
  sender.finish_message(message);
  return message;
}

TEST(FlowControl, CreditIsDueExactlyWhenTheWindowHasClosed) {
  FlowControl sender;
  FlowControl receiver;
  for (int count = 0; count < 100 && sender.is_window_open(); ++count) {
    EXPECT_FALSE(receiver.is_credit_due());
    receiver.record_processed(send_topology_record(sender));
  }
  EXPECT_FALSE(sender.is_window_open());
  EXPECT_TRUE(receiver.is_credit_due());

  wire::FloodingBatch reply;
  receiver.finish_message(reply);
  sender.handle_credit(reply.credit());
  EXPECT_TRUE(sender.is_window_open());
  EXPECT_FALSE(receiver.is_credit_due());
  EXPECT_FALSE(sender.is_credit_due());
}

TEST(FlowControl, ExcessCreditDoesNotCloseTheWindow) {
  FlowControl sender;
  send_topology_record(sender);
  wire::FloodingBatch reply;
  reply.set_credit(1'000'000);
  sender.handle_credit(reply.credit());
  EXPECT_TRUE(sender.is_window_open());
}

}  // namespace
}  // namespace pomona
