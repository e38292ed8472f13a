#include "daemon/http/response_worker.h"

#include <utility>  // Asio 1.74 uses std::exchange without including its header.

#include <boost/asio/io_context.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/thread_pool.hpp>

namespace pomona {

namespace asio = boost::asio;

ResponseWorker::ResponseWorker(asio::io_context& io) : io_(io) {}

ResponseWorker::~ResponseWorker() = default;

void ResponseWorker::submit_response(ResponseFactory make_response, ResponseHandler respond) {
  if (!thread_) {
    thread_ = std::make_unique<asio::thread_pool>(1);
  }
  asio::post(*thread_, [&io = io_, make_response = std::move(make_response), respond = std::move(respond)] {
    asio::post(io, std::bind_front(respond, make_response()));
  });
}

}  // namespace pomona
