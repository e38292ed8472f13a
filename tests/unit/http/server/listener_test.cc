// The server's framing and limits, with raw sockets on loopback.
#include "http/server/listener.h"

#include <utility>  // Asio 1.74 uses std::exchange without including its header.

#include <fmt/format.h>
#include <gmock/gmock.h>

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/read.hpp>
#include <boost/asio/write.hpp>
#include <list>
#include <ranges>

namespace pomona {
namespace {

namespace asio = boost::asio;
using asio::ip::tcp;
using testing::EndsWith;
using testing::HasSubstr;
using testing::Not;
using testing::StartsWith;

class SilentSource final : public BodySource {
 public:
  Progress produce_slice(std::string& /*slice*/) override { return Progress::kWaiting; }
  [[nodiscard]] bool is_endless() const override { return true; }
  void append_heartbeat(std::string& slice) override { slice += "heartbeat"; }
};

// Always has another slice, and counts them.
class BusySource final : public BodySource {
 public:
  explicit BusySource(std::size_t& slice_count) : slice_count_(slice_count) {}
  Progress produce_slice(std::string& slice) override {
    ++slice_count_;
    slice += 'x';
    return Progress::kMore;
  }
  [[nodiscard]] bool is_endless() const override { return true; }

 private:
  std::size_t& slice_count_;
};

constexpr std::size_t kLargeBodyBytes = std::size_t{16} << 20U;

// It echoes the body, except on the targets /stream, /busy, /large and /hold.
struct EchoService : HttpService {
  [[nodiscard]] tl::expected<Access, HttpResponse> authorize(const Credentials& credentials) const override {
    if (credentials.token.empty()) {
      return tl::unexpected(make_unauthorized_response());
    }
    return credentials.token == "admin" ? Access::kAdmin : Access::kReadOnly;
  }

  void handle_request(const HttpRequest& request, const ResponseHandler& respond) override {
    requests.push_back(request);
    if (request.target == "/stream") {
      respond({.source = std::make_shared<SilentSource>()});
    } else if (request.target == "/busy") {
      respond({.source = std::make_shared<BusySource>(busy_slice_count)});
    } else if (request.target == "/large") {
      respond({.body = std::string(kLargeBodyBytes, 'x')});
    } else if (request.target != "/hold") {
      respond({.body = request.body});
    }
  }

  [[nodiscard]] bool is_health_check(std::string_view target) const override { return target == "/health"; }

  [[nodiscard]] bool is_critical_call(std::string_view target) const override {
    return target == "/critical";
  }

  void report_problem(ClientProblem problem, std::string_view /*message*/) override {
    problems.push_back(problem);
  }

  std::vector<HttpRequest> requests;
  std::size_t busy_slice_count = 0;
  std::vector<ClientProblem> problems;
};

std::string make_header(std::string_view method_and_target, std::string_view token,
                        std::string_view fields = "") {
  return fmt::format("{} HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer {}\r\n{}\r\n", method_and_target, token,
                     fields);
}

class Listener : public testing::Test {
 protected:
  tcp::socket& open_socket(std::string_view bytes) {
    if (!listener) {
      listener = HttpListener::listen(io, settings, service).value();
    }
    tcp::socket& socket = sockets.emplace_back(io);
    socket.connect({asio::ip::address_v4::loopback(), listener->get_port()});
    socket.set_option(tcp::no_delay(true));
    send_bytes(socket, bytes);
    return socket;
  }

  // The server does not run meanwhile.
  tcp::socket& add_to_backlog(std::string_view bytes) {
    tcp::socket& socket = sockets.emplace_back(io);
    socket.connect({asio::ip::address_v4::loopback(), listener->get_port()});
    asio::write(socket, asio::buffer(bytes));
    return socket;
  }

  void send_bytes(tcp::socket& socket, std::string_view bytes) {
    bool is_done = false;
    asio::async_write(socket, asio::buffer(bytes), [&](const auto&... /*results*/) { is_done = true; });
    run_until([&] { return is_done; });
  }

