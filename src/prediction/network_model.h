// A copy of a network's links and tunnels, on which a prediction moves reservations.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <memory>
#include <optional>
#include <set>

#include "core/database/graph.h"
#include "core/model/views.h"
#include "core/paths/constraints.h"

namespace pomona {

using LinkViews = std::map<std::string, std::vector<LinkView>>;  // By router.

// Returns a link that is down.
LinkView make_link_view(const LinkSettings& settings);
const LinkView* find_link_view(const LinkViews& links, const std::string& router, const std::string& name);
// Gives a reconfigured link what is not part of its settings.
void keep_link_state(LinkView& link, const LinkView& previous);
std::vector<TunnelView> make_unsaved_views(std::span<const TunnelName> names);

// What the routers that answer report.
struct ReportedNetwork {
  LinkViews links;  // Reservation lists are not needed.
  std::vector<TunnelView> tunnels;
  std::set<Drain> drains;
  std::map<Drain, std::set<std::string>> drain_routers;  // Those that have saved each drain.
  // One router's database, or empty. It shows the priorities of the reservations that `tunnels` lacks.
  std::vector<DatabaseLinkView> database_links;

  // Sets `database_links`, and adds those of the routers that `links` lacks to `links`.
  void add_database(DatabaseView database);
};

using TunnelIndex = std::uint32_t;

struct ModelTunnel {
  const TunnelView* view = nullptr;
  TunnelId id{};
  NodeIndex head_end = kNoNode;
  NodeIndex tail_end = kNoNode;
  std::shared_ptr<const ResolvedConstraints> constraints;
  std::vector<TunnelIndex> partners;  // Diversity binds both tunnels.
  std::vector<EdgeIndex> edges;       // Empty while down.
  std::vector<EdgeIndex> standby_edges;
  std::vector<EdgeIndex> last_edges;  // Of a tunnel that was reported down.
  bool is_saved = true;               // False before its creation and after its deletion.

  [[nodiscard]] TunnelName get_name() const { return {view->head_end, view->name}; }
  [[nodiscard]] bool is_head_end_routed() const {
    return !partners.empty() || !view->spec.constraints.explicit_hops.empty() || is_protected();
  }
  [[nodiscard]] bool is_protected() const { return view->spec.protection == Protection::kStandby; }
  [[nodiscard]] bool lacks_standby() const {
    return is_protected() && !edges.empty() && standby_edges.empty();
  }
  // Whether either path has `edge`.
  [[nodiscard]] bool holds(EdgeIndex edge) const {
    return std::ranges::count(edges, edge) > 0 || std::ranges::count(standby_edges, edge) > 0;
  }
  [[nodiscard]] std::vector<EdgeIndex> list_held_edges() const;
};

class NetworkModel {
 public:
  // `state` must outlive the model and its copies. A link is usable if both ends report it up. Bandwidth that
  // no listed tunnel accounts for stays reserved. `unsaved_tunnels` must outlive them too, and name the
  // tunnels that replace_request may create.
  explicit NetworkModel(const ReportedNetwork& state, std::span<const TunnelView> unsaved_tunnels = {});

  // Shows the model's reservations exactly.
  [[nodiscard]] const Graph& get_graph() const { return graph_; }
  [[nodiscard]] std::span<const ModelTunnel> get_tunnels() const { return tunnels_; }
  [[nodiscard]] std::span<const TunnelIndex> get_tunnels_on(EdgeIndex edge) const {
    return edge_tunnels_[edge];
  }
  [[nodiscard]] std::optional<TunnelIndex> find_tunnel(const std::string& head_end,
                                                       std::string_view name) const;
  // The result is empty if the graph lacks one of `links`.
  [[nodiscard]] std::vector<EdgeIndex> resolve_path(RouterId head_end,
                                                    std::span<const std::string> links) const;
  [[nodiscard]] std::vector<std::string> list_link_names(std::span<const EdgeIndex> edges) const;
  // What the request of a tunnel and that of its partner require of their paths.
  [[nodiscard]] Diversity get_required_diversity(const ModelTunnel& request, TunnelIndex partner) const;
  // Returns the tunnel as it would be with the request in `view`, without a path.
  [[nodiscard]] ModelTunnel resolve_request(TunnelIndex index, const TunnelView& view) const;
  [[nodiscard]] Mbps get_reserved_mbps(EdgeIndex edge) const;
  [[nodiscard]] bool is_congested(EdgeIndex edge) const;
  // Lists an edge of a path once if it is drained, and once if it enters a drained transit router.
  [[nodiscard]] std::vector<EdgeIndex> list_drained_edges(std::span<const EdgeIndex> edges) const;

  // Applies a reload, and keeps the reservations. `links` must name the same links and neighbors as before.
  GraphChanges set_links(const std::string& router, std::span<const LinkView> links);
  void add_reservation(EdgeIndex edge, Priority priority, Mbps delta_mbps);
  // Moves the tunnel's reservations to `edges`, which may be empty, and to `standby_edges`.
  void set_path(TunnelIndex index, std::span<const EdgeIndex> edges,
                std::span<const EdgeIndex> standby_edges = {});
  // Requires a tunnel without a path. `view` must outlive its use.
  void replace_request(TunnelIndex index, const TunnelView& view, bool is_saved);
  // The tunnels that the ledgers along `edges` would preempt for this one with `spec`, or nullopt if one
  // would refuse it.
  [[nodiscard]] std::optional<std::vector<TunnelIndex>> find_victims(TunnelIndex index,
                                                                     const TunnelSpec& spec,
                                                                     std::span<const EdgeIndex> edges) const;
  // The bandwidth that `edge` lacks for this tunnel with `bandwidth_mbps`. It is not positive if that fits.
  [[nodiscard]] Mbps get_missing_mbps(TunnelIndex index, Mbps bandwidth_mbps, EdgeIndex edge) const;
  // Sorts in the order in which a head-end signals: by priority, then the largest first.
  void sort_for_setup(std::vector<TunnelIndex>& indexes) const;

 private:
  [[nodiscard]] ModelTunnel resolve_tunnel(const TunnelView& view) const;
  [[nodiscard]] std::optional<TunnelIndex> find_named_partner(const TunnelView& view) const;
  void add_tunnel(const TunnelView& view, bool is_saved);
  void add_unlisted_reservations(const ReportedNetwork& state);
  void set_bandwidth(EdgeIndex edge, Priority priority, Mbps delta_mbps, Mbps load_mbps);

  const std::set<Drain>* drains_;
  Graph graph_;
  std::vector<ModelTunnel> tunnels_;
  absl::flat_hash_map<TunnelId, TunnelIndex> indexes_;
  std::vector<std::vector<TunnelIndex>> edge_tunnels_;
};

}  // namespace pomona
