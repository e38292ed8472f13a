#include "core/restoration/plan_forwarder.h"

#include <algorithm>

#include "core/wire/plan_message_class.h"

namespace pomona {
namespace {

// When many planners send at once, this gap makes their messages share frames and wake-ups.
constexpr Duration kSendGap = std::chrono::milliseconds(20);
constexpr std::size_t kMaxBacklogBytes = std::size_t{4} << 20U;
constexpr std::size_t kFrameBudgetBytes = std::size_t{32} << 10U;  // The last message may pass it.

}  // namespace

bool PlanForwarder::send_payload(RouterId destination, const wire::PlanPayload& payload) {
  wire::PlanMessage message;
  const bool is_ledger_message = payload.has_ledger_query() || payload.has_ledger_reply();
  const bool is_urgent = payload.has_abandoned() || is_ledger_message;
  const NodeIndex node = network_.get_graph().find_node(destination);
  if (node != network_.get_own_node()) {
    const auto find_path = [&](bool honors_avoided) {
      return network_.get_finder().find_path(network_.get_bandwidth(),
                                             {.source = network_.get_own_node(),
                                              .destination = node,
                                              .level = AdmissionLevel::kIgnoreBandwidth,
                                              .excluded_edges = network_.get_failed_edges(),
                                              .honors_avoided = honors_avoided,
                                              .allows_drained = true,
                                              .limits_path_length = false});
    };
    std::optional<Path> path = find_path(is_urgent);
    // An avoided link is only suspected, and each further failure in its SRLG renews the suspicion.
    if (!path && is_ledger_message && network_.has_avoided_edges()) {
      path = find_path(false);
    }
    if (!path) {
      return false;
    }
    const Route route = network_.make_route(path->edges);
    std::for_each(route.rbegin(), route.rend(),
                  [&](LinkId link) { message.add_remaining_route(to_integer(link)); });
  }
  message.set_is_urgent(is_urgent);
  message.set_payload(payload.SerializeAsString());
  forward_message(std::move(message));
  return true;
}

void PlanForwarder::forward_message(wire::PlanMessage message) {
  auto& route = *message.mutable_remaining_route();
  if (route.empty()) {
    payload_handler_(std::move(*message.mutable_payload()));
    return;
  }
  const LinkId link{*route.rbegin()};
  route.RemoveLast();
  const std::size_t byte_count = message.ByteSizeLong();
  if (!next_send_times_.contains(link) || byte_count > kMaxPlanPayloadBytes + kFrameBudgetBytes) {
    return;
  }
  if (Outbox& outbox = outboxes_[link]; outbox.byte_count < kMaxBacklogBytes) {
    outbox.byte_count += byte_count;
    outbox.is_urgent |= message.is_urgent();
    auto position = message.is_urgent() ? outbox.messages.begin() : outbox.messages.end();
    if (!counts_as_signaling(message)) {
      position = std::find_if_not(position, outbox.messages.end(), counts_as_signaling);
    }
    outbox.messages.insert(position, std::move(message));
  }
}

void PlanForwarder::handle_adjacency_down(LinkId link) {
  next_send_times_.erase(link);
  outboxes_.erase(link);
}

TimePoint PlanForwarder::get_send_time(LinkId link) const {
  const auto outbox = outboxes_.find(link);
  if (outbox == outboxes_.end()) {
    return kNever;
  }
  return outbox->second.is_urgent ? context_.now.monotonic : next_send_times_.at(link);
}

bool PlanForwarder::is_next_message_signaling(LinkId link) const {
  const auto outbox = outboxes_.find(link);
  return outbox != outboxes_.end() && counts_as_signaling(outbox->second.messages.front());
}

void PlanForwarder::fill_frame(LinkId link, wire::Frame& frame, std::size_t max_bytes) {
  Outbox& outbox = outboxes_.at(link);
  std::size_t byte_count = 0;
  auto message = outbox.messages.begin();
  const bool is_signaling = counts_as_signaling(*message);
  for (; message != outbox.messages.end() && counts_as_signaling(*message) == is_signaling &&
         byte_count < std::min(max_bytes, kFrameBudgetBytes);
       ++message) {
    byte_count += message->ByteSizeLong();
    *frame.add_plan_messages() = std::move(*message);
  }
  outbox.messages.erase(outbox.messages.begin(), message);
  outbox.byte_count -= byte_count;
  sent_byte_count_ += byte_count;
  if (outbox.messages.empty()) {
    outboxes_.erase(link);
    next_send_times_[link] = context_.now.monotonic + kSendGap;
  }
}

}  // namespace pomona
