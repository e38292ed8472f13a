// The plans for the LSPs that arrive on this router's links, by link and SRLG. They reserve nothing.
#pragma once

#include <map>

#include "core/feedback/te_database.h"
#include "core/placement/bypass.h"
#include "core/wire/datagram.pb.h"

namespace pomona {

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
  RoutePenalties penalties;  // Those that the planner knew of.
};

struct LinkPlan {
  struct Residual {
    RouterId owner{};
    LinkId link{};
    Mbps free_mbps = 0;
  };

  std::uint64_t structure_version = 0;  // Of the graph whose edges the entries name.
  absl::flat_hash_map<TunnelId, PlanEntry> entries;
  std::vector<Residual> residuals;
};

class PlanTable {
 public:
  explicit PlanTable(TeDatabase& ted) : ted_(ted) {}

  // Ignores a plan that is not for an SRLG of an own link.
  void replace_plan(GroupId srlg, const wire::LinkPlan& plan);
  // Returns nullptr if there is none. The result is valid until the next replace_plan.
  [[nodiscard]] const LinkPlan* find_plan(LinkId link, GroupId srlg) const;
  // Returns nullptr unless `plan` has an entry for the route of `path`, whose links are as the planner knew
  // them.
  [[nodiscard]] const PlanEntry* find_entry(const LinkPlan& plan, const PathMessage& path) const;

 private:
  [[nodiscard]] bool is_own_srlg(LinkId link, GroupId srlg) const;

  TeDatabase& ted_;
  std::map<std::pair<LinkId, GroupId>, LinkPlan> plans_;
};

}  // namespace pomona
