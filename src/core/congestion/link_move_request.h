#pragma once

#include "core/model/move_cause.h"

namespace pomona {

// A link owner's request that the head-end of `tunnel` move it off `link`.
struct LinkMoveRequest {
  LinkId link{};
  TunnelId tunnel{};
  MoveCause cause = MoveCause::kCongestion;

  bool operator==(const LinkMoveRequest&) const = default;
};

}  // namespace pomona
