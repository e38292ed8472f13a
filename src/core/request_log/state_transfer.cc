#include "core/request_log/state_transfer.h"

#include <fmt/core.h>

#include <algorithm>
#include <utility>

namespace pomona {
namespace {

// Each chunk counts as progress, and at 64 kbit/s one arrives within the initial response timeout.
constexpr std::size_t kChunkBytes = std::size_t{16} << 10U;
constexpr std::size_t kEntriesPerBucket = 8;
constexpr std::size_t kMaxBucketCount = kChunkBytes / sizeof(std::uint64_t);

std::vector<std::uint64_t> compute_bucket_digests(const LogView& entries, std::uint64_t digest,
                                                  std::size_t bucket_count) {
  if (bucket_count == 1) {
    return {digest};
  }
  std::vector<std::uint64_t> digests(bucket_count);
  entries.visit_entries([&](const std::string& key, const LogEntry& entry) {
    digests[hash_key(key) % bucket_count] += hash_entry(key, &entry);
  });
  return digests;
}

bool is_in_stale_bucket(const std::vector<bool>& is_bucket_stale, const std::string& key) {
  return is_bucket_stale[hash_key(key) % is_bucket_stale.size()];
}

}  // namespace

wire::LogSummary summarize_copy(const LogCopy& copy) {
  const std::size_t bucket_count = std::min(copy.entries.size() / kEntriesPerBucket + 1, kMaxBucketCount);
  const auto digests = compute_bucket_digests(LogView(copy.entries), copy.header.digest, bucket_count);
  wire::LogSummary summary;
  summary.mutable_bucket_digests()->Assign(digests.begin(), digests.end());
  return summary;
}

Decoded<void> check_summary(const wire::LogSummary& summary) {
  if (summary.bucket_digests().empty() || std::cmp_greater(summary.bucket_digests_size(), kMaxBucketCount)) {
    return tl::unexpected(fmt::format("a summary has {} buckets, expected 1 to {}",
                                      summary.bucket_digests_size(), kMaxBucketCount));
  }
  return {};
}

StateSender::StateSender(const LogView& entries, std::uint64_t digest, const wire::LogSummary& summary) {
  std::ranges::transform(compute_bucket_digests(entries, digest, summary.bucket_digests().size()),
                         summary.bucket_digests(), std::back_inserter(is_bucket_stale_), std::not_equal_to());
  entries.visit_entries([&](const std::string& key, const LogEntry& /*entry*/) {
    if (is_in_stale_bucket(is_bucket_stale_, key)) {
      unsent_keys_.insert(unsent_keys_.end(), key);
    }
  });
}

wire::LogChunk StateSender::take_chunk(const LogHeader& header, const LogView& entries) {
  wire::LogChunk chunk;
  for (const bool is_stale : std::exchange(is_bucket_stale_, {})) {
    chunk.add_is_bucket_stale(is_stale);
  }
  for (std::size_t bytes = 0; !unsent_keys_.empty() && bytes < kChunkBytes;) {
    const auto key = unsent_keys_.extract(unsent_keys_.begin());
    const LogEntry* entry = entries.find_entry(key.value());
    bytes += entry != nullptr ? add_update(*chunk.mutable_updates(), key.value(), &entry->value, entry->index)
                              : add_update(*chunk.mutable_updates(), key.value(), nullptr, 0);
  }
  if (unsent_keys_.empty()) {
    *chunk.mutable_header() = encode_header(header);
  }
  return chunk;
}

Decoded<std::optional<ReceivedState>> StateReceiver::add_chunk(const wire::LogChunk& chunk,
                                                               const LogCopy& own_copy,
                                                               std::uint32_t protocol_version) {
  if (!chunk.is_bucket_stale().empty()) {
    is_bucket_stale_.assign(chunk.is_bucket_stale().begin(), chunk.is_bucket_stale().end());
    changes_.clear();
  }
  if (is_bucket_stale_.empty()) {
    return tl::unexpected<std::string>("the first chunk of a state names no buckets");
  }
  if (auto result = decode_updates(chunk.updates(), changes_); !result) {
    return tl::unexpected(result.error());
  }
  if (!chunk.has_header()) {
    return std::nullopt;
  }
  return decode_header(chunk.header(), protocol_version)
      .and_then([&](LogHeader header) { return finish_state(std::move(header), own_copy); })
      .map([](ReceivedState state) { return std::optional(std::move(state)); });
}

Decoded<ReceivedState> StateReceiver::finish_state(LogHeader header, const LogCopy& own_copy) {
  ReceivedState state{std::move(header), std::exchange(changes_, {})};
  const std::vector<bool> is_bucket_stale = std::exchange(is_bucket_stale_, {});
  for (const auto& [key, entry] : own_copy.entries) {
    if (is_in_stale_bucket(is_bucket_stale, key)) {
      const auto [change, is_removal] = state.changes.try_emplace(key);
      if (change->second == entry) {
        state.changes.erase(change);
      }
    }
  }
  std::uint64_t highest_index = 0;
  LogView(own_copy.entries, &state.changes).visit_entries([&](const std::string&, const LogEntry& entry) {
    highest_index = std::max(highest_index, entry.index);
  });
  if (highest_index > state.header.position.index) {
    return tl::unexpected(fmt::format("a state at index {} holds an entry of index {}",
                                      state.header.position.index, highest_index));
  }
  if (own_copy.header.digest + LogView(own_copy.entries).compute_digest_change(state.changes) !=
      state.header.digest) {
    return tl::unexpected<std::string>("the entries of a state do not match its digest");
  }
  return state;
}

}  // namespace pomona
