// Builds this router's two records, and decides when a change is worth a new version.
//
// A lost link is advertised at once. Links that come up share a record. Bandwidth changes wait for a tick, so
// that all routers' records travel in one round. A router without a bandwidth record has nothing reserved, so
// a cold start floods none.
#pragma once

#include <set>

#include "core/adjacency/adjacency_table.h"
#include "core/flooding/synchronizer.h"
#include "core/link_state/bandwidth_pacing.h"
#include "core/link_state/version_counter.h"

namespace pomona {

class Originator {
 public:
  Originator(Context& context, const StoredState& stored_state, LocalLinkSource source,
             const AdjacencyTable& adjacencies, Database& database, Synchronizer& synchronizer);

  // The first call originates the first record.
  void reconfigure(const RouterSettings& settings);
  void set_drain_state(bool is_router_drained, const std::set<LinkId>& drained_links,
                       const std::vector<DrainId>& saved_drains);
  void set_replica_set_notice(std::string notice);
  void set_switch_gap(const std::optional<SwitchGap>& gap);
  // The record of a lost link waits this long.
  void set_withdrawal_delay(Duration delay) { withdrawal_delay_ = delay; }
  void handle_adjacency_change(AdjacencyChange change);
  void handle_delay_changed() { update_topology(); }
  void handle_bandwidth_changed() { has_unchecked_bandwidth_ = true; }
  // The bandwidth of the largest down tunnel that has found no path, or 0.
  void set_needed_bandwidth(Mbps needed_mbps);
  void set_contention_end_time(TimePoint time) { contention_end_time_ = time; }
  // The network holds `version` of an own record, which is newer than the database's.
  void handle_conflicting_version(RecordKind kind, const RecordVersion& version);

  void run_timers();
  [[nodiscard]] TimePoint get_next_deadline() const;
  [[nodiscard]] bool has_unadvertised_changes() const;
  [[nodiscard]] std::uint64_t get_record_count() const { return record_count_; }
  [[nodiscard]] std::uint64_t get_jump_count() const { return versions_.get_jump_count(); }

 private:
  void schedule_link_up();
  void align_link_up();
  [[nodiscard]] TimePoint get_link_up_time() const;
  // When the changes that have already happened are next checked or advertised.
  [[nodiscard]] TimePoint get_pacing_deadline() const;
  [[nodiscard]] TimePoint get_due_time(Urgency urgency) const;
  void check_bandwidth();
  // Whether the bandwidth record, which is due, may wait for another tick.
  [[nodiscard]] bool may_postpone_bandwidth();
  // These originate a record only if its content changed, or if it must replace a conflicting one.
  void update_topology();
  void update_bandwidth();
  // Omits the drains and the notice that exceed kMaxTopologyRecordBytes.
  [[nodiscard]] std::string make_topology_body();
  [[nodiscard]] BandwidthContent make_bandwidth_content() const;
  [[nodiscard]] bool is_advertised(const BandwidthContent& content) const;
  void originate_record(RecordKind kind, const std::string& body);
  [[nodiscard]] bool is_replacement_due(RecordKind kind) const;
  [[nodiscard]] const Record& get_own_record(RecordKind kind) const;
  [[nodiscard]] NodeIndex get_own_node() const;

  Context& context_;
  LocalLinkSource source_;
  const AdjacencyTable& adjacencies_;
  Database& database_;
  Synchronizer& synchronizer_;
  VersionCounter versions_;
  Timers timers_;
  TopologyContent topology_;
  std::set<LinkId> drained_links_;
  std::vector<DrainId> saved_drains_;
  std::size_t max_drain_count_ = 0;
  bool is_topology_truncated_ = false;
  PerKind<TimePoint> replace_at_{kNever, kNever};
  std::uint64_t record_count_ = 0;

  TimePoint penalty_ends_at_ = kNever;  // The earliest among the links that are advertised as unstable.
  Duration withdrawal_delay_{};
  TimePoint withdrawal_due_at_ = kNever;
  TimePoint link_up_due_at_ = kNever;
  TimePoint loading_ends_at_ = kNever;  // The timeout, while a link-up waits for the database.
  TimePoint last_link_up_at_ = TimePoint::min();
  Duration link_up_delay_{};

  bool has_unchecked_bandwidth_ = false;
  bool has_change_since_postponement_ = false;
  Instant bandwidth_changed_at_;  // The first change since the last check.
  TimePoint contention_end_time_ = TimePoint::min();
  TimePoint bandwidth_check_at_ = kNever;  // The next round, at which the changes are classified.
  TimePoint bandwidth_due_at_ = kNever;
  TimePoint unadvertised_since_ = kNever;  // The first change that the record lacks, once it is checked.

  std::uint64_t large_increase_count_ = 0;  // That of the database, as of `last_large_increase_at_`.
  TimePoint last_large_increase_at_ = TimePoint::min();
  Mbps needed_mbps_ = 0;
  TimePoint need_expires_at_ = TimePoint::min();
  bool has_unadvertised_need_ = false;
};

}  // namespace pomona
