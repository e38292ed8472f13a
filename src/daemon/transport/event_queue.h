// The stream events that the router has not seen yet.
//
// The router's output names a stream, not a connection. So that output for an old connection never reaches
// its successor, a batch never spans the replacement of a connection, and a stream takes no output while its
// kConnected waits here.
#pragma once

#include <vector>

#include "daemon/transport/stream.h"

namespace pomona {

class EventQueue {
 public:
  void push_event(StreamEvent event) { events_.push_back(std::move(event)); }
  [[nodiscard]] std::vector<StreamEvent> take_batch();
  void discard_events(const StreamId& stream);

  [[nodiscard]] bool has_events() const { return !events_.empty(); }
  [[nodiscard]] bool has_connected_event(const StreamId& stream) const;

 private:
  std::vector<StreamEvent> events_;
};

}  // namespace pomona
