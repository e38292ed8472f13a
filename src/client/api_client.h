// An asynchronous client for the APIs of all routers of an inventory, on one thread.
//
// It keeps connections open between calls. It repeats a request only after a 503 with Retry-After, which says
// that the request has not started. A call that gets no complete response
// fails with kUnavailable, so its outcome is unknown. Handlers run from the io_context, never inside the call
// that received them. Idle connections give the io_context no work, so run() returns once all calls have
// ended.
#pragma once

#include <memory>

#include "formats/api/calls.h"
#include "formats/api/inventory.h"

namespace boost::asio {
class io_context;  // NOLINT(readability-identifier-naming): declared by Asio.
}

namespace pomona {

struct ClientOptions {
  // The longest silence of a router: from the start of a call, or from the last bytes of its response.
  Duration timeout = std::chrono::seconds(10);
  // Calls beyond these limits wait for a connection, in order. Streams of follow_events count too.
  std::size_t max_connections_per_router = 64;
  std::size_t max_connections = 16'384;  // At most 3/4 of the descriptor limit, which is raised.
  std::size_t fan_out = 64;              // The routers that call_routers asks at once.
  // Retry-After is honored until `timeout` has passed since the start of a call. These turn that off, for
  // the other methods and for GET.
  bool repeats_postponed_writes = true;
  bool repeats_postponed_reads = true;
};

class HttpClient;

class ApiClient {
 public:
  template <typename Value>
  using Handler = std::function<void(ApiResult<Value>)>;
  using BatchHandler = std::function<void(std::size_t index, Reply reply)>;

  // Fails on an invalid URL or CA file, and on an http URL that is not loopback. It opens no connection.
  static tl::expected<std::unique_ptr<ApiClient>, std::string> create(boost::asio::io_context& io,
                                                                      const Inventory& inventory,
                                                                      const ClientOptions& options = {});
  // The same with an io_context of its own, for a caller that makes blocking calls only.
  static tl::expected<std::unique_ptr<ApiClient>, std::string> create(const Inventory& inventory,
                                                                      const ClientOptions& options = {});
  // Closes every connection. Handlers of unfinished calls are not called.
  ~ApiClient();
  ApiClient(const ApiClient&) = delete;
  ApiClient& operator=(const ApiClient&) = delete;

  // In the inventory's order.
  [[nodiscard]] const std::vector<std::string>& get_router_names() const { return router_names_; }

  // If a connection to `router` is idle, the request is written before this returns.
  void send_request(std::string_view router, ApiRequest request, Handler<ApiResponse> handle_response);

  template <typename Value>
  void send_call(std::string_view router, ApiCall<Value> call,
                 std::type_identity_t<Handler<Value>> handle_result) {
    send_request(router, std::move(call.request),
                 [decode = call.decode_response, handler = std::move(handle_result)](
                     const ApiResult<ApiResponse>& response) { handler(response.and_then(decode)); });
  }

  void submit_command(std::string_view router, const Command& command, Handler<CommandResult> handle_reply) {
    send_call(router, make_command_call(command), std::move(handle_reply));
  }

  // Submits any number of tunnels, and calls `handle_reply` once for each as it finishes.
  void submit_batch(std::string_view router, const std::vector<PutTunnel>& tunnels,
                    BatchHandler handle_reply);

  // Calls `handle_page` for each page, and last with the error that ended the stream. The router collects
  // events for `batching_interval` before it sends them. The request leaves after `delay`.
  void follow_events(std::string_view router, const EventQuery& query,
                     std::chrono::milliseconds batching_interval, Handler<EventPage> handle_page,
                     Duration delay = {});

  // Inside the handler of a response or a line: a lower bound of the part of its latency for which the next
  // step was this client's. The kernel's times of arrival show it, even if this process had no CPU time.
  [[nodiscard]] Duration get_client_delay() const;

  // Leaves one idle connection to `router`, so that a call within the next minute leaves without a handshake.
  void open_connection(std::string_view router, Handler<Done> handle_result);
  // For a router whose machine was lost, and so has closed none of them.
  void close_idle_connections(std::string_view router);

  // The blocking calls run the io_context, so its other handlers run meanwhile. Never call them from a
  // handler.
  void run_until(const std::function<bool()>& is_done);

  template <typename Value>
  ApiResult<Value> call_router(std::string_view router, ApiCall<Value> call) {
    std::optional<ApiResult<Value>> result;
    send_call(router, std::move(call), [&](ApiResult<Value> received) { result = std::move(received); });
    run_until([&] { return result.has_value(); });
    return std::move(*result);
  }

  // Makes `call` on each of `routers`. The results are in the same order.
  template <typename Value>
  std::vector<ApiResult<Value>> call_routers(const std::vector<std::string>& routers,
                                             const ApiCall<Value>& call) {
    std::vector<ApiResult<Value>> results(routers.size());
    request_from_routers(routers, call.request,
                         [&](std::size_t index, const ApiResult<ApiResponse>& response) {
                           results[index] = response.and_then(call.decode_response);
                         });
    return results;
  }

  // Like call_routers, but hands over each response as it arrives, so the caller need not hold them all.
  void request_from_routers(const std::vector<std::string>& routers, const ApiRequest& request,
                            const std::function<void(std::size_t, ApiResult<ApiResponse>)>& handle_response);

 private:
  ApiClient(boost::asio::io_context& io, std::shared_ptr<HttpClient> http, std::size_t fan_out);

  std::unique_ptr<boost::asio::io_context> own_io_;
  boost::asio::io_context& io_;
  std::shared_ptr<HttpClient> http_;
  std::vector<std::string> router_names_;
  std::size_t fan_out_;
};

}  // namespace pomona
