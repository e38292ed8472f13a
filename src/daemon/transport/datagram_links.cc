#include "daemon/transport/datagram_links.h"

#include <algorithm>

#include "core/model/settings.h"
#include "daemon/transport/clock.h"

namespace pomona {
namespace {

static_assert(kDatagramEnvelopeBytes + kMaxLinkDatagramBytes <= kMaxDatagramBytes);

// The keepalives of more links could overflow the socket between two ticks.
constexpr std::size_t kMaxDeferredLinkCount = 32;
// With one more list of ages, a stall notice is still within the peer's replay window.
constexpr std::uint8_t kMaxNoticeAge = 24;
// A stall that ends sooner after its notice leaves a lease enough time.
constexpr Duration kLongStallTime = std::chrono::milliseconds(250);

}  // namespace

DatagramLinks::Socket::Socket(DatagramLinks& owner, FileDescriptor socket)
    : descriptor(std::move(socket)),
      liveness_descriptor(open_liveness_socket(descriptor)),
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
  const SocketAddress own_address = find_own_address(connection.get_socket()).value();
  const auto peer_address = is_dialed ? find_peer_address(connection.get_socket()) : std::nullopt;
  Socket& socket = is_dialed ? choose_dialer_socket(own_address) : sockets_.front();
  links_.push_back({.id = link,
                    .connection = &connection,
                    .socket = &socket,
                    .target = {socket.descriptor.get(), DatagramAddress::narrow(own_address),
                               peer_address ? DatagramAddress::narrow(*peer_address) : DatagramAddress()},
                    .is_dialed = is_dialed,
                    .sealer = DatagramSealer(make_source(!is_dialed)),
                    .opener = DatagramOpener(make_source(is_dialed)),
                    .keepalive_time = read_monotonic_clock()});
  are_notices_valid_ = false;
  update_watch();
}

void DatagramLinks::remove_connection(const Connection& connection) {
  if (const auto link = std::ranges::find(links_, &connection, &Link::connection); link != links_.end()) {
    const auto is_of_link = [id = link->id](const HeldDatagram& datagram) { return datagram.link == id; };
    std::erase_if(outgoing_, is_of_link);
    std::erase_if(incoming_, is_of_link);
    if (link->liveness_path) {
      link->liveness_path->is_closed = true;
    }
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
  const TimePoint due_time =
      entry->target.peer_address.length == 0 ? kNever : entry->connection->admit_datagram(now);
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
  batch_.seal_datagram(link.sealer, link.target, content);
  are_notices_valid_ &= ++link.notice_age < kMaxNoticeAge;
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
  batch_.send_datagrams(environment_.counters);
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
    if (!link.liveness_path && link.target.peer_address.length != 0 && link.connection->is_passing()) {
      notices.push_back({.target = link.target, .emulated_delay = link.connection->get_emulated_delay()});
      link.sealer.seal_datagram({}, notices.back().bytes);
    }
  }
  announcer_->set_notices(std::move(notices));
}

void DatagramLinks::set_keepalive_deadline(TimePoint time, std::optional<Duration> timeout) {
  if (!timeout) {
    announcer_.reset();
    return;
  }
  if (!announcer_) {
    announcer_.emplace();
    are_notices_valid_ = false;
  }
  announcer_->set_deadline(time, *timeout);
  update_stall_notices();
}

