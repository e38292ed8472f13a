#include "core/datagram/datagram_forwarder.h"

#include <algorithm>

#include "core/model/invariant.h"
#include "core/wire/datagram_class.h"

namespace pomona {
namespace {

// When many planners send at once, this gap makes their datagrams share frames and wake-ups.
constexpr Duration kSendGap = std::chrono::milliseconds(20);
constexpr std::size_t kMaxBacklogBytes = std::size_t{4} << 20U;
constexpr std::size_t kFrameBudgetBytes = std::size_t{32} << 10U;  // The last datagram may pass it.

}  // namespace

bool is_urgent(const wire::DatagramPayload& payload) {
  return !payload.has_inventory() && !payload.has_plan();
}

void DatagramForwarder::add_handler(wire::DatagramPayload::ContentCase type, Handler handler) {
  const bool is_new = handlers_.emplace(type, std::move(handler)).second;
  POMONA_CHECK(is_new, "datagram payload type {} already has a handler", static_cast<int>(type));
}

void DatagramForwarder::send_payload(std::span<const LinkId> route, const wire::DatagramPayload& payload) {
  wire::Datagram datagram;
  std::for_each(route.rbegin(), route.rend(),
                [&](LinkId link) { datagram.add_remaining_route(to_integer(link)); });
  datagram.set_is_urgent(is_urgent(payload));
  datagram.set_payload(payload.SerializeAsString());
  forward_datagram(std::move(datagram));
}

void DatagramForwarder::deliver_payload(std::string bytes) {
  wire::DatagramPayload payload;
  if (!payload.ParseFromString(bytes)) {
    context_.raise_alarm("invalid_plan_message", "the payload of a datagram does not decode");
  } else if (const auto handler = handlers_.find(payload.content_case()); handler != handlers_.end()) {
    handler->second(payload, std::move(bytes));
  }
}

void DatagramForwarder::forward_datagram(wire::Datagram datagram) {
  auto& route = *datagram.mutable_remaining_route();
  if (route.empty()) {
    deliver_payload(std::move(*datagram.mutable_payload()));
    return;
  }
  const LinkId link{*route.rbegin()};
  route.RemoveLast();
  const std::size_t byte_count = datagram.ByteSizeLong();
  if (!next_send_times_.contains(link) || byte_count > kMaxDatagramPayloadBytes + kFrameBudgetBytes) {
    return;
  }
  if (Outbox& outbox = outboxes_[link]; outbox.byte_count < kMaxBacklogBytes) {
    outbox.byte_count += byte_count;
    outbox.is_urgent |= datagram.is_urgent();
    auto& queue = counts_as_signaling(datagram) ? outbox.signaling_datagrams : outbox.other_datagrams;
    const auto position = datagram.is_urgent() ? queue.begin() : queue.end();
    queue.insert(position, std::move(datagram));
  }
}

void DatagramForwarder::handle_adjacency_down(LinkId link) {
  next_send_times_.erase(link);
  outboxes_.erase(link);
}

TimePoint DatagramForwarder::get_send_time(LinkId link) const {
  const auto outbox = outboxes_.find(link);
  if (outbox == outboxes_.end()) {
    return kNever;
  }
  return outbox->second.is_urgent ? context_.now.monotonic
                                  : std::max(next_send_times_.at(link), context_.overload.get_flush_time());
}

bool DatagramForwarder::is_next_datagram_signaling(LinkId link) const {
  const auto outbox = outboxes_.find(link);
  return outbox != outboxes_.end() && !outbox->second.signaling_datagrams.empty();
}

void DatagramForwarder::fill_frame(LinkId link, wire::Frame& frame, std::size_t max_bytes) {
  Outbox& outbox = outboxes_.at(link);
  std::size_t byte_count = 0;
  auto& queue = outbox.signaling_datagrams.empty() ? outbox.other_datagrams : outbox.signaling_datagrams;
  for (; !queue.empty() && byte_count < std::min(max_bytes, kFrameBudgetBytes); queue.pop_front()) {
    byte_count += queue.front().ByteSizeLong();
    *frame.add_datagrams() = std::move(queue.front());
  }
  outbox.byte_count -= byte_count;
  sent_byte_count_ += byte_count;
  if (outbox.signaling_datagrams.empty() && outbox.other_datagrams.empty()) {
    outboxes_.erase(link);
    next_send_times_[link] = context_.now.monotonic + kSendGap;
  }
}

}  // namespace pomona
