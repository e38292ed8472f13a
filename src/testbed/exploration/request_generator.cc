#include "testbed/exploration/request_generator.h"

#include <fmt/core.h>

namespace pomona {

using namespace std::chrono_literals;

RequestGenerator::RequestGenerator(CheckedSimulator& network, Random& random, LargeDimension large_dimension)
    : network_(network),
      random_(random),
      max_bandwidth_mbps_(random.draw_element(std::array<Mbps, 3>{1000, 4000, kMaxRandomCapacityMbps})),
      highest_priority_(random.draw_element(std::array<Priority, 3>{0, 5, kLowestPriority})),
      constraint_probability_(random.draw_element(std::array{0.0, 0.0, 0.05, 0.2})) {
  const std::vector<TopologyRouter>& routers = network.get_topology().routers;
  const std::size_t head_end_count = 1 + random.draw_index(routers.size());
  std::size_t tunnel_count = random.draw_element(std::array<std::size_t, 3>{3, 12, 40});
  if (large_dimension == LargeDimension::kTunnels) {
    tunnel_count = random.draw_integer<std::size_t>(300, 1000);
    max_bandwidth_mbps_ /= 20;
  }
  for (std::size_t index = 0; index < tunnel_count; ++index) {
    tunnels_.push_back({routers[random.draw_index(head_end_count)].name, fmt::format("t{}", index)});
  }
}

void RequestGenerator::enable_protection(std::uint64_t seed) {
  protection_probability_ = protection_random_.emplace(~seed).draw_element(std::array{0.0, 0.2, 0.5, 0.9});
}

bool RequestGenerator::draw_protection_chance(double factor) {
  return protection_random_ && protection_random_->draw_chance(factor * protection_probability_);
}

void RequestGenerator::submit_burst() {
  for (const TunnelName& tunnel : tunnels_) {
    if (random_.draw_chance(0.7)) {
      submit_command(tunnel, PutTunnel{.name = tunnel.name, .spec = draw_spec(tunnel)});
    }
  }
}

void RequestGenerator::submit_request() {
  const TunnelName tunnel = draw_tunnel_name();
  if (random_.draw_chance(0.15)) {
    network_.submit_listing(tunnel.head_end);
  } else {
    submit_command(tunnel, draw_command(tunnel));
  }
}

TunnelName RequestGenerator::draw_tunnel_name() {
  return random_.draw_element(tunnels_);
}

std::string RequestGenerator::draw_other_router(const std::string& router) {
  std::string other = router;
  while (other == router) {
    other = random_.draw_element(network_.get_topology().routers).name;
  }
  return other;
}

Mbps RequestGenerator::draw_bandwidth() {
  // Round values fill links exactly.
  constexpr Mbps kStepCount = 10;
  return random_.draw_chance(0.8)
             ? random_.draw_integer<Mbps>(1, kStepCount) * max_bandwidth_mbps_ / kStepCount
             : random_.draw_integer<Mbps>(1, max_bandwidth_mbps_);
}

TunnelSpec RequestGenerator::draw_spec(const TunnelName& tunnel) {
  TunnelSpec spec{.tail_end = draw_other_router(tunnel.head_end),
                  .bandwidth_mbps = draw_bandwidth(),
                  .priority = random_.draw_integer(highest_priority_, kLowestPriority)};
  // A change of a few fields takes other code paths than a change of the tail-end.
  if (const auto known = known_tunnels_.find(tunnel);
      known != known_tunnels_.end() && random_.draw_chance(0.6)) {
    const TunnelSpec drawn = std::exchange(spec, known->second.spec);
    spec.bandwidth_mbps = random_.draw_chance(0.4) ? drawn.bandwidth_mbps : spec.bandwidth_mbps;
    spec.priority = random_.draw_chance(0.4) ? drawn.priority : spec.priority;
    spec.description =
        random_.draw_chance(0.4) ? fmt::format("note {}", random_.draw_index(100)) : spec.description;
    if (drawn.bandwidth_mbps % 3 == 0) {
      spec.prefixes = {fmt::format("10.{}.0.0/16", drawn.bandwidth_mbps % 256)};
    }
    if (random_.draw_chance(0.6)) {
      return spec;
    }
  }
  spec.constraints = draw_constraints(tunnel, spec.tail_end);
  spec.protection = draw_protection_chance() ? Protection::kStandby : Protection::kNone;
  if (!spec.constraints.diverse_from.empty() && draw_protection_chance()) {
    spec.constraints.diversity = Diversity::kNode;
  }
  return spec;
}

Constraints RequestGenerator::draw_constraints(const TunnelName& tunnel, const std::string& tail_end) {
  const auto is_drawn = [this] { return random_.draw_chance(constraint_probability_); };
  Constraints constraints;
  if (is_drawn()) {
    constraints.max_delay = random_.draw_log_duration(300us, 60ms);
  }
  if (is_drawn()) {
    constraints.max_hops = random_.draw_integer(1U, 5U);
  }
  if (is_drawn()) {
    constraints.include_admin_groups = draw_subset(random_, kRandomAdminGroups, 0.7);
  }
  if (is_drawn()) {
    constraints.exclude_admin_groups = draw_subset(random_, kRandomAdminGroups, 0.3);
  }
  if (is_drawn()) {
    constraints.exclude_srlgs = draw_subset(random_, kRandomSrlgs, 0.3);
  }
  while (is_drawn()) {
    if (std::string router = draw_other_router(tunnel.head_end); router != tail_end) {
      constraints.explicit_hops.push_back({.router = std::move(router), .strict = random_.draw_chance(0.3)});
    }
  }
  // Most drawn partners belong to another head-end, so this constraint gets several draws.
  for (int attempt = 0; attempt < 4; ++attempt) {
    const TunnelName partner = draw_tunnel_name();
    if (partner.head_end == tunnel.head_end && partner != tunnel && is_drawn()) {
      constraints.diverse_from = partner.name;
    }
  }
  return constraints;
}

TunnelPatch RequestGenerator::draw_patch(const TunnelName& tunnel) {
  if (random_.draw_chance(0.6)) {
    return {.bandwidth_mbps = draw_bandwidth()};
  }
  const TunnelSpec spec = draw_spec(tunnel);
  TunnelPatch patch;
  const auto draw_field = [this](auto& field, const auto& value) {
    if (random_.draw_chance(0.3)) {
      field.emplace(value);
    }
  };
  draw_field(patch.tail_end, spec.tail_end);
  draw_field(patch.bandwidth_mbps, spec.bandwidth_mbps);
  draw_field(patch.priority, spec.priority);
  draw_field(patch.max_delay, spec.constraints.max_delay);
  draw_field(patch.max_hops, spec.constraints.max_hops);
  draw_field(patch.include_admin_groups, spec.constraints.include_admin_groups);
  draw_field(patch.exclude_admin_groups, spec.constraints.exclude_admin_groups);
  draw_field(patch.exclude_srlgs, spec.constraints.exclude_srlgs);
  draw_field(patch.explicit_hops, spec.constraints.explicit_hops);
  draw_field(patch.diverse_from, spec.constraints.diverse_from);
  draw_field(patch.description, spec.description);
  patch.protection = draw_protection_chance(0.5) ? std::optional(spec.protection) : std::nullopt;
  patch.prefixes = patch.description ? std::optional(spec.prefixes) : std::nullopt;
  return patch;
}

Command RequestGenerator::draw_command(const TunnelName& tunnel) {
  std::optional<std::uint64_t> expected_revision;
  if (known_tunnels_.contains(tunnel) && random_.draw_chance(0.1)) {
    expected_revision = known_tunnels_.at(tunnel).revision;
  }
  const std::size_t percentile = random_.draw_index(100);
  if (draw_protection_chance(0.1)) {
    return SwitchTunnel{tunnel.name};
  }
  if (percentile < 40) {
    return PutTunnel{tunnel.name, draw_spec(tunnel), expected_revision};
  }
  if (percentile < 72) {
    return PatchTunnel{tunnel.name, draw_patch(tunnel), expected_revision};
  }
  if (percentile < 90) {
    return DeleteTunnel{tunnel.name, expected_revision};
  }
  if (percentile < 94) {
    return TraceTunnel{tunnel.name};
  }
  if (percentile < 97) {
    return PreviewTunnel{tunnel.name, draw_spec(tunnel)};
  }
  return ReoptimizeTunnels{};
}

void RequestGenerator::submit_command(const TunnelName& tunnel, Command command) {
  network_.submit_command(tunnel.head_end, std::move(command), [this, tunnel](const Reply& reply) {
    if (const auto* result = reply ? std::get_if<TunnelResult>(&*reply) : nullptr) {
      known_tunnels_[tunnel] = result->tunnel;
    }
  });
}

}  // namespace pomona