void DatagramLinks::read_datagrams() {
  // The neighbors wait, but have had no recent frame to echo. So this end's leases must wait too.
  if (const TimePoint time = announcer_ ? announcer_->take_send_time() : kNever;
      time != kNever && time + kLongStallTime <= read_monotonic_clock()) {
    for (const Link& link : links_) {
      if (!link.liveness_path) {
        report_datagram(link, {}, time);
      }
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
    receive_datagrams(
        socket.descriptor.get(), environment_.counters,
        [this](auto datagram, const auto& source, TimePoint now) { handle_datagram(datagram, source, now); });
  }
}

void DatagramLinks::handle_datagram(std::span<unsigned char> datagram, const DatagramAddress& source,
                                    TimePoint now) {
  const auto link =
      std::ranges::find_if(links_, [id = DatagramOpener::read_connection_id(datagram)](const Link& entry) {
        return entry.opener.get_connection_id() == id;
      });
  if (link == links_.end()) {
    environment_.counters.datagrams_rejected += handle_other_datagram_(datagram, source.widen()) ? 0 : 1;
    return;
  }
  const std::uint64_t old_sequence = link->opener.get_highest_sequence();
  const auto content = link->opener.open_datagram(datagram);
  const bool is_newest = link->opener.get_highest_sequence() > old_sequence;
  if (!link->is_dialed && link->address_selector.record_datagram(source, is_newest, now) &&
      source != link->target.peer_address) {
    are_notices_valid_ = false;
    link->target.peer_address = source;
    if (link->liveness_path) {
      link->liveness_path->peer_addresses.push_value(source);
    }
  }
  if (!content ||
      std::cmp_greater(content->due_time_us, (now + kMaxMarkedDelay).time_since_epoch().count())) {
    ++environment_.counters.datagrams_rejected;
    return;
  }
  ++environment_.counters.frames_received;
  // A stall notice has no time, and may have been delayed. After a stall its sender seals the next notice,
  // whose sequence number is then missing. If all later datagrams are missing too, the last one dates it.
  if (content->payload.empty()) {
    if (!content->is_followed_by_gap) {
      report_datagram(*link, {}, std::min(now, link->keepalive_time + kMaxHoldTime));
    }
    return;
  }
  link->keepalive_time = is_newest ? now : link->keepalive_time;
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

std::shared_ptr<LivenessPath> DatagramLinks::open_liveness_path(LinkId link, LivenessSessionId session) {
  Link* entry = find_link(link);
  if (entry == nullptr || entry->liveness_path) {
    return nullptr;
  }
  const auto make_source = [&tls = entry->connection->get_tls()](bool is_acceptor) {
    return make_derived_secret_source(
        tls.export_datagram_secrets(is_acceptor, kFirstLivenessSequence / kDatagramsPerEpoch));
  };
  DatagramTarget target = entry->target;
  target.socket = entry->socket->liveness_descriptor.get();
  entry->liveness_path =
      std::make_shared<LivenessPath>(session, entry->is_dialed, entry->connection->is_local(), target,
                                     DatagramSealer(make_source(!entry->is_dialed), kFirstLivenessSequence),
                                     DatagramOpener(make_source(entry->is_dialed), kFirstLivenessSequence));
  are_notices_valid_ = false;
  return entry->liveness_path;
}

void DatagramLinks::update_liveness_path(LinkId link, TimePoint scheduled_cut_time, double loss_probability) {
  if (const Link* entry = find_link(link); entry != nullptr && entry->liveness_path) {
    entry->liveness_path->emulated_delay = entry->connection->get_emulated_delay();
    entry->liveness_path->emulated_loss_probability = loss_probability;
    entry->liveness_path->cut_time = entry->connection->is_passing() ? scheduled_cut_time : TimePoint::min();
  }
}

DatagramRoute DatagramLinks::get_route(LinkId link) {
  const Link& entry = *find_link(link);
  return {entry.is_dialed, entry.target.own_address.widen(), entry.target.peer_address.widen()};
}

void DatagramLinks::send_datagram(const DatagramRoute& route, std::string_view datagram) {
  const Socket& socket = route.is_dialed ? choose_dialer_socket(route.own_address) : sockets_.front();
  pomona::send_datagram({socket.descriptor.get(), DatagramAddress::narrow(route.own_address),
                         DatagramAddress::narrow(route.peer_address)},
                        datagram);
}

void DatagramLinks::read_promptly_until(TimePoint time) {
  prompt_reading_end_ = time;
  update_watch();
}

}  // namespace pomona
