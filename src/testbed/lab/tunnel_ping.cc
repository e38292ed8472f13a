#include "testbed/lab/tunnel_ping.h"

#include <arpa/inet.h>
#include <fmt/core.h>
#include <linux/filter.h>
#include <linux/if_packet.h>
#include <net/ethernet.h>
#include <netinet/ip.h>
#include <netinet/udp.h>
#include <poll.h>

#include <cstring>
#include <numeric>
#include <random>

#include "daemon/transport/clock.h"
#include "forwarder/flow_table.h"
#include "testbed/lab/lab_error.h"
#include "testbed/lab/lab_switch.h"
#include "testbed/lab/shutdown.h"

namespace pomona {
namespace {

// 198.18.0.0/15 is for benchmarks (RFC 2544). A random source in it tells concurrent pings apart.
constexpr std::uint32_t kBenchmarkNetwork = 0xc6120000;
constexpr std::uint32_t kBenchmarkAddressCount = 1U << 17U;
constexpr std::uint16_t kDiscardPort = 9;
constexpr Duration kLastPacketTimeout = std::chrono::seconds(1);
constexpr Duration kMaxPollTime = std::chrono::milliseconds(100);

// The socket adds and removes the Ethernet header.
struct ProbePacket {
  iphdr ip;
  udphdr udp;
  std::uint32_t sequence;
};

ProbePacket make_probe_packet() {
  std::random_device device;
  ProbePacket packet{};
  packet.ip.version = IPVERSION;
  packet.ip.ihl = sizeof(iphdr) / sizeof(std::uint32_t);
  packet.ip.tot_len = htons(sizeof(packet));
  packet.ip.ttl = IPDEFTTL;
  packet.ip.protocol = IPPROTO_UDP;
  packet.ip.saddr = htonl(kBenchmarkNetwork + (device() % kBenchmarkAddressCount));
  packet.ip.daddr = htonl(kBenchmarkNetwork + (device() % kBenchmarkAddressCount));
  const auto words = std::bit_cast<std::array<std::uint16_t, sizeof(iphdr) / 2>>(packet.ip);
  // The sum in ones' complement (RFC 1071).
  packet.ip.check =
      static_cast<std::uint16_t>(~(std::accumulate(words.begin(), words.end(), 0U) % UINT16_MAX));
  packet.udp.source = packet.udp.dest = htons(kDiscardPort);
  packet.udp.len = htons(sizeof(packet) - sizeof(iphdr));
  return packet;
}

void require_success(bool is_successful, std::string_view step) {
  if (!is_successful) {
    throw LabError(fmt::format("cannot {}: {}", step, format_system_error()));
  }
}

class PingSession {
 public:
  PingSession(const Lab& lab, std::size_t head_end_index, std::size_t tail_end_index);

  [[nodiscard]] std::string format_flow_match() const;
  PingResult send_packets(const PingOptions& options);

 private:
  void send_packet();
  // Returns at `deadline`, on an interrupt, or once `expected_count` packets have arrived.
  void receive_packets(TimePoint deadline, std::size_t expected_count);
  bool receive_packet();

