#include "core/model/requests.h"

#include <gmock/gmock.h>

namespace pomona {
namespace {

using testing::HasSubstr;
using testing::Optional;

TunnelSpec make_spec() {
  return {.tail_end = "b", .bandwidth_mbps = 100};
}

TEST(TunnelSpec, AcceptsAMinimalRequest) {
  EXPECT_EQ(find_spec_error("a", "t", make_spec()), std::nullopt);
}

TEST(TunnelSpec, NamesTheInvalidField) {
  const auto find_error = [](const TunnelPatch& patch) {
    return find_spec_error("a", "t", apply_patch(make_spec(), patch));
  };
  EXPECT_THAT(find_error({.tail_end = "a"}), Optional(HasSubstr("head-end itself")));
  EXPECT_THAT(find_error({.bandwidth_mbps = 0}), Optional(HasSubstr("bandwidth_mbps is 0")));
  EXPECT_THAT(find_error({.priority = 8}), Optional(HasSubstr("priority is 8")));
  EXPECT_THAT(find_error({.diverse_from = "t"}), Optional(HasSubstr("tunnel itself")));
  EXPECT_THAT(find_error({.explicit_hops = {{{"c"}, {"c"}}}}), Optional(HasSubstr("twice")));
  EXPECT_THAT(find_spec_error("a", "-t", make_spec()), Optional(HasSubstr("name \"-t\"")));
}

TEST(TunnelSpec, PatchRemovesABoundAndKeepsOtherFields) {
  TunnelSpec spec = make_spec();
  spec.constraints.max_hops = 3;
  EXPECT_EQ(apply_patch(spec, {.max_hops = std::optional<std::uint32_t>{}}), make_spec());
}

}  // namespace
}  // namespace pomona
