// The client against the real HTTP server, on one io_context.
#include "client/api_client.h"

#include <utility>  // Asio 1.74 uses std::exchange without including its header.

#include <fmt/core.h>
#include <gmock/gmock.h>

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <thread>

#include "daemon/http/server.h"
#include "tests/support/fake_backend.h"

namespace pomona {
namespace {

using std::chrono::milliseconds;
using testing::Each;
using testing::ElementsAre;
using testing::HasSubstr;

constexpr std::size_t kAliasCount = 20;

class Client : public testing::Test {
 protected:
  // The routers r0, r1, ... are all the one server.
  void start(const ClientOptions& options = {}, const std::string& token = "admin") {
    server = HttpServer::listen(io, settings, backend, /*boot_id=*/1).value();
    settings.listener.port = server->get_port();
    Inventory inventory{.token = token};
    for (std::size_t index = 0; index < kAliasCount; ++index) {
      inventory.routers.push_back(
          {fmt::format("r{}", index), fmt::format("http://127.0.0.1:{}", settings.listener.port)});
    }
    client = ApiClient::create(io, inventory, options).value();
  }

  Reply submit_command(const Command& command) {
    return client->call_router("r0", make_command_call(command));
  }

  void send_command(const Command& command) {
    client->submit_command("r0", command, [this](Reply reply) { replies.push_back(std::move(reply)); });
  }

  void wait_for_replies(std::size_t count) {
    client->run_until([&] { return replies.size() == count; });
  }

  void wait_for_commands(std::size_t count) {
    client->run_until([&] { return backend.commands.size() == count; });
  }

