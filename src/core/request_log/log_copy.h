// One copy of a request log, as its owner or a replica holds it, and its rows in storage.
#pragma once

#include <span>

#include "core/model/context.h"
#include "core/request_log/log_entry.h"

namespace pomona {

// One boot of the owner writes each epoch, so of two copies with equal epochs one is a prefix of the other.
struct LogPosition {
  std::uint64_t epoch = 0;
  std::uint64_t index = 0;

  auto operator<=>(const LogPosition&) const = default;
};

struct LogHeader {
  std::uint64_t promised_epoch = 0;  // At least `position.epoch`.
  LogPosition position;
  std::vector<std::string> replicas;  // The sorted replica set under which the state was stored.
};

struct LogCopy {
  LogHeader header;
  LogEntries entries;
};

struct LogUpdate {
  std::string key;
  std::optional<std::string> value;  // nullopt removes the key.
  std::uint64_t index = 0;
};

void apply_update(LogEntries& entries, LogUpdate update);

// Returns how many of `replica_count` replicas are a majority, which is 0 if there are none.
constexpr std::size_t get_majority_count(std::size_t replica_count) {
  return replica_count == 0 ? 0 : replica_count / 2 + 1;
}

// Returns the names of the routers whose logs have a copy in `stored_state`.
std::vector<std::string> list_stored_owners(const StoredState& stored_state);

// Translates changes of one copy into storage writes. Each write is atomic and includes the header.
class CopyStorage {
 public:
  CopyStorage(Context& context, std::string owner);

  // A copy that cannot be decoded raises an alarm and is erased, which makes it a lost disk.
  LogCopy load_copy(const StoredState& stored_state);

  void write_updates(const LogHeader& header, std::span<const LogUpdate> updates);
  // Writes only the rows that differ, so that a reconnect costs little I/O.
  void write_state(const LogHeader& header, const LogEntries& old_entries, const LogEntries& new_entries);

  // The storage sequence of the latest write, or 0.
  [[nodiscard]] std::uint64_t get_last_sequence() const { return last_sequence_; }

 private:
  void write_mutations(const LogHeader& header, std::vector<StorageMutation> mutations);

  Context& context_;
  std::string owner_;
  std::string entry_table_;
  std::uint64_t last_sequence_ = 0;
};

}  // namespace pomona
