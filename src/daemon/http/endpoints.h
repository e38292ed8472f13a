// The API's endpoints: from an authenticated request to its response. docs/openapi.yaml describes them.
#pragma once

#include "daemon/http/backend.h"
#include "daemon/http/event_buffer.h"
#include "daemon/http/response.h"

namespace pomona {

using ResponseFactory = std::function<HttpResponse()>;

// What the endpoints read and act on.
struct ApiServices {
  ApiBackend& backend;
  EventBuffer events;
  UnixTime start_time;
  // Runs the factory off the event loop, and then the handler on it. The default serves a caller without a
  // loop.
  std::function<void(ResponseFactory, ResponseHandler)> respond_in_background =
      [](const ResponseFactory& make_response, const ResponseHandler& respond) { respond(make_response()); };
};

// Calls `respond` exactly once, before or after it returns.
void dispatch_request(ApiServices& services, const HttpRequest& request, const ResponseHandler& respond);

}  // namespace pomona
