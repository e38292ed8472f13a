#include "dashboard/dashboard_service.h"

#include <absl/strings/match.h>

#include "dashboard/assets.h"
#include "formats/api/target.h"

namespace pomona {
namespace {

using Path = std::vector<std::string>;

// The page loads nothing from another origin, runs no inline code, and cannot assign a string to innerHTML.
constexpr std::string_view kContentSecurityPolicy =
    "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; "
    "base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'";

// Any other name may be a web site's own, which it has resolved to loopback (DNS rebinding). The port is not
// compared, because an SSH tunnel can change it.
bool is_loopback_host(std::string_view host) {
  const std::string_view name = host.substr(0, host.rfind(':'));
  return name == "127.0.0.1" || absl::EqualsIgnoreCase({name.data(), name.size()}, "localhost");
}

HttpResponse make_not_found_response() {
  return make_error_response(404, "unknown_endpoint", "the dashboard has no such path");
}

HttpResponse make_asset_response(const Path& path) {
  static const std::map<std::string, std::string_view> types_by_extension = {
      {".css", "text/css; charset=utf-8"},
      {".html", "text/html; charset=utf-8"},
      {".js", "text/javascript; charset=utf-8"},
      {".svg", "image/svg+xml"}};
  const std::string name = path.empty() || path.front().empty() ? "index.html" : path.front();
  const auto asset = get_dashboard_assets().find(name);
  if (path.size() > 1 || asset == get_dashboard_assets().end()) {
    return make_not_found_response();
  }
  return {.content_type = types_by_extension.at(std::filesystem::path(name).extension()),
          .body = std::string(asset->second)};
}

// `resource` follows /api/routers/ROUTER. The request is built anew, so the browser cannot select another
// call.
std::optional<ApiRequest> find_router_request(const Path& resource) {
  if (resource == Path{"links"}) {
    return make_links_call().request;
  }
  if (resource == Path{"tunnels"}) {
    return make_tunnels_call().request;
  }
  if (resource.size() == 2 && resource.front() == "tunnels") {
    return make_tunnel_call(resource.back()).request;
  }
  if (resource.size() == 3 && resource.front() == "tunnels" && is_valid_name(resource[1])) {
    constexpr std::size_t kMaxRecordCount = 100;
    const RecordQuery query{.name = resource[1], .limit = kMaxRecordCount};
    if (resource.back() == "outages") {
      return make_outages_call(query).request;
    }
    if (resource.back() == "changes") {
      return make_changes_call(query).request;
    }
  }
  return std::nullopt;
}

// The page takes 401 for a refusal of its own key.
HttpResponse convert_router_response(ApiResult<ApiResponse> response) {
  if (!response || response->status == 401 || response->status >= 500) {
    return make_error_response(502, "unavailable",
                               (response ? decode_stream_error(*response) : response.error()).message);
  }
  return {.status = response->status, .body = std::move(response->body)};
}

}  // namespace

DashboardService::DashboardService(boost::asio::io_context& io, NetworkPoller::ClientLoader load_client,
                                   std::function<Topology()> load_topology, std::string key)
    : poller_(io, std::move(load_client)),
      timeline_(io),
      load_topology_(std::move(load_topology)),
      key_(std::move(key)) {}

tl::expected<Access, HttpResponse> DashboardService::authorize(const Credentials& credentials) const {
  if (!is_loopback_host(credentials.host)) {
    return tl::unexpected(
        make_error_response(403, "forbidden", "the Host header must be 127.0.0.1 or localhost"));
  }
  return is_same_token(credentials.token, key_) ? Access::kReadOnly : Access::kNone;
}

void DashboardService::handle_request(const HttpRequest& request, const ResponseHandler& respond) {
  route_request(request, [respond](HttpResponse response) {
    response.headers.emplace_back("Content-Security-Policy", kContentSecurityPolicy);
    response.headers.emplace_back("X-Content-Type-Options", "nosniff");
    response.headers.emplace_back("Cache-Control", "no-store");
    respond(std::move(response));
  });
}

void DashboardService::route_request(const HttpRequest& request, const ResponseHandler& respond) {
  const Decoded<RequestTarget> target = parse_target(request.target);
  if (request.method != "GET") {
    HttpResponse response = make_error_response(405, "method_not_allowed", "the dashboard is read-only");
    response.headers.emplace_back("Allow", "GET");
    respond(std::move(response));
  } else if (!target) {
    respond(make_error_response(400, "invalid_request", target.error()));
  } else if (target->segments.empty() || target->segments.front() != "api") {
    respond(make_asset_response(target->segments));
  } else if (request.access == Access::kNone) {
    respond(make_unauthorized_response());
  } else {
    serve_view({target->segments.begin() + 1, target->segments.end()}, respond);
  }
}

void DashboardService::serve_view(const Path& path, const ResponseHandler& respond) {
  if (path == Path{"topology"}) {
    respond({.body = format_topology(load_topology_())});
    return;
  }
  if (path == Path{"network"}) {
    poller_.request_document([respond](const std::string& document) { respond({.body = document}); });
    return;
  }
  if (path == Path{"failures"}) {
    timeline_.request_document(poller_.get_client(),
                               [respond](const std::string& document) { respond({.body = document}); });
    return;
  }
  const bool names_router = path.size() > 2 && path.front() == "routers";
  const auto request = names_router ? find_router_request({path.begin() + 2, path.end()}) : std::nullopt;
  if (!request) {
    respond(make_not_found_response());
    return;
  }
  // The deleter responds, so the browser also gets an answer if a change of the inventory drops the call.
  const std::shared_ptr<HttpResponse> result(
      new HttpResponse(make_error_response(502, "unavailable", "the inventory changed during the call")),
      [respond](HttpResponse* response) { respond(std::move(*std::unique_ptr<HttpResponse>(response))); });
  poller_.get_client().send_request(
      path[1], *request, [pending = result](ApiResult<ApiResponse> response) mutable {
        *std::exchange(pending, nullptr) = convert_router_response(std::move(response));
      });
}

}  // namespace pomona
