// Turns the saved change records of a router into the answer of a query. Any thread may call it.
#pragma once

#include "core/model/records.h"

namespace pomona {

// A query for a name or a customer selects no drains.
ChangeList select_changes(const std::string& router, const ChangeSegments& saved, const RecordQuery& query);

}  // namespace pomona
