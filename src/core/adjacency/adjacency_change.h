#pragma once

#include "core/model/identifiers.h"

namespace pomona {

struct AdjacencyChange {
  LinkId link{};
  bool is_up = false;
  bool is_silent = false;   // The adjacency has ended because its lease expired.
  bool is_restart = false;  // Only the connection has changed, because an end restarts.

  bool operator==(const AdjacencyChange&) const = default;
};

}  // namespace pomona
