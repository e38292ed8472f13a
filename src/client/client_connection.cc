#include "client/client_connection.h"

#include <fmt/core.h>

#include <boost/asio/connect.hpp>
#include <boost/beast/http/empty_body.hpp>

namespace pomona {
namespace {

namespace asio = boost::asio;
namespace http = boost::beast::http;
using asio::ip::tcp;
using boost::system::error_code;
using Clock = std::chrono::steady_clock;

std::string format_request(const ApiRequest& request, const ApiUrl& url, const std::string& token) {
  http::request_header<> header;
  header.method_string(request.method);
  header.target(request.target);
  header.set(http::field::host, url.authority);
  header.set(http::field::authorization, "Bearer " + token);
  if (header.method() != http::verb::get) {
    header.set(http::field::content_type, "application/json");
    header.set(http::field::content_length, std::to_string(request.body.size()));
  }
  if (request.expected_revision) {
    header.set(http::field::if_match, fmt::format("\"{}\"", *request.expected_revision));
  }
  std::string bytes;
  append_buffers(bytes, http::fields::writer(header, kHttp11, header.method()).get());
  return bytes += request.body;
}

}  // namespace

ClientConnection::ClientConnection(asio::io_context& io, ApiUrl url,
                                   std::shared_ptr<asio::ssl::context> tls_context)
    : url_(std::move(url)), tls_context_(std::move(tls_context)), connecting_socket_(io) {}

void ClientConnection::send_request(const ApiRequest& request, const std::string& token,
                                    std::weak_ptr<Observer> observer) {
  observer_ = std::move(observer);
  keeps_alive_ = false;
  request_bytes_ = format_request(request, url_, token);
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

SocketStream::Handler ClientConnection::continue_with(Step next_step) {
  return [self = shared_from_this(), next_step](error_code error) {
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
  asio::async_connect(connecting_socket_, endpoints_,
                      [handler = continue_with(&ClientConnection::start_stream)](
                          error_code error, const tcp::endpoint& /*endpoint*/) { handler(error); });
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
  stream_->write_all(std::move(request_bytes_), continue_with(&ClientConnection::read_response));
  parser_.emplace();
  parser_->body_limit(std::numeric_limits<std::uint64_t>::max());
}

void ClientConnection::read_response() {
  stream_->read_some(continue_with(&ClientConnection::parse_response));
}

void ClientConnection::parse_response() {
  error_code error = parser_->is_header_done() ? error_code() : parser_->parse_header(stream_->get_input());
  if (!error && parser_->is_header_done()) {
    error = parser_->parse_body(stream_->get_input());
  }
  if (error) {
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
  parser_.reset();
  observer->handle_response(std::move(response));
}

void ClientConnection::report_failure(error_code error) {
  if (!is_closed_) {
    observer_.lock()->handle_failure(error == asio::error::eof ? "the connection closed" : error.message());
  }
}

}  // namespace pomona
