#include "formats/units/quantities.h"

#include <gmock/gmock.h>

namespace pomona {
namespace {

using testing::HasSubstr;

TEST(ParseBandwidth, AcceptsUnitsInTheirCommonSpellings) {
  for (const char* text : {"2500", " 2500 ", "2500.0", "2500M", "2500 Mbps", "2.5G", "2,5g", "2.5 Gbit/s",
                           "2.5Gb/s", "0.0025T", "2.5E+03"}) {
    EXPECT_EQ(parse_bandwidth(text), 2500) << text;
  }
}

TEST(ParseBandwidth, RefusesASeparatorThatMayMarkThousands) {
  for (const char* text : {"2,500", "2.500", "2.500M", "2,500G"}) {
    EXPECT_THAT(parse_bandwidth(text).error(), HasSubstr("ambiguous")) << text;
  }
}

TEST(ParseBandwidth, RefusesFractionsBytesAndValuesOutOfRange) {
  for (const char* text :
       {"", "G", "0.5", "1.00001G", "10GB", "10 MB/s", "-1", "1001T", "1e999", "nan", "1.2.3"}) {
    EXPECT_FALSE(parse_bandwidth(text)) << text;
  }
  EXPECT_FALSE(parse_bandwidth(std::string(1'000'000, '1') + "G"));
}

TEST(ParseBandwidth, ReadsWhatFormatBandwidthWrites) {
  for (Mbps bandwidth_mbps = 0; bandwidth_mbps <= kMaxMbps; bandwidth_mbps += 1 + bandwidth_mbps / 100) {
    EXPECT_EQ(parse_bandwidth(format_bandwidth(bandwidth_mbps)), bandwidth_mbps);
  }
}

TEST(Quantities, ReadsScientificNotationWithEitherSign) {
  for (const char* text : {"5E-01", "5.00E-01", "5,00e-1", "+0.5", "0.005E+02", "5.000E-001"}) {
    EXPECT_EQ(parse_formatted_bandwidth(text, {.default_unit = "G"}), 500) << text;
    EXPECT_EQ(parse_bandwidth(text + std::string(" Gbit/s")), 500) << text;
    EXPECT_EQ(parse_delay(text, {.default_unit = "ms"}), Duration(500)) << text;
  }
  EXPECT_THAT(parse_bandwidth("+2,500").error(), HasSubstr("ambiguous"));
}

TEST(ParseWholeNumber, AcceptsAZeroFractionAndNoOther) {
  EXPECT_EQ(parse_whole_number("7"), 7);
  EXPECT_EQ(parse_whole_number("7,00"), 7);
  EXPECT_THAT(parse_whole_number("7.5").error(), HasSubstr("fraction"));
  EXPECT_THAT(parse_whole_number("high").error(), HasSubstr("not a number"));
}

TEST(Quantities, ReadsThousandsSeparatorsThatAreNotAmbiguous) {
  for (const char* text :
       {"1 250 000", "1\u202f250\u00a0000", "1'250'000", "1,250,000", "1.250.000", "1.250.000,00"}) {
    EXPECT_EQ(parse_whole_number(text), 1'250'000) << text;
    EXPECT_EQ(parse_bandwidth(text), 1'250'000) << text;
  }
  for (const char* text : {"1 25", "1,25,000", "1.2.3", "1,2.5"}) {
    EXPECT_FALSE(parse_decimal_number(text, std::nullopt)) << text;
  }
}

}  // namespace
}  // namespace pomona
