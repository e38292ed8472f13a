// The requests and results of admission control.
#pragma once

#include <string_view>
#include <vector>

#include "core/model/identifiers.h"
#include "core/model/units.h"

namespace pomona {

enum class ReserveMode : std::uint8_t {
  kUncongestedOnly,  // An optional move: the link stays uncongested, or the tunnel's share does not grow.
  kAnyRoom,
  kPreempt,  // If free bandwidth does not suffice, claim tunnels of a strictly lower priority.
};

struct ReserveRequest {
  InstanceId instance;
  std::string_view head_end;
  std::string_view name;
  Mbps bandwidth_mbps = 0;
  Priority priority = kLowestPriority;
  ReserveMode mode = ReserveMode::kAnyRoom;
};

enum class Admission : std::uint8_t {
  kReserved,
  kClaimed,  // The instance holds no reservation until its victims have been released.
};

struct Victim {
  TunnelName name;
  std::vector<InstanceId> instances;
};

// A claim that has become a reservation.
struct GrantedClaim {
  LinkId link{};
  InstanceId instance;

  bool operator==(const GrantedClaim&) const = default;
};

// What one tunnel counts on a link: the largest bandwidth and the best priority of its instances.
struct TunnelShare {
  TunnelId tunnel{};
  Mbps bandwidth_mbps = 0;
  Priority priority = kLowestPriority;
};

// When an optional move last put an instance of a tunnel on a link, and the link's load at that time.
struct MoveRecord {
  TimePoint time;
  Mbps load_mbps = 0;
};

}  // namespace pomona
