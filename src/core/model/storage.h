// The durable state of a router: a map from (table, key) to bytes. The daemon keeps it in SQLite, and the
// simulator in memory.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <vector>

namespace pomona {

using StoredTable = std::map<std::string, std::string>;
using StoredState = std::map<std::string, StoredTable>;

struct StorageMutation {
  std::string table;
  std::optional<std::string> key;    // nullopt removes every row of the table.
  std::optional<std::string> value;  // nullopt removes the row.
};

// The entries of a request log that a later write replaces, although they may be the current ones. The host
// saves them for the operator, outside the StoredState.
struct OverwrittenEntries {
  std::string owner;
  std::string directory_name;  // Within the data directory. Other entries get another name.
  StoredTable values;          // By key.
};

// Applied atomically, and in the order of `sequence`. Several writes may share one transaction.
struct StorageWrite {
  std::uint64_t sequence = 0;
  std::vector<StorageMutation> mutations;
  std::optional<OverwrittenEntries> overwritten_entries;  // Durable before any later mutation is applied.
};

// Defines the meaning of a write, for hosts that keep the state in memory.
void apply_storage_write(StoredState& state, const StorageWrite& write);

}  // namespace pomona
