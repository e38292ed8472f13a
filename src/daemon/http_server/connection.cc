#include "daemon/http_server/connection.h"

#include <fmt/core.h>
#include <malloc.h>

#include <boost/asio/post.hpp>
#include <boost/beast/http/chunk_encode.hpp>

namespace pomona {
namespace {

namespace http = boost::beast::http;
using boost::system::error_code;
using Clock = std::chrono::steady_clock;
using Progress = BodySource::Progress;

constexpr unsigned kHttp11 = 11;
// Closing a socket with unread input resets the connection, and the client may then lose the response (RFC
// 9112, section 9.6). So the last response is followed by this much time in which input is discarded.
constexpr Duration kLingerTime = std::chrono::seconds(2);
// After a request or a response of this size, freed memory is returned to the system.
constexpr std::size_t kLargeTransferBytes = std::size_t{256} << 10U;

std::string get_bearer_token(boost::beast::string_view authorization) {
  const boost::beast::string_view scheme = "Bearer ";
  return boost::beast::iequals(authorization.substr(0, scheme.size()), scheme)
             ? std::string(authorization.substr(scheme.size()))
             : "";
}

HttpResponse describe_parser_error(error_code error, const ListenerSettings& settings) {
  if (error == http::error::body_limit) {
    return make_error_response(
        413, "body_too_large",
        fmt::format("the body exceeds the limit of {} bytes", settings.max_body_bytes));
  }
  if (error == http::error::header_limit) {
    return make_error_response(431, "header_too_large", "the header exceeds the limit of 8192 bytes");
  }
  return make_error_response(400, "invalid_request", "malformed HTTP request: " + error.message());
}

// Without `body_size`, the body is chunked or ends with the connection.
std::string format_header(const HttpResponse& response, std::optional<std::size_t> body_size, bool is_chunked,
                          bool keeps_alive) {
  http::fields fields;
  if (response.status != static_cast<unsigned>(http::status::no_content)) {
    fields.set(http::field::content_type, std::string(response.content_type));
    if (body_size) {
      fields.set(http::field::content_length, std::to_string(*body_size));
    } else if (is_chunked) {
      fields.set(http::field::transfer_encoding, "chunked");
    }
  }
  if (!keeps_alive) {
    fields.set(http::field::connection, "close");
  }
  for (const auto& [name, value] : response.headers) {
    fields.set({name.data(), name.size()}, value);
  }
  std::string bytes;
  append_buffers(bytes, http::fields::writer(fields, kHttp11, response.status).get());
  return bytes;
}

}  // namespace

HttpConnection::HttpConnection(boost::asio::ip::tcp::socket socket, std::shared_ptr<ServerState> server)
    : server_(std::move(server)),
      timeout_timer_(socket.get_executor()),
      slice_timer_(socket.get_executor()),
      stream_(std::move(socket)) {}

void HttpConnection::start(boost::asio::ssl::context* tls_context) {
  position_ = server_->connections.insert(server_->connections.end(), shared_from_this());
  set_timeout(server_->settings.transfer_timeout);
  auto begin_reading = [self = shared_from_this()](error_code error) {
    if (error || self->phase_ == Phase::kClosed) {
      self->close();
      return;
    }
    self->phase_ = Phase::kIdle;
    self->read_input();
  };
  if (tls_context != nullptr) {
    stream_.accept_tls(*tls_context, std::move(begin_reading));
  } else {
    begin_reading({});
  }
}

void HttpConnection::refuse() {
  is_refused_ = true;
  if (phase_ != Phase::kIdle && phase_ != Phase::kReceiving) {
    close();
    return;
  }
  reject_request(make_error_response(
      503, "too_many_connections",
      fmt::format("the server has reached its limit of {} connections", server_->settings.max_connections)));
}

void HttpConnection::recheck_credentials() {
  if (source_ && source_->is_endless() && !server_->service->authorize(credentials_)) {
    close();
  }
}

void HttpConnection::close() {
  if (std::exchange(phase_, Phase::kClosed) == Phase::kClosed) {
    return;
  }
  const auto self = shared_from_this();
  server_->connections.erase(position_);
  stream_.close();
  timeout_timer_.cancel();
  slice_timer_.cancel();
  release_request_memory();
}

// Input

// A read stays pending during a response, so that the end of the connection ends an event stream. It stops at
// the first bytes of a pipelined request, which bounds the input.
void HttpConnection::read_input() {
  const bool holds_next_request = phase_ == Phase::kResponding && stream_.get_input().size() > 0;
  if (is_reading_ || holds_next_request || phase_ == Phase::kClosed) {
    return;
  }
  if (has_input_ended_) {
    if (phase_ != Phase::kResponding || (source_ && source_->is_endless())) {
      close();
    }
    return;
  }
  is_reading_ = true;
  stream_.read_some([self = shared_from_this()](error_code error) { self->handle_input(error); });
}

void HttpConnection::handle_input(error_code error) {
  is_reading_ = false;
  has_input_ended_ = error.failed();
  if (phase_ == Phase::kLingering) {
    stream_.get_input().clear();
  } else if (phase_ == Phase::kIdle || phase_ == Phase::kReceiving) {
    parse_input();
  }
  read_input();
}

void HttpConnection::parse_input() {
  if (stream_.get_input().size() == 0) {
    return;
  }
  if (std::exchange(phase_, Phase::kReceiving) == Phase::kIdle) {
    parser_.emplace().body_limit(server_->settings.max_body_bytes);
    set_timeout(server_->settings.transfer_timeout);
  }
  const bool had_header = parser_->is_header_done();
  error_code error = feed_parser(*parser_, stream_.get_input());
  if (!error && !had_header && parser_->is_header_done()) {
    if (!accept_header()) {
      return;
    }
    error = feed_parser(*parser_, stream_.get_input());
  }
  if (error) {
    reject_request(describe_parser_error(error, server_->settings));
  } else if (parser_->is_done()) {
    dispatch_parsed_request();
  }
}

// Runs before the body is read, so a client without a token cannot make the router allocate one.
bool HttpConnection::accept_header() {
  const auto& message = parser_->get();
  is_head_request_ = message.method() == http::verb::head;
  credentials_ = {.host = std::string(message[http::field::host]),
                  .token = get_bearer_token(message[http::field::authorization])};
  auto access = server_->service->authorize(credentials_);
  if (!access) {
    reject_request(std::move(access.error()));
    return false;
  }
  has_authenticated_ = has_authenticated_ || *access != Access::kNone;
  if (!parser_->is_done() && boost::beast::iequals(message[http::field::expect], "100-continue")) {
    write_output("HTTP/1.1 100 Continue\r\n\r\n");
  }
  return true;
}

void HttpConnection::dispatch_parsed_request() {
  auto& message = parser_->get();
  HttpRequest request{.method = std::string(message.method_string()),
                      .target = std::string(message.target()),
                      .body = std::move(message.body()),
                      .access = server_->service->authorize(credentials_).value_or(Access::kNone)};
  if (message.count(http::field::if_match) > 0) {
    request.if_match = std::string(message[http::field::if_match]);
  }
  is_chunked_ = message.version() >= kHttp11;
  keeps_alive_ = is_chunked_ && message.keep_alive();
  handled_bytes_ = request.body.size();
  parser_.reset();
  phase_ = Phase::kResponding;
  set_timeout(std::nullopt);  // The router replies to every command within its own timeout.
  server_->service->handle_request(request, [connection = weak_from_this()](HttpResponse response) {
    if (const auto self = connection.lock(); self && self->phase_ == Phase::kResponding) {
      self->send_response(std::move(response));
    }
  });
}

// Output

// The rest of the request is unread, so the connection cannot carry another.
void HttpConnection::reject_request(HttpResponse response) {
  phase_ = Phase::kResponding;
  keeps_alive_ = false;
  send_response(std::move(response));
}

void HttpConnection::send_response(HttpResponse response) {
  has_response_started_ = true;
  handled_bytes_ += response.snapshot_bytes;
  progress_ = Progress::kFinished;
  source_ = std::move(response.source);
  if (source_) {
    // Only this connection owns the source.
    source_->set_slice_requester([this](Duration delay) { schedule_slice(delay); });
    progress_ = source_->produce_slice(response.body);
  }
  const bool is_whole = progress_ == Progress::kFinished;
  std::string bytes = format_header(response, is_whole ? std::optional(response.body.size()) : std::nullopt,
                                    is_chunked_, keeps_alive_);
  if (!is_whole) {
    append_slice(bytes, response.body);
  } else if (!is_head_request_) {
    bytes += response.body;
  }
  write_output(std::move(bytes));
}

void HttpConnection::produce_slice() {
  std::string slice;
  progress_ = source_->produce_slice(slice);
  std::string bytes;
  append_slice(bytes, slice);
  if (!bytes.empty()) {
    write_output(std::move(bytes));
  } else if (progress_ == Progress::kMore) {
    progress_ = Progress::kWaiting;
    schedule_slice({});
  } else {
    continue_output();
  }
}

void HttpConnection::append_slice(std::string& bytes, const std::string& slice) const {
  if (!is_chunked_) {
    bytes += slice;
    return;
  }
  if (!slice.empty()) {
    append_buffers(bytes, http::make_chunk(boost::asio::buffer(slice)));
  }
  if (progress_ == Progress::kFinished) {
    append_buffers(bytes, http::make_chunk_last());
  }
}

void HttpConnection::schedule_slice(Duration delay) {
  auto resume_output = [self = shared_from_this()](error_code /*error*/ = {}) {
    if (self->phase_ == Phase::kResponding) {
      self->progress_ = Progress::kMore;
      self->continue_output();
    }
  };
  if (delay == Duration::zero()) {
    boost::asio::post(slice_timer_.get_executor(), std::move(resume_output));
  } else {
    slice_timer_.expires_after(delay);
    slice_timer_.async_wait(std::move(resume_output));
  }
}

void HttpConnection::write_output(std::string bytes) {
  if (std::exchange(is_writing_, true)) {
    queued_output_ += bytes;  // A response can be ready before "100 Continue" is sent.
    set_timeout(server_->settings.transfer_timeout);
    return;
  }
  handled_bytes_ += bytes.size();
  stream_.write_all(std::move(bytes), [self = shared_from_this()](error_code error) {
    self->is_writing_ = false;
    if (error || self->phase_ == Phase::kClosed) {
      self->close();
    } else if (!self->queued_output_.empty()) {
      self->write_output(std::exchange(self->queued_output_, ""));
    } else {
      self->continue_output();
    }
  });
  set_timeout(server_->settings.transfer_timeout);
}

void HttpConnection::continue_output() {
  if (is_writing_ || phase_ != Phase::kResponding) {
    return;
  }
  if (!has_response_started_ || progress_ == Progress::kWaiting) {
    set_timeout(std::nullopt);
  } else if (progress_ == Progress::kMore) {
    produce_slice();
  } else {
    finish_response();
  }
}

void HttpConnection::finish_response() {
  has_response_started_ = false;
  is_head_request_ = false;
  release_request_memory();
  if (keeps_alive_) {
    phase_ = Phase::kIdle;
    set_timeout(server_->settings.idle_timeout);
    parse_input();
  } else {
    phase_ = Phase::kLingering;
    stream_.shut_down_sending();
    set_timeout(kLingerTime);
  }
  read_input();
}

// The allocator keeps freed memory that lies below a live allocation, which would be megabytes for each
// router.
void HttpConnection::release_request_memory() {
  source_.reset();
  parser_.reset();
  if (std::exchange(handled_bytes_, 0) >= kLargeTransferBytes) {
    ::malloc_trim(0);
  }
}

// Timeouts

void HttpConnection::set_timeout(std::optional<Duration> timeout) {
  deadline_ = timeout ? Clock::now() + *timeout : Clock::time_point::max();
  if (timeout && (!is_timer_armed_ || deadline_ < timeout_timer_.expiry())) {
    arm_timeout_timer();
  }
}

void HttpConnection::arm_timeout_timer() {
  is_timer_armed_ = true;
  timeout_timer_.expires_at(deadline_);
  timeout_timer_.async_wait([self = shared_from_this()](error_code error) {
    if (error || self->phase_ == Phase::kClosed) {
      return;
    }
    if (Clock::now() >= self->deadline_) {
      self->close();
    } else {
      self->arm_timeout_timer();
    }
  });
}

}  // namespace pomona
