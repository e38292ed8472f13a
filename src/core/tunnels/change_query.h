// Turns the saved change records of a router into the answer of a query. Any thread may call it.
#pragma once

#include "core/model/outage_batch.h"
#include "core/model/records.h"

namespace pomona {

// A query for a name or a customer selects no drains.
ChangeSelection select_changes(const std::string& router, ChangeSegments saved, const RecordQuery& query);

// Adds what the earlier changes tell to the session that `batch` starts.
void add_saved_changes(OutageBatch& batch, const ChangeSegments& saved);

}  // namespace pomona
