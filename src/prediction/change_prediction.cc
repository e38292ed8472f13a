#include "prediction/change_prediction.h"

#include <algorithm>

#include "core/paths/path_check.h"
#include "core/paths/path_finder.h"
#include "prediction/cut_prediction.h"
#include "prediction/model_query.h"
#include "prediction/setup_orders.h"

namespace pomona {
namespace {

using LinkViews = std::map<std::string, std::vector<LinkView>>;  // By router.

const LinkView* find_link_view(const LinkViews& links, const std::string& router, const std::string& name) {
  const auto views = links.find(router);
  if (views == links.end()) {
    return nullptr;
  }
  const auto view = std::ranges::find(views->second, name, &LinkView::name);
  return view == views->second.end() ? nullptr : &*view;
}

// Returns the links as the routers would report them.
LinkViews predict_links(const ReportedNetwork& current, const Topology& topology,
                        const std::set<std::string>& silent_routers) {
  std::set<std::string> used_links;  // They are up, even if an end does not answer.
  for (const TunnelView& tunnel : current.tunnels) {
    used_links.insert(tunnel.path.begin(), tunnel.path.end());
  }
  LinkViews links;
  for (const TopologyRouter& router : topology.routers) {
    links.try_emplace(router.name);
  }
  for (const TopologyLink& link : topology.links) {
    for (const std::string& router : {link.a, link.b}) {
      const LinkSettings settings = make_link_settings(link, router);
      LinkView& view = links[router].emplace_back(
          LinkView{.name = link.name,
                   .neighbor = settings.neighbor,
                   .is_up = !silent_routers.contains(router) || used_links.contains(link.name),
                   .capacity_mbps = settings.capacity_mbps,
                   .reservable_mbps = settings.reservable_mbps,
                   .srlgs = settings.srlgs,
                   .admin_groups = settings.admin_groups,
                   .metric = settings.metric,
                   .delay = settings.delay});
      if (const LinkView* existing = find_link_view(current.links, router, link.name)) {
        view.is_up = existing->is_up;
        view.load_mbps = existing->load_mbps;
        view.is_drained = existing->is_drained && existing->srlgs == view.srlgs;
      }
    }
  }
  return links;
}

// Returns whether a link is new, or has another metric or capacity. The head-ends then reoptimize their
// tunnels.
bool has_changed_link(const LinkViews& before, const LinkViews& after) {
  return std::ranges::any_of(after, [&](const auto& entry) {
    return std::ranges::any_of(entry.second, [&](const LinkView& link) {
      const LinkView* existing = find_link_view(before, entry.first, link.name);
      return existing == nullptr || existing->metric != link.metric ||
             existing->reservable_mbps != link.reservable_mbps;
    });
  });
}

// A tunnel keeps its whole path until it has moved. So each of its links that `links` lacks is added as down,
// under a name that no topology can have.
void add_removed_links(TunnelView& tunnel, const LinkViews& current, LinkViews& links) {
  std::string router = tunnel.head_end;
  for (std::string& name : tunnel.path) {
    const LinkView* before = find_link_view(current, router, name);
    const LinkView* after = find_link_view(links, router, name);
    if (after != nullptr && (before == nullptr || before->neighbor == after->neighbor)) {
      router = after->neighbor;
      continue;
    }
    // The far end is unknown if `router` did not answer.
    const std::string neighbor = before != nullptr ? before->neighbor : name + " end";
    name += " removed";
    if (find_link_view(links, router, name) == nullptr) {
      links[router].push_back({.name = name, .neighbor = neighbor, .metric = 1});
      links[neighbor].push_back({.name = name, .neighbor = router, .metric = 1});
    }
    router = neighbor;
  }
}

// When the tunnels that are down try to return.
enum class RestorationTime : std::uint8_t { kAfterMoves, kBeforeMoves, kAfterReoptimization };

class ChangePredictor {
 public:
  // With `first_router`, no other router has lowered a capacity yet.
  explicit ChangePredictor(NetworkModel model, NodeIndex first_router = kNoNode)
      : model_(std::move(model)), first_router_(first_router) {}

  // Returns the routers that ask tunnels to move.
  [[nodiscard]] std::set<NodeIndex> list_link_owners() const {
    std::set<NodeIndex> owners;
    for (EdgeIndex edge = 0; edge < model_.get_graph().get_edges().size(); ++edge) {
      if (is_overbooked(edge) && !model_.get_tunnels_on(edge).empty()) {
        owners.insert(model_.get_graph().get_edge(edge).from);
      }
    }
    return owners;
  }

  // Returns the tunnels that may be asked to move, in the order in which a link's owner asks them.
  [[nodiscard]] SetupOrder list_moves() const {
    SetupOrder order;
    for (TunnelIndex index = 0; index < model_.get_tunnels().size(); ++index) {
      if (breaks_constraint(index) || exceeds_capacity(index)) {
        order.push_back(index);
      }
    }
    model_.sort_for_setup(order);
    std::ranges::reverse(order);
    return order;
  }

  // Returns the tunnels that go down.
  std::set<TunnelIndex> run_prediction(const SetupOrder& order, RestorationTime time) && {
    if (time == RestorationTime::kBeforeMoves) {
      restore_tunnels();
    }
    // A head-end makes one attempt for a broken constraint, whereas a link's owner asks again.
    for (const TunnelIndex index : order) {
      if (breaks_constraint(index) && !move_tunnel(index)) {
        take_down(index);
      } else if (exceeds_capacity(index)) {
        move_tunnel(index);
      }
    }
    while (std::ranges::count_if(order, [this](TunnelIndex index) {
             return exceeds_capacity(index) && move_tunnel(index);
           }) > 0) {
    }
    for (const TunnelIndex index : order) {
      if (exceeds_capacity(index)) {
        take_down(index);
      }
    }
    if (time == RestorationTime::kAfterReoptimization) {
      reoptimize_tunnels();
    }
    restore_tunnels();
    std::erase_if(failing_, [this](TunnelIndex index) { return !model_.get_tunnels()[index].view->is_up; });
    return std::move(failing_);
  }

