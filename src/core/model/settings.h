// The protocol's part of a router's configuration. Addresses, secrets and emulation belong to the host.
#pragma once

#include <algorithm>
#include <array>
#include <optional>
#include <string>
#include <vector>

#include "core/model/enum_names.h"
#include "core/model/units.h"

namespace pomona {

// The timers that detect the silence of one link. A missing one takes its value from the router's Timers.
struct LinkTimers {
  std::optional<std::uint32_t> keepalive_interval_ms;
  std::optional<std::uint32_t> hold_time_ms;

  bool operator==(const LinkTimers&) const = default;
};

struct LinkSettings {
  std::string name;
  std::string neighbor;
  Mbps capacity_mbps = 0;
  Mbps reservable_mbps = 0;
  std::uint32_t metric = 10;
  Duration delay{};  // The declared one-way delay. Routers advertise a far longer measured one instead.
  std::vector<std::string> srlgs;
  std::vector<std::string> admin_groups;
  LinkTimers timers;

  bool operator==(const LinkSettings&) const = default;
};

struct Timers {
  Duration keepalive_interval = std::chrono::milliseconds(200);
  Duration hold_time = std::chrono::milliseconds(800);
  Duration bandwidth_pacing_interval = std::chrono::seconds(1);  // The longest wait of a bandwidth change.
  Duration record_max_age = std::chrono::minutes(20);  // How long records of unreachable routers are kept.
  Duration request_timeout = std::chrono::seconds(5);  // A request without a verdict then gets kTimeout.

  bool operator==(const Timers&) const = default;
};

// Timers below the defaults only detect a silent link sooner. Everything else uses these: leases, handshakes,
// ticks, catch-up and the replacement of LSPs.
constexpr Timers get_lease_timers(Timers timers) {
  timers.keepalive_interval = std::max(timers.keepalive_interval, Timers{}.keepalive_interval);
  timers.hold_time = std::max(timers.hold_time, Timers{}.hold_time);
  return timers;
}

// Returns `timers` with the values that `link` overrides.
Timers apply_link_timers(Timers timers, const LinkTimers& link);

// The links that carry bandwidth records. kBiconnected and kAllLinks keep records moving while the tree is
// recomputed after a failure. They are not the default because they cost two and five times the copies; use
// them where links fail all the time. See journal/flooding.md.
enum class FloodingPolicy : std::uint8_t { kTree, kBiconnected, kAllLinks };

constexpr auto get_enum_names(FloodingPolicy /*tag*/) {
  return std::to_array<std::string_view>({"tree", "biconnected", "all_links"});
}

// The measures against herding. With all of them off, a head-end retries on a jittered timer from flooded
// records alone, which is the conventional policy. See journal/restoration.md.
struct RestorationPolicy {
  bool feedback = true;  // Replies carry exact free bandwidth, and a head-end retries at once.
  bool detours = true;  // A transit router routes a blocked setup around its own link, and searches bypasses.
  bool plans = true;    // One router per SRLG plans paths that fit together.

  [[nodiscard]] bool repairs_segments() const { return detours || plans; }
  bool operator==(const RestorationPolicy&) const = default;
};

struct RouterSettings {
  std::string name;
  std::string network_id;        // The same for all routers of a network, or empty. Stored copies carry it.
  std::uint64_t generation = 0;  // Exceeds that of every retired router of this name.
  std::vector<LinkSettings> links;
  std::vector<std::string> replicas;  // The routers that store a copy of this router's request log.
  // The file neither lists replicas nor says that there are none, so the router saves no request.
  bool is_replica_list_missing = false;
  Timers timers;
  FloodingPolicy flooding = FloodingPolicy::kTree;
  // A network with more routers is large, and floods less: see docs/protocol/link-state.md. Tests lower it.
  std::size_t max_small_network_size = 1000;
  RestorationPolicy restoration;
  std::size_t max_tunnels = 20'000;
  std::size_t max_change_bytes = std::size_t{1} << 20U;

  bool operator==(const RouterSettings&) const = default;
};

inline constexpr std::string_view kMissingReplicaListError =
    "its file lists no replicas, so a lost disk would lose its saved requests; add three [[replicas]] "
    "tables, or "
    "accept that risk with `replicas = []` in the file's first line, and reload";

// The largest frame that a router sends or accepts, on a link or on a replica session.
inline constexpr std::size_t kMaxFrameBytes = std::size_t{1} << 20U;
inline constexpr std::size_t kMaxLinkDatagramBytes = 1160;

inline constexpr Duration kMinRecordMaxAge = std::chrono::seconds(10);
inline constexpr Duration kMaxHoldTime = std::chrono::seconds(1);

inline constexpr std::size_t kMaxLinkCount = 256;      // For each router.
inline constexpr std::size_t kMaxLinkGroupCount = 64;  // For each of a link's `srlgs` and `admin_groups`.
inline constexpr std::size_t kMaxTopologyRecordBytes = std::size_t{128} << 10U;

// Returns a message that names the first invalid field of a link of `router`, or nullopt.
std::optional<std::string> find_link_error(std::string_view router, const LinkSettings& link);

// Returns a message that names the first invalid field, or nullopt. Timers and delays are invalid if a lease
// could expire on a healthy link.
std::optional<std::string> find_settings_error(const RouterSettings& settings);

}  // namespace pomona
