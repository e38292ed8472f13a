// Derives the outages of a head-end's tunnels from their transitions. A transition costs a few copies, and
// everything else waits for the host. See journal/outage-records.md.
#pragma once

#include <deque>

#include "core/model/outage_batch.h"
#include "core/model/records.h"
#include "core/tunnels/head_end_part.h"

namespace pomona {

// What a pass needs to know of the rest of the router.
struct OutageSources {
  std::function<const std::string&(RouterId)> get_topology_record;  // Its body, or an empty one.
  std::function<bool(NodeIndex)> is_reachable;
  TimePoint oldest_evidence;  // No tunnel that reads up has older evidence.
  bool was_disk_outdated = false;
};

class OutageRecorder : HeadEndPart {
 public:
  explicit OutageRecorder(const HeadEndPart& part);

  // `tunnel` has just made `transition`.
  void record_transition(const Tunnel& tunnel, const TunnelTransition& transition);

  // The latest transition has created `tunnel` from a backup.
  void record_restore(const Tunnel& tunnel);

  // Returns the next batch of the running pass, or the first of a new one.
  [[nodiscard]] OutageBatch take_batch(const OutageSources& sources);
  // Drops what has ended, and starts a session that follows a gap. The host calls it after it has lost a
  // batch.
  void restart_session();
  // Since when a tunnel that is up has had its path. A restart hands it over.
  [[nodiscard]] TimePoint get_up_time(TunnelId tunnel) const { return tunnels_.at(tunnel).up_since; }
  void set_up_time(TunnelId tunnel, TimePoint time) { tunnels_.at(tunnel).up_since = time; }
  [[nodiscard]] TimePoint get_last_detection_time() const { return last_detection_time_; }
  // When the first outage ended that the host still has without its end, or kNever.
  [[nodiscard]] TimePoint get_unstored_end_time() const { return unstored_end_time_; }

 private:
  class RecordCache;

  template <typename Update>
  struct Timed {
    Update update;
    TimePoint time;
  };

  struct TrackedTunnel {
    std::string name;
    std::string customer;
    Route route;                      // Since `up_since`. Empty during an outage.
    TimePoint up_since;               // Earlier time belongs to another route, or to another outage.
    std::uint64_t outage_number = 0;  // Of the outage that lasts, or 0.
  };

  struct PendingOutage {
    OutageUpdate update;
    Route route;  // For the outage of a start, the last one before it.
    std::optional<LinkId> failed_link;
    // If a repair was the only notice: the links at the start and at the end of `route` that it has kept.
    std::size_t kept_prefix_count = 0;
    std::size_t kept_suffix_count = 0;
    std::unique_ptr<OutageUpdate> down_links;  // Names those of `route` that a pass has first found down.
    TimePoint up_since;
    TimePoint evidence_time;  // Every link of `route` has worked at or after it.
    TimePoint detection_time;
    TimePoint link_failure_time = kNever;  // The earliest of a link of `route`, once a record has told it.
    TimePoint link_down_time = kNever;     // Later than that, if the link has probably worked for longer.
    TimePoint start;
    TimePoint end = kNever;
    bool has_cause_report = false;  // `link_failure_time` includes a loss that can have caused the notice.
    bool is_suspected = false;  // The tunnel left `route` without a notice, which may have been on its way.
    bool is_queued = false;
    bool is_stored = false;
    // Of the unknown time before it, which the next update replaces.
    std::optional<Timed<UnixTime>> stored_unknown_start;
  };

  void record_period(TrackedTunnel& tracked, const Tunnel& tunnel, const TunnelTransition& transition);
  PendingOutage& add_outage(TrackedTunnel& tracked, const Tunnel& tunnel);
  void update_outage(TrackedTunnel& tracked, const Tunnel& tunnel, const TunnelTransition& transition);
  void end_outage(PendingOutage& outage);
  void queue_outage(PendingOutage& outage);
  // Sets the start, the links and the SRLGs from the losses that the routers of the route have advertised.
  void locate_failure(PendingOutage& outage, RecordCache& records) const;
  // Applies the losses of `edge` that were detected from `earliest_detection` on. Returns whether one was
  // detected before the outage.
  bool match_losses(PendingOutage& outage, EdgeIndex edge, TimePoint earliest_detection,
                    RecordCache& records) const;
  [[nodiscard]] static bool can_cause_notice(const PendingOutage& outage, LinkId link);
  // Names the links of the route that are down now.
  void add_down_links(const PendingOutage& outage, RecordCache& records, OutageUpdate& update) const;
  // Returns since when the path may have been broken before the stored outage, or kNever.
  [[nodiscard]] TimePoint find_unknown_start(const PendingOutage& outage, RecordCache& records) const;
  // Moves the start of `outage` to the time from which it is certain. Returns the start of the unknown time
  // before it, or kNever.
  TimePoint split_unknown_time(PendingOutage& outage, RecordCache& records) const;
  // Returns when a neighbor last heard this router within `interval`, as far as its losses tell.
  [[nodiscard]] UnixTime find_last_activity_time(UnixInterval interval, RecordCache& records) const;
  [[nodiscard]] bool has_lost_all_links(RecordCache& records) const;
  // Returns what the wall clock, as it is now, would have shown at `time`, when it showed `wall`.
  [[nodiscard]] UnixTime correct_wall_time(UnixTime wall, TimePoint time) const;
  // Applies what is now known to an outage that is not settled. Returns the result of split_unknown_time.
  TimePoint revise_outage(PendingOutage& outage, RecordCache& records) const;
  void append_update(std::uint64_t number, RecordCache& records, OutageBatch& batch);

  absl::flat_hash_map<TunnelId, TrackedTunnel> tunnels_;
  std::map<std::uint64_t, PendingOutage> outages_;  // Those that last, or that the host still lacks.
  std::deque<Timed<TunnelPeriodUpdate>> periods_;
  std::deque<std::uint64_t> queued_numbers_;
  std::optional<Timed<OutageSession>> new_session_;
  // What remains of the running pass, and what it will claim.
  std::size_t pass_period_count_ = 0;
  std::size_t pass_outage_count_ = 0;
  TimePoint pass_recorded_until_;
  std::uint64_t last_number_ = 0;
  TimePoint last_detection_time_ = TimePoint::min();
  TimePoint unstored_end_time_ = kNever;
};

}  // namespace pomona
