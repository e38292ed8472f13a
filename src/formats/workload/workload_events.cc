#include "formats/workload/workload_events.h"

#include "core/model/field_checks.h"
#include "core/model/overloaded.h"
#include "formats/api/schema.h"

namespace pomona {
namespace {

constexpr JsonLimits kEventJsonLimits{.max_value_count = 100'000};

// The first values are in the order of the alternatives of WorkloadAction.
enum class EventType : std::uint8_t {
  kAddTunnel,
  kResizeTunnel,
  kDeleteTunnel,
  kCut,
  kRepair,
  kSetLoad,
  kKillRouter,
  kStartRouter,
  kSnapshotDisk,
  kPauseRouter,
  kResumeRouter,
  kDrain,
  kUndrain,
};

constexpr auto get_enum_names(EventType /*tag*/) {
  return std::to_array<std::string_view>({"add_tunnel", "resize_tunnel", "delete_tunnel", "cut", "repair",
                                          "set_load", "kill_router", "start_router", "snapshot_disk",
                                          "pause_router", "resume_router", "drain", "undrain"});
}

using Milliseconds = std::chrono::duration<double, std::milli>;
constexpr Milliseconds kMaxEventTime = std::chrono::days(366);

void require_no_error(const ErrorMessage& error) {
  if (error) {
    throw codec::Failure{*error};
  }
}

std::string read_name(auto& fields, std::string_view key) {
  std::string name;
  fields.add(key, name);
  require_no_error(find_name_error(key, name));
  return name;
}

Mbps read_bandwidth(auto& fields, std::string_view key, Mbps minimum) {
  Mbps bandwidth_mbps = 0;
  fields.add(key, bandwidth_mbps);
  require_no_error(find_range_error(key, bandwidth_mbps, minimum, kMaxMbps));
  return bandwidth_mbps;
}

template <typename Value>
std::optional<Value> read_optional_field(auto& fields, std::string_view key) {
  std::optional<Value> value;
  fields.add_optional(key, value);
  return value;
}

// Reads the one field whose key is a name of `Kind`, such as "link" or "srlg".
template <typename Target, typename Kind = decltype(Target::kind)>
Target read_target(auto& fields) {
  constexpr auto kKeys = get_enum_names(Kind{});
  std::vector<Target> targets;
  for (const std::string_view key : kKeys) {
    if (const auto name = read_optional_field<std::string>(fields, key)) {
      require_no_error(find_name_error(key, *name));
      targets.push_back({*parse_enum<Kind>(key), *name});
    }
  }
  if (targets.size() != 1) {
    throw codec::Failure{fmt::format("expected exactly one of the fields {}", fmt::join(kKeys, ", "))};
  }
  return targets.front();
}

// The fields beside the name and the head-end are those of the API's PUT call.
AddTunnelAction read_add_tunnel(auto& fields) {
  TunnelRequest request{.name = read_name(fields, "name"), .head_end = read_name(fields, "head_end")};
  codec::visit_spec_fields(fields, request.spec);
  require_no_error(find_spec_error(request.head_end, request.name, request.spec));
  return {std::move(request)};
}

WorkloadAction read_action(auto& fields) {
  EventType type{};
  fields.add("type", type);
  switch (type) {
    case EventType::kAddTunnel:
      return read_add_tunnel(fields);
    case EventType::kResizeTunnel:
      return ResizeTunnelAction{read_name(fields, "name"), read_name(fields, "head_end"),
                                read_bandwidth(fields, "bandwidth_mbps", 1)};
    case EventType::kDeleteTunnel:
      return DeleteTunnelAction{read_name(fields, "name"), read_name(fields, "head_end")};
    case EventType::kCut:
      return CutAction{read_target<CutTarget>(fields),
                       read_optional_field<CutMode>(fields, "mode").value_or(CutMode::kSignal)};
    case EventType::kRepair:
      return RepairAction{read_target<CutTarget>(fields)};
    case EventType::kSetLoad:
      return SetLoadAction{read_name(fields, "link"), read_name(fields, "from"),
                           read_bandwidth(fields, "load_mbps", 0)};
    case EventType::kKillRouter:
      return KillRouterAction{read_name(fields, "router")};
    case EventType::kStartRouter:
      return StartRouterAction{read_name(fields, "router"),
                               read_optional_field<DiskChoice>(fields, "disk").value_or(DiskChoice::kKept)};
    case EventType::kSnapshotDisk:
      return SnapshotDiskAction{read_name(fields, "router")};
    case EventType::kPauseRouter:
      return PauseRouterAction{read_name(fields, "router")};
    case EventType::kResumeRouter:
      return ResumeRouterAction{read_name(fields, "router")};
    default:
      return DrainAction{read_target<Drain>(fields), type == EventType::kDrain};
  }
}

struct EventFields {
  std::optional<double> at_ms;
  WorkloadAction action;
};

void visit_fields(auto& fields, EventFields& event) {
  fields.add_optional("at_ms", event.at_ms);
  if (event.at_ms && (*event.at_ms < 0 || *event.at_ms > kMaxEventTime.count())) {
    throw codec::Failure{fmt::format("at_ms is {}; expected 0 to {}", *event.at_ms, kMaxEventTime.count())};
  }
  event.action = read_action(fields);
  fields.refuse_unknown_fields();
}

template <typename Target>
Json encode_target(const Target& target, Json object = Json::object()) {
  object[std::string(get_enum_name(target.kind))] = target.name;
  return object;
}

Json encode_fields(const WorkloadAction& action) {
  return std::visit(
      Overloaded{
          [](const AddTunnelAction& add) {
            Json object = encode_json(add.request.spec);
            object.update({{"name", add.request.name}, {"head_end", add.request.head_end}});
            return object;
          },
          [](const ResizeTunnelAction& resize) {
            return Json{{"name", resize.name},
                        {"head_end", resize.head_end},
                        {"bandwidth_mbps", resize.bandwidth_mbps}};
          },
          [](const DeleteTunnelAction& deletion) {
            return Json{{"name", deletion.name}, {"head_end", deletion.head_end}};
          },
          [](const CutAction& cut) { return encode_target(cut.target, {{"mode", get_enum_name(cut.mode)}}); },
          [](const RepairAction& repair) { return encode_target(repair.target); },
          [](const SetLoadAction& load) {
            return Json{{"link", load.link}, {"from", load.from}, {"load_mbps", load.load_mbps}};
          },
          [](const StartRouterAction& start) {
            return Json{{"router", start.router}, {"disk", get_enum_name(start.disk)}};
          },
          [](const DrainAction& drain) { return encode_target(drain.drain); },
          [](const auto& process_action) { return Json{{"router", process_action.router}}; },
      },
      action);
}

EventType get_event_type(const WorkloadAction& action) {
  const auto* drain = std::get_if<DrainAction>(&action);
  return drain != nullptr && !drain->is_drained ? EventType::kUndrain
                                                : static_cast<EventType>(action.index());
}

}  // namespace

std::optional<std::string> get_action_router(const WorkloadAction& action) {
  const auto get_router = [](const auto& alternative) -> std::optional<std::string> {
    if constexpr (requires { alternative.router; }) {
      return alternative.router;
    }
    return std::nullopt;
  };
  return std::visit(get_router, action);
}

tl::expected<WorkloadEvent, std::string> parse_workload_event(std::string_view text) {
  return parse_limited_json(text, kEventJsonLimits)
      .and_then(decode_json<EventFields>)
      .and_then([](EventFields event) -> Decoded<WorkloadEvent> {
        if (!event.at_ms) {
          return tl::make_unexpected("at_ms: the field is required");
        }
        return WorkloadEvent{std::chrono::round<Duration>(Milliseconds(*event.at_ms)),
                             std::move(event.action)};
      });
}

tl::expected<WorkloadAction, std::string> parse_workload_action(std::string_view text) {
  return parse_limited_json(text, kEventJsonLimits)
      .and_then(decode_json<EventFields>)
      .map([](const EventFields& event) { return event.action; });
}

std::string format_workload_event(const WorkloadEvent& event) {
  const auto whole_ms = std::chrono::floor<std::chrono::milliseconds>(event.at);
  Json object = encode_fields(event.action);
  object["at_ms"] = whole_ms == event.at ? Json(whole_ms.count()) : Json(Milliseconds(event.at).count());
  object["type"] = get_enum_name(get_event_type(event.action));
  return format_json(object);
}

}  // namespace pomona
