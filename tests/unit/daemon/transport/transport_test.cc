// Two transports on loopback sockets, driven by one thread.
#include "daemon/transport/transport.h"

#include <gmock/gmock.h>
#include <netinet/tcp.h>

#include <csignal>
#include <set>
#include <thread>

#include "core/model/settings.h"
#include "daemon/transport/clock.h"

namespace pomona {
namespace {

using namespace std::chrono_literals;
using testing::Contains;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

constexpr const char* kLinkName = "a-b";

TlsContext make_tls(const std::vector<std::string>& secrets) {
  return TlsContext::create("X25519", secrets).value();
}

FileDescriptor open_ephemeral_socket(const std::string& host) {
  return open_datagram_socket(parse_numeric_address({host, 0}).value()).value();
}

// Returns a listener and a datagram socket with the same port. Another test may have a free TCP port for UDP.
std::pair<FileDescriptor, FileDescriptor> open_link_sockets(const std::string& host) {
  for (int attempt = 1;; ++attempt) {
    FileDescriptor listener = open_listener({host, 0}).value();
    if (auto datagram_socket = open_datagram_socket(listener); datagram_socket || attempt == 100) {
      return {std::move(listener), std::move(datagram_socket).value()};
    }
  }
}

// Records the events of one transport as text.
struct TestHost {
  TestHost(std::string name, const std::string& host)
      : settings{.name = std::move(name), .tls = make_tls({"key"}), .hold_time = 5s} {
    auto [listener, datagram_socket] = open_link_sockets(host);
    getsockname(listener.get(), reinterpret_cast<sockaddr*>(&address.storage), &address.length);
    transport.emplace(
        poller, std::move(listener), std::move(datagram_socket), settings,
        [this](std::string_view /*code*/, std::string_view message) { failures.emplace_back(message); });
  }

  void run_once() {
    constexpr auto kPrefixes =
        std::to_array({"connected", "", "blocked", "writable", "datagram: ", "closed: "});
    poller.run_ready_handlers();
    for (const StreamEvent& event : transport->take_events()) {
      events.push_back(kPrefixes.at(static_cast<std::size_t>(event.kind)) + event.data);
    }
    transport->run_timers(read_monotonic_clock());
    transport->run_dialers(read_monotonic_clock());
  }

  void send_frame(const StreamId& stream, std::string_view frame) {
    transport->queue_frame(stream, frame);
    transport->flush_frames();
  }

  void send_datagram(LinkId link, const std::string& bytes) {
    transport->send_datagrams(std::array{LinkFrame{link, bytes}});
  }

  TransportSettings settings;
  SocketAddress address;
  Poller poller;
  std::optional<Transport> transport;
  std::vector<std::string> events;
  std::vector<std::string> failures;
  bool is_stalled = false;
};

class TransportPair : public testing::Test {
 protected:
  explicit TransportPair(const std::string& acceptor_host = "127.0.0.1") : b("b", acceptor_host) {
    a.settings.links = {{.name = kLinkName, .neighbor = "b", .address = convert_to_endpoint(b.address)}};
    b.settings.links = {{.name = kLinkName, .neighbor = "a", .address = convert_to_endpoint(a.address)}};
  }

  void apply_settings() {
    a.transport->apply_settings(a.settings);
    b.transport->apply_settings(b.settings);
  }

  bool run_until(const std::function<bool()>& condition, Duration timeout = 20s) {
    const TimePoint deadline = read_monotonic_clock() + timeout;
    while (!condition() && read_monotonic_clock() < deadline) {
      for (TestHost* host : {&a, &b}) {
        if (!host->is_stalled) {
          host->run_once();
        }
      }
      std::this_thread::sleep_for(Duration(100));
    }
    return condition();
  }

  void run_for(Duration duration) {
    run_until([] { return false; }, duration);
  }

  void wait_until_connected() {
    const auto is_connected = [](const TestHost& host) {
      return !host.events.empty() && host.events.back() == "connected";
    };
    ASSERT_TRUE(run_until([&] { return is_connected(a) && is_connected(b); }));
    // The ends' first markers are still on their way.
    for (const TestHost* host : {&a, &b}) {
      run_for(host->settings.links.empty() ? 0ms : host->settings.links[0].emulated_delay + 5ms);
    }
    a.events.clear();
    b.events.clear();
  }

  void connect_hosts() {
    apply_settings();
    wait_until_connected();
  }

