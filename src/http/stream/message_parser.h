// Joins Beast's parser and serializer to the bytes of a SocketStream, and adds the limits that Beast lacks.
#pragma once

#include "http/stream/socket_stream.h"

#include <boost/beast/core/buffers_range.hpp>
#include <boost/beast/http/error.hpp>
#include <boost/beast/http/parser.hpp>
#include <boost/beast/http/string_body.hpp>

namespace pomona {

inline constexpr unsigned kHttp11 = 11;  // Beast's number for HTTP/1.1.
inline constexpr std::size_t kMaxHeaderBytes = 8192;

template <bool IsRequest>
class MessageParser : public boost::beast::http::parser<IsRequest, boost::beast::http::string_body> {
 public:
  // Moves bytes out of `input` until the header is complete or more input is needed. Beast applies its own
  // limit to each call, which does not bound a header that arrives in parts.
  boost::system::error_code parse_header(boost::beast::flat_buffer& input) {
    const std::size_t allowed_bytes = kMaxHeaderBytes - header_bytes_;
    const bool is_at_limit = input.size() >= allowed_bytes;
    boost::system::error_code error;
    header_bytes_ += parse_prefix(input, allowed_bytes, error);
    if (error == Error::need_more) {
      return is_at_limit ? Error::header_limit : boost::system::error_code();
    }
    return error;
  }

  // The same for the body. Requires is_header_done().
  boost::system::error_code parse_body(boost::beast::flat_buffer& input) {
    boost::system::error_code error;
    while (!error && input.size() > 0 && !this->is_done()) {
      parse_prefix(input, kMaxStepBytes, error);
    }
    if (error == Error::need_more) {
      return input.size() >= kMaxStepBytes ? Error::buffer_overflow : boost::system::error_code();
    }
    return error;
  }

 private:
  using Error = boost::beast::http::error;

  // Beast limits neither chunk extensions nor trailer fields, and throws on a field of 64 KiB. It parses each
  // of them within one call, so the size of that call's input bounds them.
  static constexpr std::size_t kMaxStepBytes = 16384;

  std::size_t parse_prefix(boost::beast::flat_buffer& input, std::size_t max_bytes,
                           boost::system::error_code& error) {
    const std::size_t parsed_bytes = this->put(boost::asio::buffer(input.cdata(), max_bytes), error);
    input.consume(parsed_bytes);
    return parsed_bytes;
  }

  std::size_t header_bytes_ = 0;
};

template <typename Buffers>
void append_buffers(std::string& bytes, const Buffers& buffers) {
  for (const boost::asio::const_buffer buffer : boost::beast::buffers_range_ref(buffers)) {
    bytes.append(static_cast<const char*>(buffer.data()), buffer.size());
  }
}

}  // namespace pomona
