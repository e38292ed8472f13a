#pragma once

#include "http/stream/socket_stream.h"

#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/http/basic_parser.hpp>

namespace pomona {

// http::async_read_some parses one part of a message, such as its header or a chunk, in each turn of the
// event loop. This parses the further parts that have already arrived.
template <bool IsRequest>
boost::system::error_code parse_buffered_input(boost::beast::http::basic_parser<IsRequest>& parser,
                                               boost::beast::flat_buffer& input) {
  boost::system::error_code error;
  while (!error && input.size() > 0 && !parser.is_done()) {
    input.consume(parser.put(input.cdata(), error));
  }
  return error == boost::beast::http::error::need_more ? boost::system::error_code() : error;
}

}  // namespace pomona
