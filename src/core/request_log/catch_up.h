// The two rounds that establish an epoch. They run at every start, because no router can tell that its disk
// is old:
//   1. Read the replicas, and have an epoch above everything read promised by a majority and the own disk.
//   2. Have a majority store the state with the highest position under that epoch, then write the own copy.
// A ready owner repeats them with its own state, to change its replica set or to pass a higher promise.
#pragma once

#include "core/request_log/own_copy.h"
#include "core/request_log/replica_session.h"

namespace pomona {

using ReplicaSessions = std::vector<ReplicaSession>;

// Returns the sorted names of `sessions`.
std::vector<std::string> get_replica_set(const ReplicaSessions& sessions);

// Returns the members of `old_replicas` that `new_replicas` lacks.
std::vector<std::string> list_removed_replicas(const std::vector<std::string>& old_replicas,
                                               const std::vector<std::string>& new_replicas);

// Returns whether an entry that a majority of `old_replicas` stored may be on none of `new_replicas`.
bool is_majority_removed(const std::vector<std::string>& old_replicas,
                         const std::vector<std::string>& new_replicas);

class CatchUp {
 public:
  CatchUp(Context& context, OwnCopy& own_copy, ReplicaSessions& sessions)
      : context_(context), own_copy_(own_copy), sessions_(sessions) {}

  // Takes every step that the sessions and the own copy now allow. Once an epoch is established, that is
  // sending the state to each replica that connects.
  void advance_rounds();
  void handle_replica_set_changed();
  void waive_quorum();  // Requires !is_ready().

  [[nodiscard]] bool is_ready() const { return is_ready_; }
  // Whether appends may be written and committed.
  [[nodiscard]] bool is_established() const { return phase_ == Phase::kEstablished; }
  [[nodiscard]] std::uint64_t get_epoch() const { return epoch_; }
  // Whether the replica has answered, and can store this owner's state.
  [[nodiscard]] bool is_writable(const ReplicaSession& session) const;
  // Whether the replica holds a state that a later owner of the same name has written.
  [[nodiscard]] bool is_superseded(const ReplicaSession& session) const;
  // Whether the replica set has changed, so that round 1 needs an answer from every replica.
  [[nodiscard]] bool is_changing_replica_set() const { return is_changing_replica_set_; }
  // Says what an unfinished round waits for.
  [[nodiscard]] std::string describe_wait() const;

 private:
  enum class Phase : std::uint8_t {
    kPromising,
    kFetching,
    kBlocked,  // The configuration has dropped a majority of the replicas. Only an operator can continue.
    kStoring,
    kWritingOwnCopy,
    kEstablished,
  };

  void restart_rounds();
  void run_promise_round();
  [[nodiscard]] bool has_read_quorum() const;
  void choose_epoch();
  void choose_state();
  void receive_fetched_state();
  void begin_store_round(const LogHeader& source_header);
  void send_state_to_new_sessions();
  void finish_store_round();

  [[nodiscard]] std::size_t get_write_quorum() const;
  [[nodiscard]] bool has_promised(const ReplicaSession& session) const;
  [[nodiscard]] bool has_higher_promise(const ReplicaSession& session) const;
  [[nodiscard]] LogHeader make_state_header() const;

  Context& context_;
  OwnCopy& own_copy_;
  ReplicaSessions& sessions_;
  Phase phase_ = Phase::kPromising;
  std::uint64_t epoch_ = 0;             // 0 until round 1 has its read quorum.
  std::uint64_t last_store_epoch_ = 0;  // The latest epoch under which this process has sent its state.
  std::size_t source_index_ = 0;        // In kFetching: the session that sends the state.
  std::optional<LogEntries> fetched_entries_;  // nullopt if the own copy has the highest position.
  std::uint64_t fetched_index_ = 0;
  std::vector<std::string> dropped_replicas_;  // In kBlocked.
  bool is_ready_ = false;
  bool is_quorum_waived_ = false;
  bool is_changing_replica_set_ = false;
};

}  // namespace pomona
