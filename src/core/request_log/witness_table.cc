#include "core/request_log/witness_table.h"

namespace pomona {
namespace {

constexpr const char* kWitnessedSetTable = "witnessed_sets";

}  // namespace

WitnessTable::WitnessTable(Context& context, std::string name, const StoredState& stored_state)
    : context_(context), name_(std::move(name)) {
  if (const auto table = stored_state.find(kWitnessedSetTable); table != stored_state.end()) {
    for (const auto& [owner, value] : table->second) {
      if (wire::WitnessedSet set; parse_frame(value, set)) {
        synced_sets_.emplace(owner, std::move(set));
        ++notice_version_;
      }
    }
  }
}

const wire::WitnessedSet* WitnessTable::find_latest_set(const std::string& owner) const {
  if (const auto unsynced = unsynced_sets_.find(owner); unsynced != unsynced_sets_.end()) {
    return &unsynced->second.set;
  }
  const auto synced = synced_sets_.find(owner);
  return synced != synced_sets_.end() ? &synced->second : nullptr;
}

void WitnessTable::handle_notice(const std::string& owner, const wire::ReplicaSetNotice& notice) {
  const wire::WitnessedSet* stored = find_latest_set(owner);
  const bool is_same_log = stored != nullptr && stored->generation() == notice.generation() &&
                           stored->origin_epoch() == notice.origin_epoch();
  if (is_same_log ? notice.epoch() <= stored->epoch() : !contains_name(notice.witnesses(), name_)) {
    return;
  }
  wire::WitnessedSet set;
  set.set_owner(owner);
  set.set_generation(notice.generation());
  set.set_origin_epoch(notice.origin_epoch());
  set.set_epoch(notice.epoch());
  *set.mutable_replicas() = notice.replicas();
  const std::uint64_t sequence =
      context_.write_storage({{kWitnessedSetTable, owner, set.SerializeAsString()}});
  unsynced_sets_[owner] = {sequence, std::move(set)};
}

void WitnessTable::handle_storage_synced(std::uint64_t sequence) {
  notice_version_ += std::erase_if(unsynced_sets_, [&](const auto& entry) {
    const bool is_synced = entry.second.storage_sequence <= sequence;
    if (is_synced) {
      synced_sets_[entry.first] = entry.second.set;
    }
    return is_synced;
  });
}

void WitnessTable::fill_notice(wire::ReplicaSetNotice& notice) const {
  for (const auto& [owner, set] : synced_sets_) {
    *notice.add_witnessed_sets() = set;
  }
}

}  // namespace pomona
