// Finds out whether the flooding topology delivers bandwidth records to a neighbor whose link is outside it.
//
// Under churn, digests may never be equal, and the newest version of a record may always be on its way. So a
// sample of versions is announced seconds late. A neighbor that still requests one then gets its records on
// this link too, for a time.
#pragma once

#include "core/flooding/send_queue.h"
#include "core/wire/frame.pb.h"

namespace pomona {

class DeliveryCheck {
 public:
  // The neighbor has all records of reachable routers, so `queue` drops them.
  void handle_equal_digests(Database& database, SendQueue& queue);
  // Call it on each tick without equal digests. It moves the next sample out of `queue` when that is due.
  void handle_different_digests(const Database& database, SendQueue& queue, TimePoint now,
                                const Timers& timers);
  // Announces the sample if it is due, within `max_bytes`. Returns whether it added anything.
  bool fill_frame(wire::Frame& frame, TimePoint now, std::ptrdiff_t max_bytes);
  // The neighbor has requested a bandwidth record.
  void handle_request(TimePoint now, const Timers& timers);
  // Returns the sample to `queue`.
  void cancel_sample(SendQueue& queue);

  // Whether the link must carry bandwidth records.
  [[nodiscard]] bool is_fallback_active(TimePoint now) const { return now < fallback_ends_at_; }

 private:
  struct SampledRecord {
    OriginIndex origin = kNoOrigin;
    RouterId router{};
    RecordVersion version;
  };

  std::vector<SampledRecord> sample_;
  TimePoint different_since_ = kNever;
  TimePoint announce_at_ = kNever;
  TimePoint announced_at_ = TimePoint::min();
  TimePoint fallback_ends_at_ = TimePoint::min();
  Duration fallback_duration_{};
};

}  // namespace pomona
