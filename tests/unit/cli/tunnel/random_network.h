// Nearly full networks with pairs, standby paths, constraints and down tunnels.
#pragma once

#include <cstdlib>

#include "simulated_target.h"

namespace pomona {

// From this seed on, some tunnels are protected.
inline constexpr unsigned kFirstProtectedSeed = 19'700'000;

inline unsigned read_setting(const char* name, unsigned default_value) {
  const char* text = std::getenv(name);
  return text == nullptr ? default_value : static_cast<unsigned>(std::stoul(text));
}

// `Fixture` is a Scenario.
template <typename Fixture>
class RandomNetwork : public Fixture {
 protected:
  // `scale` multiplies the number of tunnels and the capacities.
  RandomNetwork(unsigned seed, std::uint32_t scale) : seed_(seed), scale_(scale), random_(seed) {}

  void TestBody() override {}
  std::uint32_t draw_number(std::size_t count) { return static_cast<std::uint32_t>(random_() % count); }
  bool draw_chance(std::uint32_t count) { return draw_number(count) == 0; }
  [[nodiscard]] std::string get_router_name(std::uint32_t index) const {
    return {static_cast<char>('a' + (index % router_count_))};
  }
  std::string draw_other_router(const std::string& router) {
    return get_router_name(static_cast<std::uint32_t>(router[0] - 'a') + 1 + draw_number(router_count_ - 1));
  }

  std::vector<ScenarioLink> draw_links() {
    std::vector<ScenarioLink> links(router_count_ + 1 + draw_number(router_count_));
    for (std::uint32_t index = 0; index < links.size(); ++index) {
      const std::string router = get_router_name(index);
      links[index] = {
          .name = router + (index < router_count_ ? get_router_name(index + 1)
                                                  : draw_other_router(router) + std::to_string(index)),
          .capacity_mbps = Mbps{scale_} * (draw_chance(4) ? 2000 : 1000),
          .metric = seed_ % 4 == 0 ? 10 : 10 + draw_number(90),
          .delay = 1ms * (1 + draw_number(10))};
      if (draw_chance(4)) {
        links[index].srlgs = {"shared-" + std::to_string(draw_number(3))};
      }
    }
    return links;
  }

  Constraints draw_constraints(const std::string& head_end) {
    if (draw_chance(8)) {
      return {.max_hops = 1 + draw_number(3)};
    }
    return draw_chance(12) ? Constraints{.explicit_hops = {{draw_other_router(head_end)}}} : Constraints{};
  }

  // It may be the partner of one of `others`.
  TunnelRequest draw_tunnel(const std::vector<TunnelRequest>& others) {
    const TunnelRequest* partner =
        !others.empty() && draw_chance(4) ? &others[draw_number(others.size())] : nullptr;
    const std::string head_end =
        partner != nullptr ? partner->head_end : get_router_name(draw_number(router_count_));
    TunnelRequest tunnel{
        "t" + std::to_string(tunnel_count_++),
        head_end,
        {.tail_end = partner != nullptr ? partner->spec.tail_end : draw_other_router(head_end),
         .bandwidth_mbps = 100 + draw_number(600),
         .priority = static_cast<Priority>(5 + draw_number(3)),
         .constraints = draw_constraints(head_end)}};
    tunnel.spec.constraints.diverse_from = partner != nullptr ? partner->name : "";
    if (seed_ >= kFirstProtectedSeed && partner == nullptr && draw_chance(3)) {
      tunnel.spec.protection = Protection::kStandby;
    }
    return tunnel;
  }

  void add_tunnels(std::uint32_t count) {
    std::vector<TunnelRequest> added;
    for (; count > 0; --count) {
      if (TunnelRequest tunnel = draw_tunnel(added);
          this->put_tunnel(tunnel.head_end + "/" + tunnel.name, tunnel.spec)) {
        added.push_back(std::move(tunnel));
      }
    }
  }

  void edit_tunnel(TunnelRequest& tunnel) {
    TunnelSpec& spec = tunnel.spec;
    if (draw_chance(2)) {
      spec.bandwidth_mbps = 100 + draw_number(700);
    } else if (draw_chance(3)) {
      spec.priority = static_cast<Priority>(5 + draw_number(3));
    } else if (draw_chance(2)) {
      spec.tail_end = draw_other_router(tunnel.head_end);
    } else {
      const std::string partner = draw_chance(3) ? "" : spec.constraints.diverse_from;
      spec.constraints = draw_constraints(tunnel.head_end);
      spec.constraints.diverse_from = partner;
    }
  }

  void change_network() {
    for (const TunnelView& tunnel : SimulatedTarget(this->get_network(), 0).read_network().tunnels) {
      TunnelRequest request{tunnel.name, tunnel.head_end, tunnel.spec};
      if (draw_chance(4)) {
        std::ignore = this->delete_tunnel(tunnel.head_end + "/" + tunnel.name);
      } else if (draw_chance(4)) {
        edit_tunnel(request);
        std::ignore = this->put_tunnel(tunnel.head_end + "/" + tunnel.name, request.spec);
      }
    }
    add_tunnels(scale_ * draw_number(5));
  }

  unsigned seed_;
  std::uint32_t scale_;
  std::mt19937 random_;
  std::uint32_t router_count_ = 4 + draw_number(4);
  std::uint32_t tunnel_count_ = 0;
};

}  // namespace pomona
