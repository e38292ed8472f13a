// The event loop's side of the liveness thread: it gives each connection of protocol version 4 a session, and
// applies what the thread has found. See docs/protocol/liveness.md.
#pragma once

#include <absl/container/btree_map.h>

#include "core/adjacency/adjacency_table.h"
#include "core/signaling/evidence_table.h"

namespace pomona {

class LivenessSessions {
 public:
  LivenessSessions(Context& context, AdjacencyTable& adjacencies, EvidenceTable& evidence)
      : context_(context), adjacencies_(adjacencies), evidence_(evidence) {}

  // No link has a session before this call.
  LivenessChannel& enable_thread();
  // Precedes the handling and the sending of signaling and ages on `link`. It ignores a link that is not up.
  void update_link(LinkId link);
  // Also closes the sessions whose connections have ended.
  void update_links();
  [[nodiscard]] bool has_notification() const { return channel_.has_notification(); }
  void apply_notification();
  // Ends each slice. Returns whether the host must wake the thread.
  [[nodiscard]] bool take_wakeup();
  // The links whose leases and ages the thread keeps.
  [[nodiscard]] std::size_t count_relayed_links() const;

 private:
  void open_session(Adjacency& adjacency);
  [[nodiscard]] LinkRate get_link_rate(const Adjacency& adjacency) const;
  void exchange_state(Adjacency& adjacency, LivenessSession& session);

  Context& context_;
  AdjacencyTable& adjacencies_;
  EvidenceTable& evidence_;
  LivenessChannel channel_;
  absl::btree_map<LinkId, LivenessSession*> sessions_;
  bool has_thread_ = false;
};

}  // namespace pomona
