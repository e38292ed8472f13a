// Snapshots of a router's state, as queries return them.
#pragma once

#include <array>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "core/model/identifiers.h"
#include "core/model/reason.h"
#include "core/model/requests.h"
#include "core/model/settings.h"

namespace pomona {

// What changed a tunnel's state or path.
enum class ChangeCause : std::uint8_t {
  kRequest,
  kStart,
  kLinkFailure,
  kPreemption,
  kRestoration,
  kCongestion,
  kDrain,
  kCapacityChange,
  kReoptimization,
  kDiversity,
  kConstraintViolation,
  kUnconfirmed,  // The evidence for the path has expired or returned, or the path was replaced for lack of
                 // it.
  kStandby,      // The standby path was reserved, lost or moved.
  kSwitchover,   // The standby path became active without a failure: on request, or for a preemption.
};

constexpr auto get_enum_names(ChangeCause /*tag*/) {
  return std::to_array<std::string_view>({"request", "start", "link_failure", "preemption", "restoration",
                                          "congestion", "drain", "capacity_change", "reoptimization",
                                          "diversity", "constraint_violation", "unconfirmed", "standby",
                                          "switchover"});
}

struct HistoryEntry {
  UnixTime time;
  bool is_up = false;
  ChangeCause cause = ChangeCause::kRequest;
  std::string message;
};

struct TunnelView {
  std::string name;
  std::string head_end;
  TunnelSpec spec;
  std::uint64_t revision = 0;
  bool is_up = false;
  std::vector<std::string> path;       // Link names; empty while down.
  std::vector<std::string> last_path;  // While down: the path that the tunnel had last.
  Duration path_delay{};
  UnixTime path_changed;  // The last change of `path`, including its loss.
  std::optional<Reason> reason;
  std::vector<HistoryEntry> history;      // Oldest first and bounded. Lists leave it empty.
  std::vector<std::string> standby_path;  // Empty unless it could take over at once.
  Duration standby_delay{};
  std::optional<Reason> standby_reason;  // Why a protected tunnel that is up has no standby path.
  // From the tunnel in diverse_from, while both are up.
  std::optional<Diversity> achieved_diversity;
};

struct ReservationView {
  TunnelName tunnel;
  Mbps bandwidth_mbps = 0;
  Priority priority = kLowestPriority;
};

struct LinkView {
  std::string name;
  std::string neighbor;
  bool is_up = false;
  Mbps capacity_mbps = 0;
  Mbps reservable_mbps = 0;
  Mbps reserved_mbps = 0;
  Mbps peak_reserved_mbps = 0;
  Mbps load_mbps = 0;
  bool is_congested = false;
  bool is_drained = false;
  std::vector<ReservationView> reservations;
  std::vector<std::string> srlgs;
  std::vector<std::string> admin_groups;
  std::uint32_t metric = 0;
  Duration delay{};
  bool is_unstable = false;                            // The link keeps failing, so optional moves avoid it.
  std::optional<Duration> load_age;                    // Since the feed's last sample.
  std::optional<std::vector<ReservationView>> claims;  // The setups that wait for victims, if there are any.
  std::optional<Duration> measured_delay;              // Set while it is advertised in place of `delay`.
  LinkTimers timers;
};

enum class RecordKind : std::uint8_t { kTopology, kBandwidth };

constexpr auto get_enum_names(RecordKind /*tag*/) {
  return std::to_array<std::string_view>({"topology", "bandwidth"});
}

struct RecordView {
  std::string origin;
  RecordKind kind = RecordKind::kTopology;
  std::uint64_t incarnation = 0;
  std::uint64_t sequence = 0;
  std::uint64_t content_hash = 0;
};

struct DatabaseLinkView {
  std::string name;
  std::string from;
  std::string to;
  std::uint32_t metric = 0;
  Duration delay{};
  Mbps capacity_mbps = 0;
  Mbps reservable_mbps = 0;
  std::array<Mbps, kPriorityCount> unreserved_mbps{};
  Mbps load_mbps = 0;
  bool is_drained = false;
  std::vector<std::string> srlgs;
  std::vector<std::string> admin_groups;
};

// The records of reachable routers, and the usable link directions among them.
struct DatabaseView {
  std::uint64_t digest = 0;
  std::vector<RecordView> records;
  std::vector<DatabaseLinkView> links;
};

struct NextHop {
  std::string link;
  std::string router;
};

struct RouteView {
  std::string destination;
  std::uint64_t metric = 0;
  std::vector<NextHop> next_hops;
};

struct ReplicaView {
  std::string name;
  bool is_connected = false;
  bool is_caught_up = false;
  std::uint64_t epoch = 0;
  std::uint64_t index = 0;
  std::string failure;         // Why the replica cannot acknowledge a write, or empty.
  bool lacks_outages = false;  // Only the daemon knows it.
};

// Totals since the router's start, by name.
using Counters = std::map<std::string, std::uint64_t>;

struct StatusView {
  std::string name;
  std::string version;
  std::uint64_t boot_id = 0;
  bool is_ready = false;
  std::string not_ready_reason;
  std::uint64_t database_digest = 0;
  std::uint64_t topology_digest = 0;
  UnixTime routes_changed;
  UnixTime database_changed;
  std::size_t link_count = 0;
  std::size_t up_link_count = 0;
  std::size_t reachable_router_count = 0;
  std::size_t up_tunnel_count = 0;
  std::size_t down_tunnel_count = 0;
  std::size_t missing_standby_count = 0;  // The protected tunnels without a standby path, up or down.
  std::optional<std::uint64_t> max_tunnels;
  bool has_unadvertised_changes = false;  // An own record waits for its pacing timer.
  bool has_pending_work = false;          // A request, a setup or a scheduled move is unfinished.
  bool has_pending_moves = false;         // The part of that work that moves tunnels which are up.
  bool is_restarting = false;             // From RestartRouter until the adjacencies have resumed.
  std::string restart_error;              // Why the last restart was given up, or empty.
  std::vector<ReplicaView> replicas;
  std::vector<Drain> drains;
  // Set if the router has a switch: why that may differ from the forwarding table, or empty.
  std::optional<std::string> switch_error;
  std::optional<UnixTime> switch_verified;
  // The daemon sets these six.
  std::string configuration_error;  // Why the last reload failed. Empty after a start or a successful one.
  std::optional<UnixTime> api_certificate_expiry;
  std::optional<std::string> api_certificate_digest;
  std::optional<Counters> secret_counts;  // How many values each kind of secret has.
  std::optional<std::string> secrets_digest;
  std::optional<std::string> log_level;
  std::optional<std::string> settings_digest;
  std::optional<std::string> peer_address_digest;
  Counters counters;
};

}  // namespace pomona
