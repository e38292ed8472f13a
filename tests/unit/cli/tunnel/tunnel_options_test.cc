#include "cli/tunnel/tunnel_options.h"

#include <gtest/gtest.h>

namespace pomona {
namespace {

using Hops = std::vector<ExplicitHop>;

TunnelPatch parse_options(const std::string& command_line) {
  CLI::App command;
  TunnelPatch patch;
  add_tunnel_field_options(command, patch);
  command.parse(command_line);
  return patch;
}

Hops reverse_hops(Hops hops) {
  return reverse_tunnel_spec("a", {.tail_end = "z", .constraints = {.explicit_hops = std::move(hops)}})
      .constraints.explicit_hops;
}

TEST(TunnelOptions, ParseUnitsAndLists) {
  const TunnelSpec spec = apply_patch({}, parse_options("--bandwidth 2.5G --max-delay 1.5ms --exclude-srlgs "
                                                        "a,b --exclude-srlgs c --explicit-hops x,y:loose"));
  EXPECT_EQ(spec.bandwidth_mbps, 2500);
  EXPECT_EQ(spec.constraints, (Constraints{.max_delay = Duration(1500),
                                           .exclude_srlgs = {"a", "b", "c"},
                                           .explicit_hops = {{"x", true}, {"y", false}}}));
}

TEST(TunnelOptions, NoneRemovesAConstraint) {
  const TunnelSpec spec{.constraints = {Duration(1), 2, {"kept"}, {}, {"duct"}, {}, "other"}};
  const TunnelPatch patch =
      parse_options("--max-delay none --max-hops none --exclude-srlgs none --diverse-from none");
  EXPECT_EQ(apply_patch(spec, patch).constraints, (Constraints{.include_admin_groups = {"kept"}}));
}

TEST(TunnelOptions, RefuseADelayWithoutAUnit) {
  EXPECT_THROW(parse_options("--max-delay 12"), CLI::ValidationError);
}

TEST(ReverseSpec, KeepsEachSegmentsStrictness) {
  EXPECT_EQ(reverse_hops({}), Hops{});
  EXPECT_EQ(reverse_hops({{"b", true}, {"c", false}}), (Hops{{"c", false}, {"b", false}, {"a", true}}));
  EXPECT_EQ(reverse_hops({{"b", false}, {"z", true}}), (Hops{{"b", true}}));
}

}  // namespace
}  // namespace pomona
