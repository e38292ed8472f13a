#pragma once

#include <list>

#include "core/flooding/delivery_check.h"
#include "core/flooding/digest_monitor.h"
#include "core/flooding/flooding_topology.h"
#include "core/flooding/send_queue.h"

namespace pomona {

// How much of a batch has been applied.
struct BatchPosition {
  int index = 0;  // Counts the records, and then the announcements.
  std::size_t body_offset = 0;
};

// A batch that did not fit in the work budget of the slice in which it arrived.
struct UnfinishedBatch {
  RecordKind kind{};
  wire::RecordBatch batch;
  BatchPosition position;
};

// The flooding state of one adjacency, which ends with it.
struct FloodingNeighbor {
  LinkId link{};
  bool is_writable = true;
  bool is_digest_due = false;
  PerKind<std::uint64_t> sent_digests{};
  bool has_announced_topology = false;  // Its first summary has ended.
  bool has_skipped_bandwidth = false;   // Topology records filled the last frame.
  bool is_source = false;               // This router has accepted its offer of a summary.
  bool is_loading = false;  // It has requested a summary, and gets all records until the link is usable.
  std::uint32_t offered_router_count = 0;
  PerKind<bool> has_sent_new_records;  // Since the timers last ran.
  PerKind<bool> is_flush_due;
  FloodingRole role =
      FloodingRole::kNone;  // That of the flooding topology, or kPeer after `delivery_check` has failed.
  TimePoint topology_flush_at = kNever;  // In a large network.
  TimePoint bandwidth_flush_at = kNever;
  // The queues are kept for links outside the flooding topology too, so a link that joins it is
  // synchronized exactly.
  PerKind<SendQueue> queues;
  PerKind<DigestMonitor> digest_monitors;
  DeliveryCheck delivery_check;
  std::list<UnfinishedBatch> backlog;  // Oldest first.
  std::size_t backlog_bytes = 0;
};

}  // namespace pomona
