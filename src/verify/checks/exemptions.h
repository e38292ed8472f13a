// Every case in which the checkers accept a finding, because a fault or an operator's
// change explains it. Each exemption is limited to the elements and the time that its cause can affect.
// journal/fault-exploration.md justifies them.
#pragma once

#include <set>

#include "core/model/context.h"
#include "verify/checks/checker_options.h"
#include "verify/checks/network_mirror.h"

namespace pomona::verify {

// Returns the word after `prefix`, or an empty string.
std::string parse_name_after(std::string_view prefix, std::string_view message);

class Exemptions {
 public:
  // Both arguments must outlive this object.
  Exemptions(const NetworkMirror& mirror, const CheckerOptions& options);

  // Every other call refers to this time.
  void set_time(UnixTime time) { now_ = time; }

  void record_action(const WorkloadAction& action);
  // The request log of `router` catches up again, and so do the copies that it holds.
  void record_handover(const std::string& router);
  // Call it after may_raise_alarm.
  void record_alarm(const std::string& router, const AlarmEvent& alarm);
  // `router` has committed the entry `index` of its request log, so that entry is on its own disk.
  void record_commit(const std::string& router, std::uint64_t index);
  void record_disk_health(const std::string& router, bool is_healthy);
  // A queue in both directions of the link, or a low bit rate. Zero and false end it.
  void record_link_impairment(const std::string& link, Duration queueing_delay, bool is_slow);
  // An empty `side` ends the partition.
  void record_management_partition(const std::set<std::string>& side);
  // Rows on the disk of a stopped router have been changed.
  void record_disk_damage(const std::string& router);
  // Every write that the stopped router had begun is on its disk. Call it before record_action of the start.
  void record_synced_disk(const std::string& router) { synced_disks_.insert(router); }
  // The disk of the running `router` holds a copy of its own request log.
  void record_stored_copy(const std::string& router) { routers_with_stored_copy_.insert(router); }
  // Call it before the router has applied `settings`.
  void record_reconfiguration(const RouterSettings& settings);
  // Ends the exemptions of the link changes that have been reverted.
  void record_convergence();
  // `status` must be exact: no replica may have failed without its owner knowing.
  void record_replicas(const StatusView& status);

  [[nodiscard]] bool may_lose_adjacency(const std::string& link, UnixTime up_since = kEndOfTime) const;
  // Whether queues or slow links on `path` may have made the head-end's evidence too old.
  [[nodiscard]] bool may_lack_evidence(const Path& path) const;
  // Whether a drain or another metric may have taken messages off the shortest paths of the topology at
  // `since` or later.
  [[nodiscard]] bool has_changed_routing(UnixTime since) const;
  [[nodiscard]] bool was_impaired(const std::string& link, UnixTime since) const;
  // The checker judges constraints by the SRLGs and administrative groups of the topology.
  [[nodiscard]] bool has_changed_groups() const { return has_changed_groups_; }
  [[nodiscard]] bool has_changed_delay(const Path& path) const;
  // These return the topology with the least or the greatest delay that each direction has been configured
  // with since the last convergence.
  [[nodiscard]] const NetworkGraph& get_least_delay_graph() const {
    return delay_graphs_ ? delay_graphs_->least : mirror_.get_graph();
  }
  [[nodiscard]] const NetworkGraph& get_greatest_delay_graph() const {
    return delay_graphs_ ? delay_graphs_->greatest : mirror_.get_graph();
  }
  // Returns the topology's limit, unless a reload has raised it.
  [[nodiscard]] Mbps get_max_reservable(DirectionIndex direction) const;
  // Whether the own copy of `router` may be missing, old or damaged.
  [[nodiscard]] bool may_lack_own_copy(const std::string& router) const {
    return lost_copies_.contains({router, router});
  }
  // Only a router without any copy of its request log counts as drained. An old copy suffices.
  [[nodiscard]] bool may_count_as_drained(const std::string& router) const {
    return may_lack_own_copy(router) && !routers_with_stored_copy_.contains(router);
  }
  // Whether a link may admit less than the topology says.
  [[nodiscard]] bool has_restricted_links() const {
    return has_changed_groups_ || has_lowered_capacities_ || !removed_links_.empty();
  }
  [[nodiscard]] bool may_raise_alarm(const std::string& router, const AlarmEvent& alarm) const;
  // Whether a fault since `sent` explains that a write to `owner` has an unknown outcome: one of the owner's
  // process or disk, or enough at its replicas to leave no quorum.
  [[nodiscard]] bool may_fail_write(const std::string& owner, UnixTime sent) const;
  // Whether `router` has at some time since `sent` used the timed retries that replace feedback.
  [[nodiscard]] bool has_lacked_feedback(const std::string& router, UnixTime sent) const;
  // Whether `owner` may lack its read or write quorum in a quiet network.
  [[nodiscard]] bool may_lack_quorum(const std::string& owner) const;
  // Whether `owner` may still wait for a member of its new replica set.
  [[nodiscard]] bool may_use_old_replicas(const std::string& owner) const;

