#include "forwarder/flow_table.h"

#include <gmock/gmock.h>

namespace pomona {
namespace {

using namespace std::chrono_literals;
using openflow::FlowChange;
using openflow::Instructions;
using testing::ElementsAre;
using testing::IsEmpty;

class FlowTableTest : public testing::Test {
 protected:
  static ForwardingEntry make_push(const std::string& name, Label label) {
    return {ForwardingAction::kPush, {"a", name}, {"10.0.0.0/8"}, 0, "east", label};
  }
  static std::uint64_t get_metadata(const std::string& name) {
    return to_integer(make_tunnel_id(make_router_id("a"), name));
  }
  std::vector<FlowChange> take_changes() { return table.take_changes(ports, false); }

  FlowTable table{{.host_port = "host", .ports_by_link = {{"west", "eth2"}}}};
  PortNumbers ports{{"host", 1}, {"east", 2}, {"eth2", 3}};
  const ForwardingEntry swap{ForwardingAction::kSwap, {"b", "t"}, {}, 20, "west", 30};
  const TimePoint now{100s};
};

TEST_F(FlowTableTest, NewPathChangesOneFlow) {
  table.set_entry(make_push("t", 16));
  EXPECT_EQ(take_changes().size(), 2);
  table.set_entry(make_push("t", 17));
  EXPECT_THAT(
      take_changes(),
      ElementsAre(FlowChange{
          kTunnelTable,
          0,
          {.metadata = get_metadata("t")},
          Instructions{.source_mac = make_tunnel_tag({"a", "t"}), .pushed_label = 17, .out_port = 2}}));
}

TEST_F(FlowTableTest, RemovedLabelLingers) {
  table.set_entry(swap);
  EXPECT_EQ(take_changes().at(0).instructions, (Instructions{.swapped_label = 30, .out_port = 3}));
  table.remove_entry(swap, now);
  table.expire_entries(now + kEntryLingerTime - 1us);
  EXPECT_THAT(take_changes(), IsEmpty());
  table.expire_entries(now + kEntryLingerTime);
  EXPECT_THAT(take_changes(),
              ElementsAre(FlowChange{
                  kLabelTable, 0, {.label = 20, .source_mac = make_tunnel_tag(swap.tunnel)}, std::nullopt}));
}

TEST_F(FlowTableTest, ReassignedLabelHasAFlowForEachTunnelUntilTheOldOneExpires) {
  table.set_entry(swap);
  const openflow::Match old_match = take_changes().at(0).match;
  table.replace_entries({{ForwardingAction::kPop, {"b", "other"}, {}, swap.in_label}}, now);
  EXPECT_NE(take_changes().at(0).match, old_match);
  table.expire_entries(now + kEntryLingerTime);
  EXPECT_THAT(take_changes(), ElementsAre(FlowChange{kLabelTable, 0, old_match, std::nullopt}));
}

TEST_F(FlowTableTest, ReplacementChangesOnlyWhatDiffers) {
  table.replace_entries({swap, make_push("t", 16)}, now);
  std::ignore = take_changes();
  table.replace_entries({swap, make_push("t", 16)}, now);
  table.expire_entries(now + 1h);
  EXPECT_THAT(take_changes(), IsEmpty());
  table.replace_entries({}, now);
  table.expire_entries(now + 1h);
  const auto is_deletion = testing::Field(&FlowChange::instructions, std::nullopt);
  EXPECT_THAT(take_changes(), ElementsAre(is_deletion, is_deletion, is_deletion));
}

TEST_F(FlowTableTest, SharedPrefixTakesTheFirstTunnelWithAPath) {
  const auto lose_path = [&](const std::string& name) {
    table.set_entry({ForwardingAction::kDrop, {"a", name}, {"10.0.0.0/8"}});
    return take_changes().back().instructions.value();
  };
  table.set_entry(make_push("second", 17));
  table.set_entry(make_push("first", 16));
  EXPECT_EQ(take_changes().back().instructions.value().metadata, get_metadata("first"));
  EXPECT_EQ(lose_path("first").metadata, get_metadata("second"));
  EXPECT_EQ(lose_path("second").metadata, get_metadata("first"));
  for (const FlowChange& flow : table.take_changes(ports, true)) {
    EXPECT_FALSE(flow.table == kTunnelTable && flow.instructions);
  }
}

TEST_F(FlowTableTest, UnconfirmedTunnelKeepsAPrefixOnlyIfNoOtherIsUp) {
  const auto unconfirm_tunnel = [&](const std::string& name) {
    ForwardingEntry entry = make_push(name, 16);
    entry.is_unconfirmed = true;
    table.set_entry(entry);
    return take_changes().back().instructions.value().metadata;
  };
  table.set_entry({ForwardingAction::kDrop, {"a", "down"}, {"10.0.0.0/8"}});
  table.set_entry(make_push("first", 16));
  table.set_entry(make_push("second", 16));
  std::ignore = take_changes();
  EXPECT_EQ(unconfirm_tunnel("first"), get_metadata("second"));
  EXPECT_EQ(unconfirm_tunnel("second"), get_metadata("first"));
}

TEST_F(FlowTableTest, EntryGetsItsFlowOnceThePortExists) {
  ports.erase("eth2");
  table.set_entry(swap);
  EXPECT_EQ(take_changes().at(0).instructions, std::nullopt);
  EXPECT_THAT(table.update_missing_ports(ports), ElementsAre("eth2"));
  ports["eth2"] = 9;
  EXPECT_EQ(table.take_changes(ports, true).back().instructions.value().out_port, 9);
  EXPECT_THAT(table.update_missing_ports(ports), IsEmpty());
}

TEST_F(FlowTableTest, PortIsNoLongerMissingOnceNoEntryNeedsIt) {
  ports.erase("east");
  table.set_entry(make_push("t", 16));
  std::ignore = take_changes();
  EXPECT_THAT(table.update_missing_ports(ports), ElementsAre("east"));
  table.remove_entry(make_push("t", 16), now);
  EXPECT_THAT(table.update_missing_ports(ports), IsEmpty());
}

}  // namespace
}  // namespace pomona
