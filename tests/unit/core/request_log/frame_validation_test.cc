#include <gmock/gmock.h>

#include "core/request_log/log_codec.h"
#include "log_cluster.h"

namespace pomona {
namespace {

using testing::HasSubstr;

template <typename Frame>
struct InvalidFrame {
  std::function<void(Frame&)> fill_frame;
  std::string expected_message;
};

const std::string invalid_value = "invalid";

void set_append(wire::OwnerFrame& frame, const std::string& key, std::uint64_t previous_index,
                std::uint64_t index) {
  frame.mutable_append()->set_previous_index(previous_index);
  add_update(*frame.mutable_append()->mutable_updates(), key, &invalid_value, index);
}

class FrameValidationTest : public testing::Test, public LogCluster {
 protected:
  FrameValidationTest() {
    run_until_idle();
    append_entry("t1", "value");
    run_until_idle();
  }

  // The frame must close the session with an alarm and write nothing, and the session must then recover.
  void expect_refusal(const std::string& receiver, const std::string& bytes, const std::string& message) {
    LogNode& node = get_node(receiver);
    node.alarms.clear();
    node.log->handle_session_frame({kOwner, "a"}, bytes);
    EXPECT_THAT(node.context->output.session_closes, testing::ElementsAre(SessionId{kOwner, "a"})) << message;
    EXPECT_THAT(node.context->output.storage_writes, testing::IsEmpty()) << message;
    finish_slice(receiver);
    EXPECT_THAT(node.alarms, testing::ElementsAre(testing::Field(&AlarmEvent::message, HasSubstr(message))));
    run_until_idle();
    EXPECT_TRUE(get_owner_status().replicas[0].is_caught_up) << message;
  }
};

TEST_F(FrameValidationTest, ReplicaRefusesInvalidRequests) {
  const auto set_state = [](wire::OwnerFrame& frame, const LogHeader& header) {
    *frame.mutable_state()->mutable_header() = encode_header(header);
    frame.mutable_state()->add_is_bucket_stale(true);
  };
  const std::vector<InvalidFrame<wire::OwnerFrame>> cases = {
      {[](auto& /*frame*/) {}, "no known request"},
      {[](auto& frame) { frame.mutable_fetch(); }, "continues no transfer"},
      {[](auto& frame) { frame.mutable_fetch()->mutable_summary(); }, "a summary has 0 buckets"},
      {[](auto& frame) { frame.mutable_state(); }, "names no buckets"},
      {[&](auto& frame) { set_state(frame, {.promised_epoch = 9, .position = {9, 1}, .digest = 1}); },
       "do not match its digest"},
      {[&](auto& frame) { set_state(frame, {.format_version = 3}); }, "a copy has format 3"},
      {[](auto& frame) { frame.set_promise_epoch(0); }, "epoch 0 is out of range"},
      {[](auto& frame) { frame.set_promise_epoch(kMaxLogCounter + 1); }, "out of range"},
      {[](auto& frame) { set_append(frame, "t2", 2, 3); }, "previous_index 2, expected 1"},
      {[](auto& frame) { set_append(frame, "t2", 1, 1); }, "index 1, expected more than 1"},
      {[](auto& frame) { set_append(frame, "", 1, 2); }, "key of 0 bytes"},
      {[](auto& frame) { set_append(frame, std::string(kMaxLogEntryBytes, 'k'), 1, 2); },
       "key of 65536 bytes"},
      {[&](auto& frame) { set_state(frame, {1, {1, 0}}); }, "older than the stored copy"},
      {[&](auto& frame) { set_state(frame, {1, {9, 1}}); }, "invalid position"},
      {[&](auto& frame) { set_state(frame, {9, {9, 1}, {"b", "a"}}); }, "not a sorted list"},
      {[&](auto& frame) {
         set_state(frame, {9, {9, 1}});
         add_update(*frame.mutable_state()->mutable_updates(), "t2", &invalid_value, 2);
       },
       "holds an entry of index 2"},
  };
  for (const auto& [fill_frame, expected_message] : cases) {
    wire::OwnerFrame frame;
    fill_frame(frame);
    expect_refusal("a", frame.SerializeAsString(), expected_message);
  }
  expect_refusal("a", "\xff\xff", "malformed");
}

TEST_F(FrameValidationTest, ReplicaRefusesRequestsOutOfOrder) {
  wire::OwnerFrame append;
  set_append(append, "t2", 1, 2);
  get_node("a").log->handle_session_connected({kOwner, "a"});
  expect_refusal("a", append.SerializeAsString(), "not a hello");

  get_owner().handle_session_connected({kOwner, "a"});
  get_node("a").log->handle_session_connected({kOwner, "a"});
  finish_slice(kOwner);
  deliver_to_replica("a");
  get_connection("a").frames_to_owner.clear();
  expect_refusal("a", append.SerializeAsString(), "precedes the state");
}

TEST_F(FrameValidationTest, OwnerRefusesInvalidResponses) {
  const std::vector<InvalidFrame<wire::ReplicaFrame>> cases = {
      {[](auto& /*frame*/) {}, "no known response"},
      {[](auto& frame) { frame.set_request_number(0); }, "request_number 0 is not outstanding"},
      {[](auto& frame) { frame.set_request_number(2); }, "request_number 2 is not outstanding"},
      {[](auto& frame) { frame.mutable_status()->set_protocol_version(1); }, "1 was not offered"},
      {[](auto& frame) { frame.set_synced_index(1); }, "precedes a status"},
      {[](auto& frame) {
         frame.mutable_status()->set_protocol_version(kMaxLogProtocolVersion);
         frame.mutable_status()->mutable_header()->set_epoch(5);
       },
       "invalid position"},
  };
  for (const auto& [fill_frame, expected_message] : cases) {
    get_owner().handle_session_connected({kOwner, "a"});
    wire::ReplicaFrame frame;
    frame.set_request_number(1);
    fill_frame(frame);
    expect_refusal(kOwner, frame.SerializeAsString(), expected_message);
  }
  expect_refusal(kOwner, "\xff\xff", "malformed");
}

TEST_F(FrameValidationTest, ReplicaNegotiatesTheHighestCommonVersion) {
  const auto send_hello = [&](std::uint32_t min_version, std::uint32_t max_version) {
    wire::OwnerFrame hello;
    hello.mutable_hello()->set_min_protocol_version(min_version);
    hello.mutable_hello()->set_max_protocol_version(max_version);
    get_node("a").log->handle_session_frame({kOwner, "a"}, hello.SerializeAsString());
    finish_slice("a");
    wire::ReplicaFrame response;
    response.ParseFromString(get_connection("a").frames_to_owner.back());
    return response;
  };
  EXPECT_EQ(send_hello(2, 9).status().protocol_version(), kMaxLogProtocolVersion);
  EXPECT_EQ(send_hello(8, 9).refusal().cause(), wire::LogRefusal::CAUSE_PROTOCOL_VERSION);
  EXPECT_TRUE(send_hello(0, 1).has_refusal());
  EXPECT_THAT(get_node("a").alarms.back().message, HasSubstr("it needs protocol versions 0 to 1"));
}

TEST_F(FrameValidationTest, RepeatedSessionResetsRaiseNoAlarm) {
  for (int attempt = 0; attempt < 5; ++attempt) {
    get_owner().handle_session_connected({kOwner, "a"});
    get_owner().handle_session_closed({kOwner, "a"});
  }
  finish_slice(kOwner);
  EXPECT_THAT(get_node(kOwner).alarms, testing::IsEmpty());
  EXPECT_EQ(get_owner_status().replicas[0].failure, "not connected");
}

TEST_F(FrameValidationTest, SessionsOfOtherRoutersAreClosed) {
  const std::vector<SessionId> sessions = {{kOwner, "d"}, {"a", "b"}, {"no/name", kOwner}};
  for (const SessionId& session : sessions) {
    get_owner().handle_session_connected(session);
  }
  EXPECT_EQ(get_node(kOwner).context->output.session_closes, sessions);
}

TEST_F(FrameValidationTest, OutputOfAReplacedConnectionIsDiscarded) {
  get_owner().handle_session_frame({kOwner, "a"}, "\xff\xff");
  get_owner().handle_session_connected({kOwner, "a"});
  get_owner().handle_session_connected({kOwner, "a"});
  EXPECT_THAT(get_node(kOwner).context->output.session_closes, testing::IsEmpty());
  EXPECT_EQ(get_node(kOwner).context->output.session_frames.size(), 1U);
}

}  // namespace
}  // namespace pomona
