#include "client/staggered_connector.h"

#include <gmock/gmock.h>

namespace pomona {
namespace {

using boost::asio::ip::tcp;

class StaggeredConnect : public testing::Test {
 protected:
  // The kernel drops further SYNs while the accept queue is full.
  StaggeredConnect() {
    silent_listener.listen(0);
    queued_socket.connect(silent_listener.local_endpoint());
  }

  std::shared_ptr<StaggeredConnector> start_connector(StaggeredConnector::Endpoints endpoints) {
    return StaggeredConnector::connect_socket(
        socket, std::move(endpoints), [this](boost::system::error_code error) { results.push_back(error); });
  }

  void run_connector(StaggeredConnector::Endpoints endpoints) {
    const auto connector = start_connector(std::move(endpoints));
    io.restart();
    io.run_for(std::chrono::seconds(20));
  }

  boost::asio::io_context io;
  tcp::endpoint any_port{boost::asio::ip::address_v4::loopback(), 0};
  tcp::acceptor listener{io, any_port};
  tcp::acceptor silent_listener{io, any_port};
  tcp::socket queued_socket{io};
  tcp::socket refusing_socket{io, any_port};
  SocketStream::Socket socket{io};
  std::vector<boost::system::error_code> results;
};

TEST_F(StaggeredConnect, PassesASilentAndARefusingAddress) {
  run_connector(
      {silent_listener.local_endpoint(), refusing_socket.local_endpoint(), listener.local_endpoint()});
  ASSERT_THAT(results, testing::ElementsAre(boost::system::error_code()));
  EXPECT_EQ(socket.remote_endpoint(), listener.local_endpoint());
}

TEST_F(StaggeredConnect, ReportsOneErrorIfNoAddressAccepts) {
  run_connector({refusing_socket.local_endpoint(), refusing_socket.local_endpoint()});
  run_connector({});
  EXPECT_THAT(results,
              testing::ElementsAre(boost::asio::error::connection_refused, boost::asio::error::not_found));
}

TEST_F(StaggeredConnect, CallsNoHandlerAfterItsDestruction) {
  start_connector({silent_listener.local_endpoint(), listener.local_endpoint()}).reset();
  io.run();
  EXPECT_THAT(results, testing::IsEmpty());
}

}  // namespace
}  // namespace pomona
