// Turns a response into bytes, in the form that its request allows.
#pragma once

#include "http/server/messages.h"

namespace pomona {

struct ResponseFraming {
  bool allows_chunks = false;  // Otherwise a body of unknown size ends with the connection.
  bool keeps_alive = false;
  bool omits_body = false;  // For a HEAD request.
};

// Returns the header, followed by `response.body`. Unless `is_complete`, further slices follow.
std::string encode_response(const HttpResponse& response, const ResponseFraming& framing, bool is_complete);

// Returns the bytes of a further slice of the body.
std::string encode_slice(std::string_view slice, const ResponseFraming& framing, bool is_last);

}  // namespace pomona
