// API requests, from the dispatcher down to a real router. The input has one request a line:
// METHOD TARGET [BODY].
#include <absl/strings/str_split.h>

#include <nlohmann/json.hpp>

#include "daemon/http/endpoints.h"
#include "fuzz_input.h"
#include "fuzz_network.h"
#include "tests/support/empty_records.h"

namespace pomona {
namespace {

using namespace std::chrono_literals;

// Serves the router "a". Most requests are refused before they reach it, so the network starts on demand.
class SimulatedBackend final : public ApiBackend {
 public:
  void submit_command(Command command, ReplyHandler handle_reply,
                      std::function<bool()> /*is_abandoned*/) override {
    get_network().get_simulator().submit_command("a", std::move(command), std::move(handle_reply));
  }
  void reload_configuration(ReplyHandler handle_reply) override {
    submit_command(Reconfigure{get_network().get_simulator().get_settings("a")}, std::move(handle_reply), {});
  }
  Reply set_emulation(const std::vector<LinkEmulation>& /*changes*/,
                      std::optional<UnixTime> /*due_time*/) override {
    return make_error(ErrorCode::kRefused, "emulation is not enabled");
  }

  QueryResult<std::vector<TunnelView>> get_tunnel_page(std::string_view after_name,
                                                       std::size_t max_count) override {
    return read_router([=](Router& router) { return router.get_tunnel_page(after_name, max_count); });
  }
  QueryResult<TunnelView> get_tunnel(std::string_view name) override {
    return read_router([name](Router& router) { return router.get_tunnel(name); });
  }
  std::vector<LinkView> get_links() override { return read_router(&Router::get_links); }
  std::vector<LinkSummary> get_link_summaries() override { return read_router(&Router::get_link_summaries); }
  DatabaseView get_database() override { return read_router(&Router::get_database); }
  std::vector<RouteView> get_routes() override { return read_router(&Router::get_routes); }
  ForwardingView get_forwarding_table() override { return read_router(&Router::get_forwarding_table); }
  void start_label_quarantine() override {
    get_network().get_simulator().post_input("a", &Router::start_label_quarantine);
  }
  StatusView get_status() override { return read_router(&Router::get_status); }
  RecordBackend& get_records() override { return records_; }
  void log_warning(std::string_view /*event*/, std::string_view /*message*/) override {}

  void wait_until(const std::function<bool()>& is_done) {
    if (!is_done()) {
      Simulator& simulator = get_network().get_simulator();
      POMONA_CHECK(simulator.run_until(simulator.get_time() + 1min, is_done), "a request got no response");
    }
  }

 private:
  FuzzNetwork& get_network() { return network_ ? *network_ : network_.emplace(); }

  template <typename Read>
  std::invoke_result_t<Read, Router&> read_router(const Read& read) {
    std::optional<std::invoke_result_t<Read, Router&>> result;
    get_network().get_simulator().post_input("a",
                                             [&](Router& router) { result = std::invoke(read, router); });
    wait_until([&] { return result.has_value(); });
    return std::move(*result);
  }

  EmptyRecords records_;
  std::optional<FuzzNetwork> network_;
};

std::string read_body(SimulatedBackend& backend, const HttpResponse& response) {
  std::string body = response.body;
  if (!response.source || response.source->is_endless()) {
    return body;
  }
  bool is_requested = false;
  response.source->set_slice_requester([&](Duration /*delay*/) { is_requested = true; });
  for (auto progress = BodySource::Progress::kMore; progress != BodySource::Progress::kFinished;) {
    std::string slice;
    is_requested = false;
    progress = response.source->produce_slice(slice);
    POMONA_CHECK(progress != BodySource::Progress::kFailed, "a response has failed");
    body += slice;
    backend.wait_until([&] { return is_requested || progress != BodySource::Progress::kWaiting; });
  }
  return body;
}

}  // namespace

void run_input(std::string_view input) {
  SimulatedBackend backend;
  ApiServices services{.backend = backend, .events = EventBuffer(/*boot_id=*/1, /*max_bytes=*/4096)};
  for (const auto line : absl::StrSplit(std::string(input), '\n')) {
    std::vector<std::string> fields = absl::StrSplit(line, absl::MaxSplits(' ', 2));
    fields.resize(3);
    const HttpRequest request{
        .method = fields[0], .target = fields[1], .body = fields[2], .access = Access::kAdmin};
    std::optional<HttpResponse> response;
    dispatch_request(services, request, [&](HttpResponse value) {
      POMONA_CHECK(!response, "{} {} got two responses", request.method, request.target);
      response = std::move(value);
    });
    backend.wait_until([&] { return response.has_value(); });
    const std::string body = read_body(backend, *response);
    POMONA_CHECK(body.empty() || response->content_type != "application/json" || nlohmann::json::accept(body),
                 "{} {} got invalid JSON: {}", request.method, request.target, body);
  }
}

}  // namespace pomona
