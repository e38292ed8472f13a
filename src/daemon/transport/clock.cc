#include "daemon/transport/clock.h"

#include <boost/crc.hpp>
#include <sstream>

#include "formats/files/files.h"

namespace pomona {

// A kernel without time namespaces has no such file.
std::int32_t read_clock_id() {
  return parse_clock_id(read_file("/proc/self/timens_offsets").value_or(""));
}

std::int32_t parse_clock_id(std::string_view offsets) {
  std::istringstream lines{std::string(offsets)};
  for (std::string clock, seconds, nanoseconds; lines >> clock >> seconds >> nanoseconds;) {
    if (clock == "boottime" && (seconds != "0" || nanoseconds != "0")) {
      boost::crc_32_type checksum;
      checksum.process_bytes(seconds.c_str(), seconds.size() + 1);
      checksum.process_bytes(nanoseconds.c_str(), nanoseconds.size());
      return static_cast<std::int32_t>(checksum.checksum() >> 1U | 1U);
    }
  }
  return 0;
}

}  // namespace pomona