  boost::asio::io_context io;
  FakeBackend backend;
  HttpSettings settings{.tokens = {"admin"}, .read_only_tokens = {"reader"}};
  std::unique_ptr<HttpServer> server;
  std::unique_ptr<ApiClient> client;
  std::vector<Reply> replies;
};

std::vector<PutTunnel> make_tunnels(std::size_t count) {
  std::vector<PutTunnel> tunnels;
  tunnels.reserve(count);
  for (std::size_t index = 0; index < count; ++index) {
    tunnels.push_back({fmt::format("t{}", index), {.tail_end = "b", .bandwidth_mbps = 10}});
  }
  return tunnels;
}

TEST_F(Client, CommandsArriveUnchanged) {
  start();
  const TunnelSpec spec{
      "b", 10, 0, {Duration(0), 4, {"gold"}, {}, {"duct"}, {{"c", false}}, "u"}, "\x1b[2J \"é\""};
  EXPECT_TRUE(std::get<TunnelResult>(submit_command(PutTunnel{"t", spec, 3}).value()).is_created);
  EXPECT_EQ(std::get<PutTunnel>(backend.commands.back()).spec, spec);
  EXPECT_EQ(std::get<PutTunnel>(backend.commands.back()).expected_revision, 3);

  ASSERT_TRUE(submit_command(SetLoads{{{"ab", 5}}, milliseconds(20)}));
  EXPECT_EQ(std::get<SetLoads>(backend.commands.back()).expiry, milliseconds(20));
  ASSERT_TRUE(submit_command(SetDrain{{DrainKind::kSrlg, "duct"}, false}));
  EXPECT_EQ(std::get<SetDrain>(backend.commands.back()).drain, (Drain{DrainKind::kSrlg, "duct"}));
  EXPECT_FALSE(std::get<SetDrain>(backend.commands.back()).is_drained);
  ASSERT_TRUE(submit_command(RecoverRequestLog{}));
  const UnixTime sent = std::chrono::floor<Duration>(std::chrono::system_clock::now());
  const auto applied = client->call_router("r0", make_emulation_call({{"ab", EmulationState::kSilent}}));
  ASSERT_TRUE(applied);
  EXPECT_GE(*applied, sent);
  EXPECT_LE(*applied, std::chrono::system_clock::now());
  EXPECT_EQ(backend.emulation.at(0).state, EmulationState::kSilent);
}

TEST_F(Client, ErrorsKeepTheirCodeAndDetails) {
  start();
  EXPECT_EQ(client->call_router("r0", make_tunnels_call()).error().code, ErrorCode::kNotReady);
  EXPECT_EQ(client->call_router("r0", make_tunnel_call("t")).error().code, ErrorCode::kNotFound);
  EXPECT_THAT(client->call_router("r0", make_reload_call()).error().blocking_tunnels,
              ElementsAre(TunnelName{"a", "t"}));
  EXPECT_THAT(client->call_router("other", make_status_call()).error().message, HasSubstr("no router"));
}

TEST_F(Client, ANameCannotChangeTheRequest) {
  start();
  EXPECT_EQ(submit_command(DeleteTunnel{"../drains/link/x HTTP/1.1\r\n"}).error().code,
            ErrorCode::kInvalidRequest);
  EXPECT_TRUE(backend.commands.empty());
}

TEST_F(Client, AReadOnlyTokenChangesNothing) {
  start({}, "reader");
  EXPECT_TRUE(client->call_router("r0", make_status_call()));
  EXPECT_THAT(submit_command(DeleteTunnel{"t"}).error().message, HasSubstr("read-only"));
  EXPECT_TRUE(backend.commands.empty());
}

TEST_F(Client, ReceivesALargeDatabaseCompletely) {
  backend.database.links.resize(5000, {.name = "ab", .from = "a"});
  backend.database.links.back().from = "z";
  start();
  EXPECT_EQ(client->call_router("r0", make_database_call()).value().links.size(), 5000);
  EXPECT_EQ(client->call_router("r0", make_database_call("z")).value().links.size(), 1);
}

TEST_F(Client, ALargeBatchAnswersEachTunnelOnce) {
  start();
  const std::vector<PutTunnel> tunnels = make_tunnels(21'000);
  std::vector<int> match_counts(tunnels.size());
  std::size_t reply_count = 0;
  client->submit_batch("r0", tunnels, [&](std::size_t index, const Reply& reply) {
    match_counts.at(index) +=
        std::get<TunnelResult>(reply.value()).tunnel.name == tunnels[index].name ? 1 : 0;
    ++reply_count;
  });
  client->run_until([&] { return reply_count == tunnels.size(); });
  EXPECT_THAT(match_counts, Each(1));
}

TEST_F(Client, ABatchStreamsItsRepliesAndFailsTheRestWhenTheRouterStops) {
  backend.holds_replies = true;
  start();
  client->submit_batch("r0", make_tunnels(3),
                       [&](std::size_t /*index*/, Reply reply) { replies.push_back(std::move(reply)); });
  wait_for_commands(3);
  backend.held_handlers[1](TunnelResult{.tunnel = {.name = "t1"}});
  wait_for_replies(1);
  EXPECT_EQ(std::get<TunnelResult>(replies[0].value()).tunnel.name, "t1");
  server.reset();
  wait_for_replies(3);
  EXPECT_EQ(replies[2].error().code, ErrorCode::kUnavailable);
  backend.held_handlers[0](Done{});  // A late reply finds no connection, and is dropped.
}

TEST_F(Client, TimesOutAndNeverRepeatsTheRequest) {
  backend.holds_replies = true;
  start({.timeout = milliseconds(500)});
  const CommandError error = submit_command(DeleteTunnel{"t"}).error();
  EXPECT_EQ(error.code, ErrorCode::kUnavailable);
  EXPECT_THAT(error.message, HasSubstr("timeout"));
  wait_for_commands(1);
  io.poll();
  EXPECT_EQ(backend.commands.size(), 1);
}

TEST_F(Client, ReplacesAnIdleConnectionAfterARestart) {
  start();
  ASSERT_TRUE(client->call_router("r0", make_status_call()));
  server.reset();
  server = HttpServer::listen(io, settings, backend, /*boot_id=*/2).value();
  EXPECT_TRUE(client->call_router("r0", make_status_call()));
}

TEST_F(Client, ClosesTheIdleConnectionsOfOneRouter) {
  start();
  ASSERT_TRUE(client->call_router("r0", make_status_call()));
  ASSERT_TRUE(client->call_router("r1", make_status_call()));
  const auto count_descriptors = [this] {
    while (io.poll() > 0) {
    }
    return std::distance(std::filesystem::directory_iterator("/proc/self/fd"), {});
  };
  const std::ptrdiff_t descriptor_count = count_descriptors();

  client->close_idle_connections("r0");

  EXPECT_EQ(count_descriptors(), descriptor_count - 2);  // Both ends of one connection.
  EXPECT_TRUE(client->call_router("r0", make_status_call()));
}

TEST_F(Client, DiscardsTheIdleConnectionsOfARouterThatFailed) {
  backend.holds_replies = true;
  settings.listener.max_connections = 2;
  start({.timeout = milliseconds(500)});
  for (int count = 0; count < 2; ++count) {
    send_command(ReoptimizeTunnels{});
  }
  wait_for_commands(2);
  backend.held_handlers[0](Done{});
  wait_for_replies(2);  // One connection has become idle, and the other has timed out.
  ASSERT_TRUE(replies[0]);
  ASSERT_FALSE(replies[1]);

  // The server has room for two more connections only if the client has closed both.
  const Inventory inventory{.token = "admin",
                            .routers = {{"r0", fmt::format("http://127.0.0.1:{}", settings.listener.port)}}};
  backend.held_handlers[1](Done{});
  while (io.poll() > 0) {
  }
  const auto other_client = ApiClient::create(io, inventory, {}).value();
  const std::vector<std::string> routers(2, "r0");
  EXPECT_THAT(other_client->call_routers(routers, make_status_call()), Each(testing::IsTrue()));
  EXPECT_TRUE(backend.warnings.empty());
}

TEST_F(Client, QueuesCallsBeyondItsConnectionLimits) {
  backend.holds_replies = true;
  start({.max_connections_per_router = 2, .max_connections = 3});
  for (int count = 0; count < 3; ++count) {
    send_command(ReoptimizeTunnels{});
  }
  wait_for_commands(2);
  // One connection remains, and serves all other routers in turn.
  const std::vector<std::string> others(client->get_router_names().begin() + 1,
                                        client->get_router_names().end());
  EXPECT_THAT(client->call_routers(others, make_status_call()), Each(testing::IsTrue()));
  EXPECT_EQ(backend.commands.size(), 2);
  backend.held_handlers[0](Done{});
  wait_for_commands(3);
}

TEST_F(Client, AFullServerRefusesAtOnce) {
  backend.holds_replies = true;
  settings.listener.max_connections = 1;
  start({.repeats_postponed_writes = false});
  send_command(ReoptimizeTunnels{});
  wait_for_commands(1);
  EXPECT_THAT(submit_command(ReoptimizeTunnels{}).error().message, HasSubstr("limit of 1 connections"));
  EXPECT_EQ(backend.commands.size(), 1);
}

TEST_F(Client, RepeatsAShedWriteUntilItStarts) {
  start();
  server->set_load_shedding(true);
  send_command(DeleteTunnel{"t"});
  while (client->call_router("r0", make_status_call()).value().counters.at("api_shed_requests") == 0) {
  }
  server->set_load_shedding(false);
  wait_for_replies(1);
  EXPECT_TRUE(replies[0]);
  EXPECT_EQ(backend.commands.size(), 1);
}

TEST_F(Client, ReportsTheOverloadIfItsTimeoutAllowsNoRepeat) {
  start({.timeout = std::chrono::seconds(1)});
  server->set_load_shedding(true);
  const CommandError error = submit_command(DeleteTunnel{"t"}).error();
  EXPECT_EQ(error.code, ErrorCode::kOverloaded);
  EXPECT_THAT(error.message, HasSubstr("CPU time"));
}

TEST_F(Client, FollowsEventsUntilItsTokenIsRevoked) {
  start();
  std::vector<ApiResult<EventPage>> pages;
  client->follow_events("r0", {}, milliseconds(1),
                        [&](ApiResult<EventPage> page) { pages.push_back(std::move(page)); });
  client->run_until([&] { return pages.size() == 1; });
  server->publish_events({AlarmEvent{"code", "message"}}, {});
  client->run_until([&] { return pages.size() == 2; });
  EXPECT_EQ(std::get<AlarmEvent>(pages[1].value().events.at(0).event).code, "code");

  settings.tokens = {"next"};
  ASSERT_TRUE(server->apply_settings(settings));
  client->run_until([&] { return pages.size() == 3; });
  EXPECT_FALSE(pages[2]);
  EXPECT_THAT(client->call_router("r0", make_status_call()).error().message, HasSubstr("token"));
}

TEST_F(Client, ItsDelayCountsAnUnreadResponseButNotASlowRouter) {
  using Clock = std::chrono::steady_clock;
  constexpr milliseconds kStall(100);
  backend.holds_replies = true;
  start();
  std::optional<Duration> client_delay;
  const Clock::time_point send_time = Clock::now();
  client->submit_command("r0", ReoptimizeTunnels{},
                         [&](const Reply& /*reply*/) { client_delay = client->get_client_delay(); });
  std::this_thread::sleep_for(kStall);  // The new connection is unused.
  wait_for_commands(1);
  std::this_thread::sleep_for(kStall);  // The router is slow.
  backend.held_handlers[0](Done{});
  io.poll_one();                        // The server writes the response.
  std::this_thread::sleep_for(kStall);  // The response is unread.
  client->run_until([&] { return client_delay.has_value(); });
  EXPECT_GT(client_delay, kStall * 3 / 2);
  EXPECT_LE(client_delay, Clock::now() - send_time - kStall);
}

TEST_F(Client, ItsDelayCountsTheWaitForAConnection) {
  constexpr milliseconds kStall(100);
  backend.holds_replies = true;
  start({.max_connections_per_router = 1});
  std::optional<Duration> client_delay;
  client->submit_command("r0", ReoptimizeTunnels{}, [](const Reply& /*reply*/) {});
  client->submit_command("r0", ReoptimizeTunnels{},
                         [&](const Reply& /*reply*/) { client_delay = client->get_client_delay(); });
  wait_for_commands(1);
  std::this_thread::sleep_for(kStall);
  backend.held_handlers[0](Done{});
  wait_for_commands(2);
  backend.held_handlers[1](Done{});
  client->run_until([&] { return client_delay.has_value(); });
  EXPECT_GE(client_delay, kStall);
}

// A router at its limit of connections answers before it has read a request.
TEST_F(Client, ItsDelayCountsAnEarlyResponseOnce) {
  using boost::asio::ip::tcp;
  using Clock = std::chrono::steady_clock;
  constexpr milliseconds kStall(100);
  tcp::acceptor acceptor(io, {boost::asio::ip::address_v4::loopback(), 0});
  const std::string url = fmt::format("http://127.0.0.1:{}", acceptor.local_endpoint().port());
  client = ApiClient::create(io, {.routers = {{"r0", url}}}).value();
  std::optional<Duration> client_delay;
  const Clock::time_point send_time = Clock::now();
  client->submit_command("r0", ReoptimizeTunnels{},
                         [&](const Reply& /*reply*/) { client_delay = client->get_client_delay(); });
  std::this_thread::sleep_for(kStall);  // The router is slow.
  tcp::socket socket = acceptor.accept();
  socket.send(boost::asio::buffer(std::string_view("HTTP/1.1 503 Busy\r\nContent-Length: 0\r\n\r\n")));
  std::this_thread::sleep_for(2 * kStall);  // The request is unsent, and the response is unread.
  client->run_until([&] { return client_delay.has_value(); });
  EXPECT_GT(client_delay, kStall);
  EXPECT_LE(client_delay, Clock::now() - send_time - kStall / 2);
}

TEST_F(Client, CallsNoHandlerAfterItsDestruction) {
  backend.holds_replies = true;
  start();
  send_command(ReoptimizeTunnels{});
  wait_for_commands(1);
  backend.held_handlers[0](Done{});
  client.reset();
  server.reset();
  io.run();
  EXPECT_TRUE(replies.empty());
}

TEST(ClientCreation, RefusesUnsafeOrMalformedAddresses) {
  const auto get_error = [](const std::string& url, const std::string& token = "token") {
    const auto client = ApiClient::create({.token = token, .routers = {{"a", url}}});
    return client ? "" : client.error();
  };
  EXPECT_EQ(get_error("http://[::1]:80/"), "");
  EXPECT_EQ(get_error("https://router.invalid"), "");
  EXPECT_THAT(get_error("http://router.invalid:80"), HasSubstr("must use https"));
  EXPECT_THAT(get_error("127.0.0.1:80"), HasSubstr("http://HOST:PORT"));
  EXPECT_THAT(get_error("http://127.0.0.1:70000"), HasSubstr("http://HOST:PORT"));
  EXPECT_THAT(get_error("http://127.0.0.1:80", "a\r\nb"), HasSubstr("token"));
}

}  // namespace
}  // namespace pomona
