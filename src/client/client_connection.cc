#include "client/client_connection.h"

#include <fmt/core.h>

#include <boost/asio/connect.hpp>
#include <boost/beast/http/read.hpp>
#include <boost/beast/http/write.hpp>
#include <charconv>

#include "http/stream/buffered_input.h"

namespace pomona {
namespace {

namespace asio = boost::asio;
namespace http = boost::beast::http;
using asio::ip::tcp;
using boost::system::error_code;
using Clock = std::chrono::steady_clock;

// RFC 9110 also allows a date, which no router sends.
std::optional<Duration> read_retry_after(const http::response_header<>& header) {
  const boost::beast::string_view text = header[http::field::retry_after];
  std::uint16_t seconds = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), seconds);
  if (header.result() != http::status::service_unavailable || error != std::errc{} || end != text.end()) {
    return std::nullopt;
  }
  return std::chrono::seconds(seconds);
}

}  // namespace

ClientConnection::ClientConnection(asio::io_context& io, ApiUrl url,
                                   std::shared_ptr<asio::ssl::context> tls_context)
    : url_(std::move(url)), tls_context_(std::move(tls_context)), connecting_socket_(io) {}

std::shared_ptr<const ClientConnection::Request> ClientConnection::make_request(ApiRequest request,
                                                                                const ApiUrl& url,
                                                                                const std::string& token) {
  auto message = std::make_shared<Request>();
  message->method_string(request.method);
  message->target(request.target);
  message->set(http::field::host, url.authority);
  message->set(http::field::authorization, "Bearer " + token);
  if (request.expected_revision == kNoRevision && message->method() == http::verb::put) {
    message->set(http::field::if_none_match, "*");
  } else if (request.expected_revision == kAnyRevision) {
    message->set(http::field::if_match, "*");
  } else if (request.expected_revision) {
    message->set(http::field::if_match, fmt::format("\"{}\"", *request.expected_revision));
  }
  if (message->method() != http::verb::get) {
    message->set(http::field::content_type, "application/json");
    message->body() = std::move(request.body);
    message->prepare_payload();
  }
  return message;
}

void ClientConnection::send_request(std::shared_ptr<const Request> request,
                                    std::weak_ptr<Observer> observer) {
  request_ = std::move(request);
  observer_ = std::move(observer);
  keeps_alive_ = false;
  send_delay_ = {};
  if (stream_) {
    write_request();
  } else {
    resolve_host();
  }
}

void ClientConnection::close() {
  is_closed_ = true;
  keeps_alive_ = false;
  error_code ignored;
  std::ignore = connecting_socket_.close(ignored);
  if (resolver_) {
    resolver_->cancel();
  }
  if (stream_) {
    stream_->close();
  }
}

auto ClientConnection::continue_with(Step next_step) {
  return [self = shared_from_this(), next_step](error_code error, const auto&... /*results*/) {
    if (error) {
      self->report_failure(error);
    } else if (!self->is_closed_) {
      std::invoke(next_step, *self);
    }
  };
}

// A router can answer before it has a request. The limit keeps that time from counting in two steps.
Duration ClientConnection::measure_input_delay() {
  const Duration step_time = std::chrono::floor<Duration>(Clock::now() - step_start_time_);
  return std::min<Duration>(stream_->measure_input_age(), step_time);
}

// An IP address bypasses the resolver, which would start a thread.
void ClientConnection::resolve_host() {
  error_code error;
  const asio::ip::address address = asio::ip::make_address(url_.host, error);
  if (!error) {
    endpoints_ = {tcp::endpoint(address, url_.port)};
    connect_socket();
    return;
  }
  resolver_.emplace(connecting_socket_.get_executor())
      .async_resolve(url_.host, std::to_string(url_.port),
                     [this, handler = continue_with(&ClientConnection::connect_socket)](
                         error_code resolver_error, const tcp::resolver::results_type& results) {
                       endpoints_.assign(results.begin(), results.end());
                       handler(resolver_error);
                     });
}

void ClientConnection::connect_socket() {
  step_start_time_ = Clock::now();
  asio::async_connect(connecting_socket_, endpoints_, continue_with(&ClientConnection::start_stream));
}

void ClientConnection::start_stream() {
  stream_.emplace(std::move(connecting_socket_));
  if (url_.uses_tls) {
    send_delay_ += measure_input_delay();
    step_start_time_ = Clock::now();
    stream_->connect_tls(*tls_context_, url_.host, continue_with(&ClientConnection::write_first_request));
  } else {
    write_first_request();
  }
}

void ClientConnection::write_first_request() {
  send_delay_ += measure_input_delay();
  write_request();
}

void ClientConnection::write_request() {
  step_start_time_ = Clock::now();
  http::async_write(*stream_, *request_, continue_with(&ClientConnection::read_response));
  parser_.emplace();
  parser_->body_limit(std::numeric_limits<std::uint64_t>::max());
}

// Beast reads as much as the buffer has capacity for.
void ClientConnection::read_response() {
  input_.reserve(parser_->got_some() ? kLargeInputBytes : kSmallInputBytes);
  http::async_read_some(*stream_, input_, *parser_, continue_with(&ClientConnection::handle_input));
}

void ClientConnection::handle_input() {
  if (const error_code error = parse_buffered_input(*parser_, input_)) {
    report_failure(error);
    return;
  }
  const std::shared_ptr<Observer> observer = observer_.lock();
  if (parser_->is_header_done() && parser_->get().result() == http::status::ok) {
    observer->handle_partial_body(parser_->get().body());
  }
  if (is_closed_) {
    return;
  }
  if (!parser_->is_done()) {
    read_response();
    return;
  }
  keeps_alive_ = parser_->keep_alive();
  ApiResponse response{parser_->get().result_int(), std::move(parser_->get().body())};
  const std::optional<Duration> retry_after = read_retry_after(parser_->get());
  parser_.reset();
  request_.reset();
  if (input_.capacity() > kSmallInputBytes) {
    input_.shrink_to_fit();
  }
  observer->handle_response(std::move(response), retry_after);
}

void ClientConnection::report_failure(error_code error) {
  if (is_closed_) {
    return;
  }
  const bool has_closed = error == asio::error::eof || error == http::error::end_of_stream ||
                          error == http::error::partial_message;
  std::string cause = has_closed ? "the connection closed" : error.message();
  if (const std::string problem = stream_ ? stream_->get_certificate_error() : ""; !problem.empty()) {
    cause = "certificate verify failed: " + problem;
  }
  observer_.lock()->handle_failure(cause);
}

}  // namespace pomona