  FileDescriptor socket_;
  ProbePacket packet_ = make_probe_packet();
  int head_end_interface_;
  int tail_end_interface_;
  std::vector<bool> is_received_;  // By sequence.
  UnixTime first_send_time_;
  std::optional<UnixTime> last_arrival_time_;
  PingResult result_;
};

PingSession::PingSession(const Lab& lab, std::size_t head_end_index, std::size_t tail_end_index)
    : socket_(open_namespace_socket(get_hosts_directory(lab), AF_PACKET, SOCK_DGRAM | SOCK_NONBLOCK,
                                    htons(ETH_P_IP))),
      head_end_interface_(find_interface_index(socket_, get_host_interface_name(head_end_index))),
      tail_end_interface_(find_interface_index(socket_, get_host_interface_name(tail_end_index))) {
  // The socket sees every interface, so it would otherwise wake for the packets of every other ping.
  std::array<sock_filter, 4> instructions{{{BPF_LD | BPF_W | BPF_ABS, 0, 0, offsetof(iphdr, saddr)},
                                           {BPF_JMP | BPF_JEQ | BPF_K, 0, 1, ntohl(packet_.ip.saddr)},
                                           {BPF_RET | BPF_K, 0, 0, sizeof(ProbePacket)},
                                           {BPF_RET | BPF_K, 0, 0, 0}}};
  const sock_fprog filter{instructions.size(), instructions.data()};
  const int enabled = 1;
  constexpr int kBufferBytes = 8 << 20;
  require_success(setsockopt(socket_.get(), SOL_SOCKET, SO_ATTACH_FILTER, &filter, sizeof(filter)) == 0 &&
                      setsockopt(socket_.get(), SOL_SOCKET, SO_TIMESTAMP, &enabled, sizeof(enabled)) == 0 &&
                      setsockopt(socket_.get(), SOL_SOCKET, SO_RCVBUFFORCE, &kBufferBytes, sizeof(int)) == 0,
                  "configure the packet socket");
}

std::string PingSession::format_flow_match() const {
  return fmt::format("table={},priority={},ip,nw_src={},nw_dst={}", kPrefixTable, UINT16_MAX,
                     format_ipv4_prefix({ntohl(packet_.ip.saddr), 32}),
                     format_ipv4_prefix({ntohl(packet_.ip.daddr), 32}));
}

PingResult PingSession::send_packets(const PingOptions& options) {
  first_send_time_ = read_wall_clock();
  TimePoint send_time = read_monotonic_clock();
  for (; result_.sent_count < options.count && !is_interrupted(); send_time += options.interval) {
    receive_packets(send_time, SIZE_MAX);
    send_packet();
  }
  const UnixTime last_send_time = read_wall_clock();
  receive_packets(read_monotonic_clock() + kLastPacketTimeout, result_.sent_count);
  if (!is_received_.empty() && !is_received_.back()) {
    result_.longest_gap = std::max(result_.longest_gap, last_send_time + options.interval -
                                                            last_arrival_time_.value_or(first_send_time_));
  }
  return result_;
}

// No interface has the destination address, so the kernel's own IP stack ignores the frames.
void PingSession::send_packet() {
  const sockaddr_ll address{.sll_family = AF_PACKET,
                            .sll_protocol = htons(ETH_P_IP),
                            .sll_ifindex = head_end_interface_,
                            .sll_halen = ETH_ALEN,
                            .sll_addr = {2, 0, 0, 0, 0, 1}};
  packet_.sequence = htonl(static_cast<std::uint32_t>(result_.sent_count++));
  is_received_.push_back(false);
  require_success(sendto(socket_.get(), &packet_, sizeof(packet_), 0,
                         reinterpret_cast<const sockaddr*>(&address), sizeof(address)) > 0 ||
                      errno == ENOBUFS || errno == EAGAIN,
                  "send a packet");
}

void PingSession::receive_packets(TimePoint deadline, std::size_t expected_count) {
  while (result_.received_count < expected_count) {
    if (receive_packet()) {
      continue;
    }
    const std::chrono::nanoseconds wait_time = std::min(deadline - read_monotonic_clock(), kMaxPollTime);
    if (wait_time.count() <= 0 || (is_interrupted() && expected_count == SIZE_MAX)) {
      return;
    }
    pollfd request{.fd = socket_.get(), .events = POLLIN};
    const timespec timeout{.tv_nsec = wait_time.count()};
    ppoll(&request, 1, &timeout, nullptr);
  }
}

// The kernel stamps each arrival, so a late turn of this process is no gap.
bool PingSession::receive_packet() {
  ProbePacket packet{};
  sockaddr_ll address{};
  iovec buffer{&packet, sizeof(packet)};
  alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(timeval))> control{};
  msghdr message{&address, sizeof(address), &buffer, 1, control.data(), control.size()};
  if (recvmsg(socket_.get(), &message, 0) < 0) {
    return false;
  }
  const std::uint32_t sequence = ntohl(packet.sequence);
  if (packet.ip.saddr != packet_.ip.saddr || packet.ip.daddr != packet_.ip.daddr ||
      sequence >= is_received_.size()) {
    return true;
  }
  if (address.sll_ifindex != tail_end_interface_) {
    ++result_.misdelivered_count;
  } else if (!is_received_[sequence]) {
    is_received_[sequence] = true;
    ++result_.received_count;
    timeval stamp{};
    std::memcpy(&stamp, CMSG_DATA(reinterpret_cast<cmsghdr*>(control.data())), sizeof(stamp));
    const UnixTime time(std::chrono::seconds(stamp.tv_sec) + Duration(stamp.tv_usec));
    result_.longest_gap = std::max(result_.longest_gap, time - last_arrival_time_.value_or(first_send_time_));
    last_arrival_time_ = time;
  }
  return true;
}

}  // namespace

// A flow of its own selects the tunnel in the place of a prefix. The forwarders' flows do the rest.
PingResult ping_tunnel(const Lab& lab, const TunnelName& tunnel, const std::string& tail_end,
                       const PingOptions& options) {
  const TopologyIndex index(lab.topology);
  const auto find_router = [&](const std::string& router) {
    if (const std::optional<std::size_t> router_index = index.find_router(router)) {
      return *router_index;
    }
    throw LabError(fmt::format("the lab has no router {}", router));
  };
  PingSession session(lab, find_router(tunnel.head_end), find_router(tail_end));
  const auto change_flow = [&](const char* command, std::string_view fields) {
    run_switch_command(
        get_switch_directory(lab, tunnel.head_end),
        {"ovs-ofctl", "-O", "OpenFlow14", "--strict", command, fmt::format("unix:{}", kBridgeSocketName),
         session.format_flow_match().append(fields)});
  };
  // The idle timeout removes the flow of a ping that is killed.
  const auto idle_timeout =
      std::chrono::ceil<std::chrono::seconds>(options.interval + std::chrono::minutes(1));
  change_flow(
      "add-flow",
      fmt::format(",cookie={},idle_timeout={},actions=write_metadata:{},goto_table:{}", kProbeCookie,
                  idle_timeout.count(),
                  to_integer(make_tunnel_id(make_router_id(tunnel.head_end), tunnel.name)), kTunnelTable));
  const PingResult result = session.send_packets(options);
  change_flow("del-flows", "");
  return result;
}

}  // namespace pomona
