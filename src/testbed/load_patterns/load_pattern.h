// Simulated background load: traffic outside the tunnels, as a function of time. `lab feed` sends it to a
// running lab, and a workload can hold it as set_load events.
#pragma once

#include <random>

#include "formats/workload/workload.h"

namespace pomona {

enum class LoadPatternKind : std::uint8_t {
  kDailyCycle,  // Every direction swings between base and peak once a period; the east peaks first.
  kHotSpot,     // The directions around the center stay at the peak.
  kFlashCrowd,  // The directions toward the center rise to the peak and decay, once a period.
  kNoise,       // Every direction stays at the base.
};

constexpr auto get_enum_names(LoadPatternKind /*tag*/) {
  return std::to_array<std::string_view>({"daily-cycle", "hot-spot", "flash-crowd", "noise"});
}

// Loads are in percent of each link's capacity.
struct LoadPatternOptions {
  LoadPatternKind kind = LoadPatternKind::kNoise;
  double base_percent = 0;
  double peak_percent = 80;
  double noise_percent = 0;  // Each sample deviates by up to this share of its value.
  Duration period = std::chrono::minutes(1);
  std::string center;                // A router. If it is empty, the seed chooses one.
  std::size_t direction_count = 50;  // Of a hot spot or a flash crowd.
  std::uint64_t seed = 1;
};

class LoadPattern {
 public:
  // `options.center` must be empty or a router of `topology`.
  LoadPattern(const Topology& topology, LoadPatternOptions options);

  // Returns the load at `elapsed` of each direction that the pattern ever loads, always in the same order.
  std::vector<SetLoadAction> sample_loads(Duration elapsed);

 private:
  struct Direction {
    SetLoadAction action;
    Mbps capacity_mbps = 0;
    bool reaches_peak = false;
    double phase = 0;  // The share of a period by which it is ahead.
  };

  [[nodiscard]] double compute_intensity(const Direction& direction, Duration elapsed) const;

  LoadPatternOptions options_;
  std::mt19937_64 random_;
  std::vector<Direction> directions_;
};

}  // namespace pomona
