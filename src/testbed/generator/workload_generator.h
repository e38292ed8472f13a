// Makes a workload for any topology: tunnels that fill it, churn, and a sequence of phases
// (docs/workloads.md). The same options give the same workload.
#pragma once

#include "formats/workload/workload.h"
#include "testbed/generator/failure_phases.h"

namespace pomona {

// Each phase undoes its own cuts, faults, loads and drains before the next one starts.
enum class Phase : std::uint8_t {
  kCut,
  kSilentCut,
  kOneWayCut,
  kLinkCut,
  kSiteCut,
  kBurst,
  kSkewedBurst,
  kBurstCut,
  kBurstKill,
  kHotSpot,
  kNoise,
  kDrain,
  kFaults,
  kSoak,
};

constexpr auto get_enum_names(Phase /*tag*/) {
  return std::to_array<std::string_view>({"cut", "silent-cut", "one-way-cut", "link-cut", "site-cut", "burst",
                                          "skewed-burst", "burst-cut", "burst-kill", "hot-spot", "noise",
                                          "drain", "faults", "soak"});
}

using AnyPhase = std::variant<Phase, FailurePhase>;

tl::expected<AnyPhase, std::string> parse_phase(std::string_view name);

struct GeneratorOptions {
  std::uint64_t seed = 1;
  std::vector<AnyPhase> phases{Phase::kCut, Phase::kCut, Phase::kSilentCut, Phase::kBurst};

  std::optional<std::size_t> tunnel_count;  // Default: 200 for every 3 routers.
  std::size_t protected_count = 0;          // See protect_tunnels.
  double fill_percent = 50;                 // See generate_tunnels.
  std::optional<double> churn_per_s;        // Default: 1 for every 2,000 tunnels, and at least 2.

  std::optional<std::size_t> burst_size;  // Default: an eighth of the tunnels, and at least 100.
  Duration burst_fault_delay = std::chrono::milliseconds(100);

  // Of each FailurePhase. The default failure outlasts the 2 s of its measurement and the queries after them.
  Duration failure_length = std::chrono::milliseconds(2600);
  Duration rest_length = std::chrono::seconds(6);

  std::size_t hot_spot_direction_count = 50;
  double hot_spot_percent = 80;  // Of each link's capacity.

  std::size_t fault_count = 200;
  Duration duration = std::chrono::minutes(5);     // Of kNoise and kSoak.
  Duration cut_period = std::chrono::seconds(20);  // Of kSoak.
};

inline constexpr std::size_t kMaxGeneratedEventCount = 2'000'000;

// `topology` must be valid. `tunnels` are the initial tunnels, between routers of the topology; if there are
// none, they are generated.
tl::expected<Workload, std::string> generate_workload(Topology topology, std::vector<TunnelRequest> tunnels,
                                                      const GeneratorOptions& options);

}  // namespace pomona
