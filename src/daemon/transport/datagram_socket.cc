#include "daemon/transport/datagram_socket.h"

#include <linux/filter.h>

#include <algorithm>
#include <cstring>

#include "daemon/transport/clock.h"

namespace pomona {
namespace {

constexpr std::size_t kBatchSize = 24;
// This bounds what a flood of datagrams adds to a slice. A full socket holds fewer.
constexpr int kMaxBatchesPerRead = 64;

// What the header of one outgoing message points to.
struct OutgoingMessage {
  iovec buffer;
  alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(in6_pktinfo))> control;
};

template <typename Content>
void set_control_message(msghdr& header, int level, int type, const Content& content) {
  header.msg_controllen = CMSG_SPACE(sizeof(content));
  cmsghdr* control = CMSG_FIRSTHDR(&header);
  *control = {.cmsg_len = CMSG_LEN(sizeof(content)), .cmsg_level = level, .cmsg_type = type};
  std::memcpy(CMSG_DATA(control), &content, sizeof(content));
}

msghdr make_message_header(const DatagramTarget& target, std::string_view datagram,
                           OutgoingMessage& message) {
  message = {.buffer = {const_cast<char*>(datagram.data()), datagram.size()}};
  msghdr header{.msg_name = const_cast<sockaddr_in6*>(&target.peer_address.storage),
                .msg_namelen = target.peer_address.length,
                .msg_iov = &message.buffer,
                .msg_iovlen = 1,
                .msg_control = message.control.data()};
  if (const sockaddr_in6& source = target.own_address.storage; source.sin6_family == AF_INET6) {
    set_control_message(header, IPPROTO_IPV6, IPV6_PKTINFO, in6_pktinfo{.ipi6_addr = source.sin6_addr});
  } else {
    sockaddr_in ipv4_source{};
    std::memcpy(&ipv4_source, &source, sizeof(ipv4_source));
    set_control_message(header, IPPROTO_IP, IP_PKTINFO, in_pktinfo{.ipi_spec_dst = ipv4_source.sin_addr});
  }
  return header;
}

}  // namespace

DatagramAddress DatagramAddress::narrow(const SocketAddress& address) {
  DatagramAddress result{.length = std::min<socklen_t>(address.length, sizeof(storage))};
  std::memcpy(&result.storage, &address.storage, result.length);
  return result;
}

SocketAddress DatagramAddress::widen() const {
  SocketAddress address{.length = length};
  std::memcpy(&address.storage, &storage, sizeof(storage));
  return address;
}

void send_datagram(const DatagramTarget& target, std::string_view datagram) {
  OutgoingMessage message;
  const msghdr header = make_message_header(target, datagram, message);
  sendmsg(target.socket, &header, 0);
}

void DatagramBatch::seal_datagram(DatagramSealer& sealer, const DatagramTarget& target,
                                  const DatagramContent& content) {
  sealer.seal_datagram(content, bytes_);
  datagrams_.emplace_back(target, kDatagramEnvelopeBytes + content.payload.size());
}

void DatagramBatch::send_datagrams(TransportCounters& counters) {
  counters.bytes_sent += bytes_.size();
  std::string_view bytes = bytes_;
  for (std::span unsent(datagrams_); !unsent.empty();) {
    std::array<mmsghdr, kBatchSize> headers;
    std::array<OutgoingMessage, kBatchSize> messages;
    const int socket = unsent.front().first.socket;
    const auto other =
        std::ranges::find_if(unsent, [=](const auto& next) { return next.first.socket != socket; });
    const std::size_t count = std::min<std::size_t>(other - unsent.begin(), kBatchSize);
    for (std::size_t index = 0; index < count; ++index) {
      const auto& [target, size] = unsent[index];
      headers[index] = {make_message_header(target, bytes.substr(0, size), messages[index])};
      bytes.remove_prefix(size);
    }
    for (std::size_t index = 0; index < count; ++counters.write_calls) {
      index += std::max(sendmmsg(socket, &headers[index], count - index, 0), 1);
    }
    unsent = unsent.subspan(count);
  }
  datagrams_.clear();
  bytes_.clear();
}

std::size_t receive_datagrams(int socket, TransportCounters& counters,
                              const DatagramHandler& handle_datagram) {
  std::array<std::array<unsigned char, kMaxDatagramBytes>, kBatchSize> datagrams;
  std::array<DatagramAddress, kBatchSize> sources;
  std::array<iovec, kBatchSize> buffers;
  std::array<mmsghdr, kBatchSize> headers;
  std::size_t total_count = 0;
  for (int batch = 0; batch < kMaxBatchesPerRead && total_count == batch * kBatchSize; ++batch) {
    for (std::size_t index = 0; index < kBatchSize; ++index) {
      buffers[index] = {datagrams[index].data(), kMaxDatagramBytes};
      headers[index] = {{.msg_name = &sources[index].storage,
                         .msg_namelen = sizeof(DatagramAddress::storage),
                         .msg_iov = &buffers[index],
                         .msg_iovlen = 1}};
    }
    const int count = recvmmsg(socket, headers.data(), kBatchSize, 0, nullptr);
    ++counters.read_calls;
    const TimePoint now = read_monotonic_clock();
    for (int index = 0; index < count; ++index, ++total_count) {
      sources[index].length = headers[index].msg_hdr.msg_namelen;
      counters.bytes_received += headers[index].msg_len;
      handle_datagram({datagrams[index].data(), headers[index].msg_len}, sources[index], now);
    }
  }
  return total_count;
}

// `socket` was bound without SO_REUSEPORT, so no other router has its address. See socket(7).
FileDescriptor open_liveness_socket(const FileDescriptor& socket) {
  constexpr int kIsEnabled = 1;
  // Returns the index of the socket, which is the highest bit of the sequence number.
  std::array<sock_filter, 3> instructions{{BPF_STMT(BPF_LD | BPF_B | BPF_ABS, kDatagramSequenceOffset),
                                           BPF_STMT(BPF_ALU | BPF_RSH | BPF_K, 7),
                                           BPF_STMT(BPF_RET | BPF_A, 0)}};
  const sock_fprog program{instructions.size(), instructions.data()};
  const SocketAddress address = find_own_address(socket).value();
  int buffer_bytes = 0;
  socklen_t option_size = sizeof(buffer_bytes);
  FileDescriptor result(::socket(address.storage.ss_family, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  const bool is_open =
      getsockopt(socket.get(), SOL_SOCKET, SO_RCVBUF, &buffer_bytes, &option_size) == 0 &&
      setsockopt(result.get(), SOL_SOCKET, SO_RCVBUF, &buffer_bytes, sizeof(buffer_bytes)) == 0 &&
      setsockopt(socket.get(), SOL_SOCKET, SO_REUSEPORT, &kIsEnabled, sizeof(kIsEnabled)) == 0 &&
      setsockopt(result.get(), SOL_SOCKET, SO_REUSEPORT, &kIsEnabled, sizeof(kIsEnabled)) == 0 &&
      bind(result.get(), reinterpret_cast<const sockaddr*>(&address.storage), address.length) == 0 &&
      setsockopt(result.get(), SOL_SOCKET, SO_ATTACH_REUSEPORT_CBPF, &program, sizeof(program)) == 0;
  return is_open ? std::move(result) : FileDescriptor();
}

}  // namespace pomona
