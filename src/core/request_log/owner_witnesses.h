// The owner's side of WitnessTable. Each state names a few routers near the owner as its witnesses. A change
// that the former replicas may have missed commits nothing until all of those have stored it, so a start
// needs to read only one of them. See journal/replica-set-witnesses.md.
#pragma once

#include "core/request_log/replica_membership.h"

namespace pomona {

class OwnerWitnesses {
 public:
  OwnerWitnesses(const RouterSettings& settings, const ReplicaMembership& membership);

  // Returns whether the neighbors have changed.
  bool set_neighbors(const RouterSettings& settings);
  // `neighbors` are those in the topology record of `witness`. Returns whether they have changed.
  bool set_witness_neighbors(const std::string& witness, ReplicaNames neighbors);
  // The topology record of `router` lists `set`, which is of this log's owner and generation.
  void handle_witnessed_set(const std::string& router, const wire::WitnessedSet& set);
  // The database has a topology record of `router` from after this start.
  void handle_record_read(const std::string& router) { read_routers_.insert(router); }
  // An operator accepts that the change in `state` stays unconfirmed.
  void waive_confirmation(const LogHeader& state) { waived_epoch_ = state.replica_set_epoch; }
  // Fixes the lists of the epoch that continues `previous` under the active replica set.
  void begin_epoch(const LogHeader& previous);
  void handle_epoch_stored() { sent_witnesses_ = lists_.current; }

  [[nodiscard]] const WitnessLists& get_lists() const { return lists_; }
  [[nodiscard]] ReplicaNames choose_witnesses(const LogHeader& previous) const;
  // Returns the routers for which the change in `state` waits. It is empty once the change is confirmed.
  [[nodiscard]] ReplicaNames list_uninformed_witnesses(const LogHeader& state) const;
  [[nodiscard]] bool has_read_witness(const LogHeader& state) const;
  // Returns the latest set that a witness has of the log of `state`, if it is later than `state`.
  [[nodiscard]] std::optional<ReplicaNames> find_later_set(const LogHeader& state) const;

 private:
  [[nodiscard]] bool has_stored_set(const std::string& router, const LogHeader& state) const;

  const ReplicaMembership& membership_;
  std::string name_;
  std::set<std::string> neighbors_;
  std::pair<std::string, ReplicaNames> witness_neighbors_;
  WitnessLists lists_;
  ReplicaNames sent_witnesses_;  // Of each state that this process has sent since its last own one.
  std::map<std::string, wire::WitnessedSet> witnessed_sets_;  // By witness.
  std::set<std::string> read_routers_;
  std::uint64_t waived_epoch_ = 0;
};

}  // namespace pomona
