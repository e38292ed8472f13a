// GET /v1/outages, /v1/availability and /v1/changes.
#pragma once

#include "daemon/http/call.h"

namespace pomona {

void list_outages(const Call& call);
void get_availability(const Call& call);
void list_changes(const Call& call);

}  // namespace pomona
