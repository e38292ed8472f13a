// The signaling messages in decoded form. core/wire/signaling.proto describes their fields.
#pragma once

#include <absl/container/inlined_vector.h>

#include <memory>
#include <variant>
#include <vector>

#include "core/ledger/reservation.h"
#include "core/model/commands.h"
#include "core/paths/constraints.h"

namespace pomona {

// The links of a path, from the head-end to the tail-end.
using Route = std::vector<LinkId>;

// The free bandwidth of consecutive links of a route, in upstream order.
using BandwidthSamples = absl::InlinedVector<std::uint32_t, 16>;

struct PathMessage {
  InstanceId instance;
  TunnelName name;
  RouterId head_end{};
  RouterId tail_end{};
  Mbps bandwidth_mbps = 0;
  Priority priority = kLowestPriority;
  ReserveMode admission = ReserveMode::kAnyRoom;
  bool is_head_end_routed = false;
  std::uint32_t hop_index = 0;  // The index in `route` of the link that the holder of this message sends on.
  std::uint32_t detour_budget = 0;
  std::uint32_t detour_count = 0;
  Route route;
  std::shared_ptr<const ResolvedConstraints> constraints;  // Null if there are none.
};

struct ResvMessage {
  InstanceId instance;
  std::uint32_t label = 0;
  std::uint32_t detour_count = 0;
  BandwidthSamples samples;
  Route detoured_route;
  std::vector<TunnelName> victims;
};

struct PathErrMessage {
  InstanceId instance;
  ReasonCode reason = ReasonCode::kLinkDown;
  std::uint32_t hop_index = 0;
  BandwidthSamples samples;
  Route detoured_route;
};

enum class NoticeKind : std::uint8_t {
  kPreempted,           // Upstream: `preemptor` takes this instance's bandwidth on `link`.
  kCongestionMove,      // Upstream: the owner of `link` asks the tunnel to leave it.
  kCapacityChangeMove,  // Upstream: the same for MoveCause::kCapacityChange.
  kMoveDeclined,        // Downstream, as far as the owner of `link`: the tunnel stays.
  kLoadNoiseMove,       // Upstream: like kCongestionMove, for MoveCause::kLoadNoise.
};

// The notice that asks for a move, by MoveCause.
inline constexpr std::array kMoveNoticeKinds{NoticeKind::kLoadNoiseMove, NoticeKind::kCongestionMove,
                                             NoticeKind::kCapacityChangeMove};

struct NoticeMessage {
  InstanceId instance;
  NoticeKind kind = NoticeKind::kPreempted;
  LinkId link{};
  TunnelName preemptor;
};

struct ProbeHop {
  std::string router;
  std::uint32_t in_label = 0;
  LinkId out_link = kNoLink;
  std::uint32_t out_label = 0;
};

struct ProbeMessage {
  InstanceId instance;
  std::uint64_t probe_id = 0;
  std::uint32_t label = 0;
  bool is_returning = false;
  bool is_complete = false;
  std::vector<ProbeHop> hops;
};

// A message that travels upstream, and ends at the head-end.
using UpstreamMessage = std::variant<ResvMessage, PathErrMessage, NoticeMessage, ProbeMessage>;

}  // namespace pomona
