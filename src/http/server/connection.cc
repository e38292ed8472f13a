#include "http/server/connection.h"

#include <fmt/core.h>
#include <malloc.h>

#include <boost/asio/post.hpp>

#include "http/server/request_reader.h"

namespace pomona {
namespace {

using boost::system::error_code;
using Progress = BodySource::Progress;

// Closing a socket with unread input resets the connection, and the client may then lose the response (RFC
// 9112, section 9.6). So the last response is followed by this much time in which input is discarded.
constexpr Duration kLingerTime = std::chrono::seconds(2);
// After a request or a response of this size, freed memory is returned to the system.
constexpr std::size_t kLargeTransferBytes = std::size_t{256} << 10U;

}  // namespace

HttpConnection::HttpConnection(boost::asio::ip::tcp::socket socket, std::shared_ptr<ServerState> server)
    : server_(std::move(server)),
      timeout_timer_(socket.get_executor(), [this] { close(); }),
      slice_timer_(socket.get_executor()),
      stream_(std::move(socket)) {}

HttpConnection::~HttpConnection() = default;

void HttpConnection::start(boost::asio::ssl::context* tls_context) {
  position_ = server_->connections.insert(server_->connections.end(), shared_from_this());
  timeout_timer_.set_timeout(server_->settings.transfer_timeout);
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

void HttpConnection::refuse_client() {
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
  timeout_timer_.set_timeout(std::nullopt);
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
    reader_ = std::make_unique<RequestReader>(server_->settings.max_body_bytes);
    timeout_timer_.set_timeout(server_->settings.transfer_timeout);
  }
  if (auto is_complete = read_request(); !is_complete) {
    reject_request(std::move(is_complete.error()));
  } else if (*is_complete) {
    dispatch_parsed_request();
  }
}

tl::expected<bool, HttpResponse> HttpConnection::read_request() {
  if (!reader_->has_header()) {
    if (auto has_header = reader_->read_header(stream_.get_input()); !has_header || !*has_header) {
      return has_header;
    }
    framing_ = reader_->get_response_framing();
    credentials_ = reader_->get_credentials();
    auto access = server_->service->authorize(credentials_);
    if (!access) {
      return tl::unexpected(std::move(access.error()));
    }
    has_authenticated_ = has_authenticated_ || *access != Access::kNone;
    if (reader_->expects_continue()) {
      write_output("HTTP/1.1 100 Continue\r\n\r\n");
    }
  }
  return reader_->read_body(stream_.get_input());
}

void HttpConnection::dispatch_parsed_request() {
  // The token may have been revoked while the body arrived.
  const HttpRequest request =
      reader_->take_request(server_->service->authorize(credentials_).value_or(Access::kNone));
  handled_bytes_ = request.body.size();
  reader_.reset();
  phase_ = Phase::kResponding;
  // The router replies to every command within its own timeout.
  timeout_timer_.set_timeout(std::nullopt);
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
  framing_.keeps_alive = false;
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
  write_output(encode_response(response, framing_, progress_ == Progress::kFinished));
}

void HttpConnection::produce_slice() {
  std::string slice;
  progress_ = source_->produce_slice(slice);
  if (std::string bytes = encode_slice(slice, framing_, progress_ == Progress::kFinished); !bytes.empty()) {
    write_output(std::move(bytes));
  } else if (progress_ == Progress::kMore) {
    progress_ = Progress::kWaiting;
    schedule_slice({});
  } else {
    continue_output();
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
    timeout_timer_.set_timeout(server_->settings.transfer_timeout);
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
  timeout_timer_.set_timeout(server_->settings.transfer_timeout);
}

void HttpConnection::continue_output() {
  if (is_writing_ || phase_ != Phase::kResponding) {
    return;
  }
  if (!has_response_started_ || progress_ == Progress::kWaiting) {
    timeout_timer_.set_timeout(std::nullopt);
  } else if (progress_ == Progress::kMore) {
    produce_slice();
  } else {
    finish_response();
  }
}

void HttpConnection::finish_response() {
  has_response_started_ = false;
  release_request_memory();
  if (std::exchange(framing_, {}).keeps_alive) {
    phase_ = Phase::kIdle;
    timeout_timer_.set_timeout(server_->settings.idle_timeout);
    parse_input();
  } else {
    phase_ = Phase::kLingering;
    stream_.shut_down_sending();
    timeout_timer_.set_timeout(kLingerTime);
  }
  read_input();
}

// The allocator keeps freed memory that lies below a live allocation, which would be megabytes for each
// router.
void HttpConnection::release_request_memory() {
  source_.reset();
  reader_.reset();
  if (std::exchange(handled_bytes_, 0) >= kLargeTransferBytes) {
    ::malloc_trim(0);
  }
}

}  // namespace pomona
