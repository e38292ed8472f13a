#include "formats/api/json.h"

#include <gmock/gmock.h>

#include <nlohmann/json.hpp>

#include "core/model/events.h"
#include "formats/api/bodies.h"
#include "formats/api/response_json.h"

namespace pomona {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

template <typename Value>
Decoded<Value> decode_text(std::string_view text) {
  return parse_json(text).and_then(decode_json<Value>);
}

std::string get_spec_error(const std::string& extra_fields) {
  const auto spec = decode_text<TunnelSpec>(R"({"tail_end": "b", )" + extra_fields + "}");
  return spec ? "no error" : spec.error();
}

TEST(ParseJson, RefusesSyntaxErrorsWithTheirPosition) {
  EXPECT_THAT(parse_json("{\n\"a\": }").error(), HasSubstr("line 2, column 6"));
  EXPECT_THAT(parse_json("").error(), HasSubstr("invalid JSON"));
  EXPECT_THAT(parse_json("{} {}").error(), HasSubstr("invalid JSON"));
  EXPECT_THAT(parse_json("\"\xff\"").error(), HasSubstr("UTF-8"));
  EXPECT_THAT(parse_json("1e999").error(), HasSubstr("overflow"));
}

TEST(ParseJson, RefusesTextAfterANullByte) {
  const Decoded<Json> json = parse_json(std::string("[1]") + '\0' + "[2]");
  ASSERT_FALSE(json.has_value());
  EXPECT_EQ(json.error(), "invalid JSON: byte 4 is a null byte");
}

TEST(ParseJson, RefusesDeepNestingAndRepeatedKeys) {
  EXPECT_THAT(parse_json(std::string(1'000'000, '[')).error(), HasSubstr("nested deeper than 32"));
  EXPECT_THAT(parse_json(R"({"a": {"b": 1, "b": 2}})").error(), HasSubstr("\"b\" appears twice"));
  EXPECT_TRUE(parse_json(R"([{"b": {"b": 1}}, {"b": 2}])").has_value());
}

TEST(ParseJson, SkipsAByteOrderMark) {
  EXPECT_EQ(parse_json("\xef\xbb\xbf[1]").value(), Json::array({1}));
}

TEST(DecodeSpec, AppliesDefaults) {
  EXPECT_EQ(decode_text<TunnelSpec>(R"({"tail_end": "b", "bandwidth_mbps": 2.5e3})").value(),
            (TunnelSpec{.tail_end = "b", .bandwidth_mbps = 2500, .priority = kLowestPriority}));
}

TEST(DecodeSpec, NamesTheInvalidField) {
  EXPECT_EQ(get_spec_error(R"("priority": 1)"), "bandwidth_mbps: the field is required");
  EXPECT_EQ(get_spec_error(R"("bandwidth_mbps": "10")"),
            R"(bandwidth_mbps: expected a whole number, got "10")");
  EXPECT_EQ(get_spec_error(R"("bandwidth_mbps": 1.5)"), "bandwidth_mbps: expected a whole number, got 1.5");
  EXPECT_EQ(get_spec_error(R"("bandwidth_mbps": true)"), "bandwidth_mbps: expected a whole number, got true");
  EXPECT_THAT(get_spec_error(R"("bandwidth_mbps": 1, "colour": 1)"), HasSubstr(R"(unknown field "colour")"));
  EXPECT_EQ(get_spec_error(R"("bandwidth_mbps": 1, "explicit_hops": [{"router": "a"}, {"router": 5}])"),
            "explicit_hops[1].router: expected a string, got 5");
}

TEST(DecodeSpec, RefusesNumbersThatWouldWrapAround) {
  EXPECT_THAT(get_spec_error(R"("bandwidth_mbps": 1, "priority": 4294967296)"), HasSubstr("range"));
  EXPECT_THAT(get_spec_error(R"("bandwidth_mbps": 1, "priority": -1)"), HasSubstr("range"));
  EXPECT_THAT(get_spec_error(R"("bandwidth_mbps": 18446744073709551615)"), HasSubstr("range"));
  EXPECT_THAT(get_spec_error(R"("bandwidth_mbps": 1e300)"), HasSubstr("range"));
}

TEST(DecodePatch, TellsAnAbsentBoundFromARemovedOne) {
  const TunnelPatch patch = decode_text<TunnelPatch>(R"({"max_hops": null, "exclude_srlgs": []})").value();
  const TunnelSpec spec{.constraints = {.max_delay = Duration(5), .max_hops = 3, .exclude_srlgs = {"x"}}};
  EXPECT_EQ(apply_patch(spec, patch).constraints, (Constraints{.max_delay = Duration(5)}));
  EXPECT_EQ(format_json(encode_json(patch)), R"({"exclude_srlgs":[],"max_hops":null})");
}

TEST(Tunnel, SurvivesARoundTripAndIgnoresUnknownFields) {
  const TunnelView tunnel{
      .name = "t",
      .head_end = "a",
      .spec = {"b", 10, 3, {Duration(9), 4, {"gold"}, {"red"}, {"duct"}, {{"c", false}}, "u"}, "text"},
      .revision = 7,
      .last_path = {"ab"},
      .reason = Reason{ReasonCode::kMaxDelay, "slow", {{"ab", "a", ReasonCode::kMaxHops, 10, 5}}}};
  Json json = encode_json(tunnel);
  EXPECT_EQ(json["state"], "down");
  json["field_of_a_later_version"] = 1;
  const TunnelView decoded = parse_response_json<TunnelView>(format_json(json)).value();
  EXPECT_EQ(decoded.spec, tunnel.spec);
  EXPECT_EQ(decoded.reason, tunnel.reason);
  EXPECT_THAT(decoded.last_path, ElementsAre("ab"));
}

TEST(Tunnel, AnyTextIsWrittenAsTheTreeWouldWriteItAndReadBackByBothParsers) {
  for (int first_byte = 0; first_byte <= UINT8_MAX; ++first_byte) {
    for (const std::string_view suffix : {"", "\"", "\\", "\x80", "\xa0\x80", "\x90\x80\x80", "u0000"}) {
      const std::string description = static_cast<char>(first_byte) + std::string(suffix);
      const std::string text = format_as_json(TunnelView{.spec = {.description = description}});
      const Json expected = parse_json(format_json(description)).value();
      EXPECT_EQ(parse_json(text).value()["description"], expected);
      EXPECT_EQ(parse_response_json<TunnelView>(text).value().spec.description, expected.get<std::string>());
    }
  }
}

TEST(Events, KeepTheirKindAndAllIdentifierBits) {
  const EventPage page{.boot_id = UINT64_MAX,
                       .events = {{1, {}, TunnelEvent{.name = "t", .path = {"x"}}},
                                  {2, {}, LedgerEvent{.link = LinkId{UINT64_MAX - 1}}},
                                  {3, {}, AdjacencyEvent{.link = "x", .is_up = true}},
                                  {4, {}, CongestionEvent{"x", 5}},
                                  {5, {}, AlarmEvent{"code", "message"}}}};
  const Json json = encode_json(page);
  EXPECT_EQ(json["events"][1]["kind"], "ledger");
  EXPECT_EQ(json["events"][1]["link_id"], "fffffffffffffffe");
  EXPECT_EQ(encode_json(parse_response_json<EventPage>(format_json(json)).value()), json);
}

TEST(Errors, ARefusalCarriesItsReasonAsTheCode) {
  const Reason reason{
      ReasonCode::kInsufficientBandwidth, "full", {{"ab", "a", ReasonCode::kInsufficientBandwidth, 10, 5}}};
  const Reply reply = tl::unexpected(CommandError{ErrorCode::kRefused, "full", reason});
  const Json error = encode_reply(reply)["error"];
  EXPECT_EQ(get_http_status(reply), 409);
  EXPECT_EQ(error["code"], "insufficient_bandwidth");
  const CommandError decoded = decode_error(409, parse_response_json<ErrorBody>(format_json(error)).value());
  EXPECT_EQ(decoded.code, ErrorCode::kRefused);
  EXPECT_EQ(decoded.reason, reason);
}

TEST(Errors, AnUnreadableServerErrorHasAnUnknownOutcome) {
  EXPECT_EQ(decode_error(502, {}).code, ErrorCode::kUnavailable);
  EXPECT_EQ(decode_error(401, {.code = "unauthorized"}).code, ErrorCode::kInvalidRequest);
}

}  // namespace
}  // namespace pomona
