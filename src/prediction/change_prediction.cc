#include "prediction/change_prediction.h"

#include <algorithm>

#include "core/paths/diverse_pair.h"
#include "core/paths/path_check.h"
#include "formats/workload/topology_index.h"
#include "prediction/random_schedule.h"

namespace pomona {
namespace {

constexpr const char* kRemovedSuffix = " removed";

// Both list the same links of each router. One that is yet to come, or has gone, is down. A link that goes
// has a name that no topology can have.
struct LinkChange {
  LinkViews before;
  LinkViews after;

  void add_removed_link(const std::string& router, LinkView link) {
    link.name += kRemovedSuffix;
    link.reserved_mbps = 0;
    if (find_link_view(before, router, link.name) == nullptr) {
      before[router].push_back(link);
      after[router].emplace_back(link).is_up = false;
    }
  }
};

// Routers take a new link for the renamed one if they have saved the drain of a link that is gone.
bool inherits_drain(const ReportedNetwork& current, const Topology& topology, const TopologyLink& link) {
  return std::ranges::any_of(current.drain_routers, [&](const auto& entry) {
    const auto& [drain, routers] = entry;
    return drain.kind == DrainKind::kLink && routers.contains(link.a) && routers.contains(link.b) &&
           find_link_view(current.links, link.a, drain.name) == nullptr &&
           std::ranges::count(topology.links, drain.name, &TopologyLink::name) == 0;
  });
}

LinkChange predict_links(const ReportedNetwork& current, const Topology& topology,
                         const std::set<std::string>& silent_routers) {
  std::set<std::string> used_links;  // They are up, even if an end does not answer.
  for (const TunnelView& tunnel : current.tunnels) {
    used_links.insert(tunnel.path.begin(), tunnel.path.end());
    used_links.insert(tunnel.standby_path.begin(), tunnel.standby_path.end());
  }
  LinkChange change;
  for (const TopologyLink& link : topology.links) {
    for (const std::string& router : {link.a, link.b}) {
      LinkView& after = change.after[router].emplace_back(make_link_view(make_link_settings(link, router)));
      after.is_up = !silent_routers.contains(router) || used_links.contains(link.name);
      const LinkView* existing = find_link_view(current.links, router, link.name);
      if (existing == nullptr || existing->neighbor != after.neighbor) {
        after.is_drained = inherits_drain(current, topology, link);
        change.before[router].emplace_back(after).is_up &= silent_routers.contains(router);
        continue;
      }
      change.before[router].emplace_back(*existing).reserved_mbps = 0;
      keep_link_state(after, *existing);
    }
  }
  for (const auto& [router, links] : current.links) {
    for (const LinkView& link : links) {
      if (const LinkView* after = find_link_view(change.after, router, link.name);
          after == nullptr || after->neighbor != link.neighbor) {
        change.add_removed_link(router, link);
      }
    }
  }
  return change;
}

// Renames the removed links in a path from `router`, and adds those that no router has reported.
void add_removed_links(std::string router, std::vector<std::string>& path, const LinkViews& current,
                       LinkChange& change) {
  for (std::string& name : path) {
    const LinkView* before = find_link_view(current, router, name);
    const LinkView* after = find_link_view(change.after, router, name);
    if (after != nullptr && (before == nullptr || before->neighbor == after->neighbor)) {
      router = after->neighbor;
      continue;
    }
    // The far end is unknown if `router` did not answer.
    const std::string neighbor = before != nullptr ? before->neighbor : name + " end";
    change.add_removed_link(router, {.name = name, .neighbor = neighbor, .metric = 1});
    change.add_removed_link(neighbor, {.name = name, .neighbor = router, .metric = 1});
    name += kRemovedSuffix;
    router = neighbor;
  }
}

// One step of a rollout: the links that some routers get.
using ReloadStep = std::vector<std::pair<std::string, std::span<const LinkView>>>;

// The links of a router that changes, at each step of its reload.
struct RouterReload {
  std::string router;
  std::vector<LinkView> before;
  std::vector<LinkView> extended;  // For Rollout::kAdditionsFirst.
  std::vector<LinkView> closing;   // While tunnels leave its lowered and removed links.
  std::vector<LinkView> after;
};

std::vector<RouterReload> list_reloads(const LinkChange& change, Rollout rollout) {
  const auto get_attributes = [](const LinkView& link) {
    return std::tie(link.is_up, link.capacity_mbps, link.reservable_mbps, link.metric, link.delay, link.srlgs,
                    link.admin_groups);
  };
  std::vector<RouterReload> reloads;
  for (const auto& [router, after] : change.after) {
    if (std::ranges::equal(change.before.at(router), after, {}, get_attributes, get_attributes)) {
      continue;
    }
    RouterReload& reload = reloads.emplace_back(
        RouterReload{.router = router, .before = change.before.at(router), .after = after});
    for (std::size_t index = 0; index < after.size(); ++index) {
      LinkView link = reload.before[index];
      // A link with another neighbor cannot exist beside the one that has its name.
      if (rollout == Rollout::kAdditionsFirst &&
          find_link_view(change.before, router, link.name + kRemovedSuffix) == nullptr) {
        link.is_up |= after[index].is_up;
        link.capacity_mbps = std::max(link.capacity_mbps, after[index].capacity_mbps);
        link.reservable_mbps = std::max(link.reservable_mbps, after[index].reservable_mbps);
      }
      reload.extended.push_back(link);
      link.is_up &= after[index].is_up;
      link.reservable_mbps = std::min(link.reservable_mbps, after[index].reservable_mbps);
      reload.closing.push_back(link);
    }
  }
  return reloads;
}

class ChangePredictor {
 public:
  // Optional moves are reoptimizations and moves off congested links, which each changed link starts.
  ChangePredictor(const NetworkModel& model, std::span<const RouterReload> reloads, bool has_optional_moves)
      : head_ends_(model), reloads_(reloads), has_optional_moves_(has_optional_moves) {}

