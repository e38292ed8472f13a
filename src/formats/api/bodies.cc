#include "formats/api/bodies.h"

#include <nlohmann/json.hpp>

#include "core/model/overloaded.h"

namespace pomona {
namespace {

constexpr unsigned kStatusCreated = 201;

unsigned get_error_status(ErrorCode code) {
  switch (code) {
    case ErrorCode::kInvalidRequest:
      return 400;
    case ErrorCode::kNotFound:
      return 404;
    case ErrorCode::kRevisionMismatch:
      return 412;
    case ErrorCode::kRefused:
    case ErrorCode::kLimitExceeded:
      return 409;
    default:
      return 503;
  }
}

// Returns the field `key` of `object`, or an empty value if it is missing or invalid.
template <typename Value>
Value get_field_or_default(const Json& object, std::string_view key) {
  return object.contains(key) ? decode_json<Value>(object[key]).value_or(Value{}) : Value{};
}

}  // namespace

unsigned get_http_status(const Reply& reply) {
  if (!reply) {
    return get_error_status(reply.error().code);
  }
  if (std::holds_alternative<Done>(*reply)) {
    return 204;
  }
  const auto* result = std::get_if<TunnelResult>(&*reply);
  return result != nullptr && result->is_created ? kStatusCreated : 200;
}

Json encode_error(const CommandError& error) {
  Json json = {{"code", get_enum_name(error.code)}, {"message", error.message}};
  if (error.code == ErrorCode::kRefused) {
    json["blocking_links"] = Json::array();
    if (error.reason) {
      json["code"] = get_enum_name(error.reason->code);
      json["blocking_links"] = encode_json(error.reason->blocking_links);
    }
  }
  if (!error.blocking_tunnels.empty()) {
    json["blocking_tunnels"] = encode_json(error.blocking_tunnels);
  }
  return json;
}

CommandError decode_error(unsigned status, const Json& error) {
  const auto code = get_field_or_default<std::string>(error, "code");
  CommandError decoded{
      .code = parse_enum<ErrorCode>(code).value_or(status < 500 ? ErrorCode::kInvalidRequest
                                                                : ErrorCode::kUnavailable),
      .message = get_field_or_default<std::string>(error, "message"),
      .blocking_tunnels = get_field_or_default<std::vector<TunnelName>>(error, "blocking_tunnels")};
  if (const std::optional<ReasonCode> reason = parse_enum<ReasonCode>(code)) {
    decoded.code = ErrorCode::kRefused;
    decoded.reason = Reason{*reason, decoded.message,
                            get_field_or_default<std::vector<BlockingLink>>(error, "blocking_links")};
  }
  if (decoded.message.empty()) {
    decoded.message = "HTTP status " + std::to_string(status);
  }
  return decoded;
}

Json encode_reply(const Reply& reply) {
  if (!reply) {
    return {{"error", encode_error(reply.error())}};
  }
  return std::visit(
      Overloaded{[](const Done&) { return Json(); }, [](const auto& result) { return encode_json(result); }},
      *reply);
}

Json encode_batch_line(const BatchLine& line, std::string_view name) {
  Json json = {{"index", line.index}, {"name", name}, {"status", get_http_status(line.reply)}};
  if (line.reply) {
    json["tunnel"] = encode_reply(line.reply);
  } else {
    json["error"] = encode_error(line.reply.error());
  }
  return json;
}

Decoded<BatchLine> decode_batch_line(const Json& json) {
  if (!json.contains("index") || !(json.contains("tunnel") || json.contains("error"))) {
    return tl::unexpected<std::string>("a batch line lacks \"index\", or both \"tunnel\" and \"error\"");
  }
  const auto status = get_field_or_default<unsigned>(json, "status");
  return decode_json<std::size_t>(json["index"]).and_then([&](std::size_t index) -> Decoded<BatchLine> {
    if (json.contains("error")) {
      return BatchLine{index, tl::unexpected(decode_error(status, json["error"]))};
    }
    return decode_json<TunnelResult>(json["tunnel"]).map([&](TunnelResult result) {
      result.is_created = status == kStatusCreated;
      return BatchLine{index, std::move(result)};
    });
  });
}

}  // namespace pomona
