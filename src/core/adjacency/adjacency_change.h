#pragma once

#include "core/model/identifiers.h"

namespace pomona {

struct AdjacencyChange {
  LinkId link{};
  bool is_up = false;

  bool operator==(const AdjacencyChange&) const = default;
};

}  // namespace pomona
