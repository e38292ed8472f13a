// What one neighbor is still to be told about the records of one kind.
//
// It holds origins, not messages, and a frame takes each record as it is at that moment. So a newer version
// replaces an unsent one, and the queue of a stalled neighbor never exceeds a few bits for each router.
#pragma once

#include "core/flooding/origin_set.h"

namespace pomona {

// An upper bound of what a record's header or its announcement adds to a batch.
inline constexpr std::ptrdiff_t kMaxHeaderBytes = 34;

void add_record(wire::RecordBatch& batch, RouterId router, const RecordVersion& version,
                std::string_view body);
void add_announcement(wire::RecordBatch& batch, RouterId router, const RecordVersion& version);

class SendQueue {
 public:
  // With more pending records than this, announcing their versions first saves more than its round trip
  // costs.
  static constexpr std::size_t kMaxUnannouncedCount = 16;

  // The neighbor is not known to have the record.
  void add_pending(OriginIndex origin) { pending_.insert(origin); }
  // The neighbor lacks the record, or must not wait for the round trip of an announcement.
  void add_required(OriginIndex origin) { required_.insert(origin); }
  // The neighbor has the current version.
  void remove_record(OriginIndex origin);
  // Removes the pending records of all origins but `origins`.
  void keep_only_pending(std::span<const OriginIndex> origins) {
    pending_.intersect(origins);
    is_announcing_ &= !pending_.empty();
  }
  // Removes and returns up to `max_count` pending records, which is at least 1.
  std::vector<OriginIndex> take_pending(std::size_t max_count);
  void add_request(RouterId router) { requests_.push_back(router); }
  void request_summary() { requests_summary_ = true; }
  void offer_summary(std::uint32_t router_count) { offered_router_count_ = router_count; }
  // Announces the pending records instead of sending their bodies, until none is left.
  void start_announcing() { is_announcing_ = !pending_.empty(); }
  // Tells the neighbor when no pending record is left.
  void start_summary() { is_summary_open_ = true; }

  [[nodiscard]] bool is_pending(OriginIndex origin) const { return pending_.contains(origin); }
  [[nodiscard]] std::size_t get_pending_count() const { return pending_.size(); }
  // Whether there is anything to send besides pending records that have no announcement in progress.
  [[nodiscard]] bool has_synchronization() const;
  [[nodiscard]] bool has_work() const { return !pending_.empty() || has_synchronization(); }

  // Adds entries to `batch` until `remaining_bytes`, which it reduces, is no longer positive. Without
  // `includes_pending`, pending records stay queued, unless they are being announced.
  void fill_batch(const Database& database, RecordKind kind, wire::RecordBatch& batch,
                  std::ptrdiff_t& remaining_bytes, bool includes_pending = true);

 private:
  OriginSet pending_;
  OriginSet required_;
  std::vector<RouterId> requests_;
  std::uint32_t offered_router_count_ = 0;
  bool requests_summary_ = false;
  bool is_announcing_ = false;
  bool is_summary_open_ = false;
  bool has_skipped_pending_ = false;  // The last batch had no space for them, so they go first in the next.
};

}  // namespace pomona
