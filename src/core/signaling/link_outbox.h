// The signaling that waits for one adjacency. It ends with the adjacency.
//
// A Path or a RepairResv is encoded from its hop when it leaves, and a Resv leaves only if its hop still
// exists. So a setup that ends while it waits sends nothing, and a slow link holds pending states, not a
// history of messages.
#pragma once

#include <tuple>
#include <vector>

#include "core/signaling/evidence_table.h"
#include "core/signaling/hop_table.h"
#include "core/wire/signaling.pb.h"

namespace pomona {

struct QueuedPath {
  LspId lsp;
  bool is_restoration = false;
};

struct QueuedRepairResv {
  Label label = 0;
  TimePoint due_time = TimePoint::min();
};

class LinkOutbox {
 public:
  // A queue keeps this capacity while it is empty. A burst must not leave its own behind on every link.
  static constexpr std::size_t kIdleQueueBytes = 256;

  explicit LinkOutbox(LinkId link) : link_(link) {}

  template <typename Message>
  void add(Message message) {
    due_time_ = std::min(due_time_, get_message_due_time(message));
    is_empty_ = false;
    auto& queue = std::get<std::vector<Message>>(queues_);
    if (queue.empty()) {
      queue.reserve(kIdleQueueBytes / sizeof(Message));
    }
    queue.push_back(std::move(message));
  }

  [[nodiscard]] bool empty() const { return is_empty_; }
  // The earliest time at which a message is due that was added since the outbox was last empty. It is kNever
  // unless a repair, a restoration, a preemption or the evidence may wait for one.
  [[nodiscard]] TimePoint get_due_time() const { return due_time_; }

  // Moves messages into `batch`, releases first, until they reach `max_bytes`. Returns their number.
  std::size_t fill_batch(HopTable& hops, EvidenceTable& evidence, TimePoint now, wire::SignalingBatch& batch,
                         std::size_t max_bytes);

 private:
  template <typename... Messages>
  using Queues = std::tuple<std::vector<Messages>...>;

  // The ClaimLists of the Path at the front of its queue.
  struct ClaimListProgress {
    LspId lsp;
    std::size_t next_index = 0;
    TimePoint deadline;
  };

  template <typename Message>
  static TimePoint get_message_due_time(const Message& message) {
    if constexpr (std::is_same_v<Message, QueuedRepairResv>) {
      return message.due_time;
    } else if constexpr (std::is_same_v<Message, QueuedPath> || std::is_same_v<Message, ResvMessage>) {
      return message.is_restoration ? TimePoint::min() : kNever;
    } else {
      return std::is_same_v<Message, RouteUpdateMessage> || std::is_same_v<Message, ProbeMessage> ||
                     std::is_same_v<Message, VictimListMessage>
                 ? kNever
                 : TimePoint::min();
    }
  }

  // Adds about `max_bytes` of the victims that precede `path`. Returns the bytes, or 0 if `path` is next.
  std::size_t add_claim_list(const PathMessage& path, TimePoint now, wire::SignalingBatch& batch,
                             std::size_t max_bytes);

  LinkId link_;
  bool is_empty_ = true;
  TimePoint due_time_ = kNever;
  // In the order in which they fill a batch.
  Queues<PathTearMessage, SegmentTearMessage, SpliceMessage, RepairErrMessage, PathErrMessage, ResvMessage,
         QueuedRepairResv, RouteUpdateMessage, LimitUpdateMessage, QueuedPath, NoticeMessage, ProbeMessage,
         VictimListMessage>
      queues_;
  ClaimListProgress claim_list_;
};

}  // namespace pomona
