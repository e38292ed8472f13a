#pragma once

#include "core/model/identifiers.h"
#include "core/model/units.h"

namespace pomona {

// The end of an adjacency, on the wall clock of the router that reports it. Only outage records use it.
struct LinkLoss {
  LinkId link{};
  UnixTime failure_time;  // The earliest time at which the link may have failed.
  UnixTime detection_time;
  // The connection has ended while its keepalives arrived. So the link has probably worked until the
  // detection.
  bool is_abrupt = false;
};

}  // namespace pomona
