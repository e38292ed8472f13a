// Turns the bytes of one request into its credentials and then an HttpRequest. The two steps are separate, so
// that a client without a token cannot make the server allocate a body.
#pragma once

#include "http/stream/message_parser.h"

#include "http/server/response_framing.h"
#include "http/server/service.h"

namespace pomona {

class RequestReader {
 public:
  explicit RequestReader(std::size_t max_body_bytes);

  // Each consumes bytes of `input`, and returns whether its part is complete, or the response that refuses
  // the request.
  tl::expected<bool, HttpResponse> read_header(boost::beast::flat_buffer& input);
  tl::expected<bool, HttpResponse> read_body(boost::beast::flat_buffer& input);

  [[nodiscard]] bool has_header() const { return parser_.is_header_done(); }

  // These require has_header().
  [[nodiscard]] Credentials get_credentials() const;
  [[nodiscard]] ResponseFraming get_response_framing() const;
  // Whether the client waits for "100 Continue" before it sends the body.
  [[nodiscard]] bool expects_continue() const;

  // Requires a complete body.
  HttpRequest take_request(Access access);

 private:
  [[nodiscard]] HttpResponse describe_error(boost::system::error_code error) const;

  std::size_t max_body_bytes_;
  MessageParser</*IsRequest=*/true> parser_;
  std::optional<std::string> if_match_;  // Of the header: Beast adds trailer fields to the same set.
};

}  // namespace pomona
