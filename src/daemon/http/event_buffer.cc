#include "daemon/http/event_buffer.h"

#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>

#include "core/model/overloaded.h"

namespace pomona {

void EventBuffer::append_events(const std::vector<Event>& events, UnixTime time) {
  if (events.empty()) {
    return;
  }
  for (const Event& event : events) {
    if (const auto* ledger_event = std::get_if<LedgerEvent>(&event)) {
      entries_.push_back({time, *ledger_event});
    } else {
      entries_.push_back({time, box_event(event)});
    }
    used_bytes_ += estimate_bytes(entries_.back());
    for (; should_drop_oldest(time); entries_.pop_front()) {
      used_bytes_ -= estimate_bytes(entries_.front());
      ++dropped_count_;
    }
  }
  for (const auto& waiter : std::exchange(waiters_, {})) {
    if (const auto notify = waiter.lock()) {
      (*notify)();
    }
  }
}

void EventBuffer::add_waiter(std::weak_ptr<std::function<void()>> waiter) {
  std::erase_if(waiters_, [](const auto& earlier) { return earlier.expired(); });
  waiters_.push_back(std::move(waiter));
}

EventKind EventBuffer::get_kind(std::uint64_t number) const {
  const auto* boxed = std::get_if<std::unique_ptr<BoxedEvent>>(&get_entry(number).content);
  return boxed == nullptr ? EventKind::kLedger : static_cast<EventKind>((*boxed)->event.index());
}

RecordedEvent EventBuffer::get_event(std::uint64_t number) const {
  const Entry& entry = get_entry(number);
  if (const auto* ledger_event = std::get_if<LedgerEvent>(&entry.content)) {
    return {number, entry.time, *ledger_event};
  }
  const BoxedEvent& boxed = *std::get<std::unique_ptr<BoxedEvent>>(entry.content);
  RecordedEvent recorded{number, entry.time, boxed.event};
  if (auto* tunnel_event = std::get_if<TunnelEvent>(&recorded.event)) {
    tunnel_event->path = absl::StrSplit(boxed.joined_path, ' ', absl::SkipEmpty());
  }
  return recorded;
}

std::unique_ptr<EventBuffer::BoxedEvent> EventBuffer::box_event(const Event& event) {
  auto boxed = std::make_unique<BoxedEvent>(BoxedEvent{.event = event});
  if (auto* tunnel_event = std::get_if<TunnelEvent>(&boxed->event)) {
    boxed->joined_path = absl::StrJoin(std::exchange(tunnel_event->path, {}), " ");
  }
  return boxed;
}

std::size_t EventBuffer::estimate_bytes(const Entry& entry) {
  const auto* boxed = std::get_if<std::unique_ptr<BoxedEvent>>(&entry.content);
  if (boxed == nullptr) {
    return sizeof(Entry);
  }
  const std::size_t text_bytes = std::visit(
      Overloaded{[](const TunnelEvent& event) {
                   return event.name.size() + (event.standby_path.size() * sizeof(std::string));
                 },
                 [](const LedgerEvent& /*event*/) { return std::size_t{0}; },
                 [](const AdjacencyEvent& event) { return event.link.size() + event.message.size(); },
                 [](const CongestionEvent& event) { return event.link.size(); },
                 [](const AlarmEvent& event) { return event.code.size() + event.message.size(); },
                 [](const ForwardingEvent& event) {
                   const ForwardingEntry& changed = event.entry;
                   return changed.tunnel.head_end.size() + changed.tunnel.name.size() +
                          changed.out_link.size() + (changed.prefixes.size() * sizeof(std::string));
                 }},
      (*boxed)->event);
  return sizeof(Entry) + sizeof(BoxedEvent) + (*boxed)->joined_path.size() + text_bytes;
}

bool EventBuffer::should_drop_oldest(UnixTime now) const {
  return used_bytes_ > max_bytes_ ||
         (used_bytes_ > kMinRetainedBytes && entries_.front().time < now - kRetentionTime);
}

const EventBuffer::Entry& EventBuffer::get_entry(std::uint64_t number) const {
  return entries_.at(number - dropped_count_ - 1);
}

}  // namespace pomona
