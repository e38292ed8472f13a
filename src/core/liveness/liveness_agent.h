// The work of a router's liveness thread: it keeps leases and passes evidence upstream, however late the
// event loop runs. Like the router, it does no I/O and reads no clock. See docs/protocol/liveness.md.
//
// A host repeats these steps:
//   1. handle_datagram for each datagram that has arrived;
//   2. run_pass, if update_deadline is due;
//   3. a sleep until update_deadline, or until the router's Output::wakes_liveness_thread.
#pragma once

#include "core/liveness/listing_table.h"
#include "core/liveness/liveness_peer.h"

namespace pomona {

// What the host has observed of the event loop.
struct LoopState {
  TimePoint due_time = kNever;  // When it last made progress, or when its sleep was to end.
  // Since then it may be blocked or spin. One that only waits for a core is not hung.
  TimePoint hung_since = kNever;
};

struct LivenessOutput {
  std::vector<LivenessDatagram> datagrams;
  bool wakes_loop = false;  // The host then runs a slice of the router.
  // The evidence of a tunnel may have expired, and the loop must report that however busy the machine is. It
  // applies until the next pass.
  bool is_loop_urgent = false;
};

class LivenessAgent {
 public:
  // A hung loop gets no further keepalives after this time, so its adjacencies end.
  static constexpr Duration kMaxHangTime = std::chrono::seconds(3);

  // A longer list leaves in parts, so that it neither overflows the neighbor's socket nor exceeds 32 Mbit/s.
  static constexpr std::size_t kMaxPartAgeCount = 4096;
  static constexpr Duration kPartInterval = std::chrono::milliseconds(6);

  explicit LivenessAgent(LivenessChannel& channel) : channel_(channel) {}

  // `arrival_time` must not precede the sending of the datagram.
  void handle_datagram(LivenessSessionId session, std::string_view bytes, TimePoint arrival_time);
  // Takes the loop's commands, and returns when the next pass is due.
  TimePoint update_deadline();
  // `now` follows all arrival times.
  [[nodiscard]] LivenessOutput run_pass(TimePoint now, const LoopState& loop);

 private:
  void apply_commands();
  void apply_command(const liveness_command::OpenSession& command);
  void apply_command(const liveness_command::CloseSession& command);
  void apply_command(const Listing& listing);
  void apply_command(const liveness_command::RemoveListing& command);
  [[nodiscard]] LivenessPeer* find_peer(LivenessSessionId id);
  RouterLag measure_lag(TimePoint now, const LoopState& loop);
  // Continues the list of `group`. Returns false if it has none in progress.
  bool continue_list(ListingGroup& group, TimePoint now, TimePoint max_evidence);
  static void list_part(ListingGroup& group, LivenessPeer& upstream, TimePoint now, TimePoint max_evidence);
  // Sends the ages of `group` if they are due, and schedules the next look at them.
  void run_group(ListingGroup& group, TimePoint now, bool is_tick, TimePoint max_evidence,
                 LivenessOutput& output);
  // Begins a keepalive that is due before its tick, and reports late and returning evidence. `upstream` is
  // the peer to which this thread lists `listing`, or nullptr.
  void check_listing(ListingEntry& listing, LivenessPeer* upstream, TimePoint now, TimePoint max_evidence,
                     LivenessOutput& output);
  static void watch_listing(Listing& listing, TimePoint now, LivenessOutput& output);
  // The next look is due at `time`, or soon if that has passed.
  void schedule_listing(const Listing& listing, TimePoint time, TimePoint now);
  // A tick sends a keepalive with ages on every link.
  void schedule_tick(TimePoint now);
  [[nodiscard]] TimePoint get_deadline() const;

  LivenessChannel& channel_;
  std::vector<LivenessSessionId> peer_ids_;  // In ascending order, like `peers_`.
  std::vector<LivenessPeer> peers_;
  ListingTable listings_;
  wire::LivenessDatagram scratch_;
  TimePoint tick_time_ = kNever;
  TimePoint due_time_ = kNever;    // Of the next scan, which is a pass that looks at the listings.
  TimePoint lease_time_ = kNever;  // Of the next pass for a lease, a heartbeat or a part of a list.
  TimePoint earliest_scan_time_;
  TimePoint earliest_pass_time_;
  TimePoint planned_time_ = kNever;  // For which the last pass has planned the next one.
  Duration average_lag_{};
  Duration last_lag_{};
  KeepaliveLag peak_lag_;
  TimePoint saturated_until_ = TimePoint::min();
};

}  // namespace pomona
