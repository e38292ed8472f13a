#pragma once

#include "core/flooding/digest_monitor.h"
#include "core/flooding/flooding_topology.h"
#include "core/flooding/send_queue.h"

namespace pomona {

// The flooding state of one adjacency, which ends with it.
struct FloodingNeighbor {
  LinkId link{};
  bool is_writable = true;
  bool is_digest_due = false;
  bool has_announced_topology = false;  // Its first summary has ended.
  PerKind<bool> is_flush_due;
  FloodingRole role = FloodingRole::kNone;
  TimePoint bandwidth_flush_at = kNever;
  // The bandwidth queue is kept for links outside the flooding topology too, so a link that joins it is
  // synchronized exactly.
  PerKind<SendQueue> queues;
  PerKind<DigestMonitor> digest_monitors;
};

}  // namespace pomona