  void expect_refusal(const std::string& cause) {
    apply_settings();
    ASSERT_TRUE(run_until([&] { return !b.failures.empty() && !a.failures.empty(); }));
    EXPECT_THAT(b.failures[0], HasSubstr(cause));
    EXPECT_THAT(a.events, IsEmpty());
    EXPECT_THAT(b.events, IsEmpty());
  }

  // Returns the events of `receiver` up to a datagram that its peer sends now.
  std::vector<std::string> read_until_datagram(TestHost& receiver) {
    (&receiver == &a ? b : a).send_datagram(link, "last");
    EXPECT_TRUE(run_until([&] {
      receiver.transport->read_datagrams();
      return std::ranges::count(receiver.events, "datagram: last") > 0;
    }));
    std::erase(receiver.events, "datagram: last");
    return std::exchange(receiver.events, {});
  }

  TestHost a{"a", "127.0.0.1"};  // This address cannot reach an acceptor with IPv6.
  TestHost b;
  LinkId link = make_link_id(kLinkName);
};

TEST_F(TransportPair, DeliversFramesInOrderWithOneWrite) {
  connect_hosts();
  const std::uint64_t write_calls = b.transport->get_counters().write_calls;
  b.transport->queue_frame(link, "first");
  b.send_frame(link, "second");
  EXPECT_EQ(b.transport->get_counters().write_calls, write_calls + 1);
  run_until([&] { return a.events.size() == 2; });
  EXPECT_THAT(a.events, ElementsAre("first", "second"));
}

TEST_F(TransportPair, ScheduledCutIsInvisibleAndWakesNobodyBeforeItsTime) {
  connect_hosts();
  const TimePoint cut_time = read_monotonic_clock() + 1h;
  for (TestHost* host : {&a, &b}) {
    const std::uint64_t write_calls = host->transport->get_counters().write_calls;
    host->transport->schedule_emulation_state(link, EmulationState::kSignal, cut_time);
    run_for(5ms);
    EXPECT_EQ(host->transport->get_next_deadline(), cut_time);
    EXPECT_EQ(host->transport->get_counters().write_calls, write_calls);
  }
  a.send_frame(link, "before the cut");
  run_until([&] { return !b.events.empty(); });
  EXPECT_THAT(a.events, IsEmpty());
  EXPECT_THAT(b.events, ElementsAre("before the cut"));
}

TEST_F(TransportPair, ScheduledCutClosesBothEndsAtItsTime) {
  connect_hosts();
  const TimePoint cut_time = read_monotonic_clock() + 50ms;
  for (TestHost* host : {&a, &b}) {
    host->transport->schedule_emulation_state(link, EmulationState::kSignal, cut_time);
  }
  run_until([&] { return !a.events.empty() || !b.events.empty(); });
  EXPECT_GE(read_monotonic_clock(), cut_time);
  run_for(5ms);
  EXPECT_THAT(a.events, ElementsAre("closed: loss of signal"));
  EXPECT_THAT(b.events, ElementsAre("closed: loss of signal"));
}

TEST_F(TransportPair, EndThatRunsLateTakesNoFrameFromAfterItsScheduledCut) {
  connect_hosts();
  b.transport->schedule_emulation_state(link, EmulationState::kSignal, read_monotonic_clock());
  b.is_stalled = true;
  a.send_frame(link, "after the cut");
  run_for(5ms);
  b.is_stalled = false;
  run_until([&] { return !b.events.empty(); });
  EXPECT_THAT(b.events, ElementsAre("closed: loss of signal"));
}

TEST_F(TransportPair, EndThatRunsLateSendsNoFrameAfterItsScheduledCut) {
  connect_hosts();
  a.transport->schedule_emulation_state(link, EmulationState::kSilent, read_monotonic_clock());
  a.send_frame(link, "after the cut");
  run_for(20ms);
  EXPECT_THAT(a.events, IsEmpty());
  EXPECT_THAT(b.events, IsEmpty());
}

TEST_F(TransportPair, ScheduledCutThatIsDueCannotUndoALaterRepair) {
  connect_hosts();
  a.transport->schedule_emulation_state(link, EmulationState::kSignal, read_monotonic_clock());
  a.transport->set_emulation_state(link, EmulationState::kUp);
  run_until([&] { return a.events.size() == 2; });
  EXPECT_THAT(a.events, ElementsAre("closed: loss of signal", "connected"));
}

TEST_F(TransportPair, ResolvesAHostNameAndOpensAReplicaSession) {
  a.settings.links.clear();
  a.settings.replicas = {{"b", {"localhost", convert_to_endpoint(b.address).port}}};
  connect_hosts();
  b.send_frame(SessionId{"a", "b"}, "acknowledgment");
  run_until([&] { return !a.events.empty(); });
  EXPECT_THAT(a.events, ElementsAre("acknowledgment"));
}

TEST_F(TransportPair, OnlyAReplicaSessionEndsAfterAFewLostProbesOfTcp) {
  a.settings.replicas = {{"b", convert_to_endpoint(b.address)}};
  apply_settings();
  ASSERT_TRUE(run_until([&] { return a.events.size() == 2 && b.events.size() == 2; }));

  std::vector<int> timeouts_ms;
  for (int descriptor = 0; descriptor < 1024; ++descriptor) {
    tcp_info info{};
    socklen_t size = sizeof(info);
    if (getsockopt(descriptor, IPPROTO_TCP, TCP_INFO, &info, &size) == 0 &&
        info.tcpi_state == TCP_ESTABLISHED) {
      size = sizeof(int);
      getsockopt(descriptor, IPPROTO_TCP, TCP_USER_TIMEOUT, &timeouts_ms.emplace_back(), &size);
    }
  }
  EXPECT_THAT(timeouts_ms, testing::UnorderedElementsAre(6000, 6000, 60'000, 60'000));
}

TEST_F(TransportPair, RefusesAnUnknownKey) {
  a.settings.tls = make_tls({"other key"});
  expect_refusal("network key that this router does not list");
}

TEST_F(TransportPair, ClosesTheConnectionOfAPeerThatHasOnlyARemovedKey) {
  for (TestHost* host : {&a, &b}) {
    a.settings.tls = b.settings.tls = make_tls({"key"});
    connect_hosts();
    host->settings.tls = make_tls({"new key"});
    apply_settings();
    ASSERT_TRUE(run_until([&] { return !a.events.empty() && !b.events.empty(); }));
    EXPECT_THAT(host->events, ElementsAre(HasSubstr("closed: the peer has proved no network key")));
  }
}

TEST_F(TransportPair, KeepsTheConnectionWhenTheAddressOfItsPeerChanges) {
  connect_hosts();
  a.settings.links[0].address.host = "localhost";
  apply_settings();
  b.send_frame(link, "frame");
  run_until([&] { return !a.events.empty(); });
  EXPECT_THAT(a.events, ElementsAre("frame"));
}

TEST_F(TransportPair, RefusesALinkOfAnotherNeighbor) {
  b.settings.links[0].neighbor = "a2";
  expect_refusal("dialed link a-b, which this router does not accept");
}

TEST_F(TransportPair, RefusesADialerThatExpectsAnotherRouter) {
  a.settings.links[0].neighbor = "c";
  expect_refusal("dialed router c, but this is b");
}

TEST_F(TransportPair, FindsTheSharedKeyAndKeepsTheConnectionThroughARotation) {
  a.settings.tls = make_tls({"new key", "key"});
  connect_hosts();
  b.settings.tls = make_tls({"key", "new key"});
  apply_settings();
  // A frame arrives after the key proof that precedes it.
  a.send_frame(link, "frame");
  b.send_frame(link, "frame");
  run_until([&] { return !a.events.empty() && !b.events.empty(); });
  b.events.clear();
  a.settings.tls = b.settings.tls = make_tls({"new key"});
  apply_settings();
  a.send_frame(link, "frame");
  run_until([&] { return !b.events.empty(); });
  EXPECT_THAT(b.events, ElementsAre("frame"));
}

TEST_F(TransportPair, KeepsTheConnectionIfARotationOvertakesTheKeyProof) {
  connect_hosts();
  a.settings.tls = b.settings.tls = make_tls({"key", "new key"});
  apply_settings();
  a.settings.tls = b.settings.tls = make_tls({"new key"});
  apply_settings();
  a.send_frame(link, "frame");
  b.send_frame(link, "frame");
  run_until([&] { return !a.events.empty() && !b.events.empty(); });
  EXPECT_THAT(a.events, ElementsAre("frame"));
  EXPECT_THAT(b.events, ElementsAre("frame"));
  run_for(1ms);
  EXPECT_EQ(a.transport->get_next_deadline(), kNever);
}

TEST_F(TransportPair, ReportsKeyProofsOnlyOnceARevokedPeerIsDisconnected) {
  connect_hosts();
  a.settings.tls = make_tls({"new key"});
  a.settings.hold_time = 50ms;
  apply_settings();
  std::optional<std::vector<std::string>> failures;
  a.transport->wait_for_key_proofs([&] { failures = a.failures; });
  ASSERT_TRUE(run_until([&] { return failures.has_value(); }));
  EXPECT_THAT(*failures, ElementsAre(HasSubstr("the peer has proved no network key")));
}

TEST_F(TransportPair, CompletesAHandshakeWhoseFourTraversalsTakeAHoldTime) {
  a.settings.hold_time = b.settings.hold_time = 1s;
  // Emulation does not delay TCP's handshake, so each of the other traversals counts twice.
  a.settings.links[0].emulated_delay = b.settings.links[0].emulated_delay = 500ms;
  connect_hosts();
}

TEST_F(TransportPair, PadsNothingBeforeItKnowsThatNoProxyLiesBetween) {
  apply_settings();
  while (a.events.empty()) {
    b.run_once();
    a.run_once();
  }
  a.send_frame(link, "hello");
  EXPECT_LT(a.transport->get_counters().bytes_sent, 1024);
  run_until([&] { return b.events.size() == 2; });
  EXPECT_THAT(b.events, ElementsAre("connected", "hello"));
}

// A dialer's own address is 127.0.0.1. With another address at the acceptor, the sender holds the frames.
class EmulatedLink : public TransportPair, public testing::WithParamInterface<const char*> {
 protected:
  EmulatedLink() : TransportPair(GetParam()) {}
};

std::vector<const char*> list_acceptor_hosts() {
  std::vector<const char*> hosts{"127.0.0.1", "127.0.0.2", "::1"};
  hosts.resize(open_listener({"::1", 0}) ? 3 : 2);  // A container may have no IPv6.
  return hosts;
}

INSTANTIATE_TEST_SUITE_P(AcceptorAddress, EmulatedLink, testing::ValuesIn(list_acceptor_hosts()));

TEST_P(EmulatedLink, DropsFramesInFlightOnlyInTheDirectionOfASilentEnd) {
  a.settings.links[0].emulated_delay = b.settings.links[0].emulated_delay = 300ms;
  connect_hosts();
  a.send_frame(link, "in flight");
  b.send_frame(link, "other direction");
  b.run_once();
  a.transport->set_emulation_state(link, EmulationState::kSilent);
  a.transport->set_emulation_state(link, EmulationState::kUp);
  a.send_frame(link, "after the repair");
  run_until([&] { return !a.events.empty(); });
  run_for(100ms);
  EXPECT_THAT(a.events, ElementsAre("other direction"));
  EXPECT_THAT(b.events, IsEmpty());
}

TEST_F(TransportPair, DeliversADelayedFrameWithoutItsSenderOnOneMachine) {
  a.settings.links[0].emulated_delay = 30ms;
  connect_hosts();
  a.send_frame(link, "frame");
  a.is_stalled = true;
  run_until([&] { return !b.events.empty(); });
  EXPECT_THAT(b.events, ElementsAre("frame"));
}

TEST_F(TransportPair, DatagramOnOneMachineWakesNobodyAndKeepsItsArrivalTime) {
  connect_hosts();
  b.send_datagram(link, "to an unknown address");
  a.send_datagram(link, "keepalive");
  const TimePoint send_time = read_monotonic_clock();
  run_for(20ms);
  EXPECT_THAT(b.events, IsEmpty());
  b.transport->read_datagrams();
  const std::vector<StreamEvent> events = b.transport->take_events();
  ASSERT_EQ(events.size(), 1);
  EXPECT_LE(events[0].arrival_time, send_time);
  EXPECT_THAT(read_until_datagram(a), IsEmpty());
}

class RemoteLink : public TransportPair {
 protected:
  RemoteLink() : TransportPair("127.0.0.2") {}
};

TEST_F(RemoteLink, DatagramWakesItsReceiver) {
  connect_hosts();
  a.send_datagram(link, "keepalive");
  run_until([&] { return !b.events.empty(); });
  EXPECT_THAT(b.events, ElementsAre("datagram: keepalive"));
}

TEST_F(RemoteLink, StalledEventLoopSendsOneNoticeUnlessTheLinkIsCut) {
  connect_hosts();
  for (const EmulationState state : {EmulationState::kUp, EmulationState::kUp, EmulationState::kSilent}) {
    a.transport->set_keepalive_deadline(read_monotonic_clock() + 1h, 10ms);
    for (int count = 0; count < 100; ++count) {  // More than the replay window.
      a.send_datagram(link, "keepalive");
    }
    run_for(20ms);
    b.events.clear();
    a.transport->set_emulation_state(link, state);
    a.transport->set_keepalive_deadline(read_monotonic_clock(), 10ms);
    a.is_stalled = true;
    const bool is_up = state == EmulationState::kUp;
    run_until([&] { return !is_up || !b.events.empty(); });
    run_for(100ms);
    a.is_stalled = false;

    EXPECT_EQ(b.events, std::vector<std::string>(is_up ? 1 : 0, "datagram: "));
  }
  EXPECT_EQ(b.transport->get_counters().datagrams_rejected, 0);
}

TEST_F(RemoteLink, LongStallReportsItsNoticeToItsOwnRouter) {
  connect_hosts();
  a.transport->set_keepalive_deadline(read_monotonic_clock(), 10ms);
  a.is_stalled = true;
  ASSERT_TRUE(run_until([&] { return !b.events.empty(); }));
  run_for(300ms);

  a.transport->read_datagrams();
  a.run_once();

  EXPECT_THAT(a.events, ElementsAre("datagram: "));
}

TEST_F(RemoteLink, LinkWithALivenessPathGetsNoStallNotice) {
  connect_hosts();
  a.transport->set_keepalive_deadline(read_monotonic_clock() + 1h, 10ms);
  const auto path = a.transport->open_liveness_path(link, LivenessSessionId{1});
  a.transport->flush_frames();
  a.transport->set_keepalive_deadline(read_monotonic_clock(), 10ms);
  run_for(100ms);

  EXPECT_EQ(b.events.size(), 0);
}

TEST_F(RemoteLink, LivenessPathOfTheAcceptorGetsTheAddressThatTheLoopLearns) {
  connect_hosts();
  const auto path = b.transport->open_liveness_path(link, LivenessSessionId{1});
  ASSERT_EQ(path->target.peer_address.length, 0);

  read_until_datagram(b);
  read_until_datagram(b);

  const DatagramAddress* address = path->peer_addresses.pop_value();
  ASSERT_NE(address, nullptr);
  EXPECT_EQ(convert_to_endpoint(address->widen()), convert_to_endpoint(a.address));
  EXPECT_EQ(path->peer_addresses.pop_value(), nullptr);
}

TEST_F(RemoteLink, OnlyOneLivenessPathGetsTheKeysOfAConnection) {
  connect_hosts();
  const auto seal_first_datagram = [](LivenessPath& path) {
    std::string bytes;
    path.sealer.seal_datagram({.payload = "equal payload"}, bytes);
    return bytes;
  };
  const auto path = a.transport->open_liveness_path(link, LivenessSessionId{1});
  const auto peer_path = b.transport->open_liveness_path(link, LivenessSessionId{1});
  ASSERT_TRUE(path != nullptr && peer_path != nullptr);
  EXPECT_EQ(a.transport->open_liveness_path(link, LivenessSessionId{2}), nullptr);

  a.transport->close_stream(link);
  std::shared_ptr<LivenessPath> next_path;
  ASSERT_TRUE(run_until([&] {
    next_path = next_path ? next_path : a.transport->open_liveness_path(link, LivenessSessionId{3});
    return next_path != nullptr;
  }));

  // All three have the same sequence number, so equal ciphertexts would show a repeated key and nonce.
  std::set<std::string> ciphertexts;
  for (LivenessPath* sender : {path.get(), peer_path.get(), next_path.get()}) {
    ciphertexts.insert(seal_first_datagram(*sender).substr(kDatagramEnvelopeBytes - 16, 13));
  }
  EXPECT_EQ(ciphertexts.size(), 3);
}

// The relay has the UDP port of b, which reads its datagrams from another one.
class InterceptedLink : public RemoteLink {
 protected:
  void SetUp() override {
    auto [listener, relay_socket] = open_link_sockets("127.0.0.2");
    relay = std::move(relay_socket);
    FileDescriptor datagram_socket = open_ephemeral_socket("127.0.0.2");
    getsockname(datagram_socket.get(), reinterpret_cast<sockaddr*>(&target.storage), &target.length);
    getsockname(listener.get(), reinterpret_cast<sockaddr*>(&b.address.storage), &b.address.length);
    a.settings.links[0].address = convert_to_endpoint(b.address);
    b.transport.emplace(b.poller, std::move(listener), std::move(datagram_socket), b.settings,
                        [](auto, auto) {});
    connect_hosts();
  }

