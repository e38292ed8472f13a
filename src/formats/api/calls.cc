#include "formats/api/calls.h"

#include <fmt/format.h>

#include "formats/api/bodies.h"
#include "formats/api/response_json.h"
#include "formats/api/target.h"

namespace pomona {
namespace {

using CommandCall = ApiCall<CommandResult>;

// Returns the error that the response reports, unless it is successful.
ApiResult<void> check_status(const ApiResponse& response) {
  if (response.status / 100 == 2) {
    return {};
  }
  return tl::unexpected(decode_error(
      response.status, parse_response_json<ErrorBody>(response.body, "error").value_or(ErrorBody{})));
}

CommandError describe_invalid_response(const std::string& problem) {
  return {.code = ErrorCode::kUnavailable, .message = "invalid response: " + problem};
}

// An empty `key` selects the whole body.
template <typename Value>
ApiResult<Value> decode_body_field(const ApiResponse& response, std::string_view key) {
  return check_status(response).and_then(
      [&] { return parse_response_json<Value>(response.body, key).map_error(describe_invalid_response); });
}

template <typename Value>
ApiResult<Value> decode_body(const ApiResponse& response) {
  return decode_body_field<Value>(response, {});
}

template <typename Element>
ApiResult<std::vector<Element>> decode_list(const ApiResponse& response, std::string_view key) {
  return decode_body_field<std::vector<Element>>(response, key);
}

Reply decode_done(const ApiResponse& response) {
  return check_status(response).map([] { return CommandResult(Done{}); });
}

ApiResult<UnixTime> decode_applied_time(const ApiResponse& response) {
  return check_status(response).and_then([&]() -> ApiResult<UnixTime> {
    if (!response.applied_time) {
      return tl::unexpected(describe_invalid_response(fmt::format("no header {}", kAppliedTimeHeader)));
    }
    return *response.applied_time;
  });
}

template <typename Result>
Reply decode_result(const ApiResponse& response) {
  return decode_body<Result>(response).map([&](Result result) {
    if constexpr (std::is_same_v<Result, TunnelResult>) {
      result.is_created = response.status == 201;
    }
    return CommandResult(std::move(result));
  });
}

// Omits the fields that hold their empty default, which more than halves a batch.
template <typename Value>
std::string format_sparse_object(const Value& value) {
  return format_as_json(value, EmptyFields::kOmit);
}

std::string make_tunnel_target(std::string_view name, std::string_view suffix = {}) {
  return fmt::format("/v1/tunnels/{}{}", encode_percent(name), suffix);
}

CommandCall make_call(const PutTunnel& put) {
  return {{.method = "PUT",
           .target = make_tunnel_target(put.name),
           .body = format_sparse_object(TunnelBody{put.spec, put.restore}),
           .expected_revision = put.expected_revision,
           .is_from_backup = put.is_from_backup},
          decode_result<TunnelResult>};
}

CommandCall make_call(const PatchTunnel& patch) {
  return {{"PATCH", make_tunnel_target(patch.name), format_as_json(patch.patch), patch.expected_revision},
          decode_result<TunnelResult>};
}

CommandCall make_call(const DeleteTunnel& deletion) {
  return {{"DELETE", make_tunnel_target(deletion.name), "", deletion.expected_revision}, decode_done};
}

CommandCall make_call(const PreviewTunnel& preview) {
  return {{"POST", make_tunnel_target(preview.name, "/preview"),
           format_sparse_object(PreviewBody{preview.spec, preview.partner, preview.restore})},
          decode_result<PathPreview>};
}

CommandCall make_call(const TraceTunnel& trace) {
  return {{"POST", make_tunnel_target(trace.name, "/trace")}, decode_result<TraceResult>};
}

CommandCall make_call(const SwitchTunnel& change) {
  return {{"POST", make_tunnel_target(change.name, "/switch")}, decode_result<TunnelResult>};
}

CommandCall make_call(const ReoptimizeTunnels& /*command*/) {
  return {{"POST", "/v1/reoptimize"}, decode_done};
}

CommandCall make_call(const SetLoads& command) {
  LoadsBody body{.loads = command.loads};
  if (command.expiry) {
    body.expiry = std::chrono::ceil<std::chrono::milliseconds>(*command.expiry);
  }
  return {{"PUT", "/v1/loads", format_as_json(body)}, decode_done};
}

CommandCall make_call(const SetDrain& command) {
  return {
      {command.is_drained ? "PUT" : "DELETE",
       fmt::format("/v1/drains/{}/{}", get_enum_name(command.drain.kind), encode_percent(command.drain.name)),
       command.reason.empty() ? "" : format_as_json(DrainBody{command.reason})},
      decode_done};
}

CommandCall make_call(const Reconfigure& /*command*/) {
  return make_reload_call();
}

CommandCall make_call(const RestartRouter& /*command*/) {
  return {{"POST", "/v1/restart"}, decode_done};
}

CommandCall make_call(const RecoverRequestLog& /*command*/) {
  return {{"POST", "/v1/recover", format_as_json(RecoverBody{.accept_data_loss = true})}, decode_done};
}

CommandCall make_call(const EraseLogCopy& command) {
  return {{"POST", fmt::format("/v1/logs/{}/erase", encode_percent(command.owner)),
           format_as_json(RecoverBody{.accept_data_loss = true})},
          decode_done};
}

CommandCall make_call(const AcknowledgeForwarding& command) {
  return {{"PUT", "/v1/forwarding/acknowledgment", format_as_json(command)}, decode_done};
}

CommandCall make_call(const ReportSwitch& command) {
  return {{"PUT", "/v1/forwarding/switch", format_as_json(command)}, decode_done};
}

CommandCall make_call(const RemoveSwitch& /*command*/) {
  return {{"DELETE", "/v1/forwarding/switch"}, decode_done};
}

std::string make_record_target(std::string_view resource, const RecordQuery& query) {
  std::string target =
      fmt::format("/v1/{}?from_unix_us={}&to_unix_us={}", resource, query.from.time_since_epoch().count(),
                  query.to.time_since_epoch().count());
  for (const auto& [name, value] :
       {std::pair("name", query.name), std::pair("customer", query.customer), std::pair("link", query.link),
        std::pair("srlg", query.srlg), std::pair("cursor", query.cursor),
        std::pair("limit", query.limit == 0 ? "" : std::to_string(query.limit))}) {
    target += value.empty() ? "" : fmt::format("&{}={}", name, encode_percent(value));
  }
  return target;
}

std::string make_events_target(const EventQuery& query) {
  std::string target = fmt::format("/v1/events?after={}", query.after);
  if (query.boot_id) {
    target += "&boot_id=" + format_hex(*query.boot_id);
  }
  std::string_view separator = "&kind=";
  for (const EventKind kind : query.kinds) {
    target.append(std::exchange(separator, ",")).append(get_enum_name(kind));
  }
  return target;
}

}  // namespace

CommandCall make_command_call(const Command& command) {
  return std::visit([](const auto& alternative) { return make_call(alternative); }, command);
}

CommandCall make_reload_call() {
  return {{"POST", "/v1/reload"}, decode_done};
}

CommandCall make_ping_call() {
  return {{"GET", "/v1/ping"}, decode_done};
}

ApiCall<UnixTime> make_emulation_call(const std::vector<LinkEmulation>& changes,
                                      std::optional<UnixTime> due_time) {
  return {{"PUT", "/v1/emulation", format_as_json(EmulationsBody{changes, due_time})}, decode_applied_time};
}

ApiCall<StatusView> make_status_call() {
  return {{"GET", "/v1/status"}, decode_body<StatusView>};
}

ApiCall<std::vector<TunnelView>> make_tunnels_call() {
  return {{"GET", "/v1/tunnels"},
          [](const ApiResponse& response) { return decode_list<TunnelView>(response, "tunnels"); }};
}

ApiCall<TunnelView> make_tunnel_call(std::string_view name) {
  return {{"GET", make_tunnel_target(name)}, decode_body<TunnelView>};
}

ApiCall<std::vector<LinkView>> make_links_call(bool includes_reservations) {
  return {{"GET", includes_reservations ? "/v1/links" : "/v1/links?reservations=false"},
          [](const ApiResponse& response) { return decode_list<LinkView>(response, "links"); }};
}

ApiCall<DatabaseView> make_database_call(std::string_view origin) {
  return {{"GET", origin.empty() ? "/v1/database" : "/v1/database?origin=" + encode_percent(origin)},
          decode_body<DatabaseView>};
}

ApiCall<std::vector<RouteView>> make_routes_call(std::string_view destination) {
  return {
      {"GET", destination.empty() ? "/v1/routes" : "/v1/routes?destination=" + encode_percent(destination)},
      [](const ApiResponse& response) { return decode_list<RouteView>(response, "routes"); }};
}

ApiCall<std::vector<Drain>> make_drains_call() {
  return {{"GET", "/v1/drains"},
          [](const ApiResponse& response) { return decode_list<Drain>(response, "drains"); }};
}

ApiCall<std::vector<DrainView>> make_drain_views_call() {
  return {{"GET", "/v1/drains?details=true"},
          [](const ApiResponse& response) { return decode_list<DrainView>(response, "drains"); }};
}

ApiCall<OutagePage> make_outages_call(const RecordQuery& query) {
  return {{"GET", make_record_target("outages", query)}, decode_body<OutagePage>};
}

ApiCall<AvailabilityReport> make_availability_call(const RecordQuery& query) {
  return {{"GET", make_record_target("availability", query)}, decode_body<AvailabilityReport>};
}

ApiCall<ChangeList> make_changes_call(const RecordQuery& query) {
  return {{"GET", make_record_target("changes", query)}, decode_body<ChangeList>};
}

ApiCall<ForwardingView> make_forwarding_call() {
  return {{"GET", "/v1/forwarding"}, decode_body<ForwardingView>};
}

ApiCall<EventPage> make_events_call(const EventQuery& query) {
  return {{"GET", make_events_target(query)}, decode_body<EventPage>};
}

ApiRequest make_batch_request(std::span<const PutTunnel> tunnels) {
  std::vector<std::string> entries;
  entries.reserve(tunnels.size());
  for (const PutTunnel& tunnel : tunnels) {
    entries.push_back(format_sparse_object(tunnel));
  }
  return {.method = "POST",
          .target = "/v1/tunnel-batches",
          .body = fmt::format(R"({{"tunnels":[{}]}})", fmt::join(entries, ",")),
          .is_from_backup = std::ranges::all_of(tunnels, &PutTunnel::is_from_backup)};
}

ApiRequest make_follow_request(const EventQuery& query, std::chrono::milliseconds batching_interval) {
  return {"GET",
          fmt::format("{}&follow=true&batch_ms={}", make_events_target(query), batching_interval.count())};
}

CommandError decode_stream_error(const ApiResponse& response) {
  const ApiResult<void> status = check_status(response);
  return status ? describe_invalid_response("the stream ended early") : status.error();
}

ApiResult<BatchLine> parse_batch_line(std::string_view line) {
  return parse_response_json<BatchLineBody>(line)
      .and_then(decode_batch_line)
      .map_error(describe_invalid_response);
}

ApiResult<EventPage> parse_follow_line(std::string_view line) {
  return parse_response_json<EventPage>(line).map_error(describe_invalid_response);
}

}  // namespace pomona
