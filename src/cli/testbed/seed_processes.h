// Runs each exploration seed in a process of its own, so that an abort or an endless loop in a router fails
// that seed and no other.
#pragma once

#include <chrono>
#include <cstdint>
#include <functional>
#include <string>

namespace pomona {

struct SeedRange {
  std::uint64_t first_seed = 1;
  std::uint64_t seed_count = 1000;
};

struct SeedResult {
  std::uint64_t seed = 0;
  bool has_passed = false;
  std::string output;  // What the process printed, and the signal that ended it.
};

// `run_seed` runs in a child process and returns whether the seed passed. `handle_result` runs in this
// process, in the order of completion. Once it returns false, no further seed starts.
void run_seed_processes(const SeedRange& range, std::size_t job_count,
                        const std::function<bool(std::uint64_t)>& run_seed,
                        const std::function<bool(const SeedResult&)>& handle_result);

}  // namespace pomona
