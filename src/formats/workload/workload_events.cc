#include "formats/workload/workload_events.h"

#include "core/model/overloaded.h"
#include "formats/workload/json_fields.h"

namespace pomona {
namespace {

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

// Takes the one field whose key is a name of `Kind`, such as "link" or "srlg".
template <typename Target, typename Kind = decltype(Target::kind)>
Target take_target(JsonFields& fields) {
  constexpr auto kKeys = get_enum_names(Kind{});
  const auto is_present = [&](std::string_view key) { return fields.has_field(key); };
  if (std::ranges::count_if(kKeys, is_present) != 1) {
    fields.add_error(fmt::format("expected exactly one of the fields {}", fmt::join(kKeys, ", ")));
    return {};
  }
  const std::string_view key = *std::ranges::find_if(kKeys, is_present);
  return {*parse_enum<Kind>(key), fields.take_name(key)};
}

// The fields beside the name and the head-end are those of the API's PUT call.
AddTunnelAction take_add_tunnel(JsonFields& fields) {
  TunnelRequest request{.name = fields.take_name("name"), .head_end = fields.take_name("head_end")};
  Decoded<TunnelSpec> spec = decode_json<TunnelSpec>(fields.take_remaining_fields());
  if (auto error = spec ? find_spec_error(request.head_end, request.name, *spec) : spec.error()) {
    fields.add_error(std::move(*error));
  }
  request.spec = std::move(spec).value_or(TunnelSpec{});
  return {std::move(request)};
}

WorkloadAction take_action(JsonFields& fields) {
  switch (const auto type = fields.take_enum<EventType>("type")) {
    case EventType::kAddTunnel:
      return take_add_tunnel(fields);
    case EventType::kResizeTunnel: {
      ResizeTunnelAction resize{fields.take_name("name"), fields.take_name("head_end"),
                                fields.take_integer("bandwidth_mbps", kMaxMbps)};
      if (resize.bandwidth_mbps == 0) {
        fields.add_error("bandwidth_mbps is 0; expected at least 1");
      }
      return resize;
    }
    case EventType::kDeleteTunnel:
      return DeleteTunnelAction{fields.take_name("name"), fields.take_name("head_end")};
    case EventType::kCut:
      return CutAction{take_target<CutTarget>(fields), fields.take_enum<CutMode>("mode", CutMode::kSignal)};
    case EventType::kRepair:
      return RepairAction{take_target<CutTarget>(fields)};
    case EventType::kSetLoad:
      return SetLoadAction{fields.take_name("link"), fields.take_name("from"),
                           fields.take_integer("load_mbps", kMaxMbps)};
    case EventType::kKillRouter:
      return KillRouterAction{fields.take_name("router")};
    case EventType::kStartRouter:
      return StartRouterAction{fields.take_name("router"),
                               fields.take_enum<DiskChoice>("disk", DiskChoice::kKept)};
    case EventType::kSnapshotDisk:
      return SnapshotDiskAction{fields.take_name("router")};
    case EventType::kPauseRouter:
      return PauseRouterAction{fields.take_name("router")};
    case EventType::kResumeRouter:
      return ResumeRouterAction{fields.take_name("router")};
    default:
      return DrainAction{take_target<Drain>(fields), type == EventType::kDrain};
  }
}

Decoded<WorkloadEvent> parse_event(std::string_view text, bool requires_time) {
  return parse_json(text).and_then([&](const Json& object) {
    JsonFields fields(object);
    const std::optional<double> at_ms = fields.take_optional_number("at_ms", 0, kMaxEventTime.count());
    if (requires_time && !at_ms) {
      fields.add_error("at_ms is missing");
    }
    WorkloadEvent event{std::chrono::round<Duration>(Milliseconds(at_ms.value_or(0))), take_action(fields)};
    fields.refuse_remaining_fields();
    return fields.make_result(std::move(event));
  });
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
  return parse_event(text, true);
}

tl::expected<WorkloadAction, std::string> parse_workload_action(std::string_view text) {
  return parse_event(text, false).map([](const WorkloadEvent& event) { return event.action; });
}

std::string format_workload_event(const WorkloadEvent& event) {
  const auto whole_ms = std::chrono::floor<std::chrono::milliseconds>(event.at);
  Json object = encode_fields(event.action);
  object["at_ms"] = whole_ms == event.at ? Json(whole_ms.count()) : Json(Milliseconds(event.at).count());
  object["type"] = get_enum_name(get_event_type(event.action));
  return format_json(object);
}

}  // namespace pomona
