// Makes one copy of a log equal to another, in either direction between an owner and a replica. The receiver
// summarizes its copy, and the sender sends the entries of the buckets that differ, in small chunks. The
// receiver's copy must not change meanwhile; the sender's may.
#pragma once

#include <set>

#include "core/request_log/log_codec.h"

namespace pomona {

// The most bytes of chunks that a sender leaves unacknowledged, apart from one chunk.
inline constexpr std::size_t kTransferWindowBytes = std::size_t{512} << 10U;

// Returns a summary whose size grows with `copy`, up to that of one chunk.
wire::LogSummary summarize_copy(const LogCopy& copy);
Decoded<void> check_summary(const wire::LogSummary& summary);

class StateSender {
 public:
  // `digest` is that of `entries`. `summary` describes the receiver's copy, and has passed check_summary.
  StateSender(const LogView& entries, std::uint64_t digest, const wire::LogSummary& summary);

  // The entry of `key` has changed since the transfer began.
  void handle_key_changed(const std::string& key) { unsent_keys_.insert(key); }
  // Takes the present `header` and `entries`. The chunk that has a header is the last one.
  wire::LogChunk take_chunk(const LogHeader& header, const LogView& entries);

 private:
  std::vector<bool> is_bucket_stale_;  // Empty after the first chunk.
  std::set<std::string> unsent_keys_;
};

struct ReceivedState {
  LogHeader header;
  LogChanges changes;  // Only the entries that differ from the receiver's.
};

// Collects the chunks of one state, so that a transfer takes effect completely or not at all.
class StateReceiver {
 public:
  // Returns nullopt before the last chunk, and then a state that matches its header's digest.
  Decoded<std::optional<ReceivedState>> add_chunk(const wire::LogChunk& chunk, const LogCopy& own_copy,
                                                  std::uint32_t protocol_version);

 private:
  Decoded<ReceivedState> finish_state(LogHeader header, const LogCopy& own_copy);

  std::vector<bool> is_bucket_stale_;  // Empty unless a transfer is running.
  LogChanges changes_;
};

}  // namespace pomona
