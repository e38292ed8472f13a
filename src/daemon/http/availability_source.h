// The body of an availability report, of which only one page is in memory.
#pragma once

#include "daemon/http/record_backend.h"
#include "http/server/service.h"

namespace pomona {

// `first_page` is the result of `query`.
HttpResponse make_availability_response(RecordBackend& backend, RecordQuery query, bool is_admin,
                                        AvailabilityReport first_page);

}  // namespace pomona
