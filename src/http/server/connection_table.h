// The open connections of one server, and who gives way at its limits. Clients without a token cannot
// displace those with one, and no read-only client can keep an admin out.
#pragma once

#include <vector>

#include "http/server/listener.h"

namespace pomona {

class ConnectionTable {
 public:
  // For each kind of access: the bytes of large bodies and snapshots at which further ones are refused.
  static constexpr std::size_t kMaxHeldBytes = std::size_t{16} << 20U;

  enum class Activity : std::uint8_t { kIdle, kBusy, kStreaming };

  struct Entry {
    virtual ~Entry() = default;
    // Ends an endless response whose credentials the service no longer accepts.
    virtual void recheck_credentials() = 0;
    // Calls remove_entry.
    virtual void close() = 0;

    Access access = Access::kNone;  // Of the last request that had a token.
    Activity activity = Activity::kBusy;
    std::size_t held_bytes = 0;
  };

  // Connections with a token and those without one each have this limit. Together they take at most half of
  // the descriptors, so the rest of the process can always open its own.
  static std::size_t get_connection_limit(const ListenerSettings& settings);

  void add_entry(Entry& entry) { entries_.push_back(&entry); }
  void remove_entry(Entry& entry) { std::erase(entries_, &entry); }
  // Oldest first.
  [[nodiscard]] std::vector<Entry*> copy_entries() const { return entries_; }

  // Closes connections until one more with `access` is within `limit`, and returns their number. Returns
  // nullopt if none may be closed for it.
  std::optional<std::size_t> evict_connections(Access access, std::size_t limit);
  // Whether the other connections with the access of `entry` have reached kMaxHeldBytes.
  [[nodiscard]] bool is_memory_exhausted(const Entry& entry) const;

 private:
  std::vector<Entry*> entries_;
};

}  // namespace pomona
