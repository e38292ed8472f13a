#include "daemon/transport/event_queue.h"

#include <algorithm>
#include <set>

namespace pomona {

std::vector<StreamEvent> EventQueue::take_batch() {
  std::set<StreamId> closed_streams;
  auto batch_end = events_.begin();
  for (; batch_end != events_.end() && !closed_streams.contains(batch_end->stream); ++batch_end) {
    if (batch_end->kind == StreamEvent::Kind::kClosed) {
      closed_streams.insert(batch_end->stream);
    }
  }
  std::vector<StreamEvent> remainder(std::move_iterator{batch_end}, std::move_iterator{events_.end()});
  events_.erase(batch_end, events_.end());
  return std::exchange(events_, std::move(remainder));
}

void EventQueue::discard_events(const StreamId& stream) {
  std::erase_if(events_, [&](const StreamEvent& event) { return event.stream == stream; });
}

bool EventQueue::has_connected_event(const StreamId& stream) const {
  return std::ranges::any_of(events_, [&](const StreamEvent& event) {
    return event.kind == StreamEvent::Kind::kConnected && event.stream == stream;
  });
}

}  // namespace pomona
