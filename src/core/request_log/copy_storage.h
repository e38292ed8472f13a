// The rows in which a router stores one copy of a request log.
#pragma once

#include <set>

#include "core/model/context.h"
#include "core/request_log/log_copy.h"

namespace pomona {

// Returns why the router of `settings` must not start on `stored_state`, as a predicate for "the data
// directory", or nullopt. It is that of another router, network or later generation, or has a newer format.
std::optional<std::string> find_directory_conflict(const RouterSettings& settings,
                                                   const StoredState& stored_state);

// Returns the names of the routers whose logs have a row in `stored_state`.
std::set<std::string> list_stored_owners(const StoredState& stored_state);

// Returns the header of `owner`'s log as it is stored, or an empty header. It is not verified.
LogHeader read_stored_header(const StoredState& stored_state, const std::string& owner);

// Translates changes of one copy into storage writes. Each write is atomic and includes the header.
class CopyStorage {
 public:
  // `holder` is the router whose disk stores `owner`'s log.
  CopyStorage(Context& context, std::string holder, std::string owner);

  // A copy whose entries do not match its header raises an alarm and is marked as damaged: it is a lost disk.
  LogCopy load_copy(const StoredState& stored_state);

  void write_changes(const LogHeader& header, const LogChanges& changes = {});
  // Writes the present entries of the keys of `changed_keys`.
  void write_entries(const LogCopy& copy, const LogChanges& changed_keys);
  // Replaces `copy` by one with `header` and no entries.
  void erase_entries(LogCopy& copy, LogHeader header);

  // The storage sequence of the latest write, or 0.
  [[nodiscard]] std::uint64_t get_last_sequence() const { return last_sequence_; }

 private:
  [[nodiscard]] StorageMutation make_mutation(const std::string& key, const LogEntry* entry) const;
  void write_mutations(const LogHeader& header, std::vector<StorageMutation> mutations);

  Context& context_;
  std::string holder_;
  std::string owner_;
  std::string entry_table_;
  std::uint64_t last_sequence_ = 0;
};

}  // namespace pomona