  std::string receive_bytes(const FileDescriptor& socket, Duration timeout) {
    std::string bytes(kMaxDatagramBytes, '\0');
    ssize_t size = -1;
    run_until([&] { return size >= 0 || (size = recv(socket.get(), bytes.data(), bytes.size(), 0)) >= 0; },
              timeout);
    return bytes.substr(0, std::max<ssize_t>(size, 0));
  }

  void send_to_acceptor(const FileDescriptor& socket, const std::string& bytes) {
    sendto(socket.get(), bytes.data(), bytes.size(), 0, reinterpret_cast<sockaddr*>(&target.storage),
           target.length);
  }

  std::string intercept_datagram(const std::string& payload) {
    a.send_datagram(link, payload);
    return receive_bytes(relay, 20s);
  }

  // The announcer seals the next notice afterwards.
  std::string intercept_stall_notice() {
    a.transport->set_keepalive_deadline(read_monotonic_clock(), 1h);
    a.transport->set_keepalive_deadline(read_monotonic_clock() - 1h, 1h);
    std::string notice = receive_bytes(relay, 20s);
    a.transport->set_keepalive_deadline(read_monotonic_clock(), 1h);
    return notice;
  }

  // Returns the datagram once b has read it.
  std::string forward_datagram(const FileDescriptor& socket) {
    std::string bytes = intercept_datagram("keepalive");
    b.events.clear();
    send_to_acceptor(socket, bytes);
    EXPECT_TRUE(run_until([&] { return !b.events.empty(); }));
    return bytes;
  }

