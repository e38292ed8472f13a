#include "core/request_log/state_selection.h"

#include <fmt/format.h>

#include <algorithm>
#include <tuple>
#include <utility>

namespace pomona {
namespace {

struct NamedHeader {
  std::string description;
  const LogHeader* header;
};

std::vector<NamedHeader> list_headers(const ReadCopies& copies) {
  std::vector<NamedHeader> headers{{"the own copy", &copies.own}};
  for (const auto& [name, header] : copies.replicas) {
    headers.push_back({"the copy on " + name, &header});
  }
  return headers;
}

std::ptrdiff_t count_equal_copies(const ReadCopies& copies, const LogHeader& header) {
  return std::ranges::count_if(list_headers(copies),
                               [&](const NamedHeader& copy) { return is_same_state(*copy.header, header); });
}

std::string describe_source(const ReadCopies& copies, const LogHeader& selected) {
  const std::vector<NamedHeader> headers = list_headers(copies);
  const auto source = std::ranges::find_if(
      headers, [&](const NamedHeader& copy) { return is_same_state(*copy.header, selected); });
  return source != headers.end() ? source->description : "the fetched state";
}

// Returns the copy that names the latest replica set. A removed replica has no state, but names its
// successors.
const LogHeader& find_latest_membership(const ReadCopies& copies, const LogHeader& selected) {
  const LogHeader* latest = &selected;
  for (const auto& [description, header] : list_headers(copies)) {
    if (!header->has_state() &&
        header->replica_set_epoch > std::max(selected.position.epoch, latest->replica_set_epoch)) {
      latest = header;
    }
  }
  return *latest;
}

std::optional<std::string> find_content_conflict(const ReadCopies& copies, const LogHeader& selected) {
  if (selected.is_damaged()) {
    return "a copy is damaged, and no other has a state";
  }
  for (const auto& [description, header] : list_headers(copies)) {
    if (header->position > selected.position) {
      return fmt::format(
          "{} is ahead of the others but lacks their format or network_id, so its data directory is that of "
          "another network, or an earlier release has continued it",
          description);
    }
    if (header->has_state() && header->position == selected.position && header->digest != selected.digest &&
        count_equal_copies(copies, *header) >= count_equal_copies(copies, selected)) {
      return fmt::format(
          "{} differs from another at epoch {}, index {}, and no majority shows which is intact", description,
          selected.position.epoch, selected.position.index);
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
  for (const auto& [description, header] : list_headers(copies)) {
    if (header->position.epoch == selected.position.epoch) {
      ++same_epoch_count;
    } else if (header->has_state() && header->position.index > selected.position.index) {
      // On one copy alone, the later entries may be those of an interrupted write.
      has_later_commit = ++later_count > 1 || header->commit_index > selected.position.index;
    }
  }
  return has_later_commit && later_count >= same_epoch_count;
}

// Returns whether `selected` is ahead only by a wrong clock of copies of a log that has replaced its own.
// Without a network_id, find_origin_conflict() judges different origins.
bool is_replaced_by_other_log(const ReadCopies& copies, const LogHeader& selected) {
  if (get_provenance(selected) != Provenance::kNetworkId) {
    return false;
  }
  // An origin is the time at which a log started empty, so a later clock error does not change it.
  const auto get_start_time = [](const LogHeader& header) {
    return header.origin_epoch % kRecoveryEpochOffset;
  };
  const auto is_other_log = [&](const LogHeader& header) {
    return get_provenance(header) == Provenance::kNetworkId && header.origin_epoch != selected.origin_epoch &&
           header.position < selected.position;
  };
  std::size_t same_log_count = 0;
  std::size_t other_log_count = 0;
  bool has_later_log = false;
  for (const auto& [description, header] : list_headers(copies)) {
    if (is_other_log(*header)) {
      ++other_log_count;
      // Without an append, it may be the state of an interrupted start. A log of release 0.2.0 has no origin,
      // so only the indexes can show that it is the earlier one.
      const std::uint64_t min_index = selected.origin_epoch == 0 ? selected.position.index : 0;
      has_later_log |=
          header->position.index > min_index && get_start_time(*header) > get_start_time(selected);
    } else if (header->has_state() && header->origin_epoch == selected.origin_epoch) {
      ++same_log_count;
    }
  }
  // An origin can be from a wrong clock too. But a replica on an old disk is not caught up, and at most two
  // disks are old, unless a recovery has abandoned others.
  const bool is_other_log_current =
      other_log_count > same_log_count + 1 ||
      std::ranges::any_of(copies.caught_up_replicas,
                          [&](const std::string& name) { return is_other_log(copies.replicas.at(name)); });
  return other_log_count >= same_log_count &&
         (has_later_log || (is_other_log_current && selected.position.epoch < kRecoveryEpochOffset));
}

bool precedes_rebuild(const ReadCopies& copies, const LogHeader& selected) {
  return (selected.position.epoch >= kRecoveryEpochOffset && has_later_writes(copies, selected)) ||
         is_replaced_by_other_log(copies, selected);
}

// Returns the descriptions of the copies with the origin of `log`.
std::vector<std::string> list_holders(const ReadCopies& copies, const LogHeader& log) {
  std::vector<std::string> holders;
  for (const auto& [description, header] : list_headers(copies)) {
    if (header->has_state() && header->origin_epoch == log.origin_epoch) {
      holders.push_back(description);
    }
  }
  return holders;
}

std::string describe_holders(const std::vector<std::string>& holders) {
  return holders.empty() ? "the fetched state" : fmt::format("{}", fmt::join(holders, " and "));
}

bool has_caught_up_holder(const ReadCopies& copies, const LogHeader& log) {
  return std::ranges::any_of(copies.caught_up_replicas, [&](const std::string& name) {
    const LogHeader& header = copies.replicas.at(name);
    return header.has_state() && header.origin_epoch == log.origin_epoch;
  });
}

// Returns whether `other` is of another log than `selected`, and nothing but clocks says that it is the
// earlier one. A log that starts empty knows nothing of its predecessor, so only the disks can show that: at
// most kMaxOldDiskCount are old, and a replica on an old disk is not caught up.
bool may_be_current_log(const ReadCopies& copies, const LogHeader& other, const LogHeader& selected) {
  constexpr std::size_t kMaxOldDiskCount = 2;
  // A log without a network_id has states without an origin from before its upgrade.
  const bool is_identified = other.origin_epoch != 0 || get_provenance(other) == Provenance::kNetworkId;
  if (!other.has_state() || !selected.has_state() || !is_identified ||
      other.origin_epoch == selected.origin_epoch) {
    return false;
  }
  // The empty state of a recovery that has reached no replica has replaced no log.
  const bool has_different_history =
      other.position.index != 0 ||
      (selected.position.index != 0 && other.position.epoch != kRecoveredEmptyEpoch);
  return has_different_history && list_holders(copies, selected).size() <= kMaxOldDiskCount &&
         (!has_caught_up_holder(copies, selected) || has_caught_up_holder(copies, other));
}

// Copies that a recovery abandoned after a clock error look the same, so the choice needs consent.
std::optional<std::string> find_copy_before_rebuild(const ReadCopies& copies, const LogHeader& selected) {
  for (const auto& [description, header] : list_headers(copies)) {
    if (header->position > selected.position && precedes_rebuild(copies, *header)) {
      return fmt::format("{} {}, so its disk may be old", description,
                         header->position.epoch >= kRecoveryEpochOffset
                             ? "descends from a recovery, but other copies have later writes"
                             : "has the highest epoch, but other copies are of a log that started empty");
    }
  }
  return std::nullopt;
}

// The own copy is written last, so it cannot be the only one that has adopted a network_id.
std::optional<std::string> find_foreign_own_copy(const ReadCopies& copies) {
  Provenance highest = Provenance::kNoState;
  for (const auto& [name, header] : copies.replicas) {
    highest = std::max(highest, get_provenance(header));
  }
  if (get_provenance(copies.own) != Provenance::kNetworkId || highest == Provenance::kNoState ||
      highest == Provenance::kNetworkId) {
    return std::nullopt;
  }
  return fmt::format(
      "the data directory belongs to network {}, and neither the configuration nor a replica does",
      copies.own.network_id);
}

bool is_stored_on_majority(const ReadCopies& copies, const LogHeader& header) {
  const auto count = std::ranges::count_if(
      copies.replicas, [&](const auto& copy) { return copy.second.position.epoch == header.position.epoch; });
  return std::cmp_greater_equal(count, get_majority_count(header.replicas.size()));
}

// A crash can leave the first state with a network_id on a minority. If the owner has then continued the same
// log without one, that state is outdated, and its network_id must not rank it higher.
Provenance get_ranked_provenance(const ReadCopies& copies, const LogHeader& header) {
  const auto continues_log = [&](const NamedHeader& copy) {
    return get_provenance(*copy.header) == Provenance::kDigest && copy.header->position > header.position &&
           copy.header->origin_epoch != 0 && copy.header->origin_epoch == header.origin_epoch;
  };
  const bool is_interrupted_adoption = get_provenance(header) == Provenance::kNetworkId &&
                                       get_provenance(copies.own) != Provenance::kNetworkId &&
                                       !is_stored_on_majority(copies, header) &&
                                       std::ranges::any_of(list_headers(copies), continues_log);
  return is_interrupted_adoption ? Provenance::kDigest : get_provenance(header);
}

// An interrupted start can leave another origin_epoch on a minority. But once a majority has stored one, as
// it has that of the own copy, every later state inherits it.
std::optional<std::string> find_origin_conflict(const ReadCopies& copies, const LogHeader& selected) {
  if (!selected.network_id.empty()) {
    return std::nullopt;
  }
  const bool is_own_epoch_ahead = std::ranges::all_of(copies.replicas, [&](const auto& copy) {
    return copy.second.position.epoch < copies.own.position.epoch;
  });
  for (const auto& [description, header] : list_headers(copies)) {
    const bool is_own = header == &copies.own;
    // A log that had no origin takes the epoch of its last state as one.
    const bool is_last_state_before_upgrade = header->position.epoch == selected.origin_epoch;
    const bool is_other_log = header->origin_epoch != 0
                                  ? header->origin_epoch != selected.origin_epoch
                                  : !is_own && is_own_epoch_ahead && !is_last_state_before_upgrade;
    if (header->has_state() && is_other_log && (is_own || is_stored_on_majority(copies, *header))) {
      return fmt::format(
          "{} does not continue the log of {}, so one of the two data directories is that of another "
          "network{}",
          describe_source(copies, selected), description,
          header->origin_epoch == 0 ? ", or the second is an old disk from before an upgrade" : "");
    }
  }
  return std::nullopt;
}

// Returns the routers that advertise a copy of a later replica set than that of `selected`.
std::vector<std::string> list_later_replicas(const ReadCopies& copies, const LogHeader& selected) {
  std::vector<std::string> names;
  for (const auto& [name, replica_set_epoch] : copies.advertised_replicas) {
    if (!selected.has_state() || replica_set_epoch > selected.position.epoch) {
      names.push_back(name);
    }
  }
  return names;
}

std::string describe_missing_replicas(const std::vector<std::string>& names) {
  return fmt::format("the configuration lacks replicas {}, which may hold the only copies of saved requests",
                     fmt::join(names, ", "));
}

// A committed entry is on the own disk and on a majority of the replica set of its state.
std::optional<std::string> find_lost_quorum(const ReadCopies& copies, const LogHeader& selected,
                                            const std::vector<std::string>& replicas) {
  if (const auto unread = list_removed_replicas(list_later_replicas(copies, selected), replicas);
      !unread.empty()) {
    return describe_missing_replicas(unread);
  }
  const std::vector<std::string> removed = list_removed_replicas(selected.replicas, replicas);
  std::vector<std::string> empty;
  for (const std::string& name : selected.replicas) {
    const auto copy = copies.replicas.find(name);
    if (!copies.own.has_state() && copy != copies.replicas.end() && !copy->second.has_state()) {
      empty.push_back(name);
    }
  }
  // A first start that was interrupted leaves a state without appends on a minority.
  const bool may_be_first_state = removed.empty() && selected.position.index == 0;
  // The owner held every committed entry when it accepted the removal.
  const bool is_removal_accepted =
      copies.own.has_state() && copies.own.replicas == selected.replicas &&
      (replicas.empty() ? copies.own.has_accepted_empty_set : copies.own.accepted_replicas == replicas);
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

Provenance get_provenance(const LogHeader& header) {
  if (!header.has_state()) {
    return Provenance::kNoState;
  }
  if (header.format_version == 1) {
    return Provenance::kFormat1;
  }
  return header.network_id.empty() ? Provenance::kDigest : Provenance::kNetworkId;
}

bool is_same_state(const LogHeader& first, const LogHeader& second) {
  return first.position == second.position && first.digest == second.digest &&
         get_provenance(first) == get_provenance(second);
}

std::vector<std::string> list_removed_replicas(const std::vector<std::string>& old_replicas,
                                               const std::vector<std::string>& new_replicas) {
  std::vector<std::string> removed = old_replicas;
  std::erase_if(removed, [&](const std::string& name) { return std::ranges::count(new_replicas, name) > 0; });
  return removed;
}

const LogHeader& select_state(const ReadCopies& copies, const LogHeader& present) {
  const auto compute_rank = [&](const LogHeader& header) {
    return std::tuple(get_ranked_provenance(copies, header), !precedes_rebuild(copies, header),
                      header.position, count_equal_copies(copies, header));
  };
  const LogHeader* best = &present;
  for (const auto& [description, header] : list_headers(copies)) {
    if (compute_rank(*header) > compute_rank(*best)) {
      best = header;
    }
  }
  return *best;
}

std::optional<std::vector<std::string>> find_latest_replica_set(const ReadCopies& copies,
                                                                const LogHeader& selected) {
  const LogHeader& latest = find_latest_membership(copies, selected);
  if (auto advertised = list_later_replicas(copies, selected); &latest == &selected && !advertised.empty()) {
    return advertised;
  }
  return latest.has_state() || latest.replica_set_epoch != 0 ? std::optional(latest.replicas) : std::nullopt;
}

std::optional<std::string> find_tied_logs(const ReadCopies& copies, const LogHeader& selected) {
  const std::vector<std::string> selected_holders = list_holders(copies, selected);
  for (const auto& [description, header] : list_headers(copies)) {
    const std::vector<std::string> holders = list_holders(copies, *header);
    const bool is_even_split =
        header->origin_epoch != selected.origin_epoch && header->position > selected.position &&
        is_replaced_by_other_log(copies, *header) && holders.size() == selected_holders.size();
    if (is_even_split || may_be_current_log(copies, *header, selected)) {
      const auto conflict = find_origin_conflict(copies, selected);
      return fmt::format(
          "{}one log has {}, and another has {}; move away each data directory that is from before the "
          "rebuild{}",
          conflict ? *conflict + ": " : "", describe_holders(holders), describe_holders(selected_holders),
          header->network_id.empty() || selected.network_id.empty() ? ", or of another network" : "");
    }
  }
  return std::nullopt;
}

std::optional<std::string> find_future_epoch_conflict(const ReadCopies& copies, const LogHeader& selected) {
  const std::uint64_t start_time_ms = selected.position.epoch % kRecoveryEpochOffset;
  if (start_time_ms <= copies.clock_epoch) {
    return std::nullopt;
  }
  // A replica on an old disk is not caught up.
  const auto has_caught_up_copy = [&](const LogHeader& header) {
    return std::ranges::any_of(copies.caught_up_replicas, [&](const std::string& name) {
      return copies.replicas.at(name).position.epoch == header.position.epoch;
    });
  };
  for (const auto& [description, header] : list_headers(copies)) {
    const std::uint64_t epoch = header->position.epoch;
    const bool is_same_log = epoch == selected.position.epoch || epoch == selected.origin_epoch;
    if (header->has_state() && header->origin_epoch == 0 && !is_same_log &&
        header->digest != selected.digest && (!has_caught_up_copy(selected) || has_caught_up_copy(*header))) {
      return fmt::format(
          "{} has the highest epoch, but that is {} s ahead of this router's clock, and {} differs from it: "
          "the "
          "clock is wrong, or one of the two data directories is old and must be moved away",
          describe_source(copies, selected), (start_time_ms - copies.clock_epoch + 999) / 1000, description);
    }
  }
  return std::nullopt;
}

std::optional<std::string> find_adoption_risk(const ReadCopies& copies, const LogHeader& selected,
                                              const std::vector<std::string>& replicas,
                                              const std::string& network_id) {
  if (const LogHeader& latest = find_latest_membership(copies, selected);
      latest.replica_set_epoch > selected.position.epoch) {
    return fmt::format("the configuration is outdated: the log has moved to the replicas {}",
                       fmt::join(latest.replicas, ", "));
  }
  if (auto risk = network_id.empty() ? find_foreign_own_copy(copies) : std::nullopt) {
    return risk;
  }
  if (auto risk = find_copy_before_rebuild(copies, selected)) {
    return risk;
  }
  if (auto risk = find_content_conflict(copies, selected)) {
    return risk;
  }
  if (auto risk = find_origin_conflict(copies, selected)) {
    return risk;
  }
  if (auto risk = find_future_epoch_conflict(copies, selected)) {
    return risk;
  }
  return find_lost_quorum(copies, selected, replicas);
}

}  // namespace pomona
