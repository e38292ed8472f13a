// Conversion between log types and their validated wire forms. No chunk exceeds kMaxFrameBytes.
#pragma once

#include <deque>

#include "core/request_log/log_copy.h"
#include "core/wire/replication.pb.h"

namespace pomona {

inline constexpr std::uint32_t kLogProtocolVersion = 1;

// Larger epochs and indexes are invalid, so incrementing a received value never overflows.
inline constexpr std::uint64_t kMaxLogCounter = std::uint64_t{1} << 62U;

// The error says what is invalid.
template <typename Value>
using Decoded = tl::expected<Value, std::string>;

// Accepts a key of at least one byte, and at most kMaxLogEntryBytes for key and value together.
bool is_valid_entry_size(std::size_t key_bytes, std::size_t value_bytes);

wire::LogHeader encode_header(const LogHeader& header);
Decoded<LogHeader> decode_header(const wire::LogHeader& message);
Decoded<LogPosition> decode_position(std::uint64_t promised_epoch, std::uint64_t epoch, std::uint64_t index);

std::vector<wire::LogChunk> encode_updates(std::span<const LogUpdate> updates);
Decoded<std::vector<LogUpdate>> decode_updates(const wire::LogChunk& chunk);

// Encodes the state that results from applying `later_updates` to `entries`.
std::vector<wire::LogChunk> encode_state(const LogHeader& header, const LogEntries& entries,
                                         const std::deque<LogUpdate>& later_updates = {});

// Collects the chunks of one state, so that a transfer takes effect completely or not at all.
class StateAssembler {
 public:
  // Returns the state after its last chunk, and nullopt before.
  Decoded<std::optional<LogCopy>> add_chunk(const wire::LogChunk& chunk);

 private:
  LogEntries entries_;
  std::uint64_t highest_index_ = 0;
};

}  // namespace pomona
