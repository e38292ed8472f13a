#include "forwarder/switch_programmer.h"

#include <gmock/gmock.h>

namespace pomona {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;

class SwitchProgrammerTest : public testing::Test {
 protected:
  // Returns once the switch has its first flows, and the lease flow is in an open bundle.
  void SetUp() override {
    programmer.set_version({1, 7});
    programmer.confirm_table(now);
    programmer.handle_connected();
    ASSERT_EQ(programmer.take_output(now), openflow::encode_greeting());
    ASSERT_EQ(deliver_message(openflow::PortList{{{1, "host"}, {2, "east"}}}), "");
    ASSERT_NE(deliver_message(openflow::FlowUpdates{.ends_listing = true}), "");
    ASSERT_EQ(deliver_message(openflow::BundleCommitted{}), encode_lease(29s));
  }

  static std::string encode_lease(std::chrono::seconds duration) {
    return openflow::encode_bundle(Bundle{make_lease_flow(duration)}) + openflow::encode_flow_count_request();
  }

  // Returns the programmer's answer.
  std::string deliver_message(const openflow::Message& message) {
    EXPECT_TRUE(programmer.handle_message(message, now));
    return programmer.take_output(now);
  }

  void commit_lease() {
    ASSERT_EQ(deliver_message(first_counts), openflow::encode_bundle_commit());
    ASSERT_EQ(deliver_message(openflow::BundleCommitted{}), "");
  }

