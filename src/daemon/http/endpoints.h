// The API's endpoints: from an authenticated request to its response. docs/openapi.yaml describes them.
#pragma once

#include "daemon/http/backend.h"
#include "daemon/http/event_buffer.h"
#include "daemon/http/response.h"

namespace pomona {

// It runs off the event loop, and returns the step that follows on it.
using BackgroundJob = std::function<std::function<void()>()>;

struct ApiCounters {
  std::uint64_t requests = 0;
  std::uint64_t shed_requests = 0;
  std::uint64_t denied_requests = 0;
  std::uint64_t dropped_connections = 0;
};

// What the endpoints read and act on.
struct ApiServices {
  ApiBackend& backend;
  EventBuffer events;
  UnixTime start_time;
  // The default serves a caller without an event loop.
  std::function<void(BackgroundJob)> run_in_background = [](const BackgroundJob& job) { job()(); };
  bool is_shedding_load = false;
  ApiCounters counters;
};

// Calls `respond` exactly once, before or after it returns. `request` must stay valid until then.
void dispatch_request(ApiServices& services, const HttpRequest& request, const ResponseHandler& respond);

}  // namespace pomona