  // Returns the tunnels that go down in each run. Some of its routers reload only after the others' moves.
  // Adds those that lose their standby to `unprotected`.
  std::set<std::set<TunnelIndex>> list_outcomes(std::set<TunnelIndex>& unprotected) && {
    std::set<std::set<TunnelIndex>> outcomes;
    while (head_ends_.start_random_run()) {
      std::array<ReloadStep, 5> steps;
      for (const RouterReload& reload : reloads_) {
        model_.set_links(reload.router, reload.before);
        const std::size_t step_index = head_ends_.draw_fraction() < 0.5 ? 1 : 3;
        steps[0].emplace_back(reload.router, reload.extended);
        steps[step_index].emplace_back(reload.router, reload.closing);
        steps[step_index + 1].emplace_back(reload.router, reload.after);
      }
      std::ranges::for_each(steps, std::bind_front(&ChangePredictor::run_step, this));
      failing_.insert(head_ends_.get_victims().begin(), head_ends_.get_victims().end());
      std::erase_if(failing_, [this](TunnelIndex index) { return !model_.get_tunnels()[index].view->is_up; });
      std::ranges::copy_if(head_ends_.get_changed_tunnels(), std::inserter(unprotected, unprotected.end()),
                           [this](TunnelIndex index) {
                             const ModelTunnel& tunnel = model_.get_tunnels()[index];
                             return tunnel.lacks_standby() && !tunnel.view->standby_path.empty();
                           });
      outcomes.insert(std::exchange(failing_, {}));
    }
    return outcomes;
  }

 private:
  void run_step(const ReloadStep& step) {
    std::set<TunnelIndex> affected;
    bool has_trigger = false;
    for (const auto& [router, links] : step) {
      const GraphChanges changes = model_.set_links(router, links);
      has_trigger |= changes.has_external_trigger() || !changes.lost_edges.empty();
      for (const EdgeIndex edge : graph_.get_node(graph_.find_node(make_router_id(router))).out_edges) {
        add_affected_tunnels(edge, affected);
        add_affected_tunnels(graph_.get_edge(edge).reverse, affected);
      }
    }
    RandomSchedule schedule(head_ends_);
    const double optional_move_probability =
        has_trigger && has_optional_moves_ ? 0.3 + head_ends_.draw_fraction() : 0;
    if (optional_move_probability > 0) {
      for (TunnelIndex index = 0; index < model_.get_tunnels().size(); ++index) {
        schedule.schedule_review(index);
      }
    } else {
      std::ranges::for_each(affected, [&](TunnelIndex index) { schedule.schedule_review(index); });
    }
    const auto review = std::bind_front(&ChangePredictor::review_tunnel, this, optional_move_probability);
    schedule.run_until_stable(review);
    if (take_down_excess()) {
      schedule.run_until_stable(review);
    }
  }

  void add_affected_tunnels(EdgeIndex edge, std::set<TunnelIndex>& affected) const {
    for (const TunnelIndex index :
         edge == kNoEdge ? std::span<const TunnelIndex>() : model_.get_tunnels_on(edge)) {
      affected.insert(index);
      affected.insert(model_.get_tunnels()[index].partners.begin(),
                      model_.get_tunnels()[index].partners.end());
    }
  }

  bool review_tunnel(double optional_move_probability, TunnelIndex index) {
    if (const ModelTunnel& tunnel = model_.get_tunnels()[index];
        !tunnel.standby_edges.empty() && !assess_diversity(graph_, tunnel.edges, tunnel.standby_edges)) {
      head_ends_.set_path(index, tunnel.edges);
    }
    if (breaks_constraint(index)) {
      // A head-end makes one attempt for a broken constraint, whereas a link's owner asks again.
      if (!head_ends_.move_tunnel(index, SetupKind::kConstraintMove)) {
        take_down(index);
      }
      return true;
    }
    if (const std::vector<EdgeIndex> edges = list_overbooked_edges(index); !edges.empty()) {
      return head_ends_.move_tunnel(index, SetupKind::kCapacityMove, edges);
    }
    // An optional move may fail on a stale database, and may get another attempt.
    return head_ends_.draw_fraction() >= optional_move_probability || head_ends_.relieve_congestion(index) ||
           head_ends_.move_tunnel(index, SetupKind::kReoptimization) || head_ends_.draw_fraction() < 0.5;
  }