 private:
  [[nodiscard]] bool is_overbooked(EdgeIndex index) const {
    const Edge& edge = model_.get_graph().get_edge(index);
    return (!edge.is_usable || edge.free_mbps < 0) &&
           (first_router_ == kNoNode || first_router_ == edge.from);
  }

  [[nodiscard]] bool exceeds_capacity(TunnelIndex index) const {
    return std::ranges::any_of(model_.get_tunnels()[index].edges,
                               [this](EdgeIndex edge) { return is_overbooked(edge); });
  }

  // A head-end reviews only tunnels with constraints, so of a diverse pair only the one that names the other.
  [[nodiscard]] bool breaks_constraint(TunnelIndex index) const {
    const ModelTunnel& tunnel = model_.get_tunnels()[index];
    if (!tunnel.constraints || tunnel.edges.empty()) {
      return false;
    }
    ModelQuery query(model_, index);
    query.get().level = AdmissionLevel::kIgnoreBandwidth;
    return check_path(view_, query.get(), tunnel.edges).has_value();
  }

  bool move_tunnel(TunnelIndex index) {
    std::vector<EdgeIndex> edges_to_leave = model_.get_tunnels()[index].edges;
    std::erase_if(edges_to_leave, [this](EdgeIndex edge) { return !is_overbooked(edge); });
    ModelQuery query(model_, index);
    query.get().excluded_edges = edges_to_leave;
    query.get().allows_drained = edges_to_leave.empty();
    query.get().allows_credited_drained = true;
    const std::optional<Path> path = finder_.find_path(view_, query.get());
    if (path) {
      model_.set_path(index, path->edges);
    }
    return path.has_value();
  }

  void reoptimize_tunnels() {
    for (TunnelIndex index = 0; index < model_.get_tunnels().size(); ++index) {
      std::uint64_t metric = 0;
      for (const EdgeIndex edge : model_.get_tunnels()[index].edges) {
        metric += model_.get_graph().get_edge(edge).metric;
      }
      ModelQuery query(model_, index);
      query.get().level = AdmissionLevel::kUncongested;
      query.get().allows_drained = false;
      if (const std::optional<Path> path = finder_.find_path(view_, query.get());
          path && path->metric < metric) {
        model_.set_path(index, path->edges);
      }
    }
  }

  void take_down(TunnelIndex index) {
    model_.set_path(index, {});
    failing_.insert(index);
  }

  void restore_tunnels() {
    const CutPrediction prediction = predict_cut(model_, {});
    failing_.insert(prediction.victims.begin(), prediction.victims.end());
    for (TunnelIndex index = 0; index < model_.get_tunnels().size(); ++index) {
      if (const auto& edges = prediction.outcome.get_tunnels()[index].edges;
          edges != model_.get_tunnels()[index].edges) {
        model_.set_path(index, edges);
      }
    }
  }

  NetworkModel model_;
  NodeIndex first_router_;
  BandwidthView view_{model_.get_graph()};
  PathFinder finder_{model_.get_graph(), RouterId{}};
  std::set<TunnelIndex> failing_;
};

// The result is empty only if no order of the moves and the reloads that it tries takes a tunnel down.
std::set<TunnelIndex> find_failing_tunnels(const NetworkModel& model, bool reoptimizes) {
  const SetupOrder moves = ChangePredictor(model).list_moves();
  std::vector<SetupOrder> orders = list_setup_orders(moves);
  std::ranges::partition(orders, [&](const SetupOrder& order) { return order == moves; });
  std::vector times{RestorationTime::kAfterMoves};
  if (std::ranges::any_of(model.get_tunnels(),
                          [](const ModelTunnel& tunnel) { return tunnel.edges.empty(); })) {
    times.push_back(RestorationTime::kBeforeMoves);
    if (reoptimizes) {
      times.push_back(RestorationTime::kAfterReoptimization);
    }
  }
  for (const RestorationTime time : times) {
    for (const SetupOrder& order : orders) {
      if (auto failing = ChangePredictor(model).run_prediction(order, time); !failing.empty()) {
        return failing;
      }
    }
  }
  for (const NodeIndex owner : ChangePredictor(model).list_link_owners()) {
    if (auto failing = ChangePredictor(model, owner).run_prediction(moves, RestorationTime::kAfterMoves);
        !failing.empty()) {
      return failing;
    }
  }
  return {};
}

}  // namespace

ChangePrediction predict_change(const ReportedNetwork& current, const Topology& topology,
                                const std::set<std::string>& silent_routers) {
  const LinkViews links = predict_links(current, topology, silent_routers);
  ReportedNetwork next{.links = links, .drains = current.drains};
  ChangePrediction prediction;
  for (const TunnelView& tunnel : current.tunnels) {
    if (!links.contains(tunnel.head_end)) {
      prediction.deleted_tunnels.push_back({tunnel.head_end, tunnel.name});
    } else {
      add_removed_links(next.tunnels.emplace_back(tunnel), current.links, next.links);
    }
  }
  const NetworkModel model(next);
  for (const TunnelIndex index : find_failing_tunnels(model, has_changed_link(current.links, links))) {
    prediction.failing_tunnels.push_back(model.get_tunnels()[index].get_name());
  }
  return prediction;
}

}  // namespace pomona
