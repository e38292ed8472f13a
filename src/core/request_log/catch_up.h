// The two rounds that establish an epoch. They run at every start, because no router can tell that its disk
// is old:
//   1. Read the replicas, and have an epoch above everything read promised by a majority and the own disk.
//   2. Have a majority store the best state read under that epoch, then write the own copy.
// A ready owner repeats them with its own state, to change its replica set, to adopt a network_id or other
// witnesses, or to pass a higher promise.
#pragma once

#include "core/request_log/owner_witnesses.h"
#include "core/request_log/state_fetcher.h"
#include "core/request_log/unread_routers.h"

namespace pomona {

class CatchUp {
 public:
  enum class Mode : std::uint8_t {
    kStart,            // The rounds adopt the best state of a read quorum.
    kRecovery,         // An operator has waived the quorum. Tied logs return the mode to kStart.
    kReconfiguration,  // Final: the owner is ready, and any further rounds store its own state.
  };

  CatchUp(Context& context, const RouterSettings& settings, OwnCopy& own_copy, ReplicaMembership& membership);

  // Takes every step that the sessions and the own copy now allow. Once an epoch is established, that is
  // sending the state to each replica that connects.
  void advance_rounds();
  // Call this when the active replica set has changed. Requires !is_writing_own_copy().
  void restart_rounds();
  void reconfigure(const RouterSettings& settings);
  void handle_new_neighbors() { has_new_neighbors_ = true; }
  // If is_ready(), it only ends the wait for witnesses.
  void begin_recovery();
  [[nodiscard]] OwnerWitnesses& get_witnesses() { return witnesses_; }
  // The topology record of `router` says that it holds a copy of this log.
  void add_advertised_replica(const std::string& router, std::uint64_t replica_set_epoch) {
    advertised_replicas_[router] = std::max(advertised_replicas_[router], replica_set_epoch);
  }
  void handle_topology_loaded() {
    topology_knowledge_ = std::max(topology_knowledge_, TopologyKnowledge::kLoaded);
  }
  void set_unread_routers(UnreadRouters routers) { unread_routers_ = std::move(routers); }
  void handle_census_completed() {
    topology_knowledge_ =
        unread_routers_.adjacent.empty() ? TopologyKnowledge::kCensus : TopologyKnowledge::kAllButOne;
  }
  // The previous process was ready, so the own disk has every committed entry, and names the latest set.
  void skip_census() { topology_knowledge_ = TopologyKnowledge::kCensus; }
  // The previous process was ready with the own copy, so the rounds store that state.
  void resume_ready() {
    mode_ = Mode::kReconfiguration;
    last_store_epoch_ = own_copy_.get_header().position.epoch;
  }

  [[nodiscard]] Mode get_mode() const { return mode_; }
  [[nodiscard]] bool is_ready() const { return mode_ == Mode::kReconfiguration; }
  // Whether appends may be written and committed.
  [[nodiscard]] bool is_established() const {
    return phase_ == Phase::kEstablished && own_copy_.get_withdrawal_epoch() != epoch_ &&
           !is_change_unconfirmed();
  }
  // Whether the own state has a replica set that its former witnesses must store before any commit.
  [[nodiscard]] bool is_change_unconfirmed() const {
    return !own_copy_.get_header().witnesses.former.empty();
  }
  // Returns the witnesses for which a ready owner has waited since get_establishment_time().
  [[nodiscard]] ReplicaNames list_uninformed_witnesses() const {
    return witnesses_.list_uninformed_witnesses(own_copy_.get_header());
  }
  [[nodiscard]] TimePoint get_establishment_time() const { return establishment_time_; }
  [[nodiscard]] bool is_writing_own_copy() const { return phase_ == Phase::kWritingOwnCopy; }
  // Whether a running router may not have been reached yet. Requires !is_ready().
  [[nodiscard]] bool is_connecting() const {
    return connect_deadline_ != kNever && context_.now.monotonic < connect_deadline_;
  }
  [[nodiscard]] bool is_waiting_for_topology() const;
  [[nodiscard]] bool needs_census() const;
  // Returns the routers of which one current topology record replaces the census. Requires needs_census().
  [[nodiscard]] ReplicaNames list_usable_witnesses() const;
  // Whether a census needs none of the routers of set_unread_routers(). Requires needs_census().
  [[nodiscard]] bool can_complete_census() const;
  // Whether the staged state is the best one of a read quorum, although a census may still refute it.
  [[nodiscard]] bool has_read_best_state() const;
  [[nodiscard]] const auto& get_answered_neighbors() const { return answered_neighbors_; }
  [[nodiscard]] TimePoint get_next_deadline() const;
  [[nodiscard]] std::uint64_t get_epoch() const { return epoch_; }
  // The configured one, or else that of the log's state.
  [[nodiscard]] const std::string& get_network_id() const;
  [[nodiscard]] std::uint64_t get_generation() const { return generation_; }
  // Whether the replica has answered, and can store this owner's state.
  [[nodiscard]] bool is_writable(const ReplicaSession& session) const;
  // Whether a later owner of the same name has written the replica's state, or has removed the replica.
  [[nodiscard]] bool is_superseded(const ReplicaSession& session) const;
  // Whether is_superseded() holds for a state that does not descend from this log.
  [[nodiscard]] bool is_superseded_by_other_log(const ReplicaSession& session) const;
  // Returns why the replica cannot acknowledge a write, or an empty string.
  [[nodiscard]] std::string describe_failure(const ReplicaSession& session) const;
  [[nodiscard]] bool is_available(const ReplicaSession& session) const {
    return describe_failure(session).empty();
  }
  // Whether the own copy holds a state, or a majority of the replicas has answered without one.
  [[nodiscard]] bool has_any_copy() const;
  [[nodiscard]] bool is_fetching() const { return find_fetching_session() != nullptr; }
  // The latest replica set that any copy names, or else the advertised one, or else the active one.
  [[nodiscard]] ReplicaNames find_stored_replica_set() const;
  [[nodiscard]] bool was_disk_outdated() const { return was_disk_outdated_; }
  [[nodiscard]] bool has_repaired_own_copy() const { return has_repaired_own_copy_; }
  // Says what an unfinished round waits for.
  [[nodiscard]] std::string describe_wait() const;

