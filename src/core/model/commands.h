// The operations that clients submit to a router. Each gets exactly one Reply.
#pragma once

#include <tl/expected.hpp>
#include <variant>

#include "core/model/settings.h"
#include "core/model/views.h"

namespace pomona {

// The values of expected_revision that no tunnel has: the tunnel must not exist, or must exist.
inline constexpr std::uint64_t kNoRevision = 0;
inline constexpr std::uint64_t kAnyRevision = UINT64_MAX;

inline constexpr std::string_view kAbandonedMessage =
    "the client closed its connection before the request started";

// Marks a write as the restore of a tunnel from a backup, which is saved even if it does not fit.
struct RestoreOptions {
  std::vector<std::string> path;        // The names of the links to try first, or empty.
  std::optional<bool> moves_unchanged;  // If true, a tunnel that is saved with the same spec moves to `path`.
  // If true, the tunnel has no path for kHoldDownTime, or until a restore with `moves_unchanged`.
  std::optional<bool> hold_down;
  std::optional<std::vector<std::string>> standby_path;  // The links that a standby path tries first.
  std::optional<bool> hold_down_standby;                 // Like `hold_down`, for only the standby path.
  // If true, the write preempts nothing, and is refused if it has no path. With `standby_path`, it is also
  // refused if the tunnel would lose its standby.
  std::optional<bool> requires_free_path;
};

inline constexpr Duration kHoldDownTime = std::chrono::seconds(10);
// Applies instead if the restore names the path to return to, which the other held tunnels must not take.
inline constexpr Duration kShortHoldDownTime = std::chrono::seconds(4);

struct PutTunnel {
  std::string name;
  TunnelSpec spec;
  std::optional<std::uint64_t> expected_revision;
  std::optional<RestoreOptions> restore;
  std::string user;             // For the change record. The API sets it from the token.
  bool is_from_backup = false;  // The records count a creation as a restore, even without `restore`.
};

struct PatchTunnel {
  std::string name;
  TunnelPatch patch;
  std::optional<std::uint64_t> expected_revision;
  std::string user;
};

struct DeleteTunnel {
  std::string name;
  std::optional<std::uint64_t> expected_revision;
  std::string user;
};

// Computes the path that PutTunnel would try first, and reserves nothing.
struct PreviewTunnel {
  std::string name;
  TunnelSpec spec;
  std::optional<TunnelSpec> partner;  // Assumed to be saved first, as the tunnel that diverse_from names.
  std::optional<RestoreOptions> restore;
};

// Sends a probe through the label tables of a tunnel.
struct TraceTunnel {
  std::string name;
};

// Exchanges the active and the standby path. Unlike the other commands, it is not safe to repeat.
struct SwitchTunnel {
  std::string name;
};

// Starts one reoptimization pass over this head-end's tunnels.
struct ReoptimizeTunnels {};

struct LinkLoad {
  std::string link;
  Mbps load_mbps = 0;
};

// Sets the background load of own link directions: all of `loads`, or none if one is invalid.
struct SetLoads {
  std::vector<LinkLoad> loads;
  std::optional<Duration> expiry;  // After this time the loads return to 0.
};

// Saves or clears a drain of this router, or of those of its links that `drain` names.
struct SetDrain {
  Drain drain;
  bool is_drained = true;
  std::string reason;
  std::string user;
};

// Applies new settings completely, or not at all.
struct Reconfigure {
  RouterSettings settings;
};

// Makes a router ready without its replica quorum, from the newest state that it can reach.
struct RecoverRequestLog {};

// Erases a replica's copy of the request log of a retired router.
struct EraseLogCopy {
  std::string owner;
};

// Starts a restart that interrupts no tunnel. The status shows how it ends.
struct RestartRouter {};

// A forwarder's switch has every change of the forwarding table up to `version`.
struct AcknowledgeForwarding {
  std::uint64_t boot_id = 0;
  std::uint64_t version = 0;

  bool operator==(const AcknowledgeForwarding&) const = default;
};

// A forwarder has compared its switch with the forwarding table, or cannot.
struct ReportSwitch {
  std::uint64_t boot_id = 0;
  std::string error;  // Empty if they are equal.
  // Those with a working port, if the forwarder tells. No entry names the link on which its packets arrive.
  std::optional<std::vector<std::string>> links;
};

// The router no longer expects reports of a forwarder.
struct RemoveSwitch {};

using Command =
    std::variant<PutTunnel, PatchTunnel, DeleteTunnel, PreviewTunnel, TraceTunnel, ReoptimizeTunnels,
                 SetLoads, SetDrain, Reconfigure, RecoverRequestLog, EraseLogCopy, AcknowledgeForwarding,
                 ReportSwitch, RemoveSwitch, RestartRouter, SwitchTunnel>;

struct Done {};

struct TunnelResult {
  TunnelView tunnel;
  bool is_created = false;
  std::vector<TunnelName> victims;  // The tunnels that this request preempted.
  std::uint32_t unlisted_victim_count =
      0;  // Further ones, whose names a slow link has not delivered in time.
};

struct PathPreview {
  std::vector<std::string> path;
  std::uint64_t metric = 0;
  Duration delay{};
  bool needs_preemption = false;
  std::uint64_t max_tunnels = 0;  // Of the head-end.
  std::vector<std::string> standby_path;
};

struct TraceHop {
  std::string router;
  std::uint32_t in_label = 0;   // 0 at the head-end.
  std::string out_link;         // Empty at the last router.
  std::uint32_t out_label = 0;  // 0 at the last router.
};

struct TraceResult {
  std::vector<TraceHop> hops;
  bool is_complete = false;  // The probe reached the tail-end.
};

enum class ErrorCode : std::uint8_t {
  kInvalidRequest,
  kNotFound,
  kRevisionMismatch,
  kRefused,  // The command cannot be met and changed nothing. `reason` says why.
  kLimitExceeded,
  // After the remaining codes the outcome is unknown, and the command is safe to repeat.
  kNotReady,
  kTimeout,
  kStorageFailure,
  kOverloaded,   // Produced by the API: the router has shed the call.
  kUnavailable,  // Produced by clients: the router did not answer.
};

constexpr auto get_enum_names(ErrorCode /*tag*/) {
  return std::to_array<std::string_view>({"invalid_request", "not_found", "revision_mismatch", "refused",
                                          "limit_exceeded", "not_ready", "timeout", "storage_failure",
                                          "overloaded", "unavailable"});
}

constexpr bool is_outcome_unknown(ErrorCode code) {
  return code >= ErrorCode::kNotReady;
}

struct CommandError {
  ErrorCode code = ErrorCode::kInvalidRequest;
  std::string message;
  std::optional<Reason> reason;
  std::vector<TunnelName> blocking_tunnels;  // For Reconfigure: the tunnels that could not move.
  bool is_postponed = false;  // The call has not started, and can in a moment. The API adds Retry-After.
};

using CommandResult = std::variant<Done, TunnelResult, PathPreview, TraceResult>;
using Reply = tl::expected<CommandResult, CommandError>;

inline tl::unexpected<CommandError> make_error(ErrorCode code, std::string message) {
  return tl::unexpected(CommandError{.code = code, .message = std::move(message)});
}

}  // namespace pomona
