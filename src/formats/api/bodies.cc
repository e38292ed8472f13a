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

ErrorBody make_error_body(const CommandError& error) {
  ErrorBody body{.code = std::string(get_enum_name(error.code)), .message = error.message};
  if (error.code == ErrorCode::kRefused) {
    body.blocking_links.emplace();
    if (error.reason) {
      body.code = get_enum_name(error.reason->code);
      body.blocking_links = error.reason->blocking_links;
    }
  }
  if (!error.blocking_tunnels.empty()) {
    body.blocking_tunnels = error.blocking_tunnels;
  }
  return body;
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
  return encode_json(make_error_body(error));
}

CommandError decode_error(unsigned status, ErrorBody error) {
  CommandError decoded{
      .code =
          parse_enum<ErrorCode>(error.code)
              .value_or(status < 500 && status != 421 ? ErrorCode::kInvalidRequest : ErrorCode::kUnavailable),
      .message = std::move(error.message),
      .blocking_tunnels = std::move(error.blocking_tunnels).value_or(std::vector<TunnelName>())};
  if (const std::optional<ReasonCode> reason = parse_enum<ReasonCode>(error.code)) {
    decoded.code = ErrorCode::kRefused;
    decoded.reason = Reason{*reason, decoded.message,
                            std::move(error.blocking_links).value_or(std::vector<BlockingLink>())};
  }
  if (decoded.message.empty()) {
    decoded.message = "HTTP status " + std::to_string(status);
  }
  return decoded;
}

std::string format_reply_body(const Reply& reply) {
  if (!reply) {
    return R"({"error":)" + format_as_json(make_error_body(reply.error())) + '}';
  }
  return std::visit(Overloaded{[](const Done&) { return std::string(); },
                               [](const auto& result) { return format_as_json(result); }},
                    *reply);
}

Json encode_reply(const Reply& reply) {
  const std::string text = format_reply_body(reply);
  return text.empty() ? Json() : Json::parse(text);
}

BatchLineBody make_batch_line_body(BatchLine line, std::string name) {
  BatchLineBody body{.index = line.index, .name = std::move(name), .status = get_http_status(line.reply)};
  if (line.reply) {
    body.tunnel = std::get<TunnelResult>(std::move(*line.reply));
  } else {
    body.error = make_error_body(line.reply.error());
  }
  return body;
}

Decoded<BatchLine> decode_batch_line(BatchLineBody body) {
  if (body.error) {
    return BatchLine{body.index, tl::unexpected(decode_error(body.status, std::move(*body.error)))};
  }
  if (!body.tunnel) {
    return tl::unexpected<std::string>(R"(a batch line lacks both "tunnel" and "error")");
  }
  body.tunnel->is_created = body.status == kStatusCreated;
  return BatchLine{body.index, std::move(*body.tunnel)};
}

}  // namespace pomona
