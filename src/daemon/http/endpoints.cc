#include "daemon/http/endpoints.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>

#include "daemon/http/batch_source.h"
#include "daemon/http/call.h"
#include "daemon/http/event_source.h"
#include "daemon/http/list_source.h"
#include "daemon/http/metrics.h"
#include "daemon/http/record_endpoints.h"
#include "daemon/http/tunnel_list_source.h"
#include "formats/api/bodies.h"

namespace pomona {
namespace {

constexpr std::size_t kNameSegment = 2;  // /v1/COLLECTION/NAME
constexpr std::uint64_t kMaxBatchingIntervalMs = 60'000;
// Parsing cannot be sliced. Up to this size it holds the event loop for about a millisecond.
constexpr std::size_t kMaxInlineBodyBytes = std::size_t{16} << 10U;
// For every body but a batch. They bound the time that decoding and checking take on the event loop.
constexpr JsonLimits kBodyLimits{.max_value_count = 4096, .max_string_bytes = 4096};

// Queries

template <typename Element>
void respond_with_list(const Call& call, std::string_view key, std::vector<Element> elements) {
  auto source = std::make_shared<ListSource>();
  source->add_text(fmt::format(R"({{"{}":)", key));
  source->add_array(std::move(elements));
  source->add_text("}\n");
  call.respond({.source = source, .snapshot_bytes = source->get_snapshot_bytes()});
}

void list_tunnels(const Call& call) {
  call.respond(make_tunnel_list_response(call.services.backend));
}

void get_tunnel(const Call& call) {
  const std::optional<std::uint64_t> expected_revision = call.get_expected_revision();
  const auto tunnel = call.services.backend.get_tunnel(call.get_name(kNameSegment));
  if (tunnel && expected_revision.value_or(kAnyRevision) != kAnyRevision &&
      expected_revision != tunnel->revision) {
    throw InvalidRequest(fmt::format("expected revision {}, but the tunnel exists with revision {}",
                                     *expected_revision, tunnel->revision),
                         ErrorCode::kRevisionMismatch);
  }
  call.respond(tunnel ? make_tunnel_response(*tunnel) : make_reply_response(tl::unexpected(tunnel.error())));
}

void list_links(const Call& call) {
  std::vector<LinkView> links;
  if (call.get_flag("reservations", true)) {
    links = call.services.backend.get_links();
  } else {
    for (LinkSummary& summary : call.services.backend.get_link_summaries()) {
      links.push_back(std::move(summary.link));
    }
  }
  auto source = std::make_shared<ListSource>();
  source->add_text(R"({"links":[)");
  std::string_view separator;
  for (LinkView& link : links) {
    // One link can have megabytes of reservations, so they take the position of an empty array.
    constexpr std::string_view kKey = R"("reservations":)";
    std::vector<ReservationView> reservations = std::exchange(link.reservations, {});
    const std::string text = format_as_json(link);
    const std::size_t array_index = text.find(kKey) + kKey.size();
    source->add_text(std::exchange(separator, ","));
    source->add_text(text.substr(0, array_index));
    source->add_array(std::move(reservations));
    source->add_text(text.substr(array_index + std::size_t{2}));
  }
  source->add_text("]}\n");
  call.respond({.source = source, .snapshot_bytes = source->get_snapshot_bytes()});
}

void get_database(const Call& call) {
  DatabaseView database = call.services.backend.get_database();
  const std::size_t snapshot_bytes = count_owned_bytes(database.links);
  if (const std::optional<std::string> origin = call.find_parameter("origin")) {
    std::erase_if(database.records, [&](const RecordView& record) { return record.origin != *origin; });
    std::erase_if(database.links, [&](const DatabaseLinkView& link) { return link.from != *origin; });
  }
  auto source = std::make_shared<ListSource>();
  source->add_text(fmt::format(R"({{"digest":"{}","records":)", format_hex(database.digest)));
  source->add_array(std::move(database.records));
  source->add_text(R"(,"links":)");
  source->add_array(std::move(database.links));
  source->add_text("}\n");
  call.respond({.source = std::move(source), .snapshot_bytes = snapshot_bytes});
}

void list_routes(const Call& call) {
  std::vector<RouteView> routes = call.services.backend.get_routes();
  if (const std::optional<std::string> destination = call.find_parameter("destination")) {
    std::erase_if(routes, [&](const RouteView& route) { return route.destination != *destination; });
  }
  respond_with_list(call, "routes", std::move(routes));
}

// The query's own slice may change the table after the snapshot, so the number is read first.
void get_forwarding_table(const Call& call) {
  if (call.request.access == Access::kAdmin) {
    call.services.backend.start_label_quarantine();
  }
  const std::uint64_t last_number = call.services.events.get_last_number();
  ForwardingView table = call.services.backend.get_forwarding_table();
  auto source = std::make_shared<ListSource>();
  source->add_text(fmt::format(R"({{"boot_id":"{}","version":{},"last_number":{},"entries":)",
                               format_hex(table.boot_id), table.version, last_number));
  source->add_array(std::move(table.entries));
  source->add_text("}\n");
  call.respond({.source = source, .snapshot_bytes = source->get_snapshot_bytes()});
}

// Drains are saved requests, so they are unknown until the request log has caught up. A router that lacks
// only its replica list has caught up and has a quorum, and a backup needs its drains.
void list_drains(const Call& call) {
  StatusView status = call.services.backend.get_status();
  if (!status.is_ready && !status.not_ready_reason.ends_with(kMissingReplicaListError)) {
    call.respond(make_reply_response(tl::unexpected(CommandError{.code = ErrorCode::kNotReady,
                                                                 .message = status.not_ready_reason,
                                                                 .is_postponed = status.is_restarting})));
  } else if (call.get_flag("details", false)) {
    respond_with_list(call, "drains", call.services.backend.get_records().describe_drains(status.drains));
  } else {
    respond_with_list(call, "drains", std::move(status.drains));
  }
}

StatusView read_status(const ApiServices& services) {
  StatusView status = services.backend.get_status();
  status.counters.insert({{"api_requests", services.counters.requests},
                          {"api_shed_requests", services.counters.shed_requests},
                          {"api_denied_requests", services.counters.denied_requests},
                          {"api_dropped_connections", services.counters.dropped_connections}});
  return status;
}

void get_status(const Call& call) {
  call.respond({.body = format_as_json(read_status(call.services)) + '\n'});
}

void answer_ping(const Call& call) {
  call.respond(make_reply_response(Done{}));
}

void list_events(const Call& call) {
  EventQuery query{.after = call.get_number("after", UINT64_MAX), .boot_id = call.get_hex_number("boot_id")};
  if (const std::optional<std::string> kinds = call.find_parameter("kind")) {
    for (const std::string& kind : std::vector<std::string>(absl::StrSplit(*kinds, ','))) {
      query.kinds.push_back(require_enum<EventKind>("kind", kind));
    }
  }
  const std::chrono::milliseconds batching_interval(call.get_number("batch_ms", kMaxBatchingIntervalMs));
  call.respond(call.get_flag("follow", false)
                   ? make_follow_response(call.services.events, query, batching_interval)
                   : make_events_response(call.services.events, query));
}

void get_metrics(const Call& call) {
  ApiBackend& backend = call.services.backend;
  call.respond({.content_type = "text/plain; version=0.0.4; charset=utf-8",
                .body = format_metrics(read_status(call.services), backend.get_link_summaries(),
                                       call.services.start_time)});
}

// Commands

void put_tunnel(const Call& call) {
  PutTunnel write = call.get_tunnel_write(call.get_name(kNameSegment));
  write.is_from_backup = call.request.is_from_backup;
  call.submit_command(std::move(write));
}

void patch_tunnel(const Call& call) {
  call.submit_command(
      PatchTunnel{call.get_name(kNameSegment), call.get_body<TunnelPatch>(), call.get_expected_revision()});
}

void delete_tunnel(const Call& call) {
  call.submit_command(DeleteTunnel{call.get_name(kNameSegment), call.get_expected_revision()});
}

void preview_tunnel(const Call& call) {
  auto [spec, partner, restore] = call.get_body<PreviewBody>();
  call.submit_command(
      PreviewTunnel{call.get_name(kNameSegment), std::move(spec), std::move(partner), std::move(restore)});
}

void trace_tunnel(const Call& call) {
  call.submit_command(TraceTunnel{call.get_name(kNameSegment)});
}

void switch_tunnel(const Call& call) {
  call.submit_command(SwitchTunnel{call.get_name(kNameSegment)});
}

void submit_batch(const Call& call) {
  const BackgroundJob parse_batch = [call]() -> std::function<void()> {
    return std::bind_front(
        call.respond, make_batch_response(call.services.backend, call.request.body, call.request.is_abandoned,
                                          call.request.user, call.request.is_from_backup));
  };
  if (call.request.body.size() <= kMaxInlineBodyBytes) {
    parse_batch()();
  } else {
    call.services.run_in_background(parse_batch);
  }
}

void submit_loads(const Call& call, LoadsBody body) {
  if (body.expiry && (body.expiry->count() < 1 || *body.expiry > kMaxLoadExpiry)) {
    throw InvalidRequest(
        fmt::format("expiry_ms is {}; expected 1 to {}", body.expiry->count(), kMaxLoadExpiry.count()));
  }
  call.submit_command(SetLoads{std::move(body.loads), body.expiry});
}

void set_load(const Call& call) {
  const auto body = call.get_body<LoadBody>();
  submit_loads(call, {.loads = {{call.get_name(kNameSegment), body.load_mbps}}, .expiry = body.expiry});
}

void set_loads(const Call& call) {
  submit_loads(call, call.get_body<LoadsBody>());
}

void apply_emulation(const Call& call, const EmulationsBody& body) {
  const UnixTime time =
      body.due_time.value_or(std::chrono::floor<Duration>(std::chrono::system_clock::now()));
  const Reply reply = call.services.backend.set_emulation(body.links, body.due_time);
  HttpResponse response = make_reply_response(reply);
  if (reply) {
    response.headers.emplace_back(kAppliedTimeHeader, std::to_string(time.time_since_epoch().count()));
  }
  call.respond(std::move(response));
}

void set_emulation(const Call& call) {
  apply_emulation(call, {.links = {{call.get_name(kNameSegment), call.get_body<EmulationBody>().state}}});
}

void set_emulations(const Call& call) {
  apply_emulation(call, call.get_body<EmulationsBody>());
}

void set_drain(const Call& call) {
  const Drain drain{require_enum<DrainKind>("the drain's kind", call.get_name(kNameSegment)),
                    call.get_name(kNameSegment + 1)};
  const bool has_body = !absl::StripAsciiWhitespace(call.request.body).empty();
  std::string reason = has_body ? call.get_body<DrainBody>().reason : "";
  if (reason.size() > kMaxReasonBytes) {
    throw InvalidRequest(fmt::format("reason has {} bytes; the limit is {}", reason.size(), kMaxReasonBytes));
  }
  call.submit_command(SetDrain{drain, call.request.method == "PUT", std::move(reason)});
}

void acknowledge_forwarding(const Call& call) {
  call.submit_command(call.get_body<AcknowledgeForwarding>());
}

void report_switch(const Call& call) {
  auto report = call.get_body<ReportSwitch>();
  if (report.error.size() > kMaxSwitchErrorBytes) {
    throw InvalidRequest(
        fmt::format("error has {} bytes; the limit is {}", report.error.size(), kMaxSwitchErrorBytes));
  }
  call.submit_command(std::move(report));
}

void remove_switch(const Call& call) {
  call.submit_command(RemoveSwitch{});
}

void reoptimize_tunnels(const Call& call) {
  call.submit_command(ReoptimizeTunnels{});
}

void reload_configuration(const Call& call) {
  call.services.backend.reload_configuration(call.make_reply_handler());
}

void restart_router(const Call& call) {
  call.submit_command(RestartRouter{});
}

void require_data_loss_consent(const Call& call) {
  if (!call.get_body<RecoverBody>().accept_data_loss) {
    throw InvalidRequest("accept_data_loss must be true: this call can lose acknowledged requests");
  }
}

void erase_log_copy(const Call& call) {
  require_data_loss_consent(call);
  call.submit_command(EraseLogCopy{call.get_name(kNameSegment)});
}

void recover_request_log(const Call& call) {
  require_data_loss_consent(call);
  call.submit_command(RecoverRequestLog{});
}

// Dispatch

// The calls that are refused under load shedding. A snapshot is also refused while memory is exhausted.
// An admin gets a critical snapshot despite a lack of time, because a switch stops forwarding without it.
enum class Cost : std::uint8_t { kLow, kHigh, kSnapshot, kCriticalSnapshot };

struct Endpoint {
  std::string_view method;
  std::array<std::string_view, 4> path;  // "*" matches any segment.
  Access access = Access::kAdmin;
  void (*handle_call)(const Call&) = nullptr;
  Cost cost = Cost::kLow;
  std::array<std::string_view, 8> parameters;
  bool checks_revision = false;
};

constexpr auto kEndpoints = std::to_array<Endpoint>({
    {"GET", {"v1", "tunnels"}, Access::kReadOnly, list_tunnels, Cost::kHigh},
    {"GET", {"v1", "tunnels", "*"}, Access::kReadOnly, get_tunnel, Cost::kLow, {}, true},
    {"PUT", {"v1", "tunnels", "*"}, Access::kAdmin, put_tunnel, Cost::kHigh, {}, true},
    {"PATCH", {"v1", "tunnels", "*"}, Access::kAdmin, patch_tunnel, Cost::kHigh, {}, true},
    {"DELETE", {"v1", "tunnels", "*"}, Access::kAdmin, delete_tunnel, Cost::kHigh, {}, true},
    {"POST", {"v1", "tunnels", "*", "preview"}, Access::kReadOnly, preview_tunnel, Cost::kHigh},
    {"POST", {"v1", "tunnels", "*", "trace"}, Access::kReadOnly, trace_tunnel},
    {"POST", {"v1", "tunnels", "*", "switch"}, Access::kAdmin, switch_tunnel},
    {"POST", {"v1", "tunnel-batches"}, Access::kAdmin, submit_batch, Cost::kHigh},
    {"POST", {"v1", "reoptimize"}, Access::kAdmin, reoptimize_tunnels, Cost::kHigh},
    {"GET", {"v1", "links"}, Access::kReadOnly, list_links, Cost::kSnapshot, {"reservations"}},
    {"PUT", {"v1", "links", "*", "load"}, Access::kAdmin, set_load},
    {"PUT", {"v1", "loads"}, Access::kAdmin, set_loads},
    {"PUT", {"v1", "links", "*", "emulation"}, Access::kAdmin, set_emulation},
    {"PUT", {"v1", "emulation"}, Access::kAdmin, set_emulations},
    {"GET", {"v1", "drains"}, Access::kReadOnly, list_drains, Cost::kLow, {"details"}},
    {"PUT", {"v1", "drains", "*", "*"}, Access::kAdmin, set_drain},
    {"DELETE", {"v1", "drains", "*", "*"}, Access::kAdmin, set_drain},
    {"GET",
     {"v1", "outages"},
     Access::kReadOnly,
     list_outages,
     Cost::kSnapshot,
     {"from_unix_us", "to_unix_us", "name", "customer", "link", "srlg", "limit", "cursor"}},
    {"GET",
     {"v1", "availability"},
     Access::kReadOnly,
     get_availability,
     Cost::kSnapshot,
     {"from_unix_us", "to_unix_us", "name", "customer", "link", "srlg"}},
    {"GET",
     {"v1", "changes"},
     Access::kReadOnly,
     list_changes,
     Cost::kSnapshot,
     {"from_unix_us", "to_unix_us", "name", "customer", "limit"}},
    {"GET", {"v1", "database"}, Access::kReadOnly, get_database, Cost::kSnapshot, {"origin"}},
    {"GET", {"v1", "routes"}, Access::kReadOnly, list_routes, Cost::kSnapshot, {"destination"}},
    {"GET", {"v1", "forwarding"}, Access::kReadOnly, get_forwarding_table, Cost::kCriticalSnapshot},
    {"PUT", {"v1", "forwarding", "acknowledgment"}, Access::kAdmin, acknowledge_forwarding},
    {"PUT", {"v1", "forwarding", "switch"}, Access::kAdmin, report_switch},
    {"DELETE", {"v1", "forwarding", "switch"}, Access::kAdmin, remove_switch},
    {"GET", {"v1", "status"}, Access::kReadOnly, get_status},
    {"GET", {"v1", "ping"}, Access::kReadOnly, answer_ping},
    {"GET",
     {"v1", "events"},
     Access::kReadOnly,
     list_events,
     Cost::kLow,
     {"after", "boot_id", "kind", "follow", "batch_ms"}},
    {"POST", {"v1", "reload"}, Access::kAdmin, reload_configuration},
    {"POST", {"v1", "restart"}, Access::kAdmin, restart_router},
    {"POST", {"v1", "recover"}, Access::kAdmin, recover_request_log},
    {"POST", {"v1", "logs", "*", "erase"}, Access::kAdmin, erase_log_copy},
    {"GET", {"metrics"}, Access::kReadOnly, get_metrics},
});

bool matches_path(const Endpoint& endpoint, const std::vector<std::string>& segments) {
  return std::equal(endpoint.path.begin(), std::ranges::find(endpoint.path, ""), segments.begin(),
                    segments.end(), [](std::string_view pattern, std::string_view segment) {
                      return pattern == "*" || pattern == segment;
                    });
}

// The ETag does not cover a tunnel's state, so no GET is answered with 304, and its full response satisfies
// the validators of a cache.
bool is_supported_precondition(const Endpoint& endpoint, std::string_view name) {
  return (endpoint.checks_revision && (name == "If-Match" || name == "If-None-Match")) ||
         (endpoint.method == "GET" && (name == "If-None-Match" || name == "If-Modified-Since"));
}

// A condition or an option that the endpoint would ignore is refused, so that a typing error changes nothing.
void check_options(const Endpoint& endpoint, const Call& call) {
  for (const auto& [name, value] : call.target.parameters) {
    if (name.empty() || std::ranges::find(endpoint.parameters, name) == endpoint.parameters.end()) {
      throw InvalidRequest(fmt::format("unknown parameter \"{:.80}\"", name));
    }
  }
  for (const auto& [name, value] : call.request.preconditions) {
    if (!is_supported_precondition(endpoint, name)) {
      throw InvalidRequest(fmt::format(
          "{:.80} does not apply to this call; only a single tunnel takes If-Match or If-None-Match", name));
    }
  }
}

// Like check_options, for the body. An empty object has no field to ignore.
void check_unread_body(const Endpoint& endpoint, const Call& call) {
  static constexpr std::array kBodyReaders{put_tunnel,          patch_tunnel,   preview_tunnel,
                                           submit_batch,        set_load,       set_loads,
                                           set_drain,           set_emulation,  set_emulations,
                                           recover_request_log, erase_log_copy, acknowledge_forwarding,
                                           report_switch};
  if (std::ranges::count(kBodyReaders, endpoint.handle_call) == 0 &&
      !absl::StripAsciiWhitespace(call.request.body).empty() && !(call.document && call.document->empty())) {
    throw InvalidRequest(fmt::format("this call takes no body, so its fields would be ignored{}",
                                     endpoint.checks_revision ? "; send a revision as If-Match" : ""));
  }
}

void respond_to_exceptions(const ResponseHandler& respond, const auto& step) {
  try {
    step();
  } catch (const InvalidRequest& error) {
    respond(make_reply_response(make_error(error.get_code(), error.what())));
  }
}

// A client that has given up on a write may have sent the next one on another connection.
void start_call(const Endpoint& endpoint, const Call& call) {
  respond_to_exceptions(call.respond, [&] {
    if (endpoint.method != "GET" && call.request.is_abandoned()) {
      throw InvalidRequest(std::string(kAbandonedMessage));
    }
    check_unread_body(endpoint, call);
    endpoint.handle_call(call);
  });
}

void run_endpoint(const Endpoint& endpoint, Call call) {
  if (call.request.access < endpoint.access) {
    call.respond(make_error_response(403, "forbidden", "the read-only token does not permit this call"));
    return;
  }
  check_options(endpoint, call);
  const bool is_critical = endpoint.cost == Cost::kCriticalSnapshot && call.request.access == Access::kAdmin;
  const bool lacks_time = endpoint.cost != Cost::kLow && !is_critical && call.services.is_shedding_load;
  if (lacks_time || (endpoint.cost >= Cost::kSnapshot && call.request.is_memory_exhausted)) {
    ++call.services.counters.shed_requests;
    call.respond(make_retry_response("overloaded",
                                     lacks_time ? "the router is short of CPU time"
                                                : "the router holds too many large requests and responses"));
  } else if (call.request.body.empty() || endpoint.handle_call == submit_batch) {
    start_call(endpoint, call);
  } else if (call.request.body.size() <= kMaxInlineBodyBytes) {
    call.document = parse_limited_json(call.request.body, kBodyLimits);
    start_call(endpoint, call);
  } else {
    call.services.run_in_background([&endpoint, call]() mutable -> std::function<void()> {
      call.document = parse_limited_json(call.request.body, kBodyLimits);
      return [&endpoint, call = std::move(call)] { start_call(endpoint, call); };
    });
  }
}

void route_call(Call call) {
  std::vector<std::string_view> allowed_methods;
  for (const Endpoint& endpoint : kEndpoints) {
    if (!matches_path(endpoint, call.target.segments)) {
      continue;
    }
    if (endpoint.method == call.request.method) {
      run_endpoint(endpoint, std::move(call));
      return;
    }
    allowed_methods.push_back(endpoint.method == "GET" ? "GET, HEAD" : endpoint.method);
  }
  if (allowed_methods.empty()) {
    call.respond(make_error_response(404, "unknown_endpoint",
                                     fmt::format("the API has no path {:.200}", call.request.target)));
    return;
  }
  const std::string methods = fmt::format("{}", fmt::join(allowed_methods, ", "));
  HttpResponse response = make_error_response(405, "method_not_allowed", "this path accepts " + methods);
  response.headers.emplace_back("Allow", methods);
  call.respond(std::move(response));
}

}  // namespace

void dispatch_request(ApiServices& services, const HttpRequest& request, const ResponseHandler& respond) {
  ++services.counters.requests;
  respond_to_exceptions(respond, [&] {
    route_call({services, request, require_decoded(parse_target(request.target)), respond});
  });
}

}  // namespace pomona
