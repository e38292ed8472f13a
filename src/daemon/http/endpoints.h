// The API's endpoints: from an authenticated request to its response. docs/openapi.yaml describes them.
#pragma once

#include "daemon/http/backend.h"
#include "daemon/http/event_buffer.h"
#include "daemon/http/response.h"

namespace pomona {

// What the endpoints read and act on.
struct ApiServices {
  ApiBackend& backend;
  EventBuffer events;
  UnixTime start_time;
};

// Calls `respond` exactly once, before or after it returns.
void dispatch_request(ApiServices& services, const HttpRequest& request, const ResponseHandler& respond);

}  // namespace pomona
