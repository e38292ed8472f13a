#include "formats/api/target.h"

#include <gmock/gmock.h>

namespace pomona {
namespace {

using testing::ElementsAre;
using testing::Pair;

TEST(Target, AnyTextStaysOneSegmentOrValue) {
  const std::string text = "a/b?c=d&e %41\r\n\xc3\xa9";
  const RequestTarget target =
      parse_target("/v1/" + encode_percent(text) + "?k=" + encode_percent(text)).value();
  EXPECT_THAT(target.segments, ElementsAre("v1", text));
  EXPECT_THAT(target.parameters, ElementsAre(Pair("k", text)));
}

TEST(Target, APlusSignIsASpaceOnlyInTheQuery) {
  const RequestTarget target = parse_target("/a+b?customer=Acme+Labs%2B").value();
  EXPECT_THAT(target.segments, ElementsAre("a+b"));
  EXPECT_THAT(target.parameters, ElementsAre(Pair("customer", "Acme Labs+")));
}

TEST(Target, AnIncompleteEscapeStandsForItself) {
  EXPECT_THAT(parse_target("/%zz%4").value().segments, ElementsAre("%zz%4"));
}

TEST(Target, RefusesARepeatedParameterAndARelativePath) {
  EXPECT_FALSE(parse_target("/events?after=1&after=2"));
  EXPECT_FALSE(parse_target("*"));
}

}  // namespace
}  // namespace pomona
