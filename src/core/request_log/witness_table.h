// The witness role: the latest replica set of each log whose owner has named this router. The topology record
// repeats them, so that an owner which has forgotten a change of its replicas learns of it.
#pragma once

#include "core/model/context.h"
#include "core/request_log/log_codec.h"

namespace pomona {

class WitnessTable {
 public:
  WitnessTable(Context& context, std::string name, const StoredState& stored_state);

  // Stores the set of `notice` if that names this router, or is later than a stored set of `owner`.
  void handle_notice(const std::string& owner, const wire::ReplicaSetNotice& notice);
  void handle_storage_synced(std::uint64_t sequence);
  // Adds only the durable sets, since their owners take them as acknowledgments.
  void fill_notice(wire::ReplicaSetNotice& notice) const;
  // Changes whenever the result of fill_notice() does.
  [[nodiscard]] std::uint64_t get_notice_version() const { return notice_version_; }

 private:
  struct UnsyncedSet {
    std::uint64_t storage_sequence = 0;
    wire::WitnessedSet set;
  };

  [[nodiscard]] const wire::WitnessedSet* find_latest_set(const std::string& owner) const;

  Context& context_;
  std::string name_;
  std::map<std::string, wire::WitnessedSet> synced_sets_;  // By owner.
  std::map<std::string, UnsyncedSet> unsynced_sets_;       // By owner.
  std::uint64_t notice_version_ = 0;
};

}  // namespace pomona
