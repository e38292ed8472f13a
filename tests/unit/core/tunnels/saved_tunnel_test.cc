#include "core/tunnels/saved_tunnel.h"

#include <gtest/gtest.h>

namespace pomona {
namespace {

TEST(SavedTunnel, KeepsEveryField) {
  const TunnelSpec spec{.tail_end = "z",
                        .bandwidth_mbps = kMaxMbps,
                        .priority = 0,
                        .constraints = {.max_delay = Duration(0),
                                        .max_hops = 4,
                                        .include_admin_groups = {"gold"},
                                        .exclude_admin_groups = {"satellite"},
                                        .exclude_srlgs = {"conduit-1", "conduit-2"},
                                        .explicit_hops = {{"b", true}, {"c", false}},
                                        .diverse_from = "other"},
                        .description = "Zürich <-> Genève"};
  EXPECT_EQ(decode_saved_tunnel(encode_saved_tunnel(spec)), spec);
}

TEST(SavedTunnel, ChangeKeepsOnlyTheUnknownFieldsOfThePreviousValue) {
  const std::string unknown_field("\xa0\x06\x07", 3);  // Field 100, with the value 7.
  const Constraints constraints{Duration(5000),    4,   {"gold"}, {"satellite"}, {"bridge"},
                                {{"east", false}}, "t2"};
  const std::string previous = encode_saved_tunnel({"east", 20, 2, constraints, "old"}) + unknown_field;
  const TunnelSpec spec{.tail_end = "north", .bandwidth_mbps = 10};
  EXPECT_EQ(encode_saved_tunnel(spec, previous), encode_saved_tunnel(spec) + unknown_field);
}

TEST(SavedTunnel, RefusesTruncatedBytes) {
  const std::string bytes = encode_saved_tunnel({.tail_end = "tail-end", .bandwidth_mbps = 1});
  EXPECT_EQ(decode_saved_tunnel(bytes.substr(0, 4)), std::nullopt);
}

}  // namespace
}  // namespace pomona
