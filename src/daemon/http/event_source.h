// The responses to GET /v1/events. They read the event buffer in place, so a slow client holds no copy of it.
#pragma once

#include "daemon/http/event_buffer.h"
#include "daemon/http/response.h"
#include "formats/api/calls.h"

namespace pomona {

// One page, with the events up to now.
HttpResponse make_events_response(const EventBuffer& buffer, const EventQuery& query);

// An endless stream with one page on each line. The first page is sent at once, even if it is empty.
HttpResponse make_follow_response(EventBuffer& buffer, const EventQuery& query, Duration batching_interval);

}  // namespace pomona
