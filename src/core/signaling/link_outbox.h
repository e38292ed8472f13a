// The signaling that waits for one adjacency. It ends with the adjacency.
//
// A Path or a RepairResv is encoded from its hop when it leaves, and a Resv leaves only if its hop still
// exists. So a setup that ends while it waits sends nothing, and a slow link holds pending states, not a
// history of messages.
#pragma once

#include <vector>

#include "core/signaling/evidence_table.h"
#include "core/signaling/hop_table.h"
#include "core/wire/signaling.pb.h"

namespace pomona {

class LinkOutbox {
 public:
  explicit LinkOutbox(LinkId link) : link_(link) {}

  void add_path(LspId lsp) { paths_.push_back(lsp); }
  void add_repair_resv(const Hop& hop) { repair_resvs_.push_back(hop.in_label); }
  void add(PathTearMessage message) { path_tears_.push_back(message); }
  void add(SpliceMessage message) { splices_.push_back(std::move(message)); }
  void add(RepairErrMessage message) { repair_errors_.push_back(message); }
  void add(RouteUpdateMessage message) { route_updates_.push_back(std::move(message)); }
  void add(LimitUpdateMessage message) { limit_updates_.push_back(message); }
  void add(ResvMessage message) { resvs_.push_back(std::move(message)); }
  void add(VictimListMessage message) { victim_lists_.push_back(std::move(message)); }
  void add(PathErrMessage message) { path_errors_.push_back(std::move(message)); }
  void add(NoticeMessage message) { notices_.push_back(std::move(message)); }
  void add(ProbeMessage message) { probes_.push_back(std::move(message)); }

  [[nodiscard]] bool empty() const;

  // Moves messages into `batch`, releases first, until they reach `max_bytes`. Returns their number.
  std::size_t fill_batch(HopTable& hops, EvidenceTable& evidence, TimePoint now, wire::SignalingBatch& batch,
                         std::size_t max_bytes);

 private:
  // The ClaimLists of the Path at the front of `paths_`.
  struct ClaimListProgress {
    LspId lsp;
    std::size_t next_index = 0;
    TimePoint deadline;
  };

  // Adds about `max_bytes` of the victims that precede `path`. Returns the bytes, or 0 if `path` is next.
  std::size_t add_claim_list(const PathMessage& path, TimePoint now, wire::SignalingBatch& batch,
                             std::size_t max_bytes);

  LinkId link_;
  std::vector<PathTearMessage> path_tears_;
  std::vector<SpliceMessage> splices_;
  std::vector<RepairErrMessage> repair_errors_;
  std::vector<PathErrMessage> path_errors_;
  std::vector<ResvMessage> resvs_;
  std::vector<Label> repair_resvs_;
  std::vector<RouteUpdateMessage> route_updates_;
  std::vector<LimitUpdateMessage> limit_updates_;
  std::vector<LspId> paths_;
  std::vector<NoticeMessage> notices_;
  std::vector<ProbeMessage> probes_;
  std::vector<VictimListMessage> victim_lists_;
  ClaimListProgress claim_list_;
};

}  // namespace pomona
