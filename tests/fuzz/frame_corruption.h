// Corrupts real frames in transit. Random bytes would fail at the lease or the hello, so the fuzzer's input
// is a list of edits instead: each names a message type, one occurrence of it in a scripted run, and a field.
// No recorded frame is stored, so the fuzzers follow every change of the schemas.
#pragma once

#include <functional>
#include <string_view>
#include <vector>

#include "fuzz_network.h"

namespace pomona {

enum class FrameKind : std::uint8_t { kLink, kSession };

struct Script {
  std::function<void(FuzzNetwork&)> run_steps;
  std::size_t leaf_count = 0;  // Of its FuzzNetwork.
};

// Applies each edit of `input` to the frames of `kind` in the first of `scripts` that sends its message type.
// A script without edits does not run. The first call of a process also runs all of them undisturbed, and
// aborts unless they send every message type that such a frame can contain.
void run_with_corrupt_frames(FrameKind kind, const std::vector<Script>& scripts, std::string_view input);

}  // namespace pomona
