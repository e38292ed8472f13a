// One sector that says up to when the outage file is complete. After a crash, the head-end's outage starts
// there. It is a file of its own, because an idle router writes nothing else, and a transaction costs 60%
// more CPU time.
#pragma once

#include <filesystem>
#include <optional>

#include "formats/files/file_descriptor.h"

namespace pomona {

// A stored format, in the machine's byte order.
struct Heartbeat {
  std::int64_t recorded_until_unix_us = 0;
  std::int64_t alive_until_unix_us = 0;  // Later than that while the outage file cannot be written.
  std::int64_t clock_offset_us = 0;      // The wall clock minus the monotonic one.
  std::uint64_t clock_id = 0;            // Of that monotonic clock.
  std::int64_t transaction_count = 0;    // Of the outage file.
};

// Its functions throw std::system_error.
class HeartbeatFile {
 public:
  // Creates the file if it is missing.
  explicit HeartbeatFile(const std::filesystem::path& path);

  // Returns nullopt if the file is new or damaged.
  [[nodiscard]] std::optional<Heartbeat> read_heartbeat() const;
  // Returns once the heartbeat is durable.
  void write_heartbeat(const Heartbeat& heartbeat);

 private:
  FileDescriptor file_;
};

}  // namespace pomona
