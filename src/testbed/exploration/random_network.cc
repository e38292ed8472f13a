#include "testbed/exploration/random_network.h"

#include <fmt/core.h>

#include <algorithm>

namespace pomona {
namespace {

using namespace std::chrono_literals;

// The distributions from which all links of one topology are drawn.
struct LinkProfile {
  Duration max_delay;
  std::uint32_t max_metric;  // A small value yields many equal-cost paths.
  Mbps min_capacity_mbps;
  double srlg_probability;
  double site_link_probability;
};

void add_link(Topology& topology, std::size_t a, std::size_t b, const LinkProfile& profile, Random& random) {
  constexpr Mbps kCapacityStepMbps = 1000;
  TopologyLink link{.a = topology.routers[a].name, .b = topology.routers[b].name};
  link.name = fmt::format("{}_{}_{}", link.a, link.b, topology.links.size());
  link.capacity_mbps = random.draw_integer(profile.min_capacity_mbps, kMaxRandomCapacityMbps) /
                       kCapacityStepMbps * kCapacityStepMbps;
  link.reservable_mbps = link.capacity_mbps * random.draw_element(std::array{80, 90, 100}) / 100;
  link.metric = random.draw_integer(1U, profile.max_metric);
  link.delay = random.draw_duration(
      0us, random.draw_chance(profile.site_link_probability) ? kRandomSiteDelay : profile.max_delay);
  link.srlgs = draw_subset(random, kRandomSrlgs, profile.srlg_probability);
  link.admin_groups = draw_subset(random, kRandomAdminGroups, 0.4);
  topology.links.push_back(std::move(link));
}

// Machines are up to three times slower than the calibrated one.
std::optional<CpuModel> draw_cpu_model(Random& random) {
  if (random.draw_chance(0.4)) {
    return std::nullopt;
  }
  CpuModel model{.machine_count = random.draw_integer<std::size_t>(1, 3),
                 .core_count = random.draw_integer<std::size_t>(1, 4)};
  for (CpuModel::Cost* cost :
       {&model.wakeup_cost, &model.frame_cost, &model.byte_cost, &model.work_unit_cost}) {
    *cost *= random.draw_integer(1, 3);
  }
  return model;
}

}  // namespace

LargeDimension draw_large_dimension(Random& random) {
  using enum LargeDimension;
  return random.draw_chance(0.03) ? random.draw_element(std::array{kRouters, kPathLength, kLinks, kTunnels})
                                  : kNone;
}

Topology generate_topology(Random& random, LargeDimension large_dimension) {
  LinkProfile profile{.max_delay = random.draw_element(std::array<Duration, 4>{0us, 500us, 5ms, 20ms}),
                      .max_metric = random.draw_element(std::array{1U, 3U, 100U}),
                      .min_capacity_mbps = random.draw_element(std::array<Mbps, 3>{1000, 4000, 10'000}),
                      .srlg_probability = random.draw_element(std::array{0.05, 0.15, 0.3}),
                      .site_link_probability = random.draw_element(std::array{0.0, 0.0, 0.3})};
  auto router_count = random.draw_integer<std::size_t>(
      2, random.draw_element(std::array<std::size_t, 8>{4, 6, 6, 8, 8, 8, 12, 20}));
  bool is_ring = random.draw_chance(0.6);
  std::size_t further_link_count = random.draw_index((router_count * 3 / 2) + 1);
  if (large_dimension == LargeDimension::kRouters) {
    router_count = random.draw_integer<std::size_t>(40, 80);
    further_link_count = router_count;
  } else if (large_dimension == LargeDimension::kPathLength) {
    router_count = random.draw_integer<std::size_t>(30, 60);
    further_link_count = 0;
    is_ring = true;
    // P3's evidence must cross the longest path in time.
    profile.max_delay = std::min<Duration>(profile.max_delay, 5ms);
  } else if (large_dimension == LargeDimension::kLinks) {
    further_link_count = random.draw_integer<std::size_t>(60, 200);
  }

  Topology topology{.name = "random"};
  for (std::size_t index = 0; index < router_count; ++index) {
    topology.routers.push_back({.name = fmt::format("r{}", index)});
    if (index > 0) {
      add_link(topology, is_ring ? index - 1 : random.draw_index(index), index, profile, random);
    }
  }
  if (is_ring) {
    add_link(topology, router_count - 1, 0, profile, random);
  }
  for (std::size_t count = further_link_count; count > 0; --count) {
    const std::size_t a = random.draw_index(router_count);
    const std::size_t b = (a + 1 + random.draw_index(router_count - 1)) % router_count;
    add_link(topology, a, b, profile, random);
  }
  return topology;
}

Topology generate_mesh(Random& random) {
  const LinkProfile profile{.max_delay = random.draw_element(std::array<Duration, 3>{500us, 5ms, 20ms}),
                            .max_metric = random.draw_element(std::array{1U, 3U, 100U}),
                            .min_capacity_mbps = kMaxRandomCapacityMbps / 2,
                            .srlg_probability = random.draw_element(std::array{0.03, 0.1}),
                            .site_link_probability = random.draw_element(std::array{0.0, 0.2})};
  Topology topology{.name = "mesh"};
  const auto router_count = random.draw_integer<std::size_t>(8, 16);
  for (std::size_t index = 0; index < router_count; ++index) {
    topology.routers.push_back({.name = fmt::format("r{}", index)});
  }
  for (std::size_t index = 0; index < router_count; ++index) {
    for (std::size_t distance = 1; distance <= 3; ++distance) {
      if (distance == 1 || random.draw_chance(0.5)) {
        add_link(topology, index, (index + distance) % router_count, profile, random);
      }
    }
  }
  return topology;
}

Topology generate_small_mesh(Random& random) {
  const LinkProfile profile{.max_delay = random.draw_element(std::array<Duration, 3>{500us, 5ms, 30ms}),
                            .max_metric = random.draw_element(std::array{3U, 100U}),
                            .min_capacity_mbps = kSmallCapacityMbps,
                            .srlg_probability = random.draw_element(std::array{0.0, 0.05})};
  Topology topology{.name = "small"};
  const auto router_count = random.draw_integer<std::size_t>(5, 8);
  for (std::size_t index = 0; index < router_count; ++index) {
    topology.routers.push_back({.name = fmt::format("r{}", index)});
  }
  for (std::size_t first = 0; first < router_count; ++first) {
    for (std::size_t second = first + 1; second < router_count; ++second) {
      if (second == first + 1 || second - first == router_count - 1 || random.draw_chance(0.35)) {
        add_link(topology, first, second, profile, random);
        topology.links.back().capacity_mbps = kSmallCapacityMbps;
        topology.links.back().reservable_mbps = kSmallCapacityMbps;
      }
    }
  }
  return topology;
}

RouterSettings generate_router_defaults(Random& random) {
  RouterSettings defaults;
  // Half of the seeds run the default policies, which matter most.
  if (random.draw_chance(0.5)) {
    defaults.flooding =
        static_cast<FloodingPolicy>(random.draw_index(get_enum_names(FloodingPolicy{}).size()));
    defaults.restoration = {.feedback = random.draw_chance(0.6),
                            .detours = random.draw_chance(0.6),
                            .plans = random.draw_chance(0.6)};
  }
  // An expiry makes head-ends search again, so it must come before the checks of a quiet network.
  if (random.draw_chance(0.2)) {
    defaults.timers.record_max_age = 10s;
  }
  if (random.draw_chance(0.05)) {
    defaults.max_tunnels = 2;
  }
  return defaults;
}

SimulatorOptions generate_simulator_options(Random& random) {
  return {.seed = random.draw_bits(),
          .wakeup_latency = random.draw_log_duration(10us, 3ms),
          .slice_time = random.draw_log_duration(5us, 1ms),
          .cpu_model = draw_cpu_model(random),
          .sync_latency = random.draw_log_duration(100us, 50ms),
          .management_delay = random.draw_log_duration(20us, 20ms),
          .max_wall_clock_offset = random.draw_element(std::array<Duration, 3>{0s, 1s, 24h}),
          .send_buffer_bytes = random.draw_chance(0.25) ? 100 : SimulatorOptions{}.send_buffer_bytes,
          .power_loss_probability = random.draw_element(std::array{0.0, 0.5})};
}

}  // namespace pomona
