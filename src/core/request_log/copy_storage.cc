#include "core/request_log/copy_storage.h"

#include <fmt/format.h>

#include "core/request_log/legacy_copy_adoption.h"
#include "core/request_log/log_codec.h"

namespace pomona {
namespace {

constexpr const char* kHeaderTable = "log_state";
constexpr std::string_view kEntryTablePrefix = "log/";

const StoredTable& get_table(const StoredState& stored_state, const std::string& name) {
  static const StoredTable empty_table;
  const auto table = stored_state.find(name);
  return table == stored_state.end() ? empty_table : table->second;
}

// Returns an empty message if the row is missing or malformed.
wire::LogHeader parse_header_row(const StoredState& stored_state, const std::string& owner) {
  const StoredTable& rows = get_table(stored_state, kHeaderTable);
  const auto row = rows.find(owner);
  wire::LogHeader message;
  return row != rows.end() && message.ParseFromString(row->second) ? message : wire::LogHeader();
}

std::string describe_network(const std::string& network_id) {
  return network_id.empty() ? "a network without network_id" : fmt::format("network {:.80}", network_id);
}

std::optional<std::string> find_header_conflict(const RouterSettings& settings, const std::string& owner,
                                                const wire::LogHeader& header) {
  if (header.format_version() > kLogFormatVersion) {
    return fmt::format("holds a request log of format {}, and this program supports formats up to {}",
                       header.format_version(), kLogFormatVersion);
  }
  const bool is_other_network = !header.network_id().empty() && !settings.network_id.empty() &&
                                header.network_id() != settings.network_id;
  if (is_other_network || (!header.holder().empty() && header.holder() != settings.name)) {
    return fmt::format("belongs to router {:.80} of {}, but this is router {} of {}", header.holder(),
                       describe_network(header.network_id()), settings.name,
                       describe_network(settings.network_id));
  }
  if (auto conflict = find_format_1_holder_conflict(settings.name, owner, header)) {
    return conflict;
  }
  if (owner == settings.name && header.generation() > settings.generation) {
    return fmt::format("belongs to generation {} of router {}, but the configuration has generation {}",
                       header.generation(), owner, settings.generation);
  }
  return std::nullopt;
}

}  // namespace

std::optional<std::string> find_directory_conflict(const RouterSettings& settings,
                                                   const StoredState& stored_state) {
  for (const std::string& owner : list_stored_owners(stored_state)) {
    if (auto conflict = find_header_conflict(settings, owner, parse_header_row(stored_state, owner))) {
      return conflict;
    }
  }
  return std::nullopt;
}

std::set<std::string> list_stored_owners(const StoredState& stored_state) {
  std::set<std::string> owners;
  for (const auto& [owner, header_row] : get_table(stored_state, kHeaderTable)) {
    owners.insert(owner);
  }
  for (const auto& [table, rows] : stored_state) {
    if (table.starts_with(kEntryTablePrefix)) {
      owners.insert(table.substr(kEntryTablePrefix.size()));
    }
  }
  return owners;
}

LogHeader read_stored_header(const StoredState& stored_state, const std::string& owner) {
  return decode_header(parse_header_row(stored_state, owner)).value_or(LogHeader());
}

CopyStorage::CopyStorage(Context& context, std::string holder, std::string owner)
    : context_(context),
      holder_(std::move(holder)),
      owner_(std::move(owner)),
      entry_table_(std::string(kEntryTablePrefix) + owner_) {}

LogCopy CopyStorage::load_copy(const StoredState& stored_state) {
  LogCopy copy{.header = read_stored_header(stored_state, owner_)};
  LogHeader& header = copy.header;
  const std::uint64_t stored_digest = std::exchange(header.digest, 0);
  std::uint64_t highest_index = header.position.index;
  LogChanges malformed_rows;
  for (const auto& [key, bytes] : get_table(stored_state, entry_table_)) {
    wire::LogUpdate row;
    if (!row.ParseFromString(bytes) || !row.has_value() || !is_valid_update(key, row)) {
      malformed_rows.emplace(key, std::nullopt);
      continue;
    }
    const auto entry = copy.entries.emplace_hint(copy.entries.end(), key, LogEntry{row.value(), row.index()});
    header.digest += hash_entry(key, &entry->second);
    highest_index = std::max(highest_index, row.index());
  }
  const bool is_digest_valid = header.format_version == 1 || header.digest == stored_digest;
  if (is_digest_valid && malformed_rows.empty() && highest_index == header.position.index) {
    return copy;
  }
  context_.raise_alarm(
      "log_copy_corrupt",
      fmt::format("rejected the stored request log of {}: its entries do not match its header at epoch {}, "
                  "index {}; the other copies will refill it",
                  owner_, header.position.epoch, header.position.index));
  header.position = {.index = std::max<std::uint64_t>(highest_index, 1)};
  header.replicas.clear();
  header.replica_set_epoch = 0;
  write_changes(header, malformed_rows);
  return copy;
}

void CopyStorage::write_changes(const LogHeader& header, const LogChanges& changes) {
  std::vector<StorageMutation> mutations;
  mutations.reserve(changes.size() + 1);
  for (const auto& [key, entry] : changes) {
    mutations.push_back(make_mutation(key, entry ? &*entry : nullptr));
  }
  write_mutations(header, std::move(mutations));
}

void CopyStorage::write_entries(const LogCopy& copy, const LogChanges& changed_keys) {
  std::vector<StorageMutation> mutations;
  for (const auto& [key, unused_entry] : changed_keys) {
    mutations.push_back(make_mutation(key, LogView(copy.entries).find_entry(key)));
  }
  write_mutations(copy.header, std::move(mutations));
}

void CopyStorage::erase_entries(LogCopy& copy, LogHeader header) {
  copy = {.header = std::move(header)};
  write_mutations(copy.header, {{.table = entry_table_}});
}

StorageMutation CopyStorage::make_mutation(const std::string& key, const LogEntry* entry) const {
  if (entry == nullptr) {
    return {entry_table_, key};
  }
  wire::LogUpdate row;
  row.set_value(entry->value);
  row.set_index(entry->index);
  return {entry_table_, key, row.SerializeAsString()};
}

void CopyStorage::write_mutations(const LogHeader& header, std::vector<StorageMutation> mutations) {
  wire::LogHeader row = encode_header(header);
  row.set_holder(holder_);
  mutations.push_back({kHeaderTable, owner_, row.SerializeAsString()});
  last_sequence_ = context_.write_storage(std::move(mutations));
}

}  // namespace pomona
