#pragma once

#include <atomic>
#include <cstddef>
#include <span>

namespace pomona {

// Starts loading every cache line of `values`, and does not wait for them.
template <typename Value>
void prefetch_values(std::span<const Value> values) {
  constexpr std::size_t kCacheLineBytes = 64;
  const std::span<const std::byte> bytes = std::as_bytes(values);
  for (std::size_t offset = 0; offset < bytes.size(); offset += kCacheLineBytes) {
    __builtin_prefetch(&bytes[offset]);
  }
  if (!bytes.empty()) {
    __builtin_prefetch(&bytes.back());
  }
  // GCC sees no side effect in a prefetch, and would remove the calls of a function that does nothing else.
  std::atomic_signal_fence(std::memory_order_seq_cst);
}

template <typename Value>
void prefetch_value(const Value& value) {
  prefetch_values(std::span(&value, 1));
}

// Starts loading the part of an Abseil hash table in which a lookup of `key` begins.
template <typename Table>
[[gnu::flatten]] void prefetch_key(const Table& table, const typename Table::key_type& key) {
  table.prefetch(key);
  std::atomic_signal_fence(std::memory_order_seq_cst);
}

}  // namespace pomona
