#include "daemon/http/server.h"

#include <fmt/core.h>

#include <algorithm>
#include <set>

#include "daemon/http/background_worker.h"
#include "daemon/http/endpoints.h"
#include "formats/api/target.h"
#include "formats/config/secrets.h"

namespace pomona {
namespace {

struct TokenOwner {
  Access access = Access::kNone;
  std::string user = "admin";
};

// The keys are hashes, so the time of a lookup reveals nothing about a token.
using TokenOwners = std::map<std::string, TokenOwner>;

TokenOwners index_tokens(const HttpSettings& settings) {
  TokenOwners owners;
  for (const std::string& token : settings.read_only_tokens) {
    owners[get_listed_hash(token)].access = Access::kReadOnly;
  }
  for (const std::string& token : settings.tokens) {
    owners[get_listed_hash(token)].access = Access::kAdmin;
  }
  for (const auto& [token, user] : settings.token_names) {
    if (const auto owner = owners.find(get_listed_hash(token)); owner != owners.end()) {
      owner->second.user = user;
    }
  }
  return owners;
}

tl::expected<void, std::string> check_tokens(const HttpSettings& settings) {
  const std::set<std::string> read_only(settings.read_only_tokens.begin(), settings.read_only_tokens.end());
  if (settings.tokens.empty() || std::ranges::any_of(settings.tokens, [&](const std::string& token) {
        return read_only.contains(token);
      })) {
    return tl::unexpected<std::string>("the API has no admin token, or one that is also a read-only token");
  }
  return {};
}

}  // namespace

class HttpServer::Service : public HttpService {
 public:
  Service(HttpSettings settings, ApiBackend& backend, std::uint64_t boot_id, BackgroundWorker& worker)
      : settings_(std::move(settings)),
        owners_(index_tokens(settings_)),
        services_{backend, EventBuffer(boot_id, settings_.max_event_bytes),
                  std::chrono::time_point_cast<Duration>(std::chrono::system_clock::now()),
                  std::bind_front(&BackgroundWorker::submit_job, &worker)} {}

  [[nodiscard]] tl::expected<Access, HttpResponse> authorize(const Credentials& credentials) const override {
    if (const auto owner = owners_.find(hash_token(credentials.token)); owner != owners_.end()) {
      return owner->second.access;
    }
    return tl::unexpected(make_unauthorized_response());
  }

  [[nodiscard]] std::string identify_user(const Credentials& credentials) const override {
    return owners_.at(hash_token(credentials.token)).user;
  }

  void handle_request(const HttpRequest& request, const ResponseHandler& respond) override {
    if (request.router_name.empty() || settings_.router_name.empty() ||
        request.router_name == settings_.router_name) {
      const std::uint64_t number = ++last_request_number_;
      open_requests_->emplace(number, OpenRequest{respond, request.method == "GET"});
      // This copy of `respond` keeps `request` valid, also after a rejection.
      dispatch_request(services_, request,
                       [open_requests = open_requests_, number, respond](HttpResponse response) {
                         if (open_requests->erase(number) > 0) {
                           respond(std::move(response));
                         }
                       });
    } else {
      respond(make_error_response(421, "wrong_router",
                                  fmt::format("{:.80} was not reached: the router {} answers at its address",
                                              request.router_name, settings_.router_name)));
    }
  }

  [[nodiscard]] bool is_health_check(std::string_view target) const override {
    return target == "/v1/status" || target == "/v1/ping" || target == "/metrics";
  }

  // The calls of a forwarder, whose switch stops forwarding without them.
  [[nodiscard]] bool is_critical_call(std::string_view target) const override {
    if (!target.starts_with("/v1/events?")) {
      return target == "/v1/forwarding" || target.starts_with("/v1/forwarding/");
    }
    auto parsed = parse_target(target);
    return parsed && parsed->parameters["kind"] == "forwarding";
  }

  void report_problem(ClientProblem problem, std::string_view message) override {
    if (problem == ClientProblem::kMemoryLimit) {
      ++services_.counters.shed_requests;
      return;
    }
    const bool is_denied = problem == ClientProblem::kAccessDenied;
    ++(is_denied ? services_.counters.denied_requests : services_.counters.dropped_connections);
    services_.backend.log_warning(is_denied ? "api_access_denied" : "api_connection_limit", message);
  }

  // Retry-After promises that a call has had no effect.
  void reject_open_requests() {
    const std::string message = fmt::format("{} is restarting", settings_.router_name);
    for (const auto& [number, request] : std::exchange(*open_requests_, {})) {
      request.respond(request.is_read ? make_retry_response("not_ready", message)
                                      : make_error_response(503, "not_ready", message));
    }
  }

  void set_load_shedding(bool is_enabled) { services_.is_shedding_load = is_enabled; }

  void apply_settings(const HttpSettings& settings) {
    settings_ = settings;
    owners_ = index_tokens(settings);
    services_.events.set_max_bytes(settings.max_event_bytes);
  }

  EventBuffer& get_events() { return services_.events; }

 private:
  struct OpenRequest {
    ResponseHandler respond;
    bool is_read = false;
  };
  using OpenRequests = std::map<std::uint64_t, OpenRequest>;

  HttpSettings settings_;
  TokenOwners owners_;
  ApiServices services_;
  std::shared_ptr<OpenRequests> open_requests_ = std::make_shared<OpenRequests>();
  std::uint64_t last_request_number_ = 0;
};

std::optional<std::string> find_http_settings_error(const HttpSettings& settings) {
  const auto checked = check_tokens(settings);
  return checked ? find_listener_settings_error(settings.listener) : checked.error();
}

tl::expected<std::unique_ptr<HttpServer>, std::string> HttpServer::listen(boost::asio::io_context& io,
                                                                          const HttpSettings& settings,
                                                                          ApiBackend& backend,
                                                                          std::uint64_t boot_id) {
  auto worker = std::make_unique<BackgroundWorker>(io);
  const auto service = std::make_shared<Service>(settings, backend, boot_id, *worker);
  return check_tokens(settings)
      .and_then([&] { return HttpListener::listen(io, settings.listener, service); })
      .map([&](std::unique_ptr<HttpListener> listener) {
        return std::unique_ptr<HttpServer>(new HttpServer(std::move(worker), service, std::move(listener)));
      });
}

HttpServer::HttpServer(std::unique_ptr<BackgroundWorker> worker, std::shared_ptr<Service> service,
                       std::unique_ptr<HttpListener> listener)
    : worker_(std::move(worker)), service_(std::move(service)), listener_(std::move(listener)) {}

HttpServer::~HttpServer() = default;

tl::expected<void, std::string> HttpServer::apply_settings(const HttpSettings& settings) {
  return check_tokens(settings).and_then([&] {
    service_->apply_settings(settings);
    listener_->recheck_credentials();
    return settings.keeps_certificate ? tl::expected<void, std::string>()
                                      : listener_->apply_settings(settings.listener);
  });
}

bool HttpServer::publish_events(const std::vector<Event>& events, UnixTime time) {
  EventBuffer& buffer = service_->get_events();
  const bool has_waiters = buffer.has_waiters();
  buffer.append_events(events, time);
  return has_waiters;
}

void HttpServer::set_load_shedding(bool is_enabled) {
  service_->set_load_shedding(is_enabled);
}

void HttpServer::reject_open_requests() {
  service_->reject_open_requests();
}

std::uint16_t HttpServer::get_port() const {
  return listener_->get_port();
}

}  // namespace pomona
