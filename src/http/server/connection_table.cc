#include "http/server/connection_table.h"

#include <sys/resource.h>

#include <algorithm>

namespace pomona {
namespace {

using Activity = ConnectionTable::Activity;

// The connection with the lowest rank is closed first. An admin's request in progress ends by itself.
enum class EvictionRank : std::uint8_t { kUnauthenticated, kIdle, kReadOnly, kAdminStream, kNever };

EvictionRank get_eviction_rank(const ConnectionTable::Entry* entry) {
  if (entry->access == Access::kNone) {
    return EvictionRank::kUnauthenticated;
  }
  if (entry->activity == Activity::kIdle) {
    return EvictionRank::kIdle;
  }
  if (entry->access == Access::kReadOnly) {
    return EvictionRank::kReadOnly;
  }
  return entry->activity == Activity::kStreaming ? EvictionRank::kAdminStream : EvictionRank::kNever;
}

}  // namespace

std::size_t ConnectionTable::get_connection_limit(const ListenerSettings& settings) {
  rlimit descriptors{RLIM_INFINITY, RLIM_INFINITY};
  ::getrlimit(RLIMIT_NOFILE, &descriptors);
  return std::max<std::size_t>(std::min<rlim_t>(settings.max_connections, descriptors.rlim_cur / 4), 1);
}

std::optional<std::size_t> ConnectionTable::evict_connections(Access access, std::size_t limit) {
  if (entries_.size() < limit) {
    return 0;
  }
  std::vector<Entry*> competitors = entries_;
  std::erase_if(competitors, [&](const Entry* entry) {
    return (entry->access == Access::kNone) != (access == Access::kNone);
  });
  std::size_t evicted_count = 0;
  for (; competitors.size() >= limit; ++evicted_count) {
    const auto victim = std::ranges::min_element(competitors, {}, get_eviction_rank);
    if (access == Access::kReadOnly || get_eviction_rank(*victim) == EvictionRank::kNever) {
      return std::nullopt;
    }
    (*victim)->close();
    competitors.erase(victim);
  }
  return evicted_count;
}

bool ConnectionTable::is_memory_exhausted(const Entry& entry) const {
  std::size_t held_bytes = 0;
  for (const Entry* other : entries_) {
    held_bytes += other != &entry && other->access == entry.access ? other->held_bytes : 0;
  }
  return held_bytes >= kMaxHeldBytes;
}

}  // namespace pomona
