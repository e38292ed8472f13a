#pragma once

#include <map>
#include <vector>

#include "core/model/identifiers.h"
#include "core/model/units.h"

namespace pomona {

// A period in which a router did not know that its switch equaled its forwarding table, on that router's wall
// clock. Only availability reports use it.
struct SwitchGap {
  UnixTime start;
  UnixTime end = UnixTime::max();

  [[nodiscard]] bool is_open() const { return end == UnixTime::max(); }
  bool operator==(const SwitchGap&) const = default;
};

struct AdvertisedSwitchGap {
  SwitchGap gap;
  std::vector<LinkId> links;  // Of the router.

  bool operator==(const AdvertisedSwitchGap&) const = default;
};

// The latest gap of each router that has had one.
using SwitchGaps = std::map<RouterId, AdvertisedSwitchGap>;

}  // namespace pomona
