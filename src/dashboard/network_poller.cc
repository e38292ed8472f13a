#include "dashboard/network_poller.h"

#include <fmt/format.h>

#include <boost/asio/io_context.hpp>
#include <nlohmann/json.hpp>

namespace pomona {
namespace {

// The interval grows with the network, which bounds the calls a second.
constexpr Duration kMinInterval = std::chrono::seconds(1);
constexpr Duration kIntervalPerRouter = std::chrono::milliseconds(3);

std::string format_error_field(const std::string& message, bool is_refused = false) {
  return fmt::format(R"("error":{},"refused":{})", format_json(message), is_refused);
}

std::string format_timeout_field(Duration interval) {
  return format_error_field(
      fmt::format("no answer within {} ms", std::chrono::ceil<std::chrono::milliseconds>(interval).count()));
}

// The body becomes a part of the document as it is, so it must be one JSON value.
std::optional<std::string> find_error_field(const ApiResult<ApiResponse>& response) {
  if (!response) {
    return format_error_field(response.error().message);
  }
  if (response->status != 200 || !Json::accept(response->body)) {
    return format_error_field(decode_stream_error(*response).message, /*is_refused=*/true);
  }
  return std::nullopt;
}

}  // namespace

NetworkPoller::NetworkPoller(boost::asio::io_context& io, ClientLoader load_client)
    : load_client_(std::move(load_client)), start_timer_(io), deadline_timer_(io) {
  update_client();
}

// Replacing the client drops its unfinished calls.
void NetworkPoller::update_client() {
  if (std::unique_ptr<ApiClient> client = load_client_()) {
    client_ = std::move(client);
    pending_count_ = 0;
    routers_.clear();
    for (const std::string& name : client_->get_router_names()) {
      routers_.push_back({.name = name});
    }
    interval_ = std::max<Duration>(kMinInterval, kIntervalPerRouter * std::ssize(routers_));
  }
}

void NetworkPoller::request_document(DocumentHandler handle_document) {
  handlers_.push_back(std::move(handle_document));
  if (handlers_.size() == 1) {
    start_timer_.expires_at(round_start_ + interval_);
    start_timer_.async_wait([this](boost::system::error_code error) {
      if (!error) {
        start_round();
      }
    });
  }
}

// A router that is still pending from an earlier round gets no second request.
void NetworkPoller::start_round() {
  update_client();
  is_round_running_ = true;
  round_start_ = std::chrono::steady_clock::now();
  for (RouterState& router : routers_) {
    if (!router.is_pending) {
      poll_router(router);
    }
  }
  deadline_timer_.expires_after(interval_);
  deadline_timer_.async_wait([this](boost::system::error_code error) {
    if (!error) {
      finish_round();
    }
  });
}

// The calls follow each other, so the router keeps one connection.
void NetworkPoller::poll_router(RouterState& router) {
  router.is_pending = true;
  ++pending_count_;
  const auto request_links = [this, &router](const ApiResult<ApiResponse>& status) {
    if (const auto error_field = find_error_field(status)) {
      finish_router(router, *error_field);
      return;
    }
    const auto expiry = std::chrono::steady_clock::now() + interval_;
    client_->send_request(
        router.name, make_links_call(false).request,
        [this, &router, status, expiry](const ApiResult<ApiResponse>& links) {
          const auto error_field = find_error_field(links);
          // The status is outdated if the router has fallen silent since.
          if (!links || std::chrono::steady_clock::now() > expiry) {
            finish_router(router, error_field.value_or(format_timeout_field(interval_)));
          } else {
            finish_router(router, fmt::format(R"("status":{},{})", status->body,
                                              error_field ? *error_field : "\"links\":" + links->body));
          }
        });
  };
  client_->send_request(router.name, make_status_call().request, request_links);
}

void NetworkPoller::finish_router(RouterState& router, std::string fields) {
  router.is_pending = false;
  router.fields = std::move(fields);
  if (--pending_count_ == 0) {
    finish_round();
  }
}

void NetworkPoller::finish_round() {
  if (!std::exchange(is_round_running_, false)) {
    return;
  }
  deadline_timer_.cancel();
  const auto interval_ms = std::chrono::ceil<std::chrono::milliseconds>(interval_).count();
  const std::string timeout_field = format_timeout_field(interval_);
  std::vector<std::string> objects;
  objects.reserve(routers_.size());
  for (const RouterState& router : routers_) {
    objects.push_back(fmt::format(R"({{"name":{},{}}})", format_json(router.name),
                                  router.is_pending ? timeout_field : router.fields));
  }
  const std::string document =
      fmt::format(R"({{"interval_ms":{},"routers":[{}]}})", interval_ms, fmt::join(objects, ","));
  for (const DocumentHandler& handle_document : std::exchange(handlers_, {})) {
    handle_document(document);
  }
}

}  // namespace pomona
