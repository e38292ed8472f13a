// The lines of events.jsonl (docs/workloads.md): what a workload does to a network, and when.
#pragma once

#include <array>
#include <string>
#include <string_view>
#include <tl/expected.hpp>
#include <variant>

#include "core/model/enum_names.h"
#include "formats/workload/tunnel_requests.h"

namespace pomona {

struct AddTunnelAction {
  TunnelRequest request;

  bool operator==(const AddTunnelAction&) const = default;
};

struct ResizeTunnelAction {
  std::string name;
  std::string head_end;
  Mbps bandwidth_mbps = 0;

  bool operator==(const ResizeTunnelAction&) const = default;
};

struct DeleteTunnelAction {
  std::string name;
  std::string head_end;

  bool operator==(const DeleteTunnelAction&) const = default;
};

enum class CutTargetKind : std::uint8_t { kLink, kSrlg };

constexpr auto get_enum_names(CutTargetKind /*tag*/) {
  return std::to_array<std::string_view>({"link", "srlg"});
}

struct CutTarget {
  CutTargetKind kind = CutTargetKind::kLink;
  std::string name;

  auto operator<=>(const CutTarget&) const = default;
};

enum class CutMode : std::uint8_t {
  kSignal,  // Both ends see loss of signal at once.
  kSilent,  // Both directions drop everything.
  kOneWay,  // Only the direction from a to b drops.
};

constexpr auto get_enum_names(CutMode /*tag*/) {
  return std::to_array<std::string_view>({"signal", "silent", "one_way"});
}

struct CutAction {
  CutTarget target;
  CutMode mode = CutMode::kSignal;

  bool operator==(const CutAction&) const = default;
};

// Undoes the cut of `target`. A link stays down until all its cuts are repaired.
struct RepairAction {
  CutTarget target;

  bool operator==(const RepairAction&) const = default;
};

// Sets the background load on the direction of `link` that leaves the router `from`.
struct SetLoadAction {
  std::string link;
  std::string from;
  Mbps load_mbps = 0;

  bool operator==(const SetLoadAction&) const = default;
};

struct KillRouterAction {
  std::string router;

  bool operator==(const KillRouterAction&) const = default;
};

// The data directory with which a router starts again.
enum class DiskChoice : std::uint8_t { kKept, kEmpty, kSnapshot };

constexpr auto get_enum_names(DiskChoice /*tag*/) {
  return std::to_array<std::string_view>({"kept", "empty", "snapshot"});
}

struct StartRouterAction {
  std::string router;
  DiskChoice disk = DiskChoice::kKept;

  bool operator==(const StartRouterAction&) const = default;
};

struct SnapshotDiskAction {
  std::string router;

  bool operator==(const SnapshotDiskAction&) const = default;
};

struct PauseRouterAction {
  std::string router;

  bool operator==(const PauseRouterAction&) const = default;
};

struct ResumeRouterAction {
  std::string router;

  bool operator==(const ResumeRouterAction&) const = default;
};

// The event types `drain` and `undrain`.
struct DrainAction {
  Drain drain;
  bool is_drained = true;

  bool operator==(const DrainAction&) const = default;
};

using WorkloadAction = std::variant<AddTunnelAction, ResizeTunnelAction, DeleteTunnelAction, CutAction,
                                    RepairAction, SetLoadAction, KillRouterAction, StartRouterAction,
                                    SnapshotDiskAction, PauseRouterAction, ResumeRouterAction, DrainAction>;

struct WorkloadEvent {
  Duration at{};  // From the moment at which the initial tunnels have settled.
  WorkloadAction action;

  bool operator==(const WorkloadEvent&) const = default;
};

// Returns the router whose process or disk `action` acts on, or nullopt for any other action.
std::optional<std::string> get_action_router(const WorkloadAction& action);

// Parses one line of events.jsonl.
tl::expected<WorkloadEvent, std::string> parse_workload_event(std::string_view text);

// The same for an event that happens now, so `at_ms` is optional.
tl::expected<WorkloadAction, std::string> parse_workload_action(std::string_view text);

// Returns one line of events.jsonl, without the line feed.
std::string format_workload_event(const WorkloadEvent& event);

}  // namespace pomona
