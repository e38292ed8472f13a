// Corrupts real frames in transit. Random bytes would fail at the lease or the hello, so the fuzzer's input
// is a list of edits instead: each names a message type, one occurrence of it in a scripted run, and a field.
// No recorded frame is stored, so the fuzzers follow every change of the schemas.
#pragma once

#include <functional>
#include <string_view>

#include "fuzz_network.h"

namespace pomona {

enum class FrameKind : std::uint8_t { kLink, kSession };

using Script = std::function<void(FuzzNetwork&)>;

// Runs `script` while the edits of `input` apply to the frames of `kind`. The first call of a process also
// runs it undisturbed, and aborts unless that run sends every message type that such a frame can contain.
void run_with_corrupt_frames(FrameKind kind, const Script& script, std::string_view input);

}  // namespace pomona
