#include "testbed/generator/workload_generator.h"

#include <fmt/format.h>

#include "testbed/generator/busiest_elements.h"
#include "testbed/generator/initial_tunnels.h"
#include "testbed/generator/mixed_faults.h"
#include "testbed/load_patterns/load_pattern.h"

namespace pomona {
namespace {

using namespace std::chrono_literals;

constexpr Duration kFirstPhaseStart = 3s;
constexpr Duration kDisturbanceLength = 4s;
constexpr Duration kPhaseLength = 12s;  // Leaves time for tunnels to move back.
constexpr Duration kLoadSampleInterval = 1s;
constexpr double kNoisePercent = 5;
constexpr std::size_t kMinBurstSize = 100;  // Reports count fewer adds as churn.

class PhaseWriter {
 public:
  PhaseWriter(const verify::NetworkGraph& graph, std::span<const TunnelRequest> tunnels,
              const GeneratorOptions& options, Timeline& timeline, Random& random)
      : graph_(graph),
        options_(options),
        timeline_(timeline),
        random_(random),
        paths_(compute_shortest_paths(graph, tunnels, random)),
        busiest_(find_busiest_elements(graph, paths_)),
        burst_size_(options.burst_size.value_or(std::max(tunnels.size() / 8, kMinBurstSize))),
        failure_writer_(graph, tunnels, paths_, {burst_size_, options.failure_length, options.rest_length},
                        timeline, random) {}

  // These return the start of the next phase.
  tl::expected<Duration, std::string> add_phase(const FailurePhase& phase, Duration start) {
    return failure_writer_.add_phase(phase, start);
  }

  tl::expected<Duration, std::string> add_phase(Phase phase, Duration start) {
    switch (phase) {
      case Phase::kCut:
        return add_cuts(start, {take_conduit()}, CutMode::kSignal);
      case Phase::kSilentCut:
        return add_cuts(start, {take_conduit()}, CutMode::kSilent);
      case Phase::kOneWayCut:
        return add_cuts(start, {take_conduit()}, CutMode::kOneWay);
      case Phase::kLinkCut:
        return add_cuts(start, {busiest_.link}, CutMode::kSignal);
      case Phase::kSiteCut:
        if (busiest_.site_links.empty()) {
          return tl::make_unexpected("the phase site-cut needs a link between two sites");
        }
        return add_cuts(start, busiest_.site_links, CutMode::kSignal);
      case Phase::kBurst:
        return add_burst(start);
      case Phase::kSkewedBurst:
        return add_skewed_burst(start);
      case Phase::kBurstCut:
        add_cuts(start + options_.burst_fault_delay, {busiest_.conduits.front()}, CutMode::kSignal);
        return add_burst(start);
      case Phase::kBurstKill:
        timeline_.add_restart(start + options_.burst_fault_delay, kDisturbanceLength, busiest_.router,
                              DiskChoice::kKept);
        return add_burst(start);
      case Phase::kHotSpot:
        return add_hot_spot(start, kPhaseLength, 0);
      case Phase::kNoise:
        return add_hot_spot(start, options_.duration, kNoisePercent);
      case Phase::kDrain:
        return add_drain(start);
      case Phase::kFaults:
        return add_mixed_faults(timeline_, graph_.get_topology(), start, options_.fault_count, random_);
      case Phase::kSoak:
        return add_soak(start);
    }
    return start;
  }

 private:
  CutTarget take_conduit() { return busiest_.conduits[conduit_cut_count_++ % busiest_.conduits.size()]; }

  Duration add_cuts(Duration start, const std::vector<CutTarget>& targets, CutMode mode) {
    for (const CutTarget& target : targets) {
      timeline_.add_cut(start, kDisturbanceLength, target, mode);
    }
    return start + kPhaseLength;
  }

  Duration add_burst(Duration start) {
    for (std::size_t index = 0; index < burst_size_; ++index) {
      timeline_.add_event(start, AddTunnelAction{timeline_.draw_request()});
    }
    return start + kPhaseLength;
  }

  // The requests are scaled down to a quarter of what the head-end's links can reserve, so that the burst
  // measures the request path and not refusals.
  Duration add_skewed_burst(Duration start) {
    const Mbps budget_mbps =
        compute_router_bandwidths(graph_)[graph_.find_router(busiest_.router).value()] / 4;
    std::vector<TunnelRequest> requests;
    Mbps total_mbps = 0;
    while (requests.size() < burst_size_) {
      total_mbps += requests.emplace_back(timeline_.draw_request_from(busiest_.router)).spec.bandwidth_mbps;
    }
    const double scale = std::min(1.0, static_cast<double>(budget_mbps) / static_cast<double>(total_mbps));
    for (TunnelRequest& request : requests) {
      Mbps& bandwidth_mbps = request.spec.bandwidth_mbps;
      bandwidth_mbps = std::max<Mbps>(1, std::llround(static_cast<double>(bandwidth_mbps) * scale));
      timeline_.add_event(start, AddTunnelAction{std::move(request)});
    }
    return start + kPhaseLength;
  }