  FileDescriptor relay{-1};
  FileDescriptor stranger = open_ephemeral_socket("127.0.0.1");
  SocketAddress target;
};

TEST_F(InterceptedLink, ReplayedOrForgedDatagramIsRejectedAndRedirectsNothing) {
  const std::string first = intercept_datagram("first");
  const std::string second = intercept_datagram("second");

  send_to_acceptor(relay, second);
  for (const std::string& bytes : {second, second + "x", std::string(), std::string(2000, 'x'), first}) {
    send_to_acceptor(stranger, bytes);
  }
  run_until([&] { return b.events.size() == 2; });
  b.send_datagram(link, "reply");

  EXPECT_THAT(b.events, ElementsAre("datagram: second", "datagram: first"));
  EXPECT_EQ(b.transport->get_counters().datagrams_rejected, 4);
  EXPECT_NE(receive_bytes(relay, 20s), "");
  EXPECT_EQ(receive_bytes(stranger, 10ms), "");
}

TEST_F(InterceptedLink, RepliesFollowANewAddressButNoCopyThatOvertakesItsOriginal) {
  for (const FileDescriptor* socket : {&relay, &relay}) {
    forward_datagram(*socket);
    run_for(PeerAddressSelector::kMinSoleSourceTime);
  }
  for (std::uint64_t count = 1; count <= 3; ++count) {
    send_to_acceptor(relay, forward_datagram(stranger));
    run_until([&] { return b.transport->get_counters().datagrams_rejected == count; });
    b.send_datagram(link, "reply");
    ASSERT_NE(receive_bytes(relay, 20s), "");
    run_for(PeerAddressSelector::kMinSoleSourceTime);
  }

  for (const FileDescriptor* socket : {&stranger, &stranger}) {
    forward_datagram(*socket);
    run_for(PeerAddressSelector::kMinSoleSourceTime);
  }
  b.send_datagram(link, "reply");
  EXPECT_NE(receive_bytes(stranger, 20s), "");
}

TEST_F(InterceptedLink, StallNoticeIsIgnoredOnceItsSenderHasResumed) {
  const std::string notice = intercept_stall_notice();
  forward_datagram(relay);

  send_to_acceptor(relay, notice);
  send_to_acceptor(relay, intercept_datagram("last"));
  run_until([&] { return b.events.back() == "datagram: last"; });

  EXPECT_THAT(b.events, ElementsAre("datagram: keepalive", "datagram: last"));
}

TEST_F(InterceptedLink, DelayedStallNoticeIsDatedByTheLastKeepalive) {
  forward_datagram(relay);
  const TimePoint keepalive_time = read_monotonic_clock();
  const std::string notice = intercept_stall_notice();
  run_for(kMaxHoldTime + 10ms);

  send_to_acceptor(relay, notice);
  std::vector<StreamEvent> events;
  b.is_stalled = true;
  ASSERT_TRUE(run_until([&] {
    b.transport->read_datagrams();
    return !events.empty() || !(events = b.transport->take_events()).empty();
  }));

  EXPECT_LE(events.at(0).arrival_time, keepalive_time + kMaxHoldTime);
}

TEST_F(TransportPair, DialerReconnectsWithThePreviousGroupUntilItsPeerHasTheNewOne) {
  connect_hosts();
  a.settings.tls = TlsContext::create("P-256", {"key"}).value();
  for (const char* acceptor_group : {"X25519", "X25519", "P-256", "P-256"}) {
    b.settings.tls = TlsContext::create(acceptor_group, {"key"}).value();
    apply_settings();
    b.transport->close_stream(link);
    ASSERT_NO_FATAL_FAILURE(wait_until_connected()) << acceptor_group;
  }
  EXPECT_EQ(b.transport->get_counters().refused_connections, 0);

  b.settings.tls = make_tls({"key"});
  apply_settings();
  b.transport->close_stream(link);
  EXPECT_TRUE(run_until([&] { return b.transport->get_counters().refused_connections > 0; }));
}

TEST_P(EmulatedLink, DelaysDatagramsAndDropsThoseInFlightAtACut) {
  a.settings.links[0].emulated_delay = 200ms;
  connect_hosts();
  const TimePoint start = read_monotonic_clock();
  read_until_datagram(b);
  EXPECT_GE(read_monotonic_clock() - start, 200ms);

  a.send_datagram(link, "in flight");
  a.transport->set_emulation_state(link, EmulationState::kSilent);
  a.send_datagram(link, "after the cut");
  run_for(250ms);
  b.transport->read_datagrams();
  EXPECT_THAT(read_until_datagram(a), IsEmpty());
  EXPECT_THAT(b.events, IsEmpty());
}

TEST_P(EmulatedLink, LosesDatagramsAndRetransmitsFrames) {
  a.settings.links[0].emulated_loss_probability = 1;
  connect_hosts();
  const TimePoint start = read_monotonic_clock();
  a.send_datagram(link, "lost");
  a.send_frame(link, "frame");
  run_until([&] {
    b.transport->read_datagrams();
    return !b.events.empty();
  });
  EXPECT_THAT(b.events, ElementsAre("frame"));
  EXPECT_GE(read_monotonic_clock() - start, 200ms);
}

TEST_P(EmulatedLink, DatagramOfAnEarlierConnectionIsRejected) {
  connect_hosts();
  b.is_stalled = true;
  a.send_datagram(link, "old");
  b.transport->close_stream(link);
  b.is_stalled = false;
  wait_until_connected();
  EXPECT_THAT(read_until_datagram(b), IsEmpty());
  EXPECT_EQ(b.transport->get_counters().datagrams_rejected, 1);
}

TEST(ClockTest, CountsTheTimeForWhichTheMachineWasSuspended) {
  const Duration before = read_clock(CLOCK_BOOTTIME);
  const Duration now = read_monotonic_clock().time_since_epoch();
  EXPECT_EQ(kMonotonicClock, CLOCK_BOOTTIME);
  EXPECT_GE(now, before);
}

TEST(ClockTest, IdFollowsTheBootTimeOffsetOfTheTimeNamespace) {
  EXPECT_EQ(parse_clock_id(""), 0);
  EXPECT_EQ(parse_clock_id("monotonic         100         0\nboottime            0         0\n"), 0);
  const std::int32_t id =
      parse_clock_id("monotonic           0         0\nboottime          100         0\n");
  EXPECT_GT(id, 0);
  EXPECT_NE(id, parse_clock_id("monotonic           0         0\nboottime         -100         0\n"));
}

TEST_P(EmulatedLink, DelaysFramesAndTheClose) {
  a.settings.links[0].emulated_delay = 30ms;
  connect_hosts();
  const TimePoint start = read_monotonic_clock();
  a.send_frame(link, "frame");
  a.transport->close_stream(link);
  run_until([&] { return !b.events.empty(); });
  EXPECT_GE(read_monotonic_clock() - start, 30ms);
  run_until([&] { return b.events.size() >= 3; });
  EXPECT_THAT(b.events, ElementsAre("frame", "closed: the peer closed the connection", "connected"));
  EXPECT_THAT(a.events, ElementsAre("connected"));
}

TEST_P(EmulatedLink, ReportsALossOfSignalOnlyAtItsOwnEnd) {
  b.settings.links[0].emulated_delay = 30ms;
  connect_hosts();
  b.send_frame(link, "in flight");
  b.transport->set_emulation_state(link, EmulationState::kSignal);
  run_for(100ms);
  EXPECT_THAT(b.events, ElementsAre("closed: loss of signal"));
  EXPECT_THAT(a.events, IsEmpty());

  a.transport->close_stream(link);
  ASSERT_TRUE(run_until([&] { return !b.failures.empty(); }));
  EXPECT_THAT(b.failures[0], HasSubstr("which is cut"));
  b.transport->set_emulation_state(link, EmulationState::kUp);
  wait_until_connected();
}

TEST_F(TransportPair, KeepsOneDirectionSilentAfterARepair) {
  connect_hosts();
  a.transport->set_emulation_state(link, EmulationState::kSilent);
  a.send_frame(link, "dropped");
  a.transport->set_emulation_state(link, EmulationState::kUp);
  a.send_frame(link, "after the repair");
  b.send_frame(link, "other direction");
  run_until([&] { return !a.events.empty(); });
  run_for(50ms);
  EXPECT_THAT(a.events, ElementsAre("other direction"));
  EXPECT_THAT(b.events, IsEmpty());

  a.transport->close_stream(link);
  run_until([&] { return b.events.size() >= 2; });
  EXPECT_THAT(b.events, ElementsAre("closed: the peer opened a new connection", "connected"));
}

TEST_F(TransportPair, ClosingTheOldConnectionSparesANewHandshake) {
  connect_hosts();
  a.transport->set_emulation_state(link, EmulationState::kSilent);
  a.transport->close_stream(link);
  a.transport->set_emulation_state(link, EmulationState::kUp);
  const std::uint64_t sent_byte_count = b.transport->get_counters().bytes_sent;
  ASSERT_TRUE(run_until([&] { return b.transport->get_counters().bytes_sent > sent_byte_count; }));
  ASSERT_THAT(b.events, IsEmpty());

  b.transport->close_stream(link);

  ASSERT_TRUE(run_until([&] { return !b.events.empty(); }));
  EXPECT_THAT(a.events, ElementsAre("connected"));
  EXPECT_THAT(b.events, ElementsAre("connected"));
}

TEST_F(TransportPair, ReportsAStalledPeerWithoutBlocking) {
  connect_hosts();
  b.is_stalled = true;
  const std::string frame(kMaxFrameBytes, 'x');
  std::size_t frame_count = 0;
  for (; a.events.empty(); ++frame_count) {
    a.send_frame(link, frame);
    a.run_once();
  }
  EXPECT_THAT(a.events, ElementsAre("blocked"));
  b.is_stalled = false;
  ASSERT_TRUE(run_until([&] { return b.events.size() == frame_count; }));
  EXPECT_TRUE(b.events.back() == frame);
  run_until([&] { return a.events.size() == 2; });
  EXPECT_THAT(a.events, ElementsAre("blocked", "writable"));
}

TEST_F(TransportPair, EvictsIdleConnectionsInFavorOfANeighbor) {
  b.settings.max_unauthenticated_connections = 2;
  std::array<FileDescriptor, 5> idle_sockets;
  for (FileDescriptor& socket : idle_sockets) {
    socket = std::move(start_connect(b.address).value());
  }
  connect_hosts();
  EXPECT_THAT(b.failures, Contains(HasSubstr("more than 2 connections are unauthenticated")).Times(4));
}

TEST_F(TransportPair, TimesOutAHandshake) {
  b.settings.hold_time = 20ms;
  b.transport->apply_settings(b.settings);
  const auto idle_socket = start_connect(b.address);
  run_until([&] { return !b.failures.empty(); });
  EXPECT_THAT(b.failures, ElementsAre(HasSubstr("the handshake timed out")));
}

TEST_F(TransportPair, ClosesALinkThatIsRemovedFromTheSettings) {
  connect_hosts();
  a.settings.links.clear();
  apply_settings();
  run_until([&] { return !b.events.empty(); });
  EXPECT_THAT(b.events, ElementsAre("closed: the peer closed the connection"));
  EXPECT_THAT(a.events, IsEmpty());
  EXPECT_EQ(std::min(a.transport->get_next_deadline(), a.transport->get_dial_deadline()), kNever);
}

TEST(EventQueue, EndsABatchBeforeTheSuccessorOfAClosedConnection) {
  EventQueue queue;
  const StreamId stream = LinkId{1};
  queue.push_event({stream, StreamEvent::Kind::kClosed});
  queue.push_event({LinkId{2}, StreamEvent::Kind::kFrame});
  queue.push_event({stream, StreamEvent::Kind::kConnected});
  EXPECT_EQ(queue.take_batch().size(), 2);
  EXPECT_TRUE(queue.has_connected_event(stream));
  EXPECT_EQ(queue.take_batch().size(), 1);
  EXPECT_FALSE(queue.has_events());
}

}  // namespace
}  // namespace pomona