  // Returns what arrives until it contains `marker`, or until the connection ends.
  std::string receive_bytes(tcp::socket& socket, std::string_view marker = "no such text") {
    std::string text;
    boost::system::error_code error;
    while (!error && text.find(marker) == std::string::npos) {
      std::array<char, 4096> space{};
      bool is_done = false;
      socket.async_read_some(asio::buffer(space),
                             [&](boost::system::error_code result, std::size_t byte_count) {
                               text.append(space.data(), byte_count);
                               error = result;
                               is_done = true;
                             });
      run_until([&] { return is_done; });
    }
    return text;
  }

  std::string receive_header(tcp::socket& socket) { return receive_bytes(socket, "\r\n\r\n"); }

  void run_until(const std::function<bool()>& is_done) {
    while (!is_done()) {
      io.run_one();
    }
  }

  asio::io_context io;
  ListenerSettings settings;
  std::shared_ptr<EchoService> service = std::make_shared<EchoService>();
  std::unique_ptr<HttpListener> listener;
  std::list<tcp::socket> sockets;
};

TEST_F(Listener, LimitsAHeaderToExactly8192Bytes) {
  const auto make_padded_header = [](std::size_t byte_count) {
    const std::size_t padding = byte_count - make_header("GET /", "admin", "X: \r\n").size();
    return make_header("GET /", "admin", "X: " + std::string(padding, 'x') + "\r\n");
  };
  EXPECT_THAT(receive_header(open_socket(make_padded_header(8192))), StartsWith("HTTP/1.1 200"));
  EXPECT_THAT(receive_header(open_socket(make_padded_header(8193))), StartsWith("HTTP/1.1 431"));
}

TEST_F(Listener, LimitsAHeaderThatArrivesOneFieldAtATime) {
  tcp::socket& socket = open_socket("GET / HTTP/1.1\r\nX");
  for (int count = 0; count < 9; ++count) {
    send_bytes(socket, ": " + std::string(995, 'x') + "\r\nX");
    io.poll();
  }
  EXPECT_THAT(receive_header(socket), StartsWith("HTTP/1.1 431"));
}

TEST_F(Listener, JoinsChunksThatArriveOneByteAtATimeAndIgnoresTrailers) {
  tcp::socket& socket = open_socket("");
  for (const char byte :
       make_header("PUT /", "admin", "Transfer-Encoding: chunked\r\nConnection: close\r\n") +
           "2\r\nab\r\n1\r\nc\r\n0\r\nIf-Match: 1\r\n\r\n") {
    send_bytes(socket, {&byte, 1});
    io.poll();
  }
  EXPECT_THAT(receive_bytes(socket), EndsWith("\r\n\r\nabc"));
  EXPECT_TRUE(service->requests.at(0).preconditions.empty());
}

TEST_F(Listener, RefusesEveryTransferCodingButChunkedAndCloses) {
  for (const char* coding :
       {"identity", "gzip, chunked", "chunked, identity", "identity\r\nContent-Length: 0",
        "identity\r\nTransfer-Encoding: chunked", "chunked\r\nContent-Length: 0"}) {
    const std::string response = receive_bytes(
        open_socket(make_header("PUT /", "admin", fmt::format("Transfer-Encoding: {}\r\n", coding)) +
                    make_header("DELETE /", "admin")));
    EXPECT_THAT(response, StartsWith("HTTP/1.1 400")) << coding;
  }
  EXPECT_TRUE(service->requests.empty());
}

TEST_F(Listener, AnswersHeadWithTheHeaderOfGet) {
  tcp::socket& socket =
      open_socket(make_header("HEAD /stream", "admin") +
                  make_header("HEAD /", "admin", "Connection: close\r\nContent-Length: 3\r\n") + "abc");
  const std::string responses = receive_bytes(socket);
  EXPECT_THAT(responses, HasSubstr("Content-Length: 3\r\n"));
  EXPECT_THAT(responses,
              testing::ContainsRegex("Date: [A-Z][a-z]{2}, [0-9]{2} [A-Z][a-z]{2} [0-9]{4} [0-9:]{8} GMT"));
  EXPECT_THAT(responses, Not(HasSubstr("abc")));
  EXPECT_EQ(service->requests.at(1).method, "GET");
}

TEST_F(Listener, JoinsRepeatedPreconditionsWhateverTheirCase) {
  receive_header(open_socket(make_header("PUT /", "admin", "if-match: 1\r\nIF-MATCH: 2\r\n")));
  EXPECT_EQ(service->requests.at(0).preconditions.at("If-Match"), "1, 2");
}

TEST_F(Listener, AnAdminDisplacesStreamsAndAReadOnlyClientDoesNot) {
  settings.max_connections = 2;
  tcp::socket& admin_stream = open_socket(make_header("GET /stream", "admin"));
  receive_header(admin_stream);
  tcp::socket& read_only_stream = open_socket(make_header("GET /stream", "reader"));
  receive_header(read_only_stream);
  EXPECT_THAT(receive_bytes(open_socket(make_header("GET /", "reader"))),
              testing::AllOf(StartsWith("HTTP/1.1 503"), HasSubstr("Retry-After: 1")));

  open_socket(make_header("PUT /hold", "admin"));
  EXPECT_EQ(receive_bytes(read_only_stream), "");
  open_socket(make_header("PUT /hold", "admin"));
  EXPECT_EQ(receive_bytes(admin_stream), "");
  EXPECT_EQ(service->requests.size(), 4);
  EXPECT_THAT(receive_header(open_socket(make_header("PUT /", "admin"))), StartsWith("HTTP/1.1 503"));
  EXPECT_EQ(std::ranges::count(service->problems, ClientProblem::kConnectionLimit), 4);
}

TEST_F(Listener, ServesAHealthCheckWithATokenBeyondTheLimit) {
  settings.max_connections = 1;
  open_socket(make_header("PUT /hold", "admin"));
  run_until([&] { return service->requests.size() == 1; });
  for (const char* token : {"admin", "reader"}) {
    EXPECT_THAT(receive_bytes(open_socket(make_header("GET /health", token))),
                testing::AllOf(StartsWith("HTTP/1.1 200"), HasSubstr("Connection: close")));
  }
  EXPECT_THAT(receive_header(open_socket(make_header("GET /health", ""))), StartsWith("HTTP/1.1 401"));
  EXPECT_THAT(receive_header(open_socket(make_header("PUT /health", "admin"))), StartsWith("HTTP/1.1 503"));
}

TEST_F(Listener, CriticalCallsHaveReservedConnections) {
  settings.max_connections = 1;
  const std::string critical_call = make_header("GET /critical", "admin");
  tcp::socket& reserved_socket = open_socket(critical_call);
  ASSERT_THAT(receive_header(reserved_socket), StartsWith("HTTP/1.1 200"));
  open_socket(make_header("GET /hold", "admin"));
  run_until([&] { return service->requests.size() == 2; });

  send_bytes(reserved_socket, critical_call);
  EXPECT_THAT(receive_header(reserved_socket), StartsWith("HTTP/1.1 200"));
  EXPECT_THAT(receive_header(open_socket(make_header("GET /critical", "reader"))),
              StartsWith("HTTP/1.1 503"));
  for (int reserved_count = 1; reserved_count < 16; ++reserved_count) {
    EXPECT_THAT(receive_header(open_socket(critical_call)), StartsWith("HTTP/1.1 200"));
  }
  EXPECT_THAT(receive_header(open_socket(critical_call)), StartsWith("HTTP/1.1 503"));
  send_bytes(reserved_socket, make_header("GET /", "admin"));
  EXPECT_THAT(receive_header(reserved_socket), StartsWith("HTTP/1.1 503"));
}

TEST_F(Listener, CriticalCallsHaveTheirOwnMemory) {
  settings.max_body_bytes = kLargeBodyBytes;
  open_socket(make_header("PUT /hold", "admin", fmt::format("Content-Length: {}\r\n", kLargeBodyBytes)) +
              std::string(kLargeBodyBytes, 'x'));
  run_until([&] { return !service->requests.empty(); });
  receive_header(open_socket(make_header("GET /", "admin")));
  EXPECT_TRUE(service->requests.back().is_memory_exhausted);
  receive_header(open_socket(make_header("GET /critical", "admin")));
  EXPECT_FALSE(service->requests.back().is_memory_exhausted);
}

// A pass serves each busy connection at most once, so their requests count the passes.
TEST_F(Listener, AcceptsABacklogInFewPassesAndAnswersAllOfIt) {
  constexpr std::size_t kBacklogSize = 200;
  settings.max_connections = 64;
  tcp::socket& busy_socket = open_socket(make_header("GET /", "admin"));
  receive_header(busy_socket);
  std::string pipelined_requests;
  for (std::size_t count = 0; count < kBacklogSize; ++count) {
    pipelined_requests += make_header("GET /busy", "admin");
    add_to_backlog(make_header("GET /", "admin", "Connection: close\r\n"));
  }
  asio::write(busy_socket, asio::buffer(pipelined_requests));
  receive_header(sockets.back());
  EXPECT_LT(std::ranges::count(service->requests, "/busy", &HttpRequest::target), kBacklogSize / 10);
  for (tcp::socket& socket : sockets | std::views::drop(1) | std::views::take(kBacklogSize - 1)) {
    EXPECT_THAT(receive_header(socket), StartsWith("HTTP/1.1 "));
  }
}

TEST_F(Listener, ABacklogDisplacesNoAdminBetweenTwoRequests) {
  settings.max_connections = 16;
  const std::string request = make_header("GET /", "admin");
  for (std::size_t count = 0; count < settings.max_connections; ++count) {
    receive_header(open_socket(request));
  }
  tcp::socket& first_socket = add_to_backlog(request);
  for (int count = 0; count < 100; ++count) {
    add_to_backlog(request);
  }
  EXPECT_THAT(receive_header(first_socket), StartsWith("HTTP/1.1 503"));
  EXPECT_THAT(receive_header(sockets.back()), StartsWith("HTTP/1.1 200"));
}

TEST_F(Listener, BusyAdminsYieldToABacklogThatTheLimitRefuses) {
  constexpr std::size_t kBacklogSize = 200;
  settings.max_connections = 16;
  const std::string request = make_header("GET /", "admin");
  for (std::size_t count = 0; count < settings.max_connections; ++count) {
    receive_header(open_socket(request));
  }
  for (tcp::socket& socket : sockets) {
    asio::write(socket, asio::buffer(fmt::format("{}", fmt::join(std::vector(100, request), ""))));
  }
  for (std::size_t count = 0; count < kBacklogSize; ++count) {
    add_to_backlog(request);
  }
  service->requests.clear();
  EXPECT_THAT(receive_header(add_to_backlog(make_header("GET /health", "admin"))),
              StartsWith("HTTP/1.1 200"));
  EXPECT_LT(service->requests.size(), kBacklogSize);
}

TEST_F(Listener, RequiresExactlyOneValidHostInHttp11) {
  const auto get_status_code = [&](std::string_view version, std::string_view fields) {
    return receive_header(open_socket(fmt::format("GET / HTTP/{}\r\nAuthorization: Bearer admin\r\n{}\r\n",
                                                  version, fields)))
        .substr(9, 3);
  };
  for (const char* host : {"", "a.example", "10.0.0.1:80", "[::1]", "[::1]:80", "12"}) {
    EXPECT_EQ(get_status_code("1.1", fmt::format("Host: {}\r\n", host)), "200") << host;
  }
  for (const char* host : {"a b", "a/b", "user@a", "a:b", "::1", "[::1", "a\r\nHost: a"}) {
    EXPECT_EQ(get_status_code("1.1", fmt::format("Host: {}\r\n", host)), "400") << host;
    EXPECT_EQ(get_status_code("1.0", fmt::format("Host: {}\r\n", host)), "400") << host;
  }
  EXPECT_EQ(get_status_code("1.1", ""), "400");
  EXPECT_EQ(get_status_code("1.0", ""), "200");
}

TEST_F(Listener, ASilentStreamHasHeartbeats) {
  settings.heartbeat_interval = std::chrono::milliseconds(1);
  EXPECT_THAT(receive_bytes(open_socket(make_header("GET /stream", "reader")), "heartbeat\r\n9\r\nheartbeat"),
              HasSubstr("heartbeat\r\n9\r\nheartbeat"));
}

TEST_F(Listener, ClosesAnIdleConnection) {
  settings.idle_timeout = std::chrono::milliseconds(1);
  EXPECT_THAT(receive_bytes(open_socket(make_header("GET /", "admin"))), StartsWith("HTTP/1.1 200"));
}

TEST_F(Listener, ReadOnlyClientsShareOneTurnAgainstAnAdmin) {
  constexpr std::size_t kClientCount = 100;
  std::string pipelined_requests;
  for (int count = 0; count < 30; ++count) {
    pipelined_requests += make_header("GET /", "reader");
  }
  for (std::size_t count = 0; count < kClientCount; ++count) {
    receive_header(open_socket(make_header("GET /", "reader")));
  }
  for (tcp::socket& socket : sockets) {
    asio::write(socket, asio::buffer(pipelined_requests));
  }
  service->requests.clear();
  EXPECT_THAT(receive_header(open_socket(make_header("GET /", "admin"))), StartsWith("HTTP/1.1 200"));
  EXPECT_LT(service->requests.size(), kClientCount / 2);
  run_until([&] { return service->requests.size() == 30 * kClientCount + 1; });
}

TEST_F(Listener, StreamsOfAdminsShareOneTurnAgainstARequest) {
  constexpr std::size_t kStreamCount = 100;
  for (std::size_t count = 0; count < kStreamCount; ++count) {
    open_socket(make_header("GET /busy", "admin"));
  }
  run_until([&] { return service->busy_slice_count > 10 * kStreamCount; });
  service->busy_slice_count = 0;
  EXPECT_THAT(receive_header(open_socket(make_header("GET /", "admin"))), StartsWith("HTTP/1.1 200"));
  EXPECT_LT(service->busy_slice_count, kStreamCount / 2);
}

// The client takes 3 s for the third of the send buffer after which the socket is writable.
TEST_F(Listener, KeepsAClientThatReadsSteadilyAndClosesOneThatStalls) {
  using namespace std::chrono_literals;
  settings.transfer_timeout = 2s;
  const std::string request = make_header("GET /large", "reader", "Connection: close\r\n");
  tcp::socket& stalled_socket = open_socket(request);
  tcp::socket& steady_socket = open_socket(request);
  std::vector<char> space(40'000);
  std::size_t byte_count = 0;
  for (int step = 0; step < 45; ++step) {
    io.run_for(100ms);
    byte_count += steady_socket.read_some(asio::buffer(space, steady_socket.available()));
  }
  const auto count_remaining_bytes = [&](tcp::socket& socket) {
    std::string rest;
    bool is_done = false;
    asio::async_read(socket, asio::dynamic_buffer(rest), [&](const auto&... /*results*/) { is_done = true; });
    run_until([&] { return is_done; });
    return rest.size();
  };
  EXPECT_GT(byte_count + count_remaining_bytes(steady_socket), kLargeBodyBytes);
  EXPECT_LT(count_remaining_bytes(stalled_socket), kLargeBodyBytes);
}

TEST_F(Listener, BoundsTheLargeBodiesOfEachKindOfAccess) {
  const std::string body(settings.max_body_bytes, 'x');
  const std::string length = fmt::format("Content-Length: {}\r\n", body.size());
  for (std::size_t count = 1; count <= 4; ++count) {
    open_socket(make_header("POST /hold", "reader", length) + body);
    run_until([&] { return service->requests.size() == count; });
  }
  EXPECT_THAT(receive_header(open_socket(make_header("POST /", "reader", length))),
              StartsWith("HTTP/1.1 503"));
  EXPECT_THAT(service->problems, testing::ElementsAre(ClientProblem::kMemoryLimit));
  EXPECT_THAT(receive_header(open_socket(make_header("GET /", "reader"))), StartsWith("HTTP/1.1 200"));
  EXPECT_TRUE(service->requests.back().is_memory_exhausted);
  EXPECT_THAT(receive_header(open_socket(make_header("POST /", "admin", length) + body)),
              StartsWith("HTTP/1.1 200"));
  EXPECT_FALSE(service->requests.back().is_memory_exhausted);
}

}  // namespace
}  // namespace pomona