  Duration add_hot_spot(Duration start, Duration length, double noise_percent) {
    LoadPattern pattern(graph_.get_topology(), {.kind = LoadPatternKind::kHotSpot,
                                                .peak_percent = options_.hot_spot_percent,
                                                .noise_percent = noise_percent,
                                                .center = busiest_.router,
                                                .direction_count = options_.hot_spot_direction_count,
                                                .seed = random_.draw_bits()});
    const Duration interval = noise_percent > 0 ? kLoadSampleInterval : length;
    for (Duration elapsed{}; elapsed < length && !timeline_.exceeds_limit(); elapsed += interval) {
      for (SetLoadAction& load : pattern.sample_loads(elapsed)) {
        timeline_.add_event(start + elapsed, std::move(load));
      }
    }
    for (SetLoadAction& load : pattern.sample_loads(length)) {
      load.load_mbps = 0;
      timeline_.add_event(start + length, std::move(load));
    }
    return start + length + kPhaseLength;
  }

  Duration add_drain(Duration start) {
    const CutTarget& conduit = busiest_.conduits.front();
    const Drain drain{conduit.kind == CutTargetKind::kSrlg ? DrainKind::kSrlg : DrainKind::kLink,
                      conduit.name};
    timeline_.add_event(start, DrainAction{drain, true});
    timeline_.add_event(start + kDisturbanceLength, DrainAction{drain, false});
    return start + kPhaseLength;
  }

  Duration add_soak(Duration start) {
    const Duration end = start + options_.duration;
    for (Duration at = start; at + options_.cut_period <= end; at += options_.cut_period) {
      timeline_.add_cut(at, std::min(kDisturbanceLength, options_.cut_period / 2), take_conduit(),
                        CutMode::kSignal);
    }
    return end;
  }

  const verify::NetworkGraph& graph_;
  const GeneratorOptions& options_;
  Timeline& timeline_;
  Random& random_;
  std::vector<verify::Path> paths_;
  BusiestElements busiest_;
  std::size_t burst_size_;
  FailurePhaseWriter failure_writer_;
  std::size_t conduit_cut_count_ = 0;
};

}  // namespace

tl::expected<AnyPhase, std::string> parse_phase(std::string_view name) {
  if (name.find(':') != std::string_view::npos) {
    return parse_failure_phase(name).map([](const FailurePhase& phase) { return AnyPhase(phase); });
  }
  if (const auto phase = parse_enum<Phase>(name)) {
    return AnyPhase(*phase);
  }
  return tl::unexpected(fmt::format("{} is neither ELEMENT:MOMENT nor one of {}", name,
                                    fmt::join(get_enum_names(Phase{}), ", ")));
}

tl::expected<Workload, std::string> generate_workload(Topology topology, std::vector<TunnelRequest> tunnels,
                                                      const GeneratorOptions& options) {
  if (std::ranges::all_of(topology.links, [](const TopologyLink& link) {
        return link.reservable_mbps + get_link_direction(link, link.b).reservable_mbps == 0;
      })) {
    return tl::make_unexpected("the topology has no link with reservable bandwidth");
  }
  const verify::NetworkGraph graph(topology);
  Random random(options.seed);
  if (tunnels.empty()) {
    const std::size_t default_count =
        std::min(topology.routers.size() * 200 / 3, kMaxGeneratedEventCount / 2);
    tunnels =
        generate_tunnels(graph, options.tunnel_count.value_or(default_count), options.fill_percent, random);
  }
  // Its own generator leaves the events as they are without protection.
  Random protection_random(options.seed);
  if (const std::size_t count = protect_tunnels(graph, options.protected_count, tunnels, protection_random);
      count < options.protected_count) {
    return tl::unexpected(
        fmt::format("only {} tunnels can have a standby path, not {}", count, options.protected_count));
  }
  Timeline timeline(tunnels, random);
  PhaseWriter writer(graph, tunnels, options, timeline, random);
  Duration end = kFirstPhaseStart;
  for (const AnyPhase& phase : options.phases) {
    const auto next_start =
        std::visit([&](const auto& value) { return writer.add_phase(value, end); }, phase);
    if (!next_start) {
      return tl::unexpected(next_start.error());
    }
    end = *next_start;
  }
  timeline.add_churn(end,
                     options.churn_per_s.value_or(std::max(static_cast<double>(tunnels.size()) / 2000, 2.0)));
  if (timeline.exceeds_limit()) {
    return tl::unexpected(
        fmt::format("the options give more than the limit of {} events", kMaxGeneratedEventCount));
  }
  return Workload{
      .topology = std::move(topology), .tunnels = std::move(tunnels), .events = timeline.take_events()};
}

}  // namespace pomona
