#include "daemon/transport/framing.h"

#include <boost/endian/buffers.hpp>

#include "core/model/invariant.h"
#include "core/model/settings.h"

namespace pomona {
namespace {

using Prefix = boost::endian::big_uint32_buf_t;

struct EncodedMarker {
  Prefix kind;
  boost::endian::big_int64_buf_t time_us;
};

constexpr std::uint32_t kKeyProofPrefix = 0xFFFF'FFFB;

std::string_view get_bytes(const auto& value) {
  return {reinterpret_cast<const char*>(&value), sizeof(value)};
}

// Returns whether `stream` has enough bytes to fill `value`.
bool peek_value(std::string_view stream, auto& value) {
  return stream.copy(reinterpret_cast<char*>(&value), sizeof(value)) == sizeof(value);
}

std::optional<StreamItem> consume_marker(std::string_view& stream) {
  EncodedMarker marker{};
  if (!peek_value(stream, marker)) {
    return std::nullopt;
  }
  stream.remove_prefix(sizeof(marker));
  return Marker{static_cast<Marker::Kind>(marker.kind.value()), TimePoint(Duration(marker.time_us.value()))};
}

std::optional<StreamItem> consume_key_proof(std::string_view& stream) {
  KeyProof proof{};
  if (!peek_value(stream.substr(sizeof(Prefix)), proof)) {
    return std::nullopt;
  }
  stream.remove_prefix(sizeof(Prefix) + sizeof(proof));
  return proof;
}

}  // namespace

void append_frame(std::string& stream, std::string_view frame) {
  POMONA_CHECK(frame.size() <= kMaxFrameBytes, "a frame has {} bytes", frame.size());
  stream.append(get_bytes(Prefix(frame.size()))).append(frame);
}

void append_key_proof(std::string& stream, const KeyProof& proof) {
  stream.append(get_bytes(Prefix(kKeyProofPrefix))).append(get_bytes(proof));
}

void prepend_marker(std::string& stream, const Marker& marker) {
  EncodedMarker encoded{};
  encoded.kind = static_cast<std::uint32_t>(marker.kind);
  encoded.time_us = marker.time.time_since_epoch().count();
  stream.insert(0, get_bytes(encoded));
}

tl::expected<std::optional<StreamItem>, std::string> consume_item(std::string_view& stream) {
  Prefix prefix{};
  if (!peek_value(stream, prefix)) {
    return std::nullopt;
  }
  const std::size_t size = prefix.value();
  if (size >= static_cast<std::size_t>(Marker::Kind::kPorts)) {
    return consume_marker(stream);
  }
  if (size == kKeyProofPrefix) {
    return consume_key_proof(stream);
  }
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
