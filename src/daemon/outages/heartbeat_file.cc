#include "daemon/outages/heartbeat_file.h"

#include <fcntl.h>
#include <unistd.h>
#include <xxhash.h>

#include <system_error>

namespace pomona {
namespace {

struct StoredHeartbeat {
  Heartbeat heartbeat;
  std::uint64_t checksum = 0;
};

static_assert(std::has_unique_object_representations_v<StoredHeartbeat>);

std::uint64_t hash_heartbeat(const Heartbeat& heartbeat) {
  return XXH3_64bits(&heartbeat, sizeof(heartbeat));
}

}  // namespace

HeartbeatFile::HeartbeatFile(const std::filesystem::path& path)
    : file_(::open(path.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0600)) {
  if (!file_.is_open()) {
    throw std::system_error(errno, std::generic_category(), "open " + path.string());
  }
}

std::optional<Heartbeat> HeartbeatFile::read_heartbeat() const {
  StoredHeartbeat stored;
  const bool is_intact = ::pread(file_.get(), &stored, sizeof(stored), 0) == sizeof(stored) &&
                         stored.checksum == hash_heartbeat(stored.heartbeat);
  return is_intact ? std::optional(stored.heartbeat) : std::nullopt;
}

void HeartbeatFile::write_heartbeat(const Heartbeat& heartbeat) {
  const StoredHeartbeat stored{heartbeat, hash_heartbeat(heartbeat)};
  if (::pwrite(file_.get(), &stored, sizeof(stored), 0) != sizeof(stored) || ::fdatasync(file_.get()) != 0) {
    throw std::system_error(errno, std::generic_category(), "write the heartbeat");
  }
}

}  // namespace pomona
