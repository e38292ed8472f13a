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

TEST(OpenFlow, NamesWhatItCannotUse) {
  EXPECT_THAT(get_error("0400000800000000"), HasSubstr("does not speak OpenFlow 1.4"));
  EXPECT_THAT(get_error("0502000400000000"), HasSubstr("length 4"));
  EXPECT_THAT(get_error("0501000c0000000000050001"), HasSubstr("type 5, code 1"));
  EXPECT_THAT(get_error("050c001000000000"
                        "0100000000000000"),
              HasSubstr("malformed"));
  EXPECT_EQ(get_error("0600000800000000"), "");
}

}  // namespace
}  // namespace pomona::openflow
