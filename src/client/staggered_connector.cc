#include "client/staggered_connector.h"

#include <boost/asio/post.hpp>

namespace pomona {
namespace {

constexpr auto kAttemptDelay = std::chrono::milliseconds(250);

}  // namespace

std::shared_ptr<StaggeredConnector> StaggeredConnector::connect_socket(SocketStream::Socket& socket,
                                                                       Endpoints endpoints,
                                                                       SocketStream::Handler handler) {
  auto connector = std::make_shared<StaggeredConnector>(socket, std::move(endpoints), std::move(handler));
  if (connector->endpoints_.empty()) {
    boost::asio::post(socket.get_executor(), [weak_connector = std::weak_ptr(connector)] {
      if (const auto self = weak_connector.lock()) {
        self->finish_attempt(0, boost::asio::error::not_found);
      }
    });
  }
  connector->start_next_attempt();
  return connector;
}

StaggeredConnector::StaggeredConnector(SocketStream::Socket& socket, Endpoints endpoints,
                                       SocketStream::Handler handler)
    : socket_(socket),
      endpoints_(std::move(endpoints)),
      handler_(std::move(handler)),
      timer_(socket.get_executor(), [this] { start_next_attempt(); }) {}

void StaggeredConnector::start_next_attempt() {
  const std::size_t index = attempts_.size();
  if (!handler_ || index == endpoints_.size()) {
    return;
  }
  attempts_.emplace_back(socket_.get_executor())
      .async_connect(endpoints_[index],
                     [connector = weak_from_this(), index](boost::system::error_code error) {
                       if (const auto self = connector.lock()) {
                         self->finish_attempt(index, error);
                       }
                     });
  if (attempts_.size() < endpoints_.size()) {
    timer_.set_timeout(kAttemptDelay);
  }
}

void StaggeredConnector::finish_attempt(std::size_t index, boost::system::error_code error) {
  if (!handler_) {
    return;
  }
  if (error && ++failure_count_ < endpoints_.size()) {
    start_next_attempt();
    return;
  }
  if (!error) {
    socket_ = std::move(attempts_[index]);
  }
  attempts_.clear();
  std::exchange(handler_, nullptr)(error);
}

}  // namespace pomona