 private:
  enum class Phase : std::uint8_t { kPromising, kStoring, kWritingOwnCopy, kEstablished };
  // Which topology records have passed their notices to this start.
  enum class TopologyKnowledge : std::uint8_t {
    kPartial,
    kLoaded,     // One of each router, which may be outdated.
    kAllButOne,  // The current one of all routers outside the active replica set, except at most one.
    kCensus,     // The current one of each router.
  };

  // The end of a recovery. A write with a higher index, or at a later time, is that of a successor.
  struct RecoveryPoint {
    std::uint64_t index = kMaxLogCounter;
    TimePoint time = kNever;
  };

  [[nodiscard]] std::span<ReplicaSession> get_sessions() const { return membership_.get_active_sessions(); }
  [[nodiscard]] ReadCopies read_copies() const;
  [[nodiscard]] bool needs_full_census() const;
  [[nodiscard]] bool needs_successor_census() const;
  // Whether the staged state shows that the own disk was empty, damaged or old at the start.
  [[nodiscard]] bool is_disk_lost() const;
  [[nodiscard]] bool is_disk_outdated() const;
  // Whether the only replica is the only other router of the network.
  [[nodiscard]] bool is_alone_with_replica() const;
  void record_census_answers();
  void restart_connect_timeout();
  void update_connect_deadline();
  [[nodiscard]] bool is_epoch_outdated() const;
  void run_promise_round();
  [[nodiscard]] bool has_read_quorum() const;
  [[nodiscard]] std::optional<std::string> find_blocking_error() const;
  void choose_epoch();
  void send_state_to_new_sessions();
  void finish_store_round();
  void write_recovered_state();
  void report_own_repair();

  [[nodiscard]] const ReplicaSession* find_fetching_session() const;
  // Whether a majority of the sessions satisfies `predicate`. Always true in a recovery.
  [[nodiscard]] bool has_quorum(const ReplicaMembership::SessionPredicate& predicate) const;
  [[nodiscard]] bool has_promised(const ReplicaSession& session) const;
  [[nodiscard]] bool has_higher_promise(const ReplicaSession& session) const;
  [[nodiscard]] LogHeader make_state_header() const;
  [[nodiscard]] std::string describe_census_wait() const;

  Context& context_;
  OwnCopy& own_copy_;
  ReplicaMembership& membership_;
  StateFetcher fetcher_;
  OwnerWitnesses witnesses_;
  std::string network_id_;
  std::uint64_t generation_;
  std::string only_neighbor_;
  Mode mode_ = Mode::kStart;
  Phase phase_ = Phase::kPromising;
  std::uint64_t epoch_ = 0;                    // 0 until round 1 has its read quorum.
  std::uint64_t last_store_epoch_ = 0;         // The latest epoch under which this process has sent a state.
  std::optional<std::string> blocking_error_;  // Why round 1 stops although it has its read quorum.
  Duration connect_timeout_;                   // Covers a failing connection attempt, and the next ones.
  TimePoint connect_deadline_ = kNever;        // Of the start, or of a recovery. kNever once it has passed.
  TimePoint establishment_time_;
  std::map<std::string, std::uint64_t> advertised_replicas_;
  std::map<std::string, ReplicaNames> answered_neighbors_;
  RecoveryPoint recovery_point_;  // Set from a recovery until a majority has promised an epoch.
  TopologyKnowledge topology_knowledge_;
  UnreadRouters unread_routers_;
  bool has_new_neighbors_ = false;  // The own ones or a replica's, since the witnesses were chosen.
  bool has_repaired_own_copy_ = false;
  bool was_disk_outdated_ = false;
  std::uint64_t promised_epoch_at_start_ = own_copy_.get_stored_header().promised_epoch;
};

}  // namespace pomona
