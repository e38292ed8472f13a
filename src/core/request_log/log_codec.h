// Conversion between log types and their validated wire forms.
#pragma once

#include <span>
#include <tl/expected.hpp>

#include "core/request_log/log_copy.h"
#include "core/wire/replication.pb.h"

namespace pomona {

// A session of version N carries copies of formats up to N.
inline constexpr std::uint32_t kMinLogProtocolVersion = 2;
inline constexpr std::uint32_t kMaxLogProtocolVersion = 2;

// Larger epochs and indexes are invalid, so incrementing a received value never overflows.
inline constexpr std::uint64_t kMaxLogCounter = std::uint64_t{1} << 62U;

// The error says what is invalid.
template <typename Value>
using Decoded = tl::expected<Value, std::string>;

using WireUpdates = google::protobuf::RepeatedPtrField<wire::LogUpdate>;

// Accepts a key of at least one byte, and at most kMaxLogEntryBytes for key and value together.
bool is_valid_entry_size(std::size_t key_bytes, std::size_t value_bytes);
bool is_valid_update(const std::string& key, const wire::LogUpdate& update);

Decoded<void> parse_frame(std::string_view bytes, google::protobuf::MessageLite& frame);

wire::LogHeader encode_header(const LogHeader& header);
// Refuses a format above `protocol_version`.
Decoded<LogHeader> decode_header(const wire::LogHeader& message,
                                 std::uint32_t protocol_version = kMaxLogProtocolVersion);

// A null `value` removes the key. Returns the number of bytes that `updates` grew by, approximately.
std::size_t add_update(WireUpdates& updates, const std::string& key, const std::string* value,
                       std::uint64_t index);
// Records `updates` in `changes`.
Decoded<void> decode_updates(const WireUpdates& updates, LogChanges& changes);

// Returns the encoded frames that append `updates` to a copy with `header`.
std::vector<std::string> encode_appends(const LogHeader& header, std::span<const LogUpdate> updates);

}  // namespace pomona
