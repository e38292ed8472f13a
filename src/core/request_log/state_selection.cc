#include "core/request_log/state_selection.h"

#include <fmt/format.h>

#include <functional>
#include <tuple>

#include "core/request_log/epoch_history.h"
#include "core/request_log/legacy_copy_adoption.h"

namespace pomona {
namespace {

std::ptrdiff_t count_equal_copies(const ReadCopies& copies, const LogHeader& header) {
  return std::ranges::count_if(copies.all, std::bind_front(&LogHeader::is_same_state, &header));
}

// Returns the copy that names the latest replica set. A removed replica has no state, but names its
// successors.
const LogHeader& find_latest_membership(const ReadCopies& copies, const LogHeader& selected) {
  const LogHeader* latest = &selected;
  for (const ReadCopy& copy : copies.all) {
    if (!copy.has_state() &&
        copy.replica_set_epoch > std::max(selected.position.epoch, latest->replica_set_epoch)) {
      latest = &copy;
    }
  }
  return *latest;
}

std::optional<std::string> find_content_conflict(const ReadCopies& copies, const LogHeader& selected) {
  if (selected.is_damaged()) {
    return "a copy is damaged, and no other has a state";
  }
  for (const ReadCopy& copy : copies.all) {
    if (copy.position > selected.position) {
      return fmt::format(
          "{} is ahead of the others but lacks their format or network_id, so its data directory is that of "
          "another network, or an earlier release has continued it",
          copy.describe_location());
    }
    if (copy.has_state() && copy.position == selected.position && copy.digest != selected.digest &&
        count_equal_copies(copies, copy) >= count_equal_copies(copies, selected)) {
      return fmt::format(
          "{} differs from another at epoch {}, index {}, and no majority shows which is intact",
          copy.describe_location(), selected.position.epoch, selected.position.index);
    }
  }
  return std::nullopt;
}

// A log that was rebuilt, or restored from snapshots, cannot know that the epochs of its predecessor had the
// offset of a recovery. Its indexes follow the clock, so they show its later writes.
bool has_later_writes(const ReadCopies& copies, const LogHeader& selected) {
  std::size_t same_epoch_count = 0;
  std::size_t later_count = 0;
  bool has_later_commit = false;
  for (const ReadCopy& copy : copies.all) {
    if (copy.position.epoch == selected.position.epoch) {
      ++same_epoch_count;
    } else if (copy.has_state() && copy.position.index > selected.position.index) {
      // If only one copy has the later entries, they may belong to an interrupted write.
      has_later_commit = ++later_count > 1 || copy.commit_index > selected.position.index;
    }
  }
  return has_later_commit && later_count >= same_epoch_count;
}

// Returns whether `selected` is ahead only by a wrong clock of copies of a log that has replaced its own.
// Without a network_id, find_origin_conflict() checks different origins.
bool is_replaced_by_other_log(const ReadCopies& copies, const LogHeader& selected) {
  if (selected.get_provenance() != Provenance::kNetworkId) {
    return false;
  }
  // An origin is the time at which a log started empty, so a later clock error does not change it.
  const auto get_start_time = [](const LogHeader& header) {
    return header.origin_epoch % kRecoveryEpochOffset;
  };
  const auto is_other_log = [&](const LogHeader& header) {
    return header.get_provenance() == Provenance::kNetworkId &&
           header.origin_epoch != selected.origin_epoch && header.position < selected.position;
  };
  std::size_t same_log_count = 0;
  std::size_t other_log_count = 0;
  bool has_later_log = false;
  for (const ReadCopy& copy : copies.all) {
    if (is_other_log(copy)) {
      ++other_log_count;
      // A copy without an append may be the state of an interrupted start. If `selected` has no origin, only
      // the indexes can show that its log is the earlier one.
      const std::uint64_t min_index = selected.origin_epoch == 0 ? selected.position.index : 0;
      has_later_log |= copy.position.index > min_index && get_start_time(copy) > get_start_time(selected);
    } else if (selected.shares_origin_with(copy)) {
      ++same_log_count;
    }
  }
  // An origin can be from a wrong clock too. But a replica on an old disk is not caught up, and at most two
  // disks are old, unless a recovery has abandoned others.
  const bool is_other_log_current =
      other_log_count > same_log_count + 1 || copies.has_caught_up_copy(is_other_log);
  return other_log_count >= same_log_count &&
         (has_later_log || (is_other_log_current && selected.position.epoch < kRecoveryEpochOffset));
}

bool precedes_rebuild(const ReadCopies& copies, const LogHeader& selected) {
  return (selected.position.epoch >= kRecoveryEpochOffset && has_later_writes(copies, selected)) ||
         is_replaced_by_other_log(copies, selected);
}

// Returns the locations of the copies with the origin of `log`.
std::vector<std::string> list_holders(const ReadCopies& copies, const LogHeader& log) {
  std::vector<std::string> holders;
  for (const ReadCopy& copy : copies.all) {
    if (log.shares_origin_with(copy)) {
      holders.push_back(copy.describe_location());
    }
  }
  return holders;
}

std::string describe_holders(const std::vector<std::string>& holders) {
  return holders.empty() ? "the fetched state" : fmt::format("{}", fmt::join(holders, " and "));
}

// Returns whether `other` is of another log than `selected`, and only clocks say that `other` is the earlier
// one. A log that starts empty has no record of its predecessor, so only the disks can show the order: at
// most kMaxOldDiskCount are old, and a replica on an old disk is not caught up.
bool may_be_current_log(const ReadCopies& copies, const LogHeader& other, const LogHeader& selected) {
  // A log without a network_id has states without an origin from before its upgrade.
  const bool is_identified = other.origin_epoch != 0 || other.get_provenance() == Provenance::kNetworkId;
  if (!other.has_state() || !selected.has_state() || !is_identified || selected.shares_origin_with(other)) {
    return false;
  }
  // The empty state of a recovery that has reached no replica has replaced no log.
  const bool has_different_history =
      other.position.index != 0 ||
      (selected.position.index != 0 && other.position.epoch != kRecoveredEmptyEpoch);
  const auto has_caught_up_holder = [&](const LogHeader& log) {
    return copies.has_caught_up_copy(std::bind_front(&LogHeader::shares_origin_with, &log));
  };
  return has_different_history && list_holders(copies, selected).size() <= kMaxOldDiskCount &&
         (!has_caught_up_holder(selected) || has_caught_up_holder(other));
}

// Copies that a recovery abandoned after a clock error look the same, so the choice needs consent.
std::optional<std::string> find_copy_before_rebuild(const ReadCopies& copies, const LogHeader& selected) {
  for (const ReadCopy& copy : copies.all) {
    if (copy.position > selected.position && precedes_rebuild(copies, copy)) {
      return fmt::format("{} {}, so its disk may be old", copy.describe_location(),
                         copy.position.epoch >= kRecoveryEpochOffset
                             ? "descends from a recovery, but other copies have later writes"
                             : "has the highest epoch, but other copies are of a log that started empty");
    }
  }
  return std::nullopt;
}

// Returns the routers that advertise a copy of a later replica set than that of `selected`.
ReplicaNames list_later_replicas(const ReadCopies& copies, const LogHeader& selected) {
  ReplicaNames names;
  for (const auto& [name, replica_set_epoch] : copies.advertised_replicas) {
    if (!selected.has_state() || replica_set_epoch > selected.position.epoch) {
      names.push_back(name);
    }
  }
  return names;
}

std::string describe_missing_replicas(const ReplicaNames& names) {
  return fmt::format("the configuration lacks replicas {}, which may hold the only copies of saved requests",
                     fmt::join(names, ", "));
}

std::string describe_later_set(const ReplicaNames& replicas) {
  return fmt::format("the configuration is outdated: the log has moved to the replicas {}",
                     fmt::join(replicas, ", "));
}

// A committed entry is on the own disk and on a majority of the replica set of its state.
std::optional<std::string> find_lost_quorum(const ReadCopies& copies, const LogHeader& selected,
                                            const ReplicaNames& replicas) {
  if (const auto unread = subtract_names(list_later_replicas(copies, selected), replicas); !unread.empty()) {
    return describe_missing_replicas(unread);
  }
  const LogHeader& own = copies.get_own();
  const ReplicaNames removed = subtract_names(selected.replicas, replicas);
  ReplicaNames empty;
  std::ranges::copy_if(selected.replicas, std::back_inserter(empty), [&](const std::string& name) {
    const ReadCopy* copy = copies.find_replica(name);
    return !own.has_state() && copy != nullptr && !copy->has_state();
  });
  // A first start that was interrupted leaves a state without appends on a minority.
  const bool may_be_first_state = removed.empty() && selected.position.index == 0;
  // The owner held every committed entry when it accepted the removal.
  const bool is_removal_accepted =
      own.has_state() && own.replicas == selected.replicas &&
      (replicas.empty() ? own.has_accepted_empty_set : own.accepted_replicas == replicas);
  if (selected.replicas.empty() || may_be_first_state || is_removal_accepted ||
      removed.size() + empty.size() < get_majority_count(selected.replicas.size())) {
    return std::nullopt;
  }
  if (removed.empty()) {
    return fmt::format("the own copy and those on {} are empty or damaged, so the others may be outdated",
                       fmt::join(empty, ", "));
  }
  return describe_missing_replicas(removed);
}

}  // namespace

const LogHeader& select_state(const ReadCopies& copies, const LogHeader& current) {
  const auto compute_rank = [&](const LogHeader& header) {
    return std::tuple(get_ranked_provenance(copies, header), !precedes_rebuild(copies, header),
                      header.position, count_equal_copies(copies, header));
  };
  const LogHeader& best = *std::ranges::max_element(copies.all, {}, compute_rank);
  return compute_rank(best) > compute_rank(current) ? best : current;
}

std::optional<ReplicaNames> find_latest_replica_set(const ReadCopies& copies, const LogHeader& selected) {
  const LogHeader& latest = find_latest_membership(copies, selected);
  if (auto advertised = list_later_replicas(copies, selected); &latest == &selected && !advertised.empty()) {
    return advertised;
  }
  if (&latest == &selected && copies.witnessed_replicas) {
    return copies.witnessed_replicas;
  }
  return latest.has_state() || latest.replica_set_epoch != 0 ? std::optional(latest.replicas) : std::nullopt;
}

std::optional<std::string> find_tied_logs(const ReadCopies& copies, const LogHeader& selected) {
  const std::vector<std::string> selected_holders = list_holders(copies, selected);
  for (const ReadCopy& copy : copies.all) {
    const std::vector<std::string> holders = list_holders(copies, copy);
    const bool is_even_split = copy.origin_epoch != selected.origin_epoch &&
                               copy.position > selected.position && is_replaced_by_other_log(copies, copy) &&
                               holders.size() == selected_holders.size();
    if (is_even_split || may_be_current_log(copies, copy, selected)) {
      const auto conflict = find_origin_conflict(copies, selected);
      return fmt::format(
          "{}one log has {}, and another has {}; move away each data directory that is from before the "
          "rebuild{}",
          conflict ? *conflict + ": " : "", describe_holders(holders), describe_holders(selected_holders),
          copy.network_id.empty() || selected.network_id.empty() ? ", or of another network" : "");
    }
  }
  return std::nullopt;
}

std::optional<std::string> find_adoption_risk(const ReadCopies& copies, const LogHeader& selected,
                                              const ReplicaNames& replicas, const std::string& network_id) {
  if (const LogHeader& latest = find_latest_membership(copies, selected);
      latest.replica_set_epoch > selected.position.epoch) {
    return describe_later_set(latest.replicas);
  }
  if (auto risk = find_foreign_own_copy(copies, network_id)) {
    return risk;
  }
  for (const auto find_risk : {find_copy_before_rebuild, find_content_conflict, find_origin_conflict,
                               find_future_epoch_conflict, find_diverged_copy}) {
    if (auto risk = find_risk(copies, selected)) {
      return risk;
    }
  }
  if (auto risk = find_lost_quorum(copies, selected, replicas); risk || !copies.witnessed_replicas) {
    return risk;
  }
  return describe_later_set(*copies.witnessed_replicas);
}

}  // namespace pomona