  SwitchProgrammer programmer{{.host_port = "host"}};
  TimePoint now{100s};
  const openflow::FlowCounts first_counts{{1, 2, 0, 0}};
};

TEST_F(SwitchProgrammerTest, VersionIsProgrammedOnlyWithItsLease) {
  EXPECT_FALSE(programmer.get_programmed_version());
  EXPECT_FALSE(programmer.take_verification(now));
  commit_lease();
  EXPECT_EQ(programmer.get_programmed_version(), (AcknowledgeForwarding{1, 7}));
  EXPECT_TRUE(programmer.take_verification(now));
}

TEST_F(SwitchProgrammerTest, LeaseThatAStallWouldExtendIsReplaced) {
  now += 3s;
  EXPECT_EQ(deliver_message(first_counts), openflow::encode_bundle_discard() + encode_lease(21s));
  now += 35s;
  EXPECT_EQ(deliver_message(first_counts), openflow::encode_bundle_discard());
  EXPECT_FALSE(programmer.take_verification(now));
}

TEST_F(SwitchProgrammerTest, UnreportedFlowPreventsTheLease) {
  EXPECT_THAT(programmer.handle_message(openflow::FlowCounts{{1, 2, 0, 1}}, now).error(),
              HasSubstr("have 1, 2, 0, 1 flows"));
  EXPECT_THAT(programmer.handle_message(openflow::FlowUpdates{.has_gap = true}, now).error(),
              HasSubstr("paused"));
}

TEST_F(SwitchProgrammerTest, RestoredLeaseIsDeletedOnceTheTableIsOutdated) {
  commit_lease();
  now += kSwitchLeaseTime;
  openflow::FlowChange lease = make_lease_flow({});
  lease.instructions.reset();
  EXPECT_EQ(deliver_message(openflow::FlowUpdates{{{lease.make_key(), "", 0, /*has_timeout=*/true}}}),
            openflow::encode_bundle(Bundle{lease}) + openflow::encode_bundle_commit());
}

TEST_F(SwitchProgrammerTest, UnrelatedPortChangesNoFlow) {
  commit_lease();
  EXPECT_EQ(deliver_message(openflow::PortStatus{{3, "other"}}), "");
  EXPECT_EQ(deliver_message(openflow::PortStatus{{3, "other"}, /*is_deleted=*/true}), "");
}

TEST_F(SwitchProgrammerTest, PortsWithOneTruncatedNameAreNotUsed) {
  commit_lease();
  const std::string name = "green-bay_chica";
  programmer.get_table().set_entry({ForwardingAction::kSwap, {"b", "t"}, {}, 20, name, 30});
  EXPECT_TRUE(programmer.handle_message(openflow::PortStatus{{3, name}}, now));
  EXPECT_EQ(deliver_message(openflow::PortStatus{{4, name}}), "");
  EXPECT_THAT(programmer.find_error(now), HasSubstr("15 bytes"));
  EXPECT_NE(deliver_message(openflow::PortStatus{{4, name}, /*is_deleted=*/true}), "");
  EXPECT_EQ(programmer.find_error(now), "");
}

TEST_F(SwitchProgrammerTest, PortThatStaysDownIsAnErrorWhileAnEntryNeedsIt) {
  commit_lease();
  EXPECT_EQ(deliver_message(openflow::PortStatus{{2, "east", /*is_down=*/true}}), "");
  EXPECT_EQ(programmer.find_error(now + 1min), "");
  programmer.get_table().set_entry({ForwardingAction::kSwap, {"b", "t"}, {}, 20, "east", 30});
  EXPECT_EQ(programmer.find_error(now + kEntryLingerTime), "");
  EXPECT_THAT(programmer.find_error(now + 1min), HasSubstr("the port east is down"));
  now += 2min;
  EXPECT_THAT(programmer.find_error(now), HasSubstr("the port east is down"));
  deliver_message(openflow::PortStatus{{2, "east"}});
  EXPECT_EQ(programmer.find_error(now), "");
}

TEST_F(SwitchProgrammerTest, PortThatDropsTrafficAndReturnsIsAnError) {
  commit_lease();
  programmer.get_table().set_entry({ForwardingAction::kSwap, {"b", "t"}, {}, 20, "east", 30});
  deliver_message(openflow::PortStatus{{2, "east", /*is_down=*/true}});
  deliver_message(openflow::BundleCommitted{});
  now += 4s;
  EXPECT_EQ(programmer.find_error(now), "");
  EXPECT_FALSE(programmer.take_verification(now));
  deliver_message(openflow::PortStatus{{2, "east"}});
  EXPECT_THAT(programmer.find_error(now + 4s), HasSubstr("the port east was down"));
  EXPECT_EQ(programmer.find_error(now + 5s), "");
}

TEST_F(SwitchProgrammerTest, PortWhoseTrafficTheRouterHasMovedIsNoError) {
  commit_lease();
  const ForwardingEntry entry{ForwardingAction::kSwap, {"b", "t"}, {}, 20, "east", 30};
  programmer.get_table().set_entry(entry);
  deliver_message(openflow::PortStatus{{2, "east", /*is_down=*/true}});
  programmer.get_table().remove_entry(entry, now);
  now += 1s;
  EXPECT_EQ(programmer.find_error(now), "");
  EXPECT_TRUE(programmer.take_verification(now + 4s));
  programmer.get_table().set_entry(entry);
  deliver_message(openflow::PortStatus{{2, "east"}});
  EXPECT_EQ(programmer.find_error(now), "");
}

TEST_F(SwitchProgrammerTest, PortThatFlapsWithoutAnEntryIsOmittedFromOneReport) {
  commit_lease();
  deliver_message(openflow::PortStatus{{2, "east", /*is_down=*/true}});
  now += 4s;
  EXPECT_FALSE(programmer.take_verification(now));
  EXPECT_EQ(deliver_message(openflow::PortStatus{{2, "east"}}), "");
  EXPECT_TRUE(programmer.take_verification(now));
  EXPECT_THAT(programmer.take_working_links(now), testing::IsEmpty());
  EXPECT_THAT(programmer.take_working_links(now), testing::ElementsAre("east"));

  deliver_message(openflow::PortStatus{{2, "east", /*is_down=*/true}});
  now += 1s;
  EXPECT_EQ(deliver_message(openflow::PortStatus{{2, "east"}}), encode_lease(24s));
}

TEST_F(SwitchProgrammerTest, SwitchThatDoesNotAnswerIsAnError) {
  EXPECT_EQ(programmer.find_error(now + 2s), "");
  EXPECT_THAT(programmer.find_error(now + 3s), HasSubstr("does not answer"));
  commit_lease();
  EXPECT_EQ(programmer.find_error(now + 3s), "");
}

TEST_F(SwitchProgrammerTest, EndlessCorrectionsArePacedAndReported) {
  commit_lease();
  const openflow::FlowUpdates foreign_flow{{{{kLabelTable, 9, {}}, ""}}};
  int correction_count = 0;
  for (; correction_count < 1000 && !deliver_message(foreign_flow).empty(); ++correction_count) {
    deliver_message(openflow::BundleCommitted{});
    deliver_message(openflow::FlowCounts{{2, 2, 0, 0}});
    deliver_message(openflow::BundleCommitted{});
  }
  EXPECT_EQ(correction_count, 101);
  EXPECT_THAT(programmer.find_error(now), HasSubstr("another program"));
  EXPECT_NE(programmer.take_output(now + 1s), "");
}

}  // namespace
}  // namespace pomona
