// Decodes the bodies of responses without building a Json tree. A client that observes a whole network reads
// hundreds of megabytes of them; see journal/driver.md.
#pragma once

#include "formats/api/json.h"

namespace pomona {

// Like decode_json for the document `text`, or for its field `key` if that is not empty. response_json.cc
// lists the types. Unknown fields are ignored, so that a client can talk to a newer router. Any thread may
// call it.
template <typename Value>
Decoded<Value> parse_response_json(std::string_view text, std::string_view key = {});

}  // namespace pomona
