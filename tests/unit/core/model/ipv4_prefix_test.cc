#include "core/model/ipv4_prefix.h"

#include <gmock/gmock.h>

namespace pomona {
namespace {

using namespace std::string_view_literals;
using testing::HasSubstr;

TEST(Ipv4Prefix, ParsesTheCanonicalForm) {
  EXPECT_EQ(parse_ipv4_prefix("192.0.2.128/25"), (Ipv4Prefix{0xc0000280, 25}));
  EXPECT_EQ(parse_ipv4_prefix("0.0.0.0/0"), (Ipv4Prefix{0, 0}));
  EXPECT_EQ(parse_ipv4_prefix("255.255.255.255/32"), (Ipv4Prefix{UINT32_MAX, 32}));
}

TEST(Ipv4Prefix, NamesTheCanonicalForm) {
  EXPECT_THAT(parse_ipv4_prefix("10.1.2.3/16").error(), HasSubstr("expected 10.1.0.0/16"));
  EXPECT_THAT(parse_ipv4_prefix("10.1.2.3").error(), HasSubstr("expected 10.1.2.3/32"));
}

TEST(Ipv4Prefix, RefusesOtherText) {
  for (const std::string_view text :
       {""sv, "/"sv, "10.0.0.0/"sv, "10.0.0.0/33"sv, "10.0.0.0/-1"sv, "10.0.0.0/8x"sv, "10/8"sv,
        "010.0.0.0/8"sv, "10.0.0.0\0/8"sv, "2001:db8::/32"sv}) {
    EXPECT_FALSE(parse_ipv4_prefix(text)) << text;
  }
}

}  // namespace
}  // namespace pomona
