// The cells of the failure matrix as phases: one element fails at one moment (docs/workloads.md).
#pragma once

#include "testbed/generator/busiest_elements.h"
#include "testbed/generator/timeline.h"

namespace pomona {

enum class FailureMoment : std::uint8_t { kQuiet, kAfterRepair, kAfterReturn, kBurst, kWave, kSecond };

constexpr auto get_enum_names(FailureMoment /*tag*/) {
  return std::to_array<std::string_view>(
      {"quiet", "after-repair", "after-return", "burst", "wave", "second"});
}

struct FailurePhase {
  std::optional<ElementKind> kind;  // nullopt: only the requests of `moment`, as a control.
  bool is_random = false;
  FailureMoment moment = FailureMoment::kQuiet;
  Duration delay{};  // For kBurst, from the burst to the failure. For kSecond, from that to the second one.

  bool operator==(const FailurePhase&) const = default;
};

// Reads a name such as "site:quiet", "random-link:burst-20" or "none:wave".
tl::expected<FailurePhase, std::string> parse_failure_phase(std::string_view name);

struct FailurePhaseOptions {
  std::size_t request_count = 0;  // Of a burst or a wave.
  Duration failure_length{};
  Duration rest_length{};  // From the repair to the next phase.
};

class FailurePhaseWriter {
 public:
  // `paths` belong to `tunnels`. All arguments except `options` must outlive the writer.
  FailurePhaseWriter(const verify::NetworkGraph& graph, std::span<const TunnelRequest> tunnels,
                     std::span<const verify::Path> paths, const FailurePhaseOptions& options,
                     Timeline& timeline, Random& random);

  // Returns the start of the next phase.
  tl::expected<Duration, std::string> add_phase(const FailurePhase& phase, Duration start);

 private:
  using ElementResult = tl::expected<NetworkElement, std::string>;

  // These return the time of the phase's repair.
  tl::expected<Duration, std::string> add_failures(const FailurePhase& phase, Duration start);
  Duration add_requests(const FailurePhase& phase, Duration start);

  void add_failure(const NetworkElement& element, Duration start, Duration end);
  ElementResult select_target(ElementKind kind, bool is_random);
  // Returns the element of `kind` that carries the most tunnels of `failed` on their detours.
  ElementResult select_detour_element(ElementKind kind, const NetworkElement& failed);
  // Returns the first of `candidates` that `paths` cross, and whose loss with `failed` splits nothing. With
  // `avoids_repeats`, those without `avoided_links_` go first.
  [[nodiscard]] std::optional<NetworkElement> find_usable_element(std::vector<NetworkElement> candidates,
                                                                  std::span<const verify::Path> paths,
                                                                  const NetworkElement& failed,
                                                                  bool avoids_repeats) const;

  const verify::NetworkGraph& graph_;
  std::span<const TunnelRequest> tunnels_;
  std::span<const verify::Path> paths_;
  FailurePhaseOptions options_;
  Timeline& timeline_;
  Random& random_;
  // The links of earlier failures and of the busiest elements. Routers keep tunnels off a link that has
  // failed repeatedly, so a later failure of it would hit fewer.
  std::set<verify::LinkIndex> avoided_links_;
};

}  // namespace pomona
