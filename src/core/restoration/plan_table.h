// The plans for the LSPs that arrive on this router's links, by link and SRLG. They reserve nothing.
#pragma once

#include <map>

#include "core/feedback/te_database.h"
#include "core/placement/bypass.h"
#include "core/wire/datagram.pb.h"

namespace pomona {

// A link's smallest tunnels beyond this number have no entry.
inline constexpr std::size_t kMaxInventoryTunnelCount = 20'000;
// Searches and plan traffic both grow with the length of the paths. An SRLG whose tunnels have more hops in
// all has no plan, which would cost more than it gains: see the ring in journal/restoration.md.
inline constexpr std::size_t kMaxPlanHopCount = 350'000;

// An entry applies to any LSP of its tunnel that has the route for which it was computed.
std::uint32_t compute_route_hash(std::span<const LinkId> route);

// The delays from which the routers of a repaired LSP derive their age limits.
struct RepairDelays {
  Duration total{};
  Duration suffix{};
};

RepairDelays measure_repair(const TeDatabase& ted, std::span<const EdgeIndex> path, const Bypass& bypass);

struct PlanEntry {
  std::uint32_t route_hash = 0;
  // Without a merge_index, its edges are a route for the head-end. They are empty if the plan has no
  // capacity.
  Bypass bypass;
  RepairDelays delays;
  RoutePenalties penalties;             // Those that the planner knew of.
  std::uint64_t structure_version = 0;  // Of the graph whose edges it names.
  TimePoint link_gain_time;             // See TeDatabase::get_last_link_gain_time, as of its arrival.
};

struct LinkPlan {
  struct Residual {
    RouterId owner{};
    LinkId link{};
    Mbps free_mbps = 0;
  };

  std::uint32_t sequence = 0;  // Of the last message.
  absl::flat_hash_map<TunnelId, PlanEntry> entries;
  std::vector<Residual> residuals;
};

class PlanTable {
 public:
  explicit PlanTable(TeDatabase& ted) : ted_(ted) {}

  // Ignores a plan that is not for an SRLG of an own link. Returns false if an earlier message is missing.
  bool update_plan(GroupId srlg, const wire::LinkPlan& plan);
  // Returns nullptr if there is none. The result is valid until the next update_plan.
  [[nodiscard]] const LinkPlan* find_plan(LinkId link, GroupId srlg) const;
  // Returns nullptr unless `plan` has an entry for the route of `path`, whose links are as the planner knew
  // them.
  [[nodiscard]] const PlanEntry* find_entry(const LinkPlan& plan, const PathMessage& path) const;

 private:
  [[nodiscard]] bool is_own_srlg(LinkId link, GroupId srlg) const;

  TeDatabase& ted_;
  std::map<std::pair<LinkId, GroupId>, LinkPlan> plans_;
  std::uint64_t structure_version_ = 0;  // Of the graph in which all of `plans_` were for own SRLGs.
};

}  // namespace pomona
