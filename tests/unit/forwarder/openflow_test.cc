#include "forwarder/openflow.h"

#include <absl/strings/escaping.h>
#include <gmock/gmock.h>

namespace pomona::openflow {
namespace {

using testing::HasSubstr;

// The deletion of the port 7, "east".
constexpr const char* kPortStatusHex =
    "050c003800000000"
    "0100000000000000"
    "00000007002800000200000000010000"
    "65617374000000000000000000000000"
    "0000000000000000";

std::string get_error(const char* hex) {
  const std::string bytes = absl::HexStringToBytes(hex);
  std::string_view input = bytes;
  const auto message = take_message(input);
  return message ? "" : message.error();
}

TEST(OpenFlow, TakesOnlyAWholeMessage) {
  const std::string bytes = absl::HexStringToBytes(kPortStatusHex);
  for (std::size_t size = 0; size < bytes.size(); ++size) {
    std::string_view input = std::string_view(bytes).substr(0, size);
    EXPECT_FALSE(take_message(input).value());
    EXPECT_EQ(input.size(), size);
  }
  std::string_view input = bytes;
  const auto status = std::get<PortStatus>(take_message(input).value().value());
  EXPECT_EQ(std::tie(status.port.number, status.port.name, status.is_deleted), std::tuple(7, "east", true));
  EXPECT_TRUE(input.empty());
}

Message decode_hex(const std::string& hex) {
  const std::string bytes = absl::HexStringToBytes(hex);
  std::string_view input = bytes;
  return take_message(input).value().value();
}

// The bytes are those of Open vSwitch 3.1, whose order of fields differs from the forwarder's.
TEST(OpenFlow, RecognizesItsOwnFlowInAListing) {
  const auto message = std::get<FlowUpdates>(decode_hex(
      "0513008000000001001000000000000000700000030000000000000000000000000000000000000000010021800008060200"
      "00000001"
      "80000a02884780004801018000440400000014000000000000000004003000000000001900108000440400"
      "00001e00000000001000080000000000000010000000020000000000000000"));
  ASSERT_EQ(message.updates.size(), 1);
  EXPECT_TRUE(message.ends_listing);
  EXPECT_EQ(message.updates[0].key, (FlowKey{3, 0, {.label = 20, .source_mac = {{2, 0, 0, 0, 0, 1}}}}));
  EXPECT_EQ(message.updates[0].instructions, encode_instructions({.swapped_label = 30, .out_port = 2}));
}

// The removal of `table=1,idle_timeout=9,ip,nw_dst=10.0.0.1,reg0=1`, whose register looks like an in_port.
TEST(OpenFlow, KeepsTheFieldsOfAForeignFlow) {
  const std::string fields_hex = "80000a020800800018040a0000010001000400000001";
  const auto message = std::get<FlowUpdates>(
      decode_hex("05130048000000000010000000000000003800020100000900008000000000000000000000000005"
                 "0001001a" +
                 fields_hex + "000000000000"));
  const FlowUpdate& update = message.updates.at(0);
  EXPECT_EQ(update.key, (FlowKey{1, 0x8000, {.foreign_fields = absl::HexStringToBytes(fields_hex)}}));
  EXPECT_EQ(std::tuple(update.instructions.has_value(), update.cookie, update.has_timeout),
            std::tuple(false, 5, true));
}

TEST(OpenFlow, FullTableNamesItsChange) {
  EXPECT_EQ(std::get<TableFull>(decode_hex("0501000c0000000900050001")).change_index, 9);
}

TEST(OpenFlow, DeletionHasNoCookieMask) {
  constexpr std::size_t kCookieMaskOffset = 48;  // After the opening, two headers and the cookie.
  EXPECT_EQ(encode_bundle(std::vector<FlowChange>(1)).substr(kCookieMaskOffset, 8), std::string(8, '\0'));
}

TEST(OpenFlow, NamesWhatItCannotUse) {
  EXPECT_THAT(get_error("0400000800000000"), HasSubstr("does not speak OpenFlow 1.4"));
  EXPECT_THAT(get_error("0502000400000000"), HasSubstr("length 4"));
  EXPECT_THAT(get_error("0501000c0000000000050002"), HasSubstr("type 5, code 2"));
  EXPECT_THAT(get_error("0501000c0000000100010002"), HasSubstr("lacks the flow monitors"));
  EXPECT_THAT(get_error("050c001000000000"
                        "0100000000000000"),
              HasSubstr("malformed"));
  EXPECT_EQ(get_error("0600000800000000"), "");
}

}  // namespace
}  // namespace pomona::openflow
