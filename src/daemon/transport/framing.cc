#include "daemon/transport/framing.h"

#include <arpa/inet.h>

#include "core/model/invariant.h"
#include "core/model/settings.h"

namespace pomona {

void append_frame(std::string& stream, std::string_view frame) {
  POMONA_CHECK(frame.size() <= kMaxFrameBytes, "a frame has {} bytes", frame.size());
  const std::uint32_t prefix = htonl(static_cast<std::uint32_t>(frame.size()));
  stream.append(reinterpret_cast<const char*>(&prefix), sizeof(prefix)).append(frame);
}

tl::expected<std::optional<std::string_view>, std::string> consume_frame(std::string_view& stream) {
  std::uint32_t prefix = 0;
  if (stream.copy(reinterpret_cast<char*>(&prefix), sizeof(prefix)) < sizeof(prefix)) {
    return std::nullopt;
  }
  const std::size_t size = ntohl(prefix);
  if (size > kMaxFrameBytes) {
    return tl::unexpected(fmt::format("a frame has {} bytes, and the limit is {}", size, kMaxFrameBytes));
  }
  if (stream.size() < sizeof(prefix) + size) {
    return std::nullopt;
  }
  const std::string_view frame = stream.substr(sizeof(prefix), size);
  stream.remove_prefix(sizeof(prefix) + size);
  return frame;
}

}  // namespace pomona
