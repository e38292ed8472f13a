#include "daemon/transport/dialer.h"

#include <gtest/gtest.h>

namespace pomona {
namespace {

// A handshake fails if the peer lacks the first key, and the next one must not wait for a name server.
TEST(Dialer, RepeatsTheAddressOfARestartWhileItResolvesTheName) {
  const FileDescriptor listener = open_listener({"127.0.0.1", 0}).value();
  const SocketAddress address = find_own_address(listener).value();
  Dialer dialer({"localhost", convert_to_endpoint(address).port});
  dialer.set_next_address(address);
  EXPECT_TRUE(dialer.dial({}).value().is_open());
  EXPECT_TRUE(dialer.dial({}).value().is_open());
}

}  // namespace
}  // namespace pomona
