// What each kind of setup may do. Head-ends and predictions read the same table.
#pragma once

#include "core/model/move_cause.h"
#include "core/model/views.h"
#include "core/model/work_class.h"

namespace pomona {

// The longest wait for the answer to a Path without victims, and for evidence of a completed setup or repair.
inline constexpr Duration kMaxSignalingTime = std::chrono::seconds(60);

enum class SetupKind : std::uint8_t {
  kRestoration,       // A saved tunnel is down.
  kStart,             // The same, because its head-end has started.
  kRequest,           // A client adds or changes a tunnel.
  kBackupRequest,     // The same, for a tunnel from a backup.
  kConstraintMove,    // The active LSP breaks a constraint.
  kReplacement,       // The active LSP stays unconfirmed.
  kCapacityMove,      // A link of the path shrinks or is removed.
  kCapacityRollback,  // That reload may have been refused. See MoveRollback.
  kDrainMove,
  kPartnerMove,   // Out of the way of a diverse partner, or back.
  kReturnMove,    // To the path that a backup lists.
  kRecoveryMove,  // To an earlier path. See PathRecovery.
  kCongestionMove,
  kReoptimization,
  kStandbyBuild,  // A protected tunnel is up, and has no standby path.
};

enum class PathAdmission : std::uint8_t {
  kSuggestion,   // Unreserved bandwidth on the suggested route. There is no search.
  kUncongested,  // Every new link stays uncongested. Only optional moves have this level.
  kUnreserved,
  kPreempt,  // If no path has unreserved bandwidth.
};

enum class DrainUse : std::uint8_t {
  kNoDrains,     // Except for those that the tunnel already crosses.
  kFewerDrains,  // Fewer than the active LSP crosses, and no others.
  kLastResort,
  kSavedPath,    // As a last resort, and on the suggested route, where the tunnel may have been stuck.
  kLastAttempt,  // As a last resort. A router whose drain the TED lacks refuses all attempts but the last.
};

enum class DetourUse : std::uint8_t {
  kNoDetour,
  kLateRetry,  // The losers of a race all choose the same next path, so on long paths few would win in time.
  kDetour,
};

// What ends a move once its timeout has passed, which it may have spent in the queue or on one round trip.
enum class MoveExpiry : std::uint8_t {
  kNoExpiry,
  kAfterTimeout,  // An attempt has timed out, or several have failed in a row.
  kAfterRetries,  // Only the latter. The Path of an attempt that timed out may have queued for a slow link.
};

// What follows a path selection that finds no path.
enum class FailureAction : std::uint8_t {
  kBlock,   // The setup waits for the TED to improve, and never ends.
  kRefuse,  // At the request's deadline, once the link owners have confirmed the obstacles.
  kSave,    // At the request's deadline, the tunnel is saved and down.
  kKeepPath,
  kConfirmTakeDown,  // Once the partners have settled, and the link owners have confirmed the obstacles.
};

struct SetupPolicy {
  WorkClass work_class;  // kRestoration, kRequest or kMove. Setups are served in that order.
  ChangeCause cause;     // For events and histories only.
  PathAdmission admission;
  bool may_move_partners;
  DrainUse drain_use;
  FailureAction failure_action;
  DetourUse detour_use = DetourUse::kNoDetour;
  MoveExpiry expiry = MoveExpiry::kAfterTimeout;
  Duration move_timeout = kMoveTimeout;
};

// By SetupKind.
inline constexpr auto kSetupPolicies = [] {
  using enum PathAdmission;
  using enum DrainUse;
  using enum DetourUse;
  using enum MoveExpiry;
  using enum FailureAction;
  using Class = WorkClass;
  using Cause = ChangeCause;
  return std::to_array<SetupPolicy>({
      {Class::kRestoration, Cause::kRestoration, kPreempt, true, kLastResort, kBlock, kDetour, kNoExpiry},
      {Class::kRestoration, Cause::kStart, kPreempt, true, kSavedPath, kBlock, kDetour, kNoExpiry},
      {Class::kRequest, Cause::kRequest, kPreempt, true, kNoDrains, kRefuse, kLateRetry, kNoExpiry},
      {Class::kRequest, Cause::kRequest, kPreempt, true, kSavedPath, kSave, kLateRetry, kNoExpiry},
      {Class::kMove, Cause::kConstraintViolation, kUnreserved, true, kLastAttempt, kConfirmTakeDown,
       kNoDetour, kAfterRetries},
      {Class::kMove, Cause::kUnconfirmed, kUnreserved, false, kLastAttempt, kKeepPath},
      {Class::kMove, Cause::kCapacityChange, kUnreserved, false, kNoDrains, kKeepPath},
      {Class::kMove, Cause::kReoptimization, kSuggestion, false, kNoDrains, kKeepPath},
      {Class::kMove, Cause::kDrain, kUnreserved, false, kFewerDrains, kKeepPath},
      {Class::kMove, Cause::kDiversity, kSuggestion, false, kNoDrains, kKeepPath, kNoDetour, kAfterTimeout,
       std::chrono::seconds(2)},
      {Class::kMove, Cause::kRequest, kSuggestion, false, kNoDrains, kKeepPath},
      {Class::kMove, Cause::kReoptimization, kSuggestion, false, kNoDrains, kKeepPath},
      {Class::kMove, Cause::kCongestion, kUncongested, false, kNoDrains, kKeepPath},
      {Class::kMove, Cause::kReoptimization, kUncongested, false, kNoDrains, kKeepPath},
      {Class::kMove, Cause::kStandby, kUnreserved, false, kNoDrains, kKeepPath},
  });
}();
static_assert(kSetupPolicies.size() == static_cast<std::size_t>(SetupKind::kStandbyBuild) + 1);

constexpr const SetupPolicy& get_setup_policy(SetupKind kind) {
  return kSetupPolicies[static_cast<std::size_t>(kind)];
}

}  // namespace pomona
