#include "core/request_log/log_codec.h"

#include <fmt/core.h>

namespace pomona {
namespace {

constexpr std::size_t kChunkBytes = std::size_t{256} << 10U;
constexpr std::size_t kMaxUpdateOverheadBytes = 32;  // Tags, lengths and the index.
static_assert(2 * (kChunkBytes + kMaxLogEntryBytes) <= kMaxFrameBytes, "a chunk must fit in a frame");

class ChunkBuilder {
 public:
  // A null `value` removes the key.
  void add_update(const std::string& key, const std::string* value, std::uint64_t index) {
    if (last_chunk_bytes_ >= kChunkBytes) {
      chunks_.emplace_back();
      last_chunk_bytes_ = 0;
    }
    wire::LogUpdate& update = *chunks_.back().add_updates();
    update.set_key(key);
    update.set_index(index);
    if (value != nullptr) {
      update.set_value(*value);
    }
    last_chunk_bytes_ += key.size() + update.value().size() + kMaxUpdateOverheadBytes;
  }

  void add_update(const LogUpdate& update) {
    add_update(update.key, update.value ? &*update.value : nullptr, update.index);
  }

  // Returns at least one chunk.
  std::vector<wire::LogChunk> take_chunks() { return std::move(chunks_); }

 private:
  std::vector<wire::LogChunk> chunks_{1};
  std::size_t last_chunk_bytes_ = 0;
};

}  // namespace

bool is_valid_entry_size(std::size_t key_bytes, std::size_t value_bytes) {
  return key_bytes > 0 && key_bytes + value_bytes <= kMaxLogEntryBytes;
}

wire::LogHeader encode_header(const LogHeader& header) {
  wire::LogHeader message;
  message.set_promised_epoch(header.promised_epoch);
  message.set_epoch(header.position.epoch);
  message.set_index(header.position.index);
  message.mutable_replicas()->Add(header.replicas.begin(), header.replicas.end());
  return message;
}

Decoded<LogPosition> decode_position(std::uint64_t promised_epoch, std::uint64_t epoch, std::uint64_t index) {
  if (promised_epoch > kMaxLogCounter || epoch > promised_epoch || index > kMaxLogCounter) {
    return tl::unexpected(
        fmt::format("invalid position: promised_epoch {}, epoch {}, index {}", promised_epoch, epoch, index));
  }
  return LogPosition{epoch, index};
}

Decoded<LogHeader> decode_header(const wire::LogHeader& message) {
  const auto& replicas = message.replicas();
  if (!std::ranges::all_of(replicas, is_valid_name) || !std::is_sorted(replicas.begin(), replicas.end())) {
    return tl::unexpected<std::string>("the replica set is not a sorted list of router names");
  }
  return decode_position(message.promised_epoch(), message.epoch(), message.index())
      .map([&](LogPosition position) {
        return LogHeader{message.promised_epoch(), position, {replicas.begin(), replicas.end()}};
      });
}

std::vector<wire::LogChunk> encode_updates(std::span<const LogUpdate> updates) {
  ChunkBuilder builder;
  for (const LogUpdate& update : updates) {
    builder.add_update(update);
  }
  return builder.take_chunks();
}

Decoded<std::vector<LogUpdate>> decode_updates(const wire::LogChunk& chunk) {
  std::vector<LogUpdate> updates;
  updates.reserve(chunk.updates().size());
  for (const wire::LogUpdate& update : chunk.updates()) {
    if (!is_valid_entry_size(update.key().size(), update.value().size()) || update.index() == 0 ||
        update.index() > kMaxLogCounter) {
      return tl::unexpected(fmt::format("invalid update: index {}, key of {} bytes, value of {} bytes",
                                        update.index(), update.key().size(), update.value().size()));
    }
    updates.push_back(
        {update.key(), update.has_value() ? std::optional(update.value()) : std::nullopt, update.index()});
  }
  return updates;
}

std::vector<wire::LogChunk> encode_state(const LogHeader& header, const LogEntries& entries,
                                         const std::deque<LogUpdate>& later_updates) {
  ChunkBuilder builder;
  for (const auto& [key, entry] : entries) {
    builder.add_update(key, &entry.value, entry.index);
  }
  for (const LogUpdate& update : later_updates) {
    builder.add_update(update);
  }
  std::vector<wire::LogChunk> chunks = builder.take_chunks();
  *chunks.back().mutable_header() = encode_header(header);
  return chunks;
}

Decoded<std::optional<LogCopy>> StateAssembler::add_chunk(const wire::LogChunk& chunk) {
  auto updates = decode_updates(chunk);
  if (!updates) {
    return tl::unexpected(updates.error());
  }
  for (LogUpdate& update : *updates) {
    highest_index_ = std::max(highest_index_, update.index);
    apply_update(entries_, std::move(update));
  }
  if (!chunk.has_header()) {
    return std::nullopt;
  }
  auto header = decode_header(chunk.header());
  if (!header) {
    return tl::unexpected(header.error());
  }
  if (highest_index_ > header->position.index) {
    return tl::unexpected(fmt::format("a state at index {} holds an entry of index {}",
                                      header->position.index, highest_index_));
  }
  highest_index_ = 0;
  return LogCopy{std::move(*header), std::exchange(entries_, {})};
}

}  // namespace pomona
