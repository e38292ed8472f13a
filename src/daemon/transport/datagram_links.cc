#include "daemon/transport/datagram_links.h"

#include <algorithm>
#include <cstring>

#include "daemon/transport/clock.h"

namespace pomona {
namespace {

static_assert(kDatagramEnvelopeBytes + kMaxLinkDatagramBytes <= kMaxDatagramBytes);

constexpr std::size_t kBatchSize = 24;
// This bounds what a flood of datagrams adds to a slice. A full socket holds fewer.
constexpr int kMaxBatchesPerRead = 64;
// The keepalives of more links could overflow the socket between two ticks.
constexpr std::size_t kMaxDeferredLinkCount = 32;
// With one more list of ages, a stall notice is still within the peer's replay window.
constexpr std::uint8_t kMaxNoticeAge = 24;
// A stall that ends sooner after its notice leaves a lease enough time.
constexpr Duration kLongStallTime = std::chrono::milliseconds(250);

}  // namespace

DatagramLinks::Socket::Socket(DatagramLinks& owner, FileDescriptor socket)
    : descriptor(std::move(socket)),
      watch(owner.environment_.poller, descriptor.get(),
            [&owner](std::uint32_t /*events*/) { owner.read_datagrams(); }),
      host(convert_to_endpoint(find_own_address(descriptor).value()).host) {}

DatagramLinks::DatagramLinks(const Connection::Environment& environment, FileDescriptor socket,
                             OtherDatagramHandler handle_other_datagram)
    : environment_(environment), handle_other_datagram_(std::move(handle_other_datagram)) {
  sockets_.emplace_back(*this, std::move(socket));
}

// The listener's address may have no route to the peer. The datagrams then leave from that of the connection.
DatagramLinks::Socket& DatagramLinks::choose_dialer_socket(const SocketAddress& own_address) {
  const std::string host = convert_to_endpoint(own_address).host;
  const auto match = std::ranges::find_if(sockets_, [&](const Socket& socket) {
    return socket.host == host || socket.host == "::" ||
           (socket.host == "0.0.0.0" && own_address.storage.ss_family == AF_INET);
  });
  if (match != sockets_.end()) {
    return *match;
  }
  auto socket = open_datagram_socket(parse_numeric_address({host, 0}).value_or(own_address));
  return socket ? sockets_.emplace_back(*this, std::move(*socket)) : sockets_.front();
}

void DatagramLinks::add_connection(LinkId link, Connection& connection) {
  const auto make_source = [&tls = connection.get_tls()](bool is_acceptor) {
    return
        [&tls, is_acceptor](std::uint64_t epoch) { return tls.export_datagram_secrets(is_acceptor, epoch); };
  };
  const bool is_dialed = connection.get_peer().is_dialed;
  Address address;
  if (const auto peer = is_dialed ? find_peer_address(connection.get_socket()) : std::nullopt) {
    address.length = std::min<socklen_t>(peer->length, sizeof(address.storage));
    std::memcpy(&address.storage, &peer->storage, address.length);
  }
  links_.push_back({.id = link,
                    .connection = &connection,
                    .socket = is_dialed
                                  ? &choose_dialer_socket(find_own_address(connection.get_socket()).value())
                                  : &sockets_.front(),
                    .address = address,
                    .is_dialed = is_dialed,
                    .sealer = DatagramSealer(make_source(!is_dialed)),
                    .opener = DatagramOpener(make_source(is_dialed))});
  are_notices_valid_ = false;
  update_watch();
}

void DatagramLinks::remove_connection(const Connection& connection) {
  if (const auto link = std::ranges::find(links_, &connection, &Link::connection); link != links_.end()) {
    const auto is_of_link = [id = link->id](const HeldDatagram& datagram) { return datagram.link == id; };
    std::erase_if(outgoing_, is_of_link);
    std::erase_if(incoming_, is_of_link);
    links_.erase(link);
    are_notices_valid_ = false;
    update_watch();
  }
}

DatagramLinks::Link* DatagramLinks::find_link(LinkId id) {
  const auto link = std::ranges::find(links_, id, &Link::id);
  return link == links_.end() ? nullptr : &*link;
}

void DatagramLinks::update_watch() {
  const bool is_deferred = !prompt_reading_end_ && links_.size() <= kMaxDeferredLinkCount &&
                           std::ranges::all_of(links_, &Link::is_local);
  for (Socket& socket : sockets_) {
    socket.watch.set_events(is_deferred ? 0U : EPOLLIN);
  }
}

void DatagramLinks::queue_datagram(LinkId link, std::string_view payload, TimePoint now) {
  Link* entry = find_link(link);
  if (entry == nullptr) {
    return;
  }
  if (std::exchange(entry->is_local, entry->connection->is_local()) != entry->is_local) {
    update_watch();
  }
  ++environment_.counters.frames_sent;
  ++environment_.counters.datagrams_sent;
  const TimePoint due_time = entry->address.length == 0 ? kNever : entry->connection->admit_datagram(now);
  if (due_time == kNever) {
    return;
  }
  if (entry->is_local) {
    seal_datagram(*entry, {static_cast<std::uint64_t>(due_time.time_since_epoch().count()), payload});
  } else {
    outgoing_.push_back({link, due_time, std::string(payload)});
  }
}

void DatagramLinks::seal_datagram(Link& link, const DatagramContent& content) {
  link.sealer.seal_datagram(content, sealed_bytes_);
  are_notices_valid_ &= ++link.notice_age < kMaxNoticeAge;
  sealed_.push_back(
      {link.socket->descriptor.get(), link.address, kDatagramEnvelopeBytes + content.payload.size()});
}

void DatagramLinks::flush_datagrams(TimePoint now) {
  if (prompt_reading_end_ && *prompt_reading_end_ <= now) {
    prompt_reading_end_.reset();
    update_watch();
  }
  for (const HeldDatagram& datagram : outgoing_) {
    if (Link& link = *find_link(datagram.link); datagram.due_time <= now && link.connection->is_passing()) {
      seal_datagram(link, {.payload = datagram.payload});
    }
  }
  std::erase_if(outgoing_, [now](const HeldDatagram& datagram) { return datagram.due_time <= now; });
  send_sealed_datagrams();
}

// A datagram that the kernel refuses is lost, like one that a firewall drops.
void DatagramLinks::send_sealed_datagrams() {
  char* bytes = sealed_bytes_.data();
  for (std::span unsent(sealed_); !unsent.empty();) {
    std::array<mmsghdr, kBatchSize> messages;
    std::array<iovec, kBatchSize> buffers;
    const int socket = unsent.front().descriptor;
    const auto other =
        std::ranges::find_if(unsent, [=](const auto& next) { return next.descriptor != socket; });
    const std::size_t count = std::min<std::size_t>(other - unsent.begin(), kBatchSize);
    for (std::size_t index = 0; index < count; ++index) {
      auto& [descriptor, address, size] = unsent[index];
      buffers[index] = {std::exchange(bytes, bytes + size), size};
      messages[index] = {{.msg_name = &address.storage,
                          .msg_namelen = address.length,
                          .msg_iov = &buffers[index],
                          .msg_iovlen = 1}};
      environment_.counters.bytes_sent += size;
    }
    for (std::size_t index = 0; index < count; ++environment_.counters.write_calls) {
      index += std::max(sendmmsg(socket, &messages[index], count - index, 0), 1);
    }
    unsent = unsent.subspan(count);
  }
  sealed_.clear();
  sealed_bytes_.clear();
}

TimePoint DatagramLinks::get_next_deadline() const {
  return outgoing_.empty() ? kNever
                           : std::ranges::min_element(outgoing_, {}, &HeldDatagram::due_time)->due_time;
}

void DatagramLinks::update_stall_notices() {
  if (!announcer_ || (std::exchange(are_notices_valid_, true) && !announcer_->has_sent_notices())) {
    return;
  }
  std::vector<StallNotice> notices;
  for (Link& link : links_) {
    link.notice_age = 0;
    if (link.address.length != 0 && link.connection->is_passing()) {
      notices.push_back({.socket = link.socket->descriptor.get(),
                         .address = link.address.widen(),
                         .emulated_delay = link.connection->get_emulated_delay()});
      link.sealer.seal_datagram({}, notices.back().bytes);
    }
  }
  announcer_->set_notices(std::move(notices));
}

void DatagramLinks::set_keepalive_deadline(TimePoint time, Duration timeout) {
  if (!announcer_) {
    announcer_.emplace();
  }
  announcer_->set_deadline(time, timeout);
  update_stall_notices();
}

void DatagramLinks::read_datagrams() {
  // The neighbors wait, but have had no recent frame to echo. So this end's leases must wait too.
  if (const TimePoint time = announcer_ ? announcer_->take_send_time() : kNever;
      time != kNever && time + kLongStallTime <= read_monotonic_clock()) {
    for (const Link& link : links_) {
      report_datagram(link, {}, time);
    }
  }
  if (!incoming_.empty()) {
    const TimePoint now = read_monotonic_clock();
    for (HeldDatagram& datagram : incoming_) {
      if (datagram.due_time <= now) {
        report_datagram(*find_link(datagram.link), std::move(datagram.payload), datagram.due_time);
      }
    }
    std::erase_if(incoming_, [now](const HeldDatagram& datagram) { return datagram.due_time <= now; });
  }
  for (const Socket& socket : sockets_) {
    for (int count = 0; count < kMaxBatchesPerRead && read_batch(socket);) {
      ++count;
    }
  }
}

bool DatagramLinks::read_batch(const Socket& socket) {
  std::array<std::array<unsigned char, kMaxDatagramBytes>, kBatchSize> datagrams;
  std::array<Address, kBatchSize> sources;
  std::array<iovec, kBatchSize> buffers;
  std::array<mmsghdr, kBatchSize> messages;
  for (std::size_t index = 0; index < kBatchSize; ++index) {
    buffers[index] = {datagrams[index].data(), kMaxDatagramBytes};
    messages[index] = {{.msg_name = &sources[index].storage,
                        .msg_namelen = sizeof(Address::storage),
                        .msg_iov = &buffers[index],
                        .msg_iovlen = 1}};
  }
  const int count = recvmmsg(socket.descriptor.get(), messages.data(), kBatchSize, 0, nullptr);
  ++environment_.counters.read_calls;
  const TimePoint now = read_monotonic_clock();
  for (int index = 0; index < count; ++index) {
    sources[index].length = messages[index].msg_hdr.msg_namelen;
    environment_.counters.bytes_received += messages[index].msg_len;
    handle_datagram({datagrams[index].data(), messages[index].msg_len}, sources[index], now);
  }
  return count == kBatchSize;
}

void DatagramLinks::handle_datagram(std::span<unsigned char> datagram, const Address& source, TimePoint now) {
  const auto link =
      std::ranges::find_if(links_, [id = DatagramOpener::read_connection_id(datagram)](const Link& entry) {
        return entry.opener.get_connection_id() == id;
      });
  if (link == links_.end() && handle_other_datagram_(datagram, source.widen())) {
    return;
  }
  const std::uint64_t old_sequence = link == links_.end() ? 0 : link->opener.get_highest_sequence();
  const auto content = link == links_.end() ? std::nullopt : link->opener.open_datagram(datagram);
  if (!content ||
      std::cmp_greater(content->due_time_us, (now + kMaxMarkedDelay).time_since_epoch().count())) {
    ++environment_.counters.datagrams_rejected;
    return;
  }
  ++environment_.counters.frames_received;
  if (!link->is_dialed && link->opener.get_highest_sequence() > old_sequence) {
    are_notices_valid_ &= link->address.length != 0;
    link->address = source;
  }
  const TimePoint due_time = content->due_time_us == 0 ? now : TimePoint(Duration(content->due_time_us));
  if (due_time <= now) {
    report_datagram(*link, std::string(content->payload), due_time);
  } else {
    incoming_.push_back({link->id, due_time, std::string(content->payload)});
  }
}

void DatagramLinks::report_datagram(const Link& link, std::string payload, TimePoint arrival_time) {
  if (arrival_time <= link.connection->get_cut_time()) {
    environment_.listener.handle_event(*link.connection, StreamEvent::Kind::kDatagram, std::move(payload),
                                       arrival_time);
  }
}

SocketAddress DatagramLinks::Address::widen() const {
  SocketAddress address{.length = length};
  std::memcpy(&address.storage, &storage, sizeof(storage));
  return address;
}

DatagramRoute DatagramLinks::get_route(LinkId link) {
  const Link& entry = *find_link(link);
  return {entry.is_dialed, find_own_address(entry.connection->get_socket()).value(), entry.address.widen()};
}

void DatagramLinks::send_datagram(const DatagramRoute& route, std::string_view datagram) {
  const Socket& socket = route.is_dialed ? choose_dialer_socket(route.own_address) : sockets_.front();
  sendto(socket.descriptor.get(), datagram.data(), datagram.size(), 0,
         reinterpret_cast<const sockaddr*>(&route.peer_address.storage), route.peer_address.length);
}

void DatagramLinks::read_promptly_until(TimePoint time) {
  prompt_reading_end_ = time;
  update_watch();
}

}  // namespace pomona
