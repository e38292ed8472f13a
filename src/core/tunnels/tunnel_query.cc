#include "core/tunnels/tunnel_query.h"

#include <algorithm>

#include "core/paths/edge_filter.h"

namespace pomona {
namespace {

// For this long after contention, a cleanup leaves this fraction of a typical link of its path free. The
// database is rarely right about less, and tunnels that are down need it. See journal/machine-loss.md.
constexpr Duration kScarceCleanupTime = std::chrono::seconds(3);
constexpr Mbps kCleanupSpareFraction = 16;

}  // namespace

std::vector<Credit> make_joint_credits(std::span<const Tunnel* const> holders, Priority priority) {
  std::vector<Credit> credits;
  absl::flat_hash_map<EdgeIndex, std::size_t> indexes;
  for (const Tunnel* holder : holders) {
    const TunnelSpec& spec = holder->active->demand->spec;
    for (const EdgeIndex edge : holder->active->edges) {
      const auto [index, is_new] = indexes.try_emplace(edge, credits.size());
      Credit& credit = is_new ? credits.emplace_back(Credit{edge, 0, spec.priority}) : credits[index->second];
      credit.bandwidth_mbps += spec.bandwidth_mbps;
      credit.priority = std::min(credit.priority, spec.priority);
      credit.preemptible_mbps += spec.priority > priority ? spec.bandwidth_mbps : 0;
    }
  }
  return credits;
}

PathQuery make_path_query(const TeDatabase& ted, const Demand& demand) {
  return {.source = ted.get_own_node(),
          .destination = ted.get_graph().find_node(demand.tail_end),
          .bandwidth_mbps = demand.spec.bandwidth_mbps,
          .priority = demand.spec.priority,
          .constraints = demand.constraints.get(),
          .allows_credited_drained = true};
}

TunnelQuery::TunnelQuery(const HeadEndPart& part, const Tunnel& tunnel, const Demand& demand)
    : HeadEndPart(part), PathQuery(make_path_query(ted_, demand)), tunnel_(tunnel), demand_(demand) {
  // An unanswered Path may hold nothing. Two setups that credit each other's would retry a full link
  // alternately.
  const auto has_refused = [](const std::unique_ptr<Setup>& setup, EdgeIndex edge) {
    return setup && std::ranges::count(setup->full_edges, edge) > 0;
  };
  tunnel.for_each_lsp([&](const Lsp& lsp, LspRole role) {
    for (const EdgeIndex edge : lsp.edges) {
      if (tunnel.find_setup(role) == nullptr ||
          (!has_refused(tunnel.change, edge) && !has_refused(tunnel.reroute, edge))) {
        add_credit(
            {edge, lsp.demand->spec.bandwidth_mbps, lsp.demand->spec.priority, edge == lsp.edges.back()});
      }
    }
  });
  exclude_edges(ted_.get_failed_edges());
}

TunnelQuery::TunnelQuery(const HeadEndPart& part, const Setup& setup, std::span<const TunnelId> ignored)
    : TunnelQuery(part, *setup.tunnel, *setup.demand) {
  const Graph& graph = ted_.get_graph();
  add_diversity(ignored);
  exclude_edges(setup.round.refusing_edges);
  allows_drained = setup.allows_drained();
  ignores_pending = setup.round.ignores_pending;
  // Only a move for a constraint displaces a partner, and the rest does not apply to that move.
  if (!setup.is_move() || setup.displacement_time != kNever) {
    for (const Credit& credit : tunnel_.released.get_credits(get_now())) {
      // A credit would admit the tunnel to a drained element that it has left.
      const Edge& edge = graph.get_edge(credit.edge);
      if (edge.is_usable && (allows_drained || !is_drained(graph, edge, destination))) {
        add_credit(credit);
      }
    }
    return;
  }
  exclude_risks({.links = setup.links_to_avoid});
  EdgeList own_edges = tunnel_.active->edges;
  const Lsp* standby = tunnel_.find_standby();
  if (standby != nullptr) {
    std::ranges::copy(standby->edges, std::back_inserter(own_edges));
  }
  for (const EdgeIndex& edge : own_edges) {
    if (std::ranges::count(setup.links_to_leave, graph.get_details(edge).link) > 0) {
      exclude_edges({&edge, 1});
    }
  }
  // The operator may already have been told that another drained element carries no tunnel.
  if (setup.get_policy().drain_use == DrainUse::kFewerDrains) {
    exclude_edges(list_other_drained_edges(graph, own_edges));
  }
  level = setup.is_optional() ? AdmissionLevel::kUncongested : level;
  leaves_congested_links = setup.kind == SetupKind::kCongestionMove;
  if (setup.kind == SetupKind::kReoptimization && standby == nullptr) {
    require_shorter_path(std::max(tunnel_.reoptimization_gain_percent, kMinGainPercent));
    if (tunnel_.reoptimization_gain_percent > kMinGainPercent &&
        get_now() - kScarceCleanupTime < ted_.get_contention_end_time()) {
      require_spare_bandwidth(own_edges);
    }
  }
}

void TunnelQuery::require_spare_bandwidth(const EdgeList& own_edges) {
  Mbps reservable_mbps = 0;
  for (const EdgeIndex edge : own_edges) {
    reservable_mbps += ted_.get_graph().get_details(edge).reservable_mbps;
  }
  const Mbps spare_mbps = reservable_mbps / std::ssize(own_edges) / kCleanupSpareFraction;
  bandwidth_mbps += spare_mbps;
  for (Credit& credit : credits_) {
    credit.bandwidth_mbps += spare_mbps;
  }
}

void TunnelQuery::add_credit(Credit credit) {
  credits_.push_back(credit);
  credits = credits_;
}

void TunnelQuery::exclude_edges(std::span<const EdgeIndex> edges) {
  excluded_edges_.insert(excluded_edges_.end(), edges.begin(), edges.end());
  excluded_edges = excluded_edges_;
}

void TunnelQuery::exclude_risks(const Risks& risks) {
  risks_.links.insert(risks_.links.end(), risks.links.begin(), risks.links.end());
  risks_.srlgs.insert(risks_.srlgs.end(), risks.srlgs.begin(), risks.srlgs.end());
  risks_.routers.insert(risks_.routers.end(), risks.routers.begin(), risks.routers.end());
  diverse_routers = risks_.routers;
  diverse_links = risks_.links;
  diverse_srlgs = risks_.srlgs;
}

bool TunnelQuery::shares_partner_router() const {
  const std::span<const EdgeIndex> edges = tunnel_.active->edges;
  return std::ranges::any_of(edges.first(edges.size() - 1), [this](EdgeIndex edge) {
    return known_routers_.contains({ted_.get_graph().get_edge(edge).to, Diversity::kLink});
  });
}

void TunnelQuery::require_node_diversity(std::span<const EdgeIndex> kept_edges) {
  const auto get_far_end = [this](EdgeIndex edge) { return ted_.get_graph().get_edge(edge).to; };
  std::ranges::copy_if(
      preferably_diverse_routers_, std::back_inserter(risks_.routers),
      [&](NodeIndex router) { return std::ranges::count(kept_edges, router, get_far_end) == 0; });
  diverse_routers = risks_.routers;
}

void TunnelQuery::require_shorter_path(std::uint32_t gain_percent) {
  require_node_diversity(tunnel_.active->edges);
  max_metric = compute_shorter_metric(ted_.measure_path(tunnel_.active->edges).metric, gain_percent);
}

std::vector<Tunnel*> TunnelQuery::find_partners() const {
  std::vector<Tunnel*> partners = table_.find_partners(tunnel_.id, demand_.diverse_from);
  context_.budget.charge(partners.size());
  return partners;
}

void TunnelQuery::require_diversity(const Lsp& lsp) {
  if (!must_be_diverse(tunnel_, demand_, lsp)) {
    return;
  }
  const Diversity diversity = get_required_diversity(tunnel_, demand_, lsp);
  for (const EdgeIndex edge : lsp.edges) {
    if (const NodeIndex router = ted_.get_graph().get_edge(edge).to;
        edge != lsp.edges.back() && known_routers_.emplace(router, diversity).second) {
      (diversity == Diversity::kNode ? risks_.routers : preferably_diverse_routers_).push_back(router);
    }
    if (const LinkId link = ted_.get_graph().get_details(edge).link; known_links_.insert(link).second) {
      risks_.links.push_back(link);
    }
    std::ranges::copy_if(ted_.get_graph().get_srlgs(edge), std::back_inserter(risks_.srlgs),
                         [this](GroupId srlg) { return known_srlgs_.insert(srlg).second; });
  }
  diverse_links = risks_.links;
  diverse_routers = risks_.routers;
  preferably_diverse_routers = preferably_diverse_routers_;
  diverse_srlgs = risks_.srlgs;
}

void TunnelQuery::add_diversity(std::span<const TunnelId> ignored) {
  for (const Tunnel* partner : find_partners()) {
    if (!std::ranges::binary_search(ignored, partner->id)) {
      partner->for_each_lsp([&](const Lsp& lsp, LspRole /*role*/) { require_diversity(lsp); });
    }
  }
}

// An attempt that is not diverse from an active or a standby LSP is the one to fail.
void TunnelQuery::add_diversity_of_lsp(const Lsp& lsp, std::span<const TunnelId> ignored) {
  const bool is_active = &lsp == tunnel_.find_lsp(LspRole::kActive) || &lsp == tunnel_.find_standby();
  const std::optional<LspId> swap_lsp =
      &lsp == tunnel_.find_lsp(LspRole::kReroute) ? tunnel_.reroute->swap_lsp : std::nullopt;
  for (const Tunnel* partner : find_partners()) {
    const bool swaps = partner->is_ready_to_swap(lsp.id) || (swap_lsp && swap_lsp->tunnel == partner->id);
    // A swap for a change that ends the partner's protection releases its standby too.
    const std::optional<LspRole> swap_role = swap_lsp ? partner->find_role(*swap_lsp) : std::nullopt;
    const bool keeps_standby = !swap_role || partner->find_lsp(*swap_role)->demand->is_protected();
    partner->for_each_lsp([&](const Lsp& other, LspRole role) {
      if (!std::ranges::binary_search(ignored, partner->id) && (role == LspRole::kActive    ? !swaps
                                                                : role == LspRole::kStandby ? keeps_standby
                                                                                            : !is_active)) {
        require_diversity(other);
      }
    });
  }
}

}  // namespace pomona