 private:
  // What an owner last reported, without what has failed since.
  struct Replication {
    bool is_ready = false;
    std::set<std::string> caught_up_replicas;
  };

  struct Impairment {
    Duration queueing_delay{};
    bool is_slow = false;
    UnixTime start;
    UnixTime end = kEndOfTime;
  };

  struct DelayGraphs {
    NetworkGraph least;
    NetworkGraph greatest;
  };

  struct Pause {
    std::string router;
    UnixTime start;
    UnixTime end;
  };

  [[nodiscard]] bool may_report_disk_fault(const std::string& reporter, const std::string& disk) const;
  // Returns the worst of what has recently applied to the link.
  [[nodiscard]] Impairment get_impairment(const std::string& link) const;
  [[nodiscard]] bool may_measure_delay(const std::string& router, const std::string& link,
                                       Duration delay) const;
  [[nodiscard]] bool may_raise_disk_alarm(const std::string& router, const std::string& code) const;
  [[nodiscard]] bool may_raise_session_alarm(const SessionId& session, const std::string& code) const;
  [[nodiscard]] bool has_had_outage(const std::string& router, UnixTime since) const;
  void record_process_end(const std::string& router);
  void record_start(const StartRouterAction& start);
  void record_disk_loss(const std::string& router);
  void record_resumption(const std::string& router);
  void record_link_changes(const RouterSettings& settings);
  void record_delays(const RouterSettings& settings, bool has_converged);
  [[nodiscard]] bool reports_lost_commit(const std::string& router, const AlarmEvent& alarm) const;

  const NetworkMirror& mirror_;
  const CheckerOptions& options_;
  UnixTime now_;
  std::map<std::string, std::vector<LinkSettings>> initial_links_;  // By router.
  std::set<std::string> removed_links_;
  std::map<std::string, std::vector<Impairment>> impairments_;  // By link, oldest first.
  std::set<std::string> links_with_changed_delay_;
  // By router and link: what the alarms for impaired links have announced.
  std::map<std::pair<std::string, std::string>, Duration> measured_delays_;
  std::optional<DelayGraphs> delay_graphs_;  // Set by the first change of a delay.
  std::map<DirectionIndex, Mbps> raised_limits_mbps_;
  bool has_changed_groups_ = false;
  bool has_changed_metrics_ = false;
  bool has_lowered_capacities_ = false;
  std::map<std::string, UnixTime> restart_times_;
  // The copies on an empty, old or damaged disk, until they are seen caught up. An own copy has its owner as
  // `replica`.
  std::set<SessionId> lost_copies_;
  // The routers whose own copy may lack an interrupted write, until they are seen ready.
  std::set<std::string> interrupted_routers_;
  std::set<std::string> synced_disks_;              // Until their next start.
  std::set<std::string> routers_with_stored_copy_;  // Until their next start.
  std::set<std::string> damaged_disks_;
  std::map<std::string, std::uint64_t> commit_indexes_;  // By router: the least that its own copy must have.
  std::vector<Pause> pauses_;                            // In the order of their ends.
  // By router: the alarms that its start explains, once each, until it is seen ready.
  std::map<std::string, std::set<std::string>> start_alarm_codes_;
  // By router: the generation that its own copy is known to have.
  std::map<std::string, std::uint64_t> stored_generations_;

  // The end of the latest fault of each router or session, or kEndOfTime while it lasts.
  std::map<std::string, UnixTime> disk_fault_ends_;
  std::map<SessionId, UnixTime> partition_ends_;
  std::map<std::string, UnixTime> process_start_times_;  // Of the latest start or resumption.
  // Of the latest reconfiguration before or after which the router had no feedback.
  std::map<std::string, UnixTime> times_without_feedback_;

  std::map<std::string, Replication> replication_;  // By owner.
  std::set<std::string> owners_with_new_replicas_;  // Until they are seen ready.
};

}  // namespace pomona::verify
