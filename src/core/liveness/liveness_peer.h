// The liveness thread's state of one session: its lease, and whether its datagrams arrive.
#pragma once

#include <string>
#include <vector>

#include "core/adjacency/lease.h"
#include "core/liveness/liveness_channel.h"
#include "core/wire/liveness.pb.h"

namespace pomona {

struct LivenessDatagram {
  LivenessSessionId session{};
  std::string bytes;
};

class LivenessPeer {
 public:
  // A longer list could overflow the neighbor's socket, so the loop sends it on the stream.
  static constexpr std::size_t kMaxAgeCount = 8192;

  explicit LivenessPeer(LivenessSession& session);

  // Ignores an invalid `datagram`.
  void handle_datagram(const wire::LivenessDatagram& datagram, TimePoint arrival_time);
  // Precedes each pass. Returns whether the loop must learn of a change.
  bool update_state(TimePoint now, bool is_thread_late);
  // Returns whether the loop should ask this peer for evidence that has passed its limit at `due_time`.
  bool take_late_evidence(TimePoint due_time, TimePoint now);

  // Starts a keepalive, unless the link cannot take one.
  void begin_keepalive(TimePoint now);
  // Requires is_listing(). `evidence` is at most get_arrival_time().
  void add_age(const Listing& listing, TimePoint evidence);
  // Appends the datagrams of the keepalive, if one was begun. `scratch` saves allocations.
  void finish_keepalive(TimePoint now, wire::LivenessDatagram& scratch,
                        std::vector<LivenessDatagram>& datagrams);

  void count_listing(bool is_added) { listing_count_ += is_added ? 1 : -1; }
  [[nodiscard]] LivenessSession& get_session() const { return *session_; }
  // Whether the keepalives of this pass have ages.
  [[nodiscard]] bool can_list_ages() const { return can_list_ages_; }
  [[nodiscard]] bool is_listing() const { return is_keepalive_begun_ && can_list_ages_; }
  // Of the newest datagram. Ages count back from it.
  [[nodiscard]] TimePoint get_arrival_time() const { return lease_.get_timing().received_at; }
  // When the lease needs a pass, or kNever.
  [[nodiscard]] TimePoint get_lease_deadline() const { return lease_deadline_; }

 private:
  [[nodiscard]] Timers get_timers() const;
  void record_round_trip(TimePoint arrival_time);
  void update_max_age_count(TimePoint now);
  [[nodiscard]] bool is_list_complete() const { return std::cmp_less_equal(listing_count_, max_age_count_); }
  [[nodiscard]] bool has_arrival_since(TimePoint time) const {
    return received_number_ > 0 && get_arrival_time() >= time;
  }

  LivenessSession* session_;
  Lease lease_;
  std::vector<std::uint32_t> ages_;  // Of the keepalive that is begun, like `tags_`.
  std::vector<LabelTag> tags_;
  std::ptrdiff_t listing_count_ = 0;
  std::uint64_t sent_number_ = 0;
  std::uint64_t received_number_ = 0;           // The highest one.
  Duration base_round_trip_ = Duration::max();  // The least of the current period and the one before.
  Duration period_round_trip_ = Duration::max();
  TimePoint period_end_;
  TimePoint queued_until_ = TimePoint::min();  // The link has recently had a queue.
  Duration echo_delay_ = Duration::max();      // Of the newest datagram, if it had an echo.
  TimePoint lease_deadline_ = kNever;
  TimePoint lossy_until_ = TimePoint::min();
  TimePoint late_report_time_;
  std::size_t max_age_count_ = 0;         // In one keepalive.
  TimePoint growth_time_;                 // Of `max_age_count_`.
  LinkRate link_rate_ = LinkRate::kSlow;  // The highest since the last queue.
  bool is_thread_late_ = false;
  bool is_peer_late_ = false;
  bool is_peer_active_ = false;
  bool has_peer_seen_loss_ = false;
  bool can_list_ages_ = false;
  bool is_keepalive_begun_ = false;
};

}  // namespace pomona
