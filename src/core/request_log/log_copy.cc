#include "core/request_log/log_copy.h"

#include <xxhash.h>

namespace pomona {

Provenance LogHeader::get_provenance() const {
  if (!has_state()) {
    return Provenance::kNoState;
  }
  if (format_version == 1) {
    return Provenance::kFormat1;
  }
  return network_id.empty() ? Provenance::kDigest : Provenance::kNetworkId;
}

std::string find_only_neighbor(const RouterSettings& settings) {
  const auto& links = settings.links;
  return !links.empty() && std::ranges::adjacent_find(links, std::not_equal_to(), &LinkSettings::neighbor) ==
                               links.end()
             ? links.front().neighbor
             : std::string();
}

ReplicaNames subtract_names(ReplicaNames names, const ReplicaNames& excluded_names) {
  std::erase_if(names, [&](const std::string& name) { return contains_name(excluded_names, name); });
  return names;
}

void apply_update(LogEntries& entries, LogUpdate update) {
  if (update.value) {
    entries.insert_or_assign(std::move(update.key), LogEntry{std::move(*update.value), update.index});
  } else {
    entries.erase(update.key);
  }
}

void record_update(LogChanges& changes, LogUpdate update) {
  std::optional<LogEntry>& entry = changes[std::move(update.key)];
  entry.reset();
  if (update.value) {
    entry = LogEntry{std::move(*update.value), update.index};
  }
}

void apply_changes(LogEntries& entries, LogChanges changes) {
  while (!changes.empty()) {
    auto change = changes.extract(changes.begin());
    if (change.mapped()) {
      entries.insert_or_assign(std::move(change.key()), std::move(*change.mapped()));
    } else {
      entries.erase(change.key());
    }
  }
}

std::uint64_t hash_entry(std::string_view key, const LogEntry* entry) {
  if (entry == nullptr) {
    return 0;
  }
  const XXH64_hash_t seed = XXH3_64bits_withSeed(key.data(), key.size(), entry->index);
  return XXH3_64bits_withSeed(entry->value.data(), entry->value.size(), seed);
}

std::uint64_t hash_key(std::string_view key) {
  return XXH3_64bits(key.data(), key.size());
}

const LogEntry* LogView::find_entry(std::string_view key) const {
  if (changes_ != nullptr) {
    if (const auto change = changes_->find(key); change != changes_->end()) {
      return change->second ? &*change->second : nullptr;
    }
  }
  const auto entry = entries_.find(key);
  return entry == entries_.end() ? nullptr : &entry->second;
}

std::uint64_t LogView::compute_digest_change(const LogChanges& changes) const {
  std::uint64_t difference = 0;
  for (const auto& [key, entry] : changes) {
    difference += hash_entry(key, entry ? &*entry : nullptr) - hash_entry(key, find_entry(key));
  }
  return difference;
}

}  // namespace pomona
