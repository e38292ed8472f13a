#pragma once

#include "core/model/views.h"

namespace pomona {

// A link direction without the list of its reservations, which costs far more to build than the rest.
struct LinkSummary {
  LinkView link;  // `reservations` is empty.
  std::size_t reservation_count = 0;
};

}  // namespace pomona
