#include "formats/api/response_json.h"

#include <gmock/gmock.h>

#include "formats/api/calls.h"

namespace pomona {
namespace {

using testing::HasSubstr;

TEST(ResponseJson, ReadsWhatTheEncoderWrites) {
  const EventPage page{.boot_id = UINT64_MAX,
                       .events = {{UINT64_MAX, {}, TunnelEvent{.name = "t", .path = {"x", "y"}}},
                                  {2, {}, LedgerEvent{.link = LinkId{UINT64_MAX - 1}, .bandwidth_mbps = -5}},
                                  {3, {}, AdjacencyEvent{.link = "x", .is_up = true, .message = "\"\\\né"}}}};
  const std::string page_text = format_as_json(page);
  EXPECT_EQ(format_as_json(parse_response_json<EventPage>(page_text).value()), page_text);

  const StatusView status{.is_ready = true, .counters = {{"a", 1}, {"b", 2}}};
  const StatusView decoded = parse_response_json<StatusView>(format_as_json(status)).value();
  EXPECT_TRUE(decoded.is_ready);
  EXPECT_EQ(decoded.counters, status.counters);
}

TEST(ResponseJson, InvalidUtf8InAValueLeavesTheResponseReadable) {
  const std::string text = format_as_json(ErrorBody{.message = "a\xff"});
  EXPECT_EQ(parse_response_json<ErrorBody>(text).value().message, "a\xef\xbf\xbd");
}

TEST(ResponseJson, NamesTheInvalidField) {
  const auto get_error = [](std::string_view text) {
    return parse_response_json<std::vector<RouteView>>(text, "routes").error();
  };
  EXPECT_THAT(get_error(""), HasSubstr("invalid JSON"));
  EXPECT_THAT(get_error(R"({"routes": [)"), HasSubstr("invalid JSON"));
  EXPECT_EQ(get_error("[]"), "expected an object, got an array");
  EXPECT_EQ(get_error("{}"), "routes: the field is required");
  EXPECT_EQ(get_error(R"({"routes": [{"later_field": 1, "destination": "a", "metric": 1.5}]})"),
            "routes[0].metric: expected a whole number, got 1.5");
  EXPECT_THAT(get_error(R"({"routes": [{"destination": "a", "metric": -1}]})"), HasSubstr("range"));
}

TEST(ResponseJson, ABatchLineNeedsATunnelOrAnError) {
  EXPECT_THAT(parse_batch_line(R"({"index": 0, "name": "t", "status": 200})").error().message,
              HasSubstr("lacks both"));
}

TEST(Calls, ARequestOmitsEmptyOptionalFields) {
  EXPECT_EQ(make_command_call(PutTunnel{"t", {.bandwidth_mbps = 5, .priority = 0}}).request.body,
            R"({"tail_end":"","bandwidth_mbps":5,"priority":0})");
}

TEST(Calls, TheRouterSelectsTheRouteToADestination) {
  EXPECT_EQ(make_routes_call().request.target, "/v1/routes");
  EXPECT_EQ(make_routes_call("a&b").request.target, "/v1/routes?destination=a%26b");
}

}  // namespace
}  // namespace pomona
