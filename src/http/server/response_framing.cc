#include "http/server/response_framing.h"

#include "http/stream/message_parser.h"

#include <boost/beast/http/chunk_encode.hpp>

namespace pomona {

namespace http = boost::beast::http;

std::string encode_response(const HttpResponse& response, const ResponseFraming& framing, bool is_complete) {
  http::fields fields;
  if (response.status != static_cast<unsigned>(http::status::no_content)) {
    fields.set(http::field::content_type, std::string(response.content_type));
    if (is_complete) {
      fields.set(http::field::content_length, std::to_string(response.body.size()));
    } else if (framing.allows_chunks) {
      fields.set(http::field::transfer_encoding, "chunked");
    }
  }
  if (!framing.keeps_alive) {
    fields.set(http::field::connection, "close");
  }
  for (const auto& [name, value] : response.headers) {
    fields.set({name.data(), name.size()}, value);
  }
  std::string bytes;
  append_buffers(bytes, http::fields::writer(fields, kHttp11, response.status).get());
  if (!is_complete) {
    bytes += encode_slice(response.body, framing, /*is_last=*/false);
  } else if (!framing.omits_body) {
    bytes += response.body;
  }
  return bytes;
}

std::string encode_slice(std::string_view slice, const ResponseFraming& framing, bool is_last) {
  if (framing.omits_body) {
    return {};
  }
  if (!framing.allows_chunks) {
    return std::string(slice);
  }
  std::string bytes;
  // An empty chunk would end the body.
  if (!slice.empty()) {
    append_buffers(bytes, http::make_chunk(boost::asio::buffer(slice.data(), slice.size())));
  }
  if (is_last) {
    append_buffers(bytes, http::make_chunk_last());
  }
  return bytes;
}

}  // namespace pomona
