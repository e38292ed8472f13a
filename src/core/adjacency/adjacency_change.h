#pragma once

#include "core/model/identifiers.h"

namespace pomona {

struct AdjacencyChange {
  LinkId link{};
  bool is_up = false;
  bool is_silent = false;  // The adjacency has ended because its lease expired.

  bool operator==(const AdjacencyChange&) const = default;
};

}  // namespace pomona
