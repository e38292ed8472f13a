#include "http/server/request_reader.h"

#include <fmt/core.h>

namespace pomona {
namespace {

namespace http = boost::beast::http;

std::string get_bearer_token(boost::beast::string_view authorization) {
  const boost::beast::string_view scheme = "Bearer ";
  return boost::beast::iequals(authorization.substr(0, scheme.size()), scheme)
             ? std::string(authorization.substr(scheme.size()))
             : "";
}

}  // namespace

RequestReader::RequestReader(std::size_t max_body_bytes) : max_body_bytes_(max_body_bytes) {
  parser_.body_limit(max_body_bytes);
}

tl::expected<bool, HttpResponse> RequestReader::read_header(boost::beast::flat_buffer& input) {
  if (const auto error = parser_.parse_header(input)) {
    return tl::unexpected(describe_error(error));
  }
  if (const auto& header = parser_.get(); has_header() && header.count(http::field::if_match) > 0) {
    if_match_ = std::string(header[http::field::if_match]);
  }
  return has_header();
}

tl::expected<bool, HttpResponse> RequestReader::read_body(boost::beast::flat_buffer& input) {
  if (const auto error = parser_.parse_body(input)) {
    return tl::unexpected(describe_error(error));
  }
  return parser_.is_done();
}

Credentials RequestReader::get_credentials() const {
  const auto& header = parser_.get();
  return {.host = std::string(header[http::field::host]),
          .token = get_bearer_token(header[http::field::authorization])};
}

ResponseFraming RequestReader::get_response_framing() const {
  const auto& header = parser_.get();
  const bool allows_chunks = header.version() >= kHttp11;
  return {.allows_chunks = allows_chunks,
          .keeps_alive = allows_chunks && header.keep_alive(),
          .omits_body = header.method() == http::verb::head};
}

// An HTTP/1.0 client must get no interim response (RFC 9110, section 10.1.1).
bool RequestReader::expects_continue() const {
  const auto& header = parser_.get();
  return !parser_.is_done() && header.version() >= kHttp11 &&
         boost::beast::iequals(header[http::field::expect], "100-continue");
}

HttpRequest RequestReader::take_request(Access access) {
  auto& message = parser_.get();
  return {.method = std::string(message.method_string()),
          .target = std::string(message.target()),
          .if_match = std::move(if_match_),
          .body = std::move(message.body()),
          .access = access};
}

HttpResponse RequestReader::describe_error(boost::system::error_code error) const {
  if (error == http::error::body_limit) {
    return make_error_response(413, "body_too_large",
                               fmt::format("the body exceeds the limit of {} bytes", max_body_bytes_));
  }
  if (error == http::error::header_limit) {
    return make_error_response(431, "header_too_large",
                               fmt::format("the header exceeds the limit of {} bytes", kMaxHeaderBytes));
  }
  return make_error_response(400, "invalid_request", "malformed HTTP request: " + error.message());
}

}  // namespace pomona
