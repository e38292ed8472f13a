// The plaintext of a connection is a sequence of items, each with a 4-byte prefix in network order. The
// prefix of a frame is its length. The few largest values introduce a marker of link emulation and its 8-byte
// time, and the value below them a key proof.
#pragma once

#include <array>
#include <optional>
#include <string>
#include <string_view>
#include <tl/expected.hpp>
#include <variant>

#include "core/model/units.h"

namespace pomona {

// Sent only between processes of one machine, because `time` is a reading of its monotonic clock.
struct Marker {
  enum class Kind : std::uint32_t {
    // `time` holds the sender's clock ID, and its two port numbers, which show whether a proxy lies between.
    kPorts = 0xFFFF'FFFC,
    kFramesDue,          // The following frames arrive at `time`.
    kCut = 0xFFFF'FFFF,  // The link was cut at `time`, so frames due later never arrive.
  };

  Kind kind = Kind::kFramesDue;
  TimePoint time;

  bool operator==(const Marker&) const = default;
};

// Above every delay that a configuration permits, with the retransmissions of an emulated loss.
inline constexpr Duration kMaxMarkedDelay = std::chrono::seconds(10);

// Shows that the sender holds another network key than that of the handshake.
using KeyProof = std::array<unsigned char, 32>;

using StreamItem = std::variant<std::string_view, Marker, KeyProof>;

void append_frame(std::string& stream, std::string_view frame);
void append_key_proof(std::string& stream, const KeyProof& proof);
void prepend_marker(std::string& stream, const Marker& marker);

// Removes the first item from `stream` and returns it, or returns nullopt if it is incomplete. A length above
// kMaxFrameBytes is an error as soon as it is read.
tl::expected<std::optional<StreamItem>, std::string> consume_item(std::string_view& stream);

}  // namespace pomona
