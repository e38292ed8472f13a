#include "testbed/generator/failure_phases.h"

#include <absl/strings/numbers.h>
#include <fmt/core.h>

namespace pomona {
namespace {

using namespace std::chrono_literals;

constexpr Duration kDelayAfterRecovery = 1s;
constexpr Duration kWaveLength = 2s;
constexpr Duration kBurstRemovalLength = 1s;
constexpr std::uint32_t kMaxDelayMs = 2000;

bool remove_prefix(std::string_view& text, std::string_view prefix) {
  const bool has_prefix = text.starts_with(prefix);
  text.remove_prefix(has_prefix ? prefix.size() : 0);
  return has_prefix;
}

bool shares_link(const NetworkElement& element, const std::set<verify::LinkIndex>& links) {
  return std::ranges::any_of(element.links, [&](verify::LinkIndex link) { return links.contains(link); });
}

// From the phase's start.
Duration get_failure_offset(const FailurePhase& phase) {
  if (phase.moment == FailureMoment::kWave) {
    return kWaveLength / 2;
  }
  return phase.moment == FailureMoment::kBurst ? phase.delay : Duration();
}

}  // namespace

tl::expected<FailurePhase, std::string> parse_failure_phase(std::string_view name) {
  const std::size_t colon = std::min(name.find(':'), name.size());
  std::string_view element = name.substr(0, colon);
  std::string_view moment_name = name.substr(std::min(colon + 1, name.size()));
  FailurePhase phase{.is_random = remove_prefix(element, "random-")};
  phase.kind = parse_enum<ElementKind>(element);
  std::optional<FailureMoment> moment = parse_enum<FailureMoment>(moment_name);
  if (moment == FailureMoment::kBurst || moment == FailureMoment::kSecond) {
    moment.reset();  // It lacks its delay.
  }
  if (const bool is_burst = remove_prefix(moment_name, "burst-");
      is_burst || remove_prefix(moment_name, "second-")) {
    if (std::uint32_t delay_ms = 0;
        absl::SimpleAtoi(std::string(moment_name), &delay_ms) && delay_ms <= kMaxDelayMs) {
      moment = is_burst ? FailureMoment::kBurst : FailureMoment::kSecond;
      phase.delay = std::chrono::milliseconds(delay_ms);
    }
  }
  const bool is_control = element == "none" && !phase.is_random &&
                          (moment == FailureMoment::kBurst || moment == FailureMoment::kWave);
  if (!moment || !(phase.kind || is_control)) {
    return tl::unexpected(
        fmt::format("{} is not ELEMENT:MOMENT. ELEMENT is link, conduit, router or site, optionally after "
                    "random-, or none "
                    "with a burst or a wave. MOMENT is quiet, after-repair, after-return, wave, burst-MS or "
                    "second-MS, with "
                    "MS from 0 to {}",
                    name, kMaxDelayMs));
  }
  phase.moment = *moment;
  return phase;
}

FailurePhaseWriter::FailurePhaseWriter(const verify::NetworkGraph& graph,
                                       std::span<const TunnelRequest> tunnels,
                                       std::span<const verify::Path> paths,
                                       const FailurePhaseOptions& options, Timeline& timeline, Random& random)
    : graph_(graph),
      tunnels_(tunnels),
      paths_(paths),
      options_(options),
      timeline_(timeline),
      random_(random) {}

tl::expected<Duration, std::string> FailurePhaseWriter::add_phase(const FailurePhase& phase, Duration start) {
  const Duration repair_time = add_requests(phase, start);
  return (phase.kind ? add_failures(phase, start) : repair_time).map([&](Duration end) {
    return end + options_.rest_length;
  });
}

// The burst's tunnels are deleted again, so that every phase starts from the same load.
Duration FailurePhaseWriter::add_requests(const FailurePhase& phase, Duration start) {
  const Duration repair_time = start + get_failure_offset(phase) + options_.failure_length;
  if (phase.moment == FailureMoment::kWave) {
    timeline_.add_resize_wave(start, kWaveLength, options_.request_count);
  } else if (phase.moment == FailureMoment::kBurst) {
    const auto count = static_cast<std::int64_t>(options_.request_count);
    for (std::int64_t index = 0; index < count; ++index) {
      TunnelRequest request = timeline_.draw_request();
      timeline_.add_event(repair_time + (kBurstRemovalLength * index / count),
                          DeleteTunnelAction{request.name, request.head_end});
      timeline_.add_event(start, AddTunnelAction{std::move(request)});
    }
  }
  return repair_time;
}

tl::expected<Duration, std::string> FailurePhaseWriter::add_failures(const FailurePhase& phase,
                                                                     Duration start) {
  if (avoided_links_.empty()) {
    for (const ElementKind kind :
         {ElementKind::kLink, ElementKind::kConduit, ElementKind::kRouter, ElementKind::kSite}) {
      avoided_links_.merge(select_target(kind, /*is_random=*/false).value_or(NetworkElement()).links);
    }
  }
  const ElementResult target = select_target(*phase.kind, phase.is_random);
  if (!target) {
    return tl::unexpected(target.error());
  }
  Duration failure_time = start + get_failure_offset(phase);
  Duration repair_time = failure_time + options_.failure_length;
  if (phase.moment == FailureMoment::kAfterRepair || phase.moment == FailureMoment::kAfterReturn ||
      phase.moment == FailureMoment::kSecond) {
    const ElementResult other = select_detour_element(
        phase.moment == FailureMoment::kAfterReturn ? ElementKind::kRouter : ElementKind::kConduit, *target);
    if (!other) {
      return tl::unexpected(other.error());
    }
    if (phase.moment == FailureMoment::kSecond) {
      repair_time += phase.delay;
      add_failure(*other, start + phase.delay, repair_time);
    } else {
      add_failure(*other, start, repair_time);
      failure_time = repair_time + kDelayAfterRecovery;
      repair_time = failure_time + options_.failure_length;
    }
  }
  add_failure(*target, failure_time, repair_time);
  return repair_time;
}

void FailurePhaseWriter::add_failure(const NetworkElement& element, Duration start, Duration end) {
  avoided_links_.insert(element.links.begin(), element.links.end());
  if (element.cuts.empty()) {
    timeline_.add_restart(start, end - start, element.name, DiskChoice::kKept);
  }
  for (const CutTarget& target : element.cuts) {
    timeline_.add_cut(start, end - start, target, CutMode::kSignal);
  }
}

// A random element comes from the busier half first, since a p99 needs many tunnels.
FailurePhaseWriter::ElementResult FailurePhaseWriter::select_target(ElementKind kind, bool is_random) {
  std::vector<NetworkElement> candidates = rank_elements(graph_, kind, paths_);
  for (std::size_t count = is_random ? (candidates.size() + 1) / 2 : 0; count > 1; --count) {
    std::swap(candidates[count - 1], candidates[random_.draw_index(count)]);
  }
  if (auto element = find_usable_element(std::move(candidates), paths_, {}, is_random)) {
    return std::move(*element);
  }
  return tl::unexpected(fmt::format(
      "no {} carries transit tunnels and can fail without splitting the network", get_enum_name(kind)));
}

FailurePhaseWriter::ElementResult FailurePhaseWriter::select_detour_element(ElementKind kind,
                                                                            const NetworkElement& failed) {
  std::vector<TunnelRequest> affected_tunnels;
  std::vector<const verify::Path*> old_paths;
  for (std::size_t index = 0; index < tunnels_.size(); ++index) {
    if (uses_links(paths_[index], failed.links)) {
      affected_tunnels.push_back(tunnels_[index]);
      old_paths.push_back(&paths_[index]);
    }
  }
  const std::vector<verify::Path> new_paths =
      compute_shortest_paths(graph_, affected_tunnels, random_, failed.links);
  std::vector<verify::Path> detours = new_paths;
  for (std::size_t index = 0; index < detours.size(); ++index) {
    std::erase_if(detours[index], [&](verify::DirectionIndex direction) {
      return std::ranges::count(*old_paths[index], direction) > 0;
    });
  }
  std::vector<NetworkElement> candidates = rank_elements(graph_, kind, detours);
  std::erase_if(candidates,
                [&](const NetworkElement& element) { return shares_link(element, failed.links); });
  // A link without an SRLG often lies inside a site, where its loss changes little.
  std::ranges::stable_partition(candidates, [](const NetworkElement& element) {
    return element.cuts.empty() || element.cuts.front().kind == CutTargetKind::kSrlg;
  });
  if (auto element = find_usable_element(std::move(candidates), new_paths, failed, /*avoids_repeats=*/true)) {
    return std::move(*element);
  }
  return tl::unexpected(
      fmt::format("no {} on a detour around {} can fail with it without splitting the network",
                  get_enum_name(kind), failed.name));
}

std::optional<NetworkElement> FailurePhaseWriter::find_usable_element(std::vector<NetworkElement> candidates,
                                                                      std::span<const verify::Path> paths,
                                                                      const NetworkElement& failed,
                                                                      bool avoids_repeats) const {
  if (avoids_repeats) {
    std::ranges::stable_partition(
        candidates, [&](const NetworkElement& element) { return !shares_link(element, avoided_links_); });
  }
  const auto match = std::ranges::find_if(candidates, [&](const NetworkElement& element) {
    NetworkElement both = failed;
    both.links.insert(element.links.begin(), element.links.end());
    both.routers.insert(element.routers.begin(), element.routers.end());
    return has_transit_path(graph_, element, paths) && !splits_network(graph_, both);
  });
  return match == candidates.end() ? std::nullopt : std::optional(std::move(*match));
}

}  // namespace pomona
