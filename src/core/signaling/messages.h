// The signaling messages in decoded form. core/wire/signaling.proto describes their fields.
#pragma once

#include <absl/container/inlined_vector.h>

#include <memory>
#include <variant>
#include <vector>

#include "core/ledger/reservation.h"
#include "core/model/commands.h"
#include "core/model/evidence_limits.h"
#include "core/model/forwarding.h"
#include "core/paths/constraints.h"

namespace pomona {

// The links of a path, from the head-end to the tail-end.
using Route = std::vector<LinkId>;

// What the plan of a failure has for a tunnel that gets no bypass. An empty route means no capacity.
using PlannedRoute = std::optional<Route>;

// The free bandwidth of consecutive links of a route, in upstream order.
using BandwidthSamples = absl::InlinedVector<std::uint32_t, 16>;

struct LinkSample {
  LinkId link{};
  Mbps free_mbps = 0;
};

inline constexpr std::size_t kMaxNoticeSampleCount = 16;

struct PathMessage {
  LspId lsp;
  TunnelName name;
  RouterId head_end{};
  RouterId tail_end{};
  Mbps bandwidth_mbps = 0;
  Priority priority = kLowestPriority;
  ReserveMode admission = ReserveMode::kUnreservedOnly;
  bool is_head_end_routed = false;
  bool refuses_drained = false;
  bool may_wait = false;          // See ContentionTable.
  bool carries_packets = false;   // Its head-end may have a switch. See LabelAllocator.
  bool awaits_forwarder = false;  // A hop with a forwarder holds the Resv until its entry is programmed.
  bool is_restoration = false;    // See LinkOutbox::is_urgent.
  std::uint32_t hop_index = 0;    // Of the link in `explicit_route` that the holder of this message sends on.
  std::uint32_t detour_budget = 0;
  std::uint32_t detour_count = 0;
  std::optional<std::uint64_t> sibling_lsp_id;
  Duration round_trip{};  // Of the links that the Path has crossed.
  Route explicit_route;
  std::shared_ptr<const ResolvedConstraints> constraints;  // Null if there are none.
  std::vector<TunnelId> victims;  // Up to kMaxVictimCount that the links passed have claimed.
  Route known_drained_links;
  std::vector<RouterId> known_drained_routers;
};

struct VictimListMessage {
  LspId lsp;
  std::vector<TunnelName> victims;
  bool is_complete = false;
};

// The bytes of victims in one message. It exceeds a send window by no more than this and one name.
inline constexpr std::size_t kMaxVictimBytes = 256;

struct ResvMessage {
  LspId lsp;
  Label label = 0;
  std::uint32_t detour_count = 0;
  BandwidthSamples samples;
  Route recorded_route;
  std::vector<TunnelName> victims;
  std::uint32_t victim_count = 0;
  std::uint32_t age_ms = 0;
  LabelTag tag = 0;
  AgeLimit age_limit;
  bool is_restoration = false;  // Each hop takes it from its Path.
  bool has_unprogrammed_hop = false;
  std::chrono::milliseconds forwarder_wait{};
};

// What has refused a Path in place of the bandwidth of its link.
enum class RouterLimit : std::uint8_t { kNone, kOwnerLabels, kFarEndLabels, kVictims };

struct PathErrMessage {
  LspId lsp;
  ReasonCode reason = ReasonCode::kLinkDown;
  std::uint32_t hop_index = 0;
  BandwidthSamples samples;
  Route recorded_route;
  PlannedRoute planned_route;
  std::vector<LinkSample> full_links;  // Links of the failed link's owner that have no room for the tunnel.
  RouterLimit limit = RouterLimit::kNone;
  // For the own head-end only: when every link of the path last worked. The minimum unless it was
  // established.
  TimePoint evidence_time = TimePoint::min();
};

struct PathTearMessage {
  LspId lsp;
  Label label = 0;
};

struct SegmentTearMessage {
  LspId lsp;
  Label label = 0;
  LinkId lost_link{};
};

// What a router needs to search another bypass for a repair. Splices and RepairResvs carry it.
struct RepairContext {
  Route old_route;                     // Up to and including the link that has failed.
  LinkId earlier_lost_link = kNoLink;  // If that link belongs to a bypass whose repair may not have arrived.
  std::uint32_t search_count = 0;
};

// The time that a repair takes at each router while the cores are busy.
inline constexpr Duration kRepairHopTime = std::chrono::milliseconds(1);
// Bounds the slack of a repair, which leaves half of the 50 ms that carriers ask for.
inline constexpr Duration kMaxRepairSlack = std::chrono::milliseconds(25);

struct SpliceMessage {
  LspId lsp;
  Label label = 0;
  RouterId head_end{};
  Route route;
  std::uint32_t merge_index = 0;
  AgeLimit age_limit;
  bool is_planned = false;
  bool needs_search = false;
  TimePoint due_time = TimePoint::min();  // Until then, this router may hold the repair.
  RepairContext context;
};

struct RepairErrMessage {
  LspId lsp;
  Label label = 0;
  ReasonCode reason = ReasonCode::kUnreachable;
  Mbps free_mbps = 0;
};

struct RouteUpdateMessage {
  LspId lsp;
  Label label = 0;
  Route upstream_route;
  AgeLimit age_limit;
};

struct LimitUpdateMessage {
  LspId lsp;
  Label label = 0;
  AgeLimit age_limit;
};

enum class NoticeKind : std::uint8_t {
  kPreempted,           // Upstream: `preemptor` takes this LSP's bandwidth on `link`.
  kCongestionMove,      // Upstream: the owner of `link` asks the tunnel to leave it.
  kCapacityChangeMove,  // Upstream: the same for MoveCause::kCapacityChange.
  kMoveDeclined,        // Downstream, as far as the owner of `link`: the tunnel stays.
  kLoadNoiseMove,       // Upstream: like kCongestionMove, for MoveCause::kLoadNoise.
};

// The notice that asks for a move, by MoveCause.
inline constexpr std::array kMoveNoticeKinds{NoticeKind::kLoadNoiseMove, NoticeKind::kCongestionMove,
                                             NoticeKind::kCapacityChangeMove};

struct NoticeMessage {
  LspId lsp;
  NoticeKind kind = NoticeKind::kPreempted;
  LinkId link{};
  TunnelName preemptor;
  std::vector<LinkSample> full_links;  // For a victim: links of the same owner that have no room for it.
};

struct ProbeHop {
  std::string router;
  Label in_label = 0;
  LinkId out_link = kNoLink;
  Label out_label = 0;
};

struct ProbeMessage {
  LspId lsp;
  std::uint64_t probe_id = 0;
  Label label = 0;
  bool is_returning = false;
  bool is_complete = false;
  std::vector<ProbeHop> hops;
};

// For the own head-end only: the evidence for an established LSP has expired, or has returned. It precedes
// the Resv of an LSP whose evidence is too old from the start.
struct EvidenceMessage {
  LspId lsp;
  bool is_confirmed = false;
  TimePoint evidence_time = TimePoint::min();
};

// For the own head-end only: every hop of `route` has admitted the LSP, after a repair.
struct RepairedMessage {
  LspId lsp;
  Route route;
  bool is_planned = false;
  TimePoint evidence_time;  // When every link of the old route last worked.
};

// A message that travels upstream, and ends at the head-end.
using UpstreamMessage = std::variant<ResvMessage, PathErrMessage, NoticeMessage, ProbeMessage,
                                     EvidenceMessage, RepairedMessage, VictimListMessage>;

}  // namespace pomona
