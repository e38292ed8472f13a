#include "core/request_log/legacy_copy_adoption.h"

#include <fmt/format.h>

#include "core/request_log/epoch_history.h"

namespace pomona {
namespace {

bool is_stored_on_majority(const ReadCopies& copies, const LogHeader& header) {
  const auto count = std::ranges::count_if(copies.get_replicas(), [&](const ReadCopy& copy) {
    return copy.position.epoch == header.position.epoch;
  });
  return std::cmp_greater_equal(count, get_majority_count(header.replicas.size()));
}

}  // namespace

// Format 1 names no holder, but only the owner and its replicas store a state.
std::optional<std::string> find_format_1_holder_conflict(const std::string& router, const std::string& owner,
                                                         const wire::LogHeader& header) {
  if (header.holder().empty() && header.epoch() != 0 && owner != router &&
      std::ranges::count(header.replicas(), router) == 0) {
    return fmt::format("belongs to router {:.80} or to one of its replicas [{}], but this is router {}",
                       owner, fmt::join(header.replicas(), ", "), router);
  }
  return std::nullopt;
}

void record_lineage(LogHeader& state, const LogHeader& previous) {
  if (state.network_id.empty() && state.origin_epoch == 0) {
    state.origin_epoch = previous.position.epoch;
  }
  if (!previous.has_state()) {
    state.ancestors.clear();  // A damaged copy may lack entries of its ancestors.
  } else if (previous.origin_epoch == 0 && previous.position != state.position) {
    state.ancestors.insert(state.ancestors.begin(), previous.position);
    state.ancestors.resize(std::min(state.ancestors.size(), kMaxAncestorCount));
  }
}

// A crash can leave the first state with a network_id on a minority. If the owner has then continued the same
// log without one, that state is outdated, and its network_id must not rank it higher.
Provenance get_ranked_provenance(const ReadCopies& copies, const LogHeader& header) {
  const auto continues_log = [&](const ReadCopy& copy) {
    return copy.get_provenance() == Provenance::kDigest && copy.position > header.position &&
           copy.origin_epoch != 0 && copy.origin_epoch == header.origin_epoch;
  };
  const bool is_interrupted_adoption = header.get_provenance() == Provenance::kNetworkId &&
                                       copies.get_own().get_provenance() != Provenance::kNetworkId &&
                                       !is_stored_on_majority(copies, header) &&
                                       std::ranges::any_of(copies.all, continues_log);
  return is_interrupted_adoption ? Provenance::kDigest : header.get_provenance();
}

bool holds_other_log(const LogHeader& own, const LogHeader& copy) {
  return own.network_id.empty() && copy.has_state() && copy.origin_epoch != own.origin_epoch;
}

// The own copy is written last, so it cannot be the only one that has adopted a network_id.
std::optional<std::string> find_foreign_own_copy(const ReadCopies& copies, const std::string& network_id) {
  const auto has_network_id = [](const ReadCopy& copy) {
    return copy.get_provenance() == Provenance::kNetworkId;
  };
  if (!network_id.empty() || !has_network_id(copies.get_own()) ||
      std::ranges::none_of(copies.get_replicas(), &LogHeader::has_state) ||
      std::ranges::any_of(copies.get_replicas(), has_network_id)) {
    return std::nullopt;
  }
  return fmt::format(
      "the data directory belongs to network {}, and neither the configuration nor a replica does",
      copies.get_own().network_id);
}

// An interrupted start can leave another origin_epoch on a minority. But once a majority has stored an
// origin_epoch, as it has that of the own copy, every later state inherits it.
std::optional<std::string> find_origin_conflict(const ReadCopies& copies, const LogHeader& selected) {
  if (!selected.network_id.empty()) {
    return std::nullopt;
  }
  const bool is_own_epoch_ahead = std::ranges::all_of(copies.get_replicas(), [&](const ReadCopy& copy) {
    return copy.position.epoch < copies.get_own().position.epoch;
  });
  for (const ReadCopy& copy : copies.all) {
    const bool is_own = &copy == &copies.get_own();
    // See record_lineage().
    const bool is_last_state_before_upgrade = copy.position.epoch == selected.origin_epoch;
    const bool is_other_log = copy.origin_epoch != 0
                                  ? copy.origin_epoch != selected.origin_epoch
                                  : !is_own && is_own_epoch_ahead && !is_last_state_before_upgrade;
    if (copy.has_state() && is_other_log && (is_own || is_stored_on_majority(copies, copy))) {
      return fmt::format(
          "{} does not continue the log of {}, so one of the two data directories is that of another "
          "network{}",
          copies.describe_source(selected), copy.describe_location(),
          copy.origin_epoch == 0 ? ", or the second is an old disk from before an upgrade" : "");
    }
  }
  return std::nullopt;
}

std::optional<std::string> find_future_epoch_conflict(const ReadCopies& copies, const LogHeader& selected) {
  const std::uint64_t start_time_ms = selected.position.epoch % kRecoveryEpochOffset;
  if (start_time_ms <= copies.clock_epoch) {
    return std::nullopt;
  }
  const auto is_caught_up_epoch = [&](std::uint64_t epoch) {
    return copies.has_caught_up_copy([&](const ReadCopy& copy) { return copy.position.epoch == epoch; });
  };
  for (const ReadCopy& copy : copies.all) {
    const std::uint64_t epoch = copy.position.epoch;
    const bool is_same_log = epoch == selected.position.epoch || epoch == selected.origin_epoch;
    if (copy.has_state() && copy.origin_epoch == 0 && !is_same_log && copy.digest != selected.digest &&
        (!is_caught_up_epoch(selected.position.epoch) || is_caught_up_epoch(epoch))) {
      return fmt::format(
          "{} has the highest epoch, but that is {} s ahead of this router's clock, and {} differs from it: "
          "the clock is wrong, or one of the two data directories is old and must be moved away",
          copies.describe_source(selected), (start_time_ms - copies.clock_epoch + 999) / 1000,
          copy.describe_location());
    }
  }
  return std::nullopt;
}

void save_overwritten_entries(Context& context, const std::string& holder, const std::string& owner,
                              const LogHeader& old_header, const LogView& old_entries,
                              const LogHeader& new_header, const LogView& new_entries) {
  const auto contains_copy = [&](const LogPosition& position) {
    return position.epoch == old_header.position.epoch && position >= old_header.position;
  };
  const bool is_same_log =
      old_header.origin_epoch != 0
          ? old_header.origin_epoch == new_header.origin_epoch
          : contains_copy(new_header.position) || std::ranges::any_of(new_header.ancestors, contains_copy);
  if (!old_header.has_state() ||
      (is_same_log && !has_diverged(old_header, new_header) && !precedes_history(old_header, new_header))) {
    return;
  }
  OverwrittenEntries overwritten{.owner = owner};
  std::uint64_t digest = 0;
  old_entries.visit_entries([&](const std::string& key, const LogEntry& old_entry) {
    const LogEntry* new_entry = new_entries.find_entry(key);
    if ((new_entry == nullptr || new_entry->value != old_entry.value) && !key.starts_with(kPathKeyPrefix) &&
        !key.starts_with(kChangeKeyPrefix) && !key.starts_with(kNoteKeyPrefix)) {
      overwritten.values.emplace(key, old_entry.value);
      digest += hash_entry(key, &old_entry);
    }
  });
  if (overwritten.values.empty()) {
    return;
  }
  overwritten.directory_name = fmt::format("overwritten-{}-{:016x}", owner, digest);
  context.raise_alarm(
      "log_entries_overwritten",
      fmt::format(
          "replaced {} saved requests of {} in a copy at epoch {}, and saved them as {} in the data "
          "directory of {}. If that copy was outdated, delete them. If disks from before a rebuild, or "
          "of a cloned network, have replaced it, restore them with `pomona apply`",
          overwritten.values.size(), owner, old_header.position.epoch, overwritten.directory_name, holder));
  context.write_storage({});
  context.output.storage_writes.back().overwritten_entries = std::move(overwritten);
}

}  // namespace pomona
