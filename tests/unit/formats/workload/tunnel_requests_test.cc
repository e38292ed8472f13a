#include "formats/workload/tunnel_requests.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace pomona {
namespace {

using namespace std::chrono_literals;
using ::testing::HasSubstr;

// Parses a table whose only row is the tunnel from x to y, with the further `columns` and `cells`.
tl::expected<TunnelSpec, std::string> parse_spec(const std::string& columns, const std::string& cells,
                                                 std::optional<char> decimal_mark = std::nullopt) {
  return parse_tunnel_table("Name;A End;Z End;" + columns + "\nt;x;y;" + cells + "\n", decimal_mark)
      .map([](const TunnelRequestTable& table) { return table.rows.at(0).request.spec; });
}

std::string get_error(const tl::expected<TunnelSpec, std::string>& result) {
  return result ? "" : result.error();
}

TEST(TunnelRequestTable, TakesUnitsFromTheHeader) {
  const TunnelSpec spec = parse_spec("Bandwidth (Gbps);Max Delay (ms)", "10;12,5").value();
  EXPECT_EQ(spec.bandwidth_mbps, 10'000);
  EXPECT_EQ(spec.constraints.max_delay, 12'500us);
  EXPECT_EQ(parse_spec("bandwidth;max_delay_us", "10;12").value().constraints.max_delay, 12us);
}

TEST(TunnelRequestTable, PrefersTheUnitOfACell) {
  const TunnelSpec spec = parse_spec("Bandwidth (Gbps);Max Latency (ms)", "500M;800 us").value();
  EXPECT_EQ(spec.bandwidth_mbps, 500);
  EXPECT_EQ(spec.constraints.max_delay, 800us);
}

TEST(TunnelRequestTable, RefusesADelayWithoutAUnit) {
  EXPECT_THAT(get_error(parse_spec("Bandwidth;Max Delay", "1;12")), HasSubstr("not a time with a unit"));
  EXPECT_EQ(parse_spec("Bandwidth;Max Delay", "1;1.234ms").value().constraints.max_delay, 1234us);
}

TEST(TunnelRequestTable, RefusesTwoColumnsForOneField) {
  EXPECT_THAT(get_error(parse_spec("bandwidth_mbps;bandwidth_gbps", "1;1")), HasSubstr("twice"));
}

TEST(TunnelRequestTable, ReadsAnAmbiguousNumberOnlyWithADecimalMark) {
  EXPECT_THAT(get_error(parse_spec("Bandwidth (Mbps)", "6,110")), HasSubstr("ambiguous"));
  EXPECT_THAT(get_error(parse_spec("Bandwidth (Gbps)", "6.110")), HasSubstr("ambiguous"));
  EXPECT_EQ(parse_spec("Bandwidth (Mbps)", "6,110", '.').value().bandwidth_mbps, 6110);
  EXPECT_EQ(parse_spec("Bandwidth (Mbps)", "6.110", ',').value().bandwidth_mbps, 6110);
  EXPECT_EQ(parse_spec("Bandwidth (Gbps)", "6,110", ',').value().bandwidth_mbps, 6110);
}

}  // namespace
}  // namespace pomona
