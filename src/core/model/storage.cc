#include "core/model/storage.h"

namespace pomona {

void apply_storage_write(StoredState& state, const StorageWrite& write) {
  for (const auto& [table, key, value] : write.mutations) {
    StoredTable& rows = state[table];
    if (!key) {
      rows.clear();
    } else if (value) {
      rows.insert_or_assign(*key, *value);
    } else {
      rows.erase(*key);
    }
    // The daemon's store loads no table without rows.
    if (rows.empty()) {
      state.erase(table);
    }
  }
}

}  // namespace pomona
