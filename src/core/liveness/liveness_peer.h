// The liveness thread's state of one session: its lease, and whether its datagrams arrive.
#pragma once

#include <string>
#include <vector>

#include "core/adjacency/lease.h"
#include "core/adjacency/silence_timer.h"
#include "core/liveness/liveness_channel.h"
#include "core/liveness/train_meter.h"
#include "core/wire/liveness.pb.h"

namespace pomona {

struct LivenessDatagram {
  LivenessSessionId session{};
  std::string bytes;
};

// How late the two threads of this router run.
struct RouterLag {
  Duration silence_grace{};    // See KeepaliveLag.
  Duration max_lease_grace{};  // See ThreadLease::max_grace.
  bool is_loop_late = false;
};

class LivenessPeer {
 public:
  explicit LivenessPeer(LivenessSession& session);

  // Ignores an invalid `datagram`.
  void handle_datagram(const wire::LivenessDatagram& datagram, TimePoint arrival_time);
  // Precedes each pass, which was due at `due_time`. Returns whether the loop must learn of a change.
  bool update_state(TimePoint now, TimePoint due_time, const RouterLag& lag);
  // Returns whether the loop should ask this peer for evidence that has passed its limit at `due_time`.
  bool take_late_evidence(TimePoint due_time, TimePoint now);

  // Starts a keepalive, unless the link is blocked, or is slow and needs none.
  void begin_keepalive(TimePoint now, bool has_ages = true);
  // Returns whether short timers need a keepalive, and schedules the next one.
  bool take_heartbeat(TimePoint now, bool is_tick) {
    return heartbeats_.take_heartbeat(now, is_tick, get_timers(), lag_.silence_grace);
  }
  // Requires is_listing(). `evidence` is at most get_arrival_time().
  void add_age(const Listing& listing, TimePoint evidence);
  // Appends the datagrams of the keepalive, if one was begun. `scratch` saves allocations.
  void finish_keepalive(TimePoint now, wire::LivenessDatagram& scratch,
                        std::vector<LivenessDatagram>& datagrams);

  void count_listing(bool is_added) { listing_count_ += is_added ? 1 : -1; }
  [[nodiscard]] LivenessSession& get_session() const { return *session_; }
  // Whether the keepalives of this pass have ages.
  [[nodiscard]] bool can_list_ages() const { return can_list_ages_; }
  [[nodiscard]] bool is_listing() const { return has_ages_ && can_list_ages_; }
  // Of a whole list.
  [[nodiscard]] std::size_t get_max_age_count() const { return max_age_count_; }
  // Of the newest datagram. Ages count back from it.
  [[nodiscard]] TimePoint get_arrival_time() const { return lease_.get_timing().received_at; }
  // When the lease needs a pass, or kNever.
  [[nodiscard]] TimePoint get_lease_deadline() const {
    return std::min(lease_deadline_, heartbeats_.get_time());
  }

 private:
  [[nodiscard]] Timers get_timers() const;
  [[nodiscard]] TimePoint get_expiry() const;
  void record_round_trip(TimePoint arrival_time, std::uint32_t train_rate_kbps);
  void update_max_age_count(TimePoint now);
  [[nodiscard]] bool is_list_complete() const { return std::cmp_less_equal(listing_count_, max_age_count_); }
  [[nodiscard]] bool has_arrival_since(TimePoint time) const {
    return received_number_ > 0 && get_arrival_time() >= time;
  }

  LivenessSession* session_;
  Lease lease_;
  SilenceTimer silence_;
  HeartbeatSchedule heartbeats_;
  TrainMeter trains_;
  RouterLag lag_;
  Duration max_peer_grace_{};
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
  TimePoint peer_late_until_ = TimePoint::min();
  TimePoint late_report_time_;
  std::size_t max_age_count_ = 0;
  TimePoint growth_time_;                 // Of `max_age_count_`.
  LinkRate link_rate_ = LinkRate::kSlow;  // The highest since the last queue.
  bool may_peer_list_ages_ = false;
  bool has_peer_seen_loss_ = false;
  bool can_list_ages_ = false;
  bool is_keepalive_begun_ = false;
  bool has_ages_ = false;  // The keepalive that is begun.
};

}  // namespace pomona
