#include "client/api_client.h"

#include "client/http_client.h"
#include "core/model/invariant.h"

namespace pomona {
namespace {

// Well below the routers' limits, so that no request of a batch holds a router's event loop for long.
constexpr std::size_t kMaxTunnelsPerRequest = 5000;
constexpr std::size_t kMaxBatchRequestBytes = std::size_t{1} << 20U;

CommandError get_stream_error(const ApiResult<ApiResponse>& response) {
  return response ? decode_stream_error(*response) : response.error();
}

struct Batch {
  std::string router;
  std::vector<PutTunnel> tunnels;
  ApiClient::BatchHandler handle_reply;
};

// Sends `count` tunnels of `batch`, from `first_index` on.
void send_batch(HttpClient& http, const std::shared_ptr<const Batch>& batch, std::size_t first_index,
                std::size_t count) {
  const auto send_halves = [&http, batch, first_index, count] {
    send_batch(http, batch, first_index, count / 2);
    send_batch(http, batch, first_index + count / 2, count - count / 2);
  };
  const std::span tunnels = std::span(batch->tunnels).subspan(first_index, count);
  const bool is_too_long = count > kMaxTunnelsPerRequest;
  ApiRequest request = is_too_long ? ApiRequest{} : make_batch_request(tunnels);
  if (is_too_long || (request.body.size() > kMaxBatchRequestBytes && count > 1)) {
    send_halves();
    return;
  }
  auto is_answered = std::make_shared<std::vector<bool>>(tunnels.size());
  const auto answer_once = [is_answered, first_index, batch](std::size_t index, Reply reply) {
    if (index < is_answered->size() && !(*is_answered)[index]) {
      (*is_answered)[index] = true;
      batch->handle_reply(first_index + index, std::move(reply));
    }
  };
  // A tunnel whose line is unreadable or missing gets the error that ends the stream.
  const auto handle_line = [answer_once](std::string_view text) {
    if (ApiResult<BatchLine> line = parse_batch_line(text)) {
      answer_once(line->index, std::move(line->reply));
    }
  };
  const auto handle_end = [answer_once, is_answered, send_halves](const ApiResult<ApiResponse>& response) {
    // The router, or a proxy, has a lower limit. It has started none of the writes.
    if (response && response->status == 413 && is_answered->size() > 1) {
      send_halves();
      return;
    }
    const CommandError error = get_stream_error(response);
    for (std::size_t index = 0; index < is_answered->size(); ++index) {
      answer_once(index, tl::unexpected(error));
    }
  };
  http.start_call(batch->router, {std::move(request), handle_line, handle_end});
}

}  // namespace

tl::expected<std::unique_ptr<ApiClient>, std::string> ApiClient::create(boost::asio::io_context& io,
                                                                        const Inventory& inventory,
                                                                        const ClientOptions& options) {
  return HttpClient::create(io, inventory, options).map([&](std::shared_ptr<HttpClient> http) {
    std::unique_ptr<ApiClient> client(new ApiClient(io, std::move(http), options.fan_out));
    std::ranges::transform(inventory.routers, std::back_inserter(client->router_names_),
                           &InventoryRouter::name);
    return client;
  });
}

tl::expected<std::unique_ptr<ApiClient>, std::string> ApiClient::create(const Inventory& inventory,
                                                                        const ClientOptions& options) {
  auto io = std::make_unique<boost::asio::io_context>(/*concurrency_hint=*/1);
  auto client = create(*io, inventory, options);
  if (client) {
    (*client)->own_io_ = std::move(io);
  }
  return client;
}

ApiClient::ApiClient(boost::asio::io_context& io, std::shared_ptr<HttpClient> http, std::size_t fan_out)
    : io_(io), http_(std::move(http)), fan_out_(fan_out) {}

ApiClient::~ApiClient() = default;

void ApiClient::send_request(std::string_view router, ApiRequest request,
                             Handler<ApiResponse> handle_response) {
  http_->start_call(router, {.request = std::move(request), .handle_response = std::move(handle_response)});
}

void ApiClient::submit_batch(std::string_view router, const std::vector<PutTunnel>& tunnels,
                             BatchHandler handle_reply) {
  if (!tunnels.empty()) {
    send_batch(*http_,
               std::make_shared<const Batch>(Batch{std::string(router), tunnels, std::move(handle_reply)}), 0,
               tunnels.size());
  }
}

void ApiClient::follow_events(std::string_view router, const EventQuery& query,
                              std::chrono::milliseconds batching_interval, Handler<EventPage> handle_page,
                              Duration delay) {
  // The first error is the last call, whether it is an unreadable line or the end of the stream.
  auto handler = std::make_shared<Handler<EventPage>>(std::move(handle_page));
  const auto deliver_page = [handler](ApiResult<EventPage> page) {
    if (*handler && page) {
      (*handler)(std::move(page));
    } else if (*handler) {
      std::exchange(*handler, nullptr)(std::move(page));
    }
  };
  http_->start_call(
      router,
      {.request = make_follow_request(query, batching_interval),
       .handle_line = [deliver_page](std::string_view line) { deliver_page(parse_follow_line(line)); },
       .handle_response =
           [deliver_page](const auto& end) { deliver_page(tl::unexpected(get_stream_error(end))); },
       .is_endless = true,
       .delay = delay});
}

Duration ApiClient::get_client_delay() const {
  return http_->get_client_delay();
}

// A router closes a connection that shows no token, so a request follows the handshake.
void ApiClient::open_connection(std::string_view router, Handler<Done> handle_result) {
  send_call(router, make_ping_call(), [handler = std::move(handle_result)](const Reply& reply) {
    handler(reply.map([](const CommandResult& /*result*/) { return Done{}; }));
  });
}

void ApiClient::close_idle_connections(std::string_view router) {
  http_->close_idle_connections(router);
}

void ApiClient::run_until(const std::function<bool()>& is_done) {
  // An io_context stops whenever it runs out of work, and then needs a restart.
  while (!is_done()) {
    io_.restart();
    const std::size_t handler_count = io_.run_one();
    POMONA_CHECK(handler_count > 0 || is_done(),
                 "run_until waits for a condition that no pending call can meet");
  }
  io_.restart();
}

void ApiClient::request_from_routers(
    const std::vector<std::string>& routers, const ApiRequest& request,
    const std::function<void(std::size_t, ApiResult<ApiResponse>)>& handle_response) {
  std::size_t sent_count = 0;
  std::size_t finished_count = 0;
  run_until([&] {
    for (; sent_count < std::min(routers.size(), finished_count + fan_out_); ++sent_count) {
      send_request(routers[sent_count], request, [&, index = sent_count](ApiResult<ApiResponse> response) {
        ++finished_count;
        handle_response(index, std::move(response));
      });
    }
    return finished_count == routers.size();
  });
}

}  // namespace pomona
