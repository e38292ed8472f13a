// A frame in a stream: its length as 4 bytes in network order, then its bytes.
#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <tl/expected.hpp>

namespace pomona {

void append_frame(std::string& stream, std::string_view frame);

// Removes the first frame from `stream` and returns it, or returns nullopt if it is incomplete. A length
// above kMaxFrameBytes is an error as soon as it is read.
tl::expected<std::optional<std::string_view>, std::string> consume_frame(std::string_view& stream);

}  // namespace pomona
