#include "core/request_log/log_copy.h"

#include <fmt/core.h>

#include "core/request_log/log_codec.h"

namespace pomona {
namespace {

constexpr const char* kHeaderTable = "log_state";
constexpr const char* kEntryTablePrefix = "log/";

const StoredTable& get_table(const StoredState& stored_state, const std::string& name) {
  static const StoredTable empty_table;
  const auto table = stored_state.find(name);
  return table == stored_state.end() ? empty_table : table->second;
}

std::string encode_entry_row(const std::string& value, std::uint64_t index) {
  wire::LogUpdate row;
  row.set_value(value);
  row.set_index(index);
  return row.SerializeAsString();
}

Decoded<LogCopy> decode_copy(const std::string& header_row, const StoredTable& entry_rows) {
  wire::LogHeader header_message;
  if (!header_message.ParseFromString(header_row)) {
    return tl::unexpected<std::string>("the header is malformed");
  }
  auto header = decode_header(header_message);
  if (!header) {
    return tl::unexpected(header.error());
  }
  LogCopy copy{.header = std::move(*header)};
  for (const auto& [key, bytes] : entry_rows) {
    wire::LogUpdate row;
    if (!row.ParseFromString(bytes) || !row.has_value() || row.index() == 0 ||
        row.index() > copy.header.position.index) {
      return tl::unexpected<std::string>("an entry is malformed or beyond the header's index");
    }
    copy.entries.emplace_hint(copy.entries.end(), key, LogEntry{row.value(), row.index()});
  }
  return copy;
}

}  // namespace

void apply_update(LogEntries& entries, LogUpdate update) {
  if (update.value) {
    entries.insert_or_assign(std::move(update.key), LogEntry{std::move(*update.value), update.index});
  } else {
    entries.erase(update.key);
  }
}

std::vector<std::string> list_stored_owners(const StoredState& stored_state) {
  std::vector<std::string> owners;
  for (const auto& [owner, header_row] : get_table(stored_state, kHeaderTable)) {
    owners.push_back(owner);
  }
  return owners;
}

CopyStorage::CopyStorage(Context& context, std::string owner)
    : context_(context), owner_(std::move(owner)), entry_table_(kEntryTablePrefix + owner_) {}

LogCopy CopyStorage::load_copy(const StoredState& stored_state) {
  const StoredTable& header_rows = get_table(stored_state, kHeaderTable);
  const auto header_row = header_rows.find(owner_);
  auto copy = decode_copy(header_row == header_rows.end() ? std::string() : header_row->second,
                          get_table(stored_state, entry_table_));
  if (copy) {
    return std::move(*copy);
  }
  context_.raise_alarm("log_copy_corrupt",
                       fmt::format("erased the stored request log of {}: {}", owner_, copy.error()));
  write_mutations({}, {{.table = entry_table_}});
  return {};
}

void CopyStorage::write_updates(const LogHeader& header, std::span<const LogUpdate> updates) {
  std::vector<StorageMutation> mutations;
  mutations.reserve(updates.size() + 1);
  for (const LogUpdate& update : updates) {
    StorageMutation& mutation = mutations.emplace_back(StorageMutation{entry_table_, update.key});
    if (update.value) {
      mutation.value = encode_entry_row(*update.value, update.index);
    }
  }
  write_mutations(header, std::move(mutations));
}

void CopyStorage::write_state(const LogHeader& header, const LogEntries& old_entries,
                              const LogEntries& new_entries) {
  std::vector<StorageMutation> mutations;
  for (const auto& [key, entry] : old_entries) {
    if (!new_entries.contains(key)) {
      mutations.push_back({entry_table_, key});
    }
  }
  for (const auto& [key, entry] : new_entries) {
    const auto old_entry = old_entries.find(key);
    if (old_entry == old_entries.end() || old_entry->second != entry) {
      mutations.push_back({entry_table_, key, encode_entry_row(entry.value, entry.index)});
    }
  }
  write_mutations(header, std::move(mutations));
}

void CopyStorage::write_mutations(const LogHeader& header, std::vector<StorageMutation> mutations) {
  mutations.push_back({kHeaderTable, owner_, encode_header(header).SerializeAsString()});
  last_sequence_ = context_.write_storage(std::move(mutations));
}

}  // namespace pomona
