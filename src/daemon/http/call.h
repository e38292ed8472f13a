// One request that matched an endpoint. Its getters return checked values, or throw InvalidRequest.
#pragma once

#include <fmt/format.h>

#include <nlohmann/json.hpp>
#include <stdexcept>

#include "daemon/http/endpoints.h"
#include "formats/api/target.h"

namespace pomona {

// dispatch_request turns it into an error response.
class InvalidRequest : public std::runtime_error {
 public:
  explicit InvalidRequest(const std::string& message, ErrorCode code = ErrorCode::kInvalidRequest)
      : std::runtime_error(message), code_(code) {}

  [[nodiscard]] ErrorCode get_code() const { return code_; }

 private:
  ErrorCode code_;
};

// Returns the value of `Enum` that `text`, the value of `field`, names.
template <typename Enum>
Enum require_enum(std::string_view field, std::string_view text) {
  if (const std::optional<Enum> value = parse_enum<Enum>(text)) {
    return *value;
  }
  throw InvalidRequest(
      fmt::format("{}: expected {}, got \"{:.80}\"", field, fmt::join(get_enum_names(Enum{}), " or "), text));
}

template <typename Value>
Value require_decoded(Decoded<Value> value) {
  if (!value) {
    throw InvalidRequest(value.error());
  }
  return std::move(*value);
}

struct Call {
  ApiServices& services;
  const HttpRequest& request;
  RequestTarget target;
  ResponseHandler respond;
  Decoded<Json> document =
      tl::unexpected<std::string>("invalid JSON: the body is empty");  // The parsed body.

  // The path segment at `index`, which is a valid name.
  [[nodiscard]] std::string get_name(std::size_t index) const;
  [[nodiscard]] std::optional<std::string> find_parameter(std::string_view name) const;
  [[nodiscard]] bool get_flag(std::string_view name, bool default_value) const;
  // 0 if the parameter is absent.
  [[nodiscard]] std::uint64_t get_number(std::string_view name, std::uint64_t maximum) const;
  [[nodiscard]] std::optional<std::uint64_t> get_hex_number(std::string_view name) const;
  // From If-Match or If-None-Match.
  [[nodiscard]] std::optional<std::uint64_t> get_expected_revision() const;

  template <typename Body>
  [[nodiscard]] Body get_body() const {
    return require_decoded(document.and_then(decode_json<Body>));
  }

  // The body of a PUT: a request, or a tunnel as GET returns it, whose revision is then a precondition.
  [[nodiscard]] PutTunnel get_tunnel_write(std::string name) const;

  [[nodiscard]] ApiBackend::ReplyHandler make_reply_handler() const;
  void submit_command(Command command) const;
};

}  // namespace pomona
