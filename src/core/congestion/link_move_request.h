#pragma once

#include "core/model/identifiers.h"

namespace pomona {

// A link owner's request that the head-end of `tunnel` move it off `link`.
struct LinkMoveRequest {
  LinkId link{};
  TunnelId tunnel{};
  // An optional move relieves congestion, and its new path must stay uncongested. Any other move makes way
  // for a capacity change, and any path with room will do.
  bool is_optional = true;

  bool operator==(const LinkMoveRequest&) const = default;
};

}  // namespace pomona