  [[nodiscard]] bool is_overbooked(EdgeIndex edge) const {
    return !graph_.get_edge(edge).is_usable || graph_.get_edge(edge).free_mbps < 0;
  }

  [[nodiscard]] std::vector<EdgeIndex> list_overbooked_edges(TunnelIndex index) const {
    std::vector<EdgeIndex> edges;
    std::ranges::copy_if(model_.get_tunnels()[index].list_held_edges(), std::back_inserter(edges),
                         std::bind_front(&ChangePredictor::is_overbooked, this));
    return edges;
  }

  // Of a diverse pair, only the tunnel that names the other breaks its constraint.
  [[nodiscard]] bool breaks_constraint(TunnelIndex index) const {
    const ModelTunnel& tunnel = model_.get_tunnels()[index];
    Risks risks;
    for (const TunnelIndex partner : tunnel.partners) {
      if (model_.get_tunnels()[partner].view->name == tunnel.view->spec.constraints.diverse_from) {
        risks = collect_risks(graph_, model_.get_tunnels()[partner].list_held_edges());
      }
    }
    ModelQuery query(model_, index);
    query.get().level = AdmissionLevel::kIgnoreBandwidth;
    query.get().diverse_links = risks.links;
    query.get().diverse_srlgs = risks.srlgs;
    const auto is_broken = [&](std::span<const EdgeIndex> edges) {
      const std::optional<ReasonCode> reason = check_path(head_ends_.get_view(), query.get(), edges);
      return reason && reason != ReasonCode::kLinkDown;
    };
    return is_broken(tunnel.edges) || (!tunnel.standby_edges.empty() && is_broken(tunnel.standby_edges));
  }

  // Names the lowest priorities for a reload that its router refuses. Returns whether there are any.
  bool take_down_excess() {
    std::vector<TunnelIndex> indexes;
    for (EdgeIndex edge = 0; edge < graph_.get_edges().size(); ++edge) {
      if (is_overbooked(edge)) {
        std::ranges::copy(model_.get_tunnels_on(edge), std::back_inserter(indexes));
      }
    }
    model_.sort_for_setup(indexes);
    std::ranges::reverse(indexes);
    for (const TunnelIndex index : indexes) {
      if (!list_overbooked_edges(index).empty()) {
        take_down(index);
      }
    }
    return !indexes.empty();
  }

  void take_down(TunnelIndex index) {
    head_ends_.set_path(index, {});
    failing_.insert(index);
  }

  HeadEndModel head_ends_;
  NetworkModel& model_ = head_ends_.get_model();
  const Graph& graph_ = model_.get_graph();
  std::span<const RouterReload> reloads_;
  bool has_optional_moves_;
  std::set<TunnelIndex> failing_;
};

}  // namespace

ChangePrediction predict_change(const ReportedNetwork& current, const Topology& topology, Rollout rollout,
                                const std::set<std::string>& silent_routers) {
  LinkChange change = predict_links(current, topology, silent_routers);
  const TopologyIndex topology_index(topology);
  ReportedNetwork initial{.drains = current.drains};
  ChangePrediction prediction;
  for (const TunnelView& tunnel : current.tunnels) {
    if (!topology_index.find_router(tunnel.head_end)) {
      prediction.deleted_tunnels.push_back({tunnel.head_end, tunnel.name});
    } else {
      TunnelView& view = initial.tunnels.emplace_back(tunnel);
      add_removed_links(view.head_end, view.path, current.links, change);
      add_removed_links(view.head_end, view.standby_path, current.links, change);
    }
  }
  initial.links = change.before;
  const NetworkModel model(initial);
  const std::vector<RouterReload> reloads = list_reloads(change, rollout);
  // In a large network, the optional moves take so much effort that they allow only a few runs.
  std::set<TunnelIndex> unprotected;
  auto outcomes = ChangePredictor(model, reloads, /*has_optional_moves=*/false).list_outcomes(unprotected);
  outcomes.merge(ChangePredictor(model, reloads, /*has_optional_moves=*/true).list_outcomes(unprotected));
  std::set<TunnelIndex> failing;
  for (const std::set<TunnelIndex>& outcome : outcomes) {
    failing.insert(outcome.begin(), outcome.end());
  }
  for (const TunnelIndex index : failing) {
    prediction.failing_tunnels.push_back(model.get_tunnels()[index].get_name());
  }
  for (const TunnelIndex index : unprotected) {
    if (!failing.contains(index)) {
      prediction.unprotected_tunnels.push_back(model.get_tunnels()[index].get_name());
    }
  }
  prediction.has_race = outcomes.size() > 1;
  return prediction;
}

}  // namespace pomona
