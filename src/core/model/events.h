// State changes that a router reports. The host numbers them, and timestamps them when the slice that
// produced them ends, which is the first moment at which a client can observe them.
#pragma once

#include <variant>

#include "core/model/forwarding.h"
#include "core/model/views.h"

namespace pomona {

// How the setup that brought a tunnel up spent its time.
struct SetupTrace {
  Duration queueing{};   // From the loss of the path, or the request, to the first attempt.
  Duration retrying{};   // From the first attempt to the last.
  Duration signaling{};  // From the last attempt to its Resv.
  std::uint32_t attempt_count = 0;
  std::uint32_t search_count = 0;
  std::uint32_t detour_count = 0;
  bool used_plan = false;
  bool gives_way = false;  // The move frees bandwidth for the earlier path of another tunnel.
};

enum class TunnelState : std::uint8_t { kUp, kDown, kDeleted };

constexpr auto get_enum_names(TunnelState /*tag*/) {
  return std::to_array<std::string_view>({"up", "down", "deleted"});
}

// The reported state, paths, bandwidth or revision of a saved tunnel of this head-end changed.
struct TunnelEvent {
  std::string name;
  TunnelState state = TunnelState::kDown;
  ChangeCause cause = ChangeCause::kRequest;
  Mbps bandwidth_mbps = 0;
  Priority priority = kLowestPriority;
  std::uint64_t revision = 0;
  std::vector<std::string> path;
  SetupTrace setup;
  std::optional<TunnelName> preemptor;  // If the tunnel is down by preemption.
  std::vector<std::string> standby_path;
};

// The bandwidth that an own link direction reserves for `tunnel` changed, or `tunnel` began or gave up a
// preemption there. It holds no strings, because a cut produces one for every hop of every affected tunnel.
struct LedgerEvent {
  LinkId link{};
  TunnelId tunnel{};
  Mbps bandwidth_mbps = 0;  // The tunnel's reservation after the change; 0 once released.
  Mbps reserved_mbps = 0;   // The direction's total after the change.
  Mbps reservable_mbps = 0;
  Mbps claimed_mbps = 0;  // Not reserved, but held for the preemptions that wait for their victims.
};

struct AdjacencyEvent {
  std::string link;
  bool is_up = false;
  std::string message;  // Why the adjacency ended.
};

struct CongestionEvent {
  std::string link;
  Mbps excess_mbps = 0;  // 0 once the direction is no longer congested.
};

// A condition for the operator's log, such as a refused hello or a duplicate router name.
struct AlarmEvent {
  std::string code;
  std::string message;
};

using Event =
    std::variant<TunnelEvent, LedgerEvent, AdjacencyEvent, CongestionEvent, AlarmEvent, ForwardingEvent>;

// The alternatives of Event, in the same order.
enum class EventKind : std::uint8_t { kTunnel, kLedger, kAdjacency, kCongestion, kAlarm, kForwarding };

constexpr auto get_enum_names(EventKind /*tag*/) {
  return std::to_array<std::string_view>(
      {"tunnel", "ledger", "adjacency", "congestion", "alarm", "forwarding"});
}

// An event as a host publishes it. `number` counts from 1 in each boot.
struct RecordedEvent {
  std::uint64_t number = 0;
  UnixTime time;
  Event event;
};

// The answer to "events after N".
struct EventPage {
  std::uint64_t boot_id = 0;
  std::uint64_t missed_count = 0;  // Events after N that the bounded buffer has already dropped.
  std::uint64_t last_number = 0;   // The N of the next query.
  std::vector<RecordedEvent> events;
};

}  // namespace pomona
