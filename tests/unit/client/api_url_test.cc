#include "client/api_url.h"

#include <gtest/gtest.h>

namespace pomona {
namespace {

TEST(ApiUrl, ReadsAnAddressAsARouterDoes) {
  const ApiUrl padded = parse_api_url("http://127.0.0.010:80").value();
  EXPECT_EQ(padded.host, "127.0.0.10");
  EXPECT_EQ(padded.authority, "127.0.0.10:80");
  for (const char* url : {"https://127.1", "https://0x7f000001", "https://[fe80::1]", "https://[1.2.3.4]"}) {
    EXPECT_FALSE(parse_api_url(url)) << url;
  }
}

TEST(ApiUrl, KeepsAZoneOutOfTheHostHeader) {
  for (const char* text : {"https://[fe80::1%25eth0]:7471", "https://[fe80::1%eth0]:7471/"}) {
    const ApiUrl url = parse_api_url(text).value();
    EXPECT_EQ(url.host, "fe80::1%eth0");
    EXPECT_EQ(url.authority, "[fe80::1]:7471");
  }
}

}  // namespace
}  // namespace pomona
