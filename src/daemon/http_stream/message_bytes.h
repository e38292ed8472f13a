// Joins Beast's parser and serializer to the bytes of a SocketStream.
#pragma once

#include "daemon/http_stream/socket_stream.h"

#include <boost/beast/core/buffers_range.hpp>
#include <boost/beast/http/error.hpp>
#include <boost/beast/http/parser.hpp>
#include <boost/beast/http/string_body.hpp>

namespace pomona {

// Moves input into `parser` until the message is complete or more input is needed. Unless the parser is
// eager, it also stops after the header.
template <typename Parser>
boost::system::error_code feed_parser(Parser& parser, boost::beast::flat_buffer& input) {
  // The parser limits the header but not a chunk's extensions, which would otherwise fill the memory.
  constexpr std::size_t kMaxUnparsedBytes = 16384;
  boost::system::error_code error;
  const bool had_header = parser.is_header_done();
  while (!error && input.size() > 0 && !parser.is_done() &&
         (parser.eager() || parser.is_header_done() == had_header)) {
    input.consume(parser.put(input.data(), error));
  }
  if (error == boost::beast::http::error::need_more) {
    return input.size() > kMaxUnparsedBytes ? boost::beast::http::error::buffer_overflow
                                            : boost::system::error_code();
  }
  return error;
}

template <typename Buffers>
void append_buffers(std::string& bytes, const Buffers& buffers) {
  for (const boost::asio::const_buffer buffer : boost::beast::buffers_range_ref(buffers)) {
    bytes.append(static_cast<const char*>(buffer.data()), buffer.size());
  }
}

}  // namespace pomona
