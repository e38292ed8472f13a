#include "formats/units/times.h"

#include <gtest/gtest.h>

namespace pomona {
namespace {

using namespace std::chrono_literals;

constexpr UnixTime kNewYear{1'798'761'600s};  // 2027-01-01T00:00:00Z

TEST(Times, ParsesEachForm) {
  for (const char* text :
       {"2027-01", "2027-01-01", " 2027-01-01 00:00", "2027-01-01T00:00:00Z", "2027-01-01T00:00:00.000Z",
        "2027-01-01T01:00:00+01:00", "1798761600", "1798761600.0", "1798761600000", "1798761600000000", "36h",
        "1.5d", "-2160m", "35h60m"}) {
    EXPECT_EQ(parse_time(text, kNewYear + 36h), kNewYear) << text;
  }
  EXPECT_EQ(parse_time("1798761600000001", {}), kNewYear + 1us);
  EXPECT_EQ(parse_time("now", kNewYear), kNewYear);
  EXPECT_EQ(parse_time("99999999d", kNewYear), UnixTime());
}

TEST(Times, RefusesAmbiguousAndImpossibleTimes) {
  for (const char* text : {"", "30", "2027", "20270101", "01/02/2027", "2027-02-30", "2027-13", "1969-12-31",
                           "inf", "nan", "infinite-future", "1h2d"}) {
    EXPECT_FALSE(parse_time(text, kNewYear)) << text;
  }
}

TEST(Times, NoDurationIsRoundedToZero) {
  EXPECT_EQ(format_duration(1us), "100us");
  EXPECT_EQ(format_duration(23'401us), "23.5ms");
  EXPECT_EQ(format_duration(61s), "1m1s");
  EXPECT_EQ(format_time(kNewYear + 5ms), "2027-01-01T00:00:00.005Z");
}

}  // namespace
}  // namespace pomona
