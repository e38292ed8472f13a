// What the owner and the replicas of an outage file share in order to move it. The functions block, and throw
// std::runtime_error. A set `is_canceled` ends a long one with an error.
#pragma once

#include <atomic>
#include <functional>

#include "core/wire/outage_copy.pb.h"
#include "daemon/outages/outage_file.h"
#include "daemon/storage/sqlite_connection.h"
#include "formats/files/file_descriptor.h"

namespace pomona {

inline constexpr std::size_t kMaxOutageChunkBytes = std::size_t{512} << 10U;

// Runs off the event loop, and returns the step that follows on it. Jobs run one at a time, in order.
using OutageJob = std::function<std::function<void()>(const std::atomic<bool>& is_canceled)>;

struct OutageChannel {
  std::function<void(const std::string& peer, const std::string& frame)> send_frame;
  std::function<void(OutageJob)> submit_job;
};

// A consistent state of an outage file, in a file without a name.
struct OutageFileSnapshot {
  OutagePosition position;
  FileDescriptor file;
  std::int64_t byte_count = 0;
};

wire::OutagePosition encode_outage_position(OutagePosition position);
OutagePosition decode_outage_position(const wire::OutagePosition& position);

// Returns an empty position if the file is missing or has no table.
OutagePosition read_outage_position(const std::filesystem::path& path);
OutagePosition read_outage_position(SqliteConnection& connection);

// Throws unless `byte_count` more bytes leave the disk of `path` enough room for the saved requests.
void check_free_space(const std::filesystem::path& path, std::uintmax_t byte_count);

OutageFileSnapshot take_outage_snapshot(const std::filesystem::path& path,
                                        const std::atomic<bool>& is_canceled);
wire::OutageChunk read_outage_chunk(const FileDescriptor& file, std::int64_t offset, std::size_t max_bytes);
// Continues the staging file of `path`. The last chunk verifies it, and fails with SQLITE_CORRUPT unless it
// is an intact outage file.
void write_outage_chunk(const std::filesystem::path& path, const wire::OutageChunk& chunk,
                        const std::atomic<bool>& is_canceled);
// Replaces `path`, which no connection has open, by its staging file.
void install_staging_file(const std::filesystem::path& path);

bool is_corruption(const std::exception& error);

}  // namespace pomona
