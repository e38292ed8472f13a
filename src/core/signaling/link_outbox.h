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
};

struct QueuedRepairResv {
  Label label = 0;
};

class LinkOutbox {
 public:
  explicit LinkOutbox(LinkId link) : link_(link) {}

  template <typename Message>
  void add(Message message) {
    std::get<std::vector<Message>>(queues_).push_back(std::move(message));
  }

  [[nodiscard]] bool empty() const;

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

  // Adds about `max_bytes` of the victims that precede `path`. Returns the bytes, or 0 if `path` is next.
  std::size_t add_claim_list(const PathMessage& path, TimePoint now, wire::SignalingBatch& batch,
                             std::size_t max_bytes);

  LinkId link_;
  // In the order in which they fill a batch.
  Queues<PathTearMessage, SpliceMessage, RepairErrMessage, PathErrMessage, ResvMessage, QueuedRepairResv,
         RouteUpdateMessage, LimitUpdateMessage, QueuedPath, NoticeMessage, ProbeMessage, VictimListMessage>
      queues_;
  ClaimListProgress claim_list_;
};

}  // namespace pomona
