// The owner's replica sets and its sessions with their members. The *active* set commits. It differs from the
// *configured* set until its replicas have answered, so a change never costs the owner its quorum.
#pragma once

#include <functional>
#include <variant>

#include "core/request_log/replica_session.h"

namespace pomona {

class ReplicaMembership {
 public:
  // The configured set is active.
  struct Stable {};
  // Another set is active, until the configured replicas are writable and have answered a probe since then.
  struct Probing {
    ReplicaNames probed;
  };
  // The configured set is active, and in round 1 of catch-up. `previous` returns if that round fails.
  struct Switching {
    ReplicaNames previous;
    ReplicaNames omitted;  // Unavailable members of both sets, which the change does not wait for.
  };
  using State = std::variant<Stable, Probing, Switching>;
  using SessionPredicate = std::function<bool(const ReplicaSession&)>;

  ReplicaMembership(Context& context, std::string owner, const ReplicaNames& replicas);

  void set_configured_replicas(const ReplicaNames& replicas);
  void set_accepted_replicas(ReplicaNames replicas) { accepted_ = std::move(replicas); }
  // For an owner that is not ready. These two return whether the active set has changed.
  bool activate_replicas(const ReplicaNames& replicas);
  // For a ready owner: goes from Probing to Switching, or back. With `has_witnesses`, a set without its
  // quorum changes without its unavailable members.
  bool advance_change(const SessionPredicate& is_writable, const SessionPredicate& is_available,
                      bool has_witnesses = false);
  void handle_epoch_promised();
  void remove_unused_sessions();

  [[nodiscard]] const State& get_state() const { return state_; }
  [[nodiscard]] bool is_switching() const { return std::holds_alternative<Switching>(state_); }
  // Whether each active replica has answered, or is omitted from a switch.
  [[nodiscard]] bool has_all_answers() const;
  [[nodiscard]] const ReplicaNames& get_configured_replicas() const { return configured_; }
  [[nodiscard]] const ReplicaNames& get_accepted_replicas() const { return accepted_; }
  [[nodiscard]] const ReplicaNames& get_active_replicas() const { return active_; }  // Sorted.
  // The replicas that have a session and an address.
  [[nodiscard]] ReplicaNames list_dialed_replicas() const;
  [[nodiscard]] std::span<ReplicaSession> get_sessions() { return sessions_; }
  [[nodiscard]] std::span<const ReplicaSession> get_sessions() const { return sessions_; }
  [[nodiscard]] auto get_active_sessions() { return get_sessions().first(active_.size()); }
  [[nodiscard]] auto get_active_sessions() const { return get_sessions().first(active_.size()); }
  // Each active or configured replica has a session.
  [[nodiscard]] const ReplicaSession* find_session(const std::string& replica) const;
  [[nodiscard]] ReplicaSession* find_session(const std::string& replica);
  // Returns why the ready owner must not change its configured set to `replicas` now, or nullopt.
  [[nodiscard]] std::optional<std::string> find_unsafe_change(const ReplicaNames& replicas,
                                                              const SessionPredicate& is_available) const;
  // The timeouts and repairs of all sessions, including removed ones.
  [[nodiscard]] const Counters& get_counters() const { return counters_; }

 private:
  void add_sessions(const ReplicaNames& replicas);
  void reset_state();
  [[nodiscard]] ReplicaNames list_omissible_replicas(const SessionPredicate& is_available) const;
  bool probe_replicas(const ReplicaNames& replicas, Probing& probing, const SessionPredicate& is_writable);

  Context& context_;
  std::string owner_;
  State state_;
  ReplicaNames configured_;
  ReplicaNames accepted_;  // The same as `configured_`, or the set of a reload that is not yet applied.
  ReplicaNames active_;
  std::set<std::string> addressed_;       // The replicas that any configuration of this process has named.
  std::vector<ReplicaSession> sessions_;  // Those of `active_` come first.
  Counters counters_ = {{kTimeoutCounter, 0}, {kRepairCounter, 0}};
};

}  // namespace pomona
