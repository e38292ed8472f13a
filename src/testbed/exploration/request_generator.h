// Random client traffic. It uses few tunnel names, so that requests collide with each other.
#pragma once

#include <map>

#include "testbed/checked_sim/checked_simulator.h"
#include "testbed/exploration/random_network.h"

namespace pomona {

class RequestGenerator {
 public:
  // Draws the traffic profile of the seed.
  RequestGenerator(CheckedSimulator& network, Random& random, LargeDimension large_dimension);

  // From then on, requests also ask for standby paths, switches and node diversity. These draws come from
  // `seed`.
  void enable_protection(std::uint64_t seed);

  // Requests most tunnel names at once.
  void submit_burst();
  // Submits one request of a random kind, without waiting for its reply.
  void submit_request();

 private:
  [[nodiscard]] TunnelName draw_tunnel_name();
  [[nodiscard]] std::string draw_other_router(const std::string& router);
  [[nodiscard]] Mbps draw_bandwidth();
  [[nodiscard]] TunnelSpec draw_spec(const TunnelName& tunnel);
  [[nodiscard]] Constraints draw_constraints(const TunnelName& tunnel, const std::string& tail_end);
  [[nodiscard]] TunnelPatch draw_patch(const TunnelName& tunnel);
  [[nodiscard]] bool draw_protection_chance(double factor = 1);
  [[nodiscard]] Command draw_command(const TunnelName& tunnel);
  void submit_command(const TunnelName& tunnel, Command command);

  CheckedSimulator& network_;
  Random& random_;
  std::vector<TunnelName> tunnels_;
  Mbps max_bandwidth_mbps_;
  Priority highest_priority_;
  double constraint_probability_;
  std::optional<Random> protection_random_;
  double protection_probability_ = 0;
  std::map<TunnelName, TunnelView> known_tunnels_;  // From the latest reply, so often out of date.
};

}  // namespace pomona
