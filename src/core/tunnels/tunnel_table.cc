#include "core/tunnels/tunnel_table.h"

#include <fmt/core.h>

#include <algorithm>

#include "core/model/prefetch.h"
#include "core/paths/diverse_pair.h"

namespace pomona {
namespace {

constexpr std::size_t kMaxUnindexedTunnels = 512;

// Compares the active and the standby LSP of `tunnel` with those of `partner`. Both tunnels are up.
std::optional<Diversity> assess_least_diversity(const Graph& graph, const Tunnel& tunnel,
                                                const Tunnel& partner) {
  std::optional<Diversity> least = Diversity::kNode;
  for (const Lsp* lsp : {tunnel.find_lsp(LspRole::kActive), tunnel.find_lsp(LspRole::kStandby)}) {
    for (const Lsp* other : {partner.find_lsp(LspRole::kActive), partner.find_lsp(LspRole::kStandby)}) {
      if (lsp != nullptr && other != nullptr) {
        least = std::min(least, assess_diversity(graph, lsp->edges, other->edges));
      }
    }
  }
  return least;
}

}  // namespace

TunnelTable::TunnelTable(Context& context, const RouterSettings& settings, const TeDatabase& ted)
    : context_(context), settings_(settings), ted_(ted), own_id_(make_router_id(settings.name)) {}

Tunnel* TunnelTable::find(TunnelId id) const {
  const auto match = tunnels_by_id_.find(id);
  return match == tunnels_by_id_.end() ? nullptr : match->second;
}

void TunnelTable::prefetch_tunnel(TunnelId id) const {
  if (const Tunnel* tunnel = find(id)) {
    __builtin_prefetch(&tunnel->state);
    __builtin_prefetch(&tunnel->active);
    __builtin_prefetch(&tunnel->uncommitted);
    __builtin_prefetch(&tunnel->change);
    __builtin_prefetch(&tunnel->saved);
  }
}

// Each loop reads only what the loop before it has requested.
void TunnelTable::prefetch_tunnels(std::span<const TunnelId> ids) const {
  for (const TunnelId id : ids) {
    prefetch_key(tunnels_by_id_, id);
  }
  for (const TunnelId id : ids) {
    if (const Tunnel* tunnel = find(id)) {
      prefetch_value(*tunnel);
    }
  }
  for (const TunnelId id : ids) {
    if (const Tunnel* tunnel = find(id); tunnel != nullptr && tunnel->active) {
      prefetch_value(*tunnel->saved);
      prefetch_values<LinkId>(tunnel->active->route);
      for (const EdgeIndex edge : tunnel->active->edges) {
        prefetch_value(ted_.get_graph().get_edge(edge));
      }
    }
  }
}

Tunnel* TunnelTable::find_saved(std::string_view name) const {
  Tunnel* tunnel = find(make_id(name));
  return tunnel != nullptr && tunnel->saved && tunnel->name == name ? tunnel : nullptr;
}

std::optional<CommandError> TunnelTable::find_partner_error(const TunnelSpec& spec,
                                                            const Tunnel* existing) const {
  const std::string& partner = spec.constraints.diverse_from;
  const bool is_new_partner =
      !partner.empty() && (existing == nullptr || existing->saved->spec.constraints.diverse_from != partner);
  if (!is_new_partner || find_saved(partner) != nullptr) {
    return std::nullopt;
  }
  return make_partner_error(spec);
}

CommandError TunnelTable::make_partner_error(const TunnelSpec& spec) const {
  return CommandError{ErrorCode::kInvalidRequest, fmt::format("diverse_from \"{}\" is not a tunnel of {}",
                                                              spec.constraints.diverse_from, settings_.name)};
}

tl::unexpected<CommandError> TunnelTable::make_not_found(std::string_view name) const {
  return make_error(ErrorCode::kNotFound, fmt::format("{} has no tunnel \"{:.80}\"", settings_.name, name));
}

std::optional<CommandError> TunnelTable::find_insertion_error(const std::string& name,
                                                              std::size_t assumed_count) const {
  const Tunnel* existing = find(make_id(name));
  if (existing != nullptr && existing->name != name) {
    return CommandError{ErrorCode::kInvalidRequest,
                        fmt::format(R"(name "{}" has the same identifier as "{}")", name, existing->name)};
  }
  if (existing == nullptr && tunnels_.size() + assumed_count >= settings_.max_tunnels) {
    return CommandError{ErrorCode::kLimitExceeded,
                        fmt::format("{} has reached max_tunnels, {}", settings_.name, settings_.max_tunnels)};
  }
  return std::nullopt;
}

Tunnel& TunnelTable::find_or_insert(const std::string& name) {
  const TunnelId id = make_id(name);
  std::unique_ptr<Tunnel>& tunnel = tunnels_[id];
  if (!tunnel) {
    tunnel = std::make_unique<Tunnel>(Tunnel{id, name, context_.now.monotonic});
    tunnels_by_id_.emplace(id, tunnel.get());
    tunnels_by_name_.emplace(tunnel->name, tunnel.get());
  }
  return *tunnel;
}

void TunnelTable::erase(TunnelId id) {
  if (const auto node = tunnels_.extract(id)) {
    tunnels_by_id_.erase(id);
    tunnels_by_name_.erase(node.mapped()->name);
    set_indexed_edges(*node.mapped(), {});
  }
  unindexed_tunnels_.erase(id);
  remove_named_partners(id);
}

// The index misses the cache for each link, so it is built only where visiting the changed tunnels costs
// more.
void TunnelTable::update_edge_index(const Tunnel& tunnel) {
  unindexed_tunnels_.insert(tunnel.id);
  if (unindexed_tunnels_.size() > kMaxUnindexedTunnels) {
    const auto other = unindexed_tunnels_.begin();
    index_tunnel(*find(*other));
    unindexed_tunnels_.erase(other);
  }
}

void TunnelTable::index_tunnel(Tunnel& tunnel) {
  EdgeList edges;
  tunnel.for_each_lsp([&](const Lsp& lsp, LspRole /*role*/) {
    std::ranges::copy_if(lsp.edges, std::back_inserter(edges),
                         [&](EdgeIndex edge) { return std::ranges::count(edges, edge) == 0; });
  });
  set_indexed_edges(tunnel, std::move(edges));
}

void TunnelTable::set_indexed_edges(Tunnel& tunnel, EdgeList edges) {
  for (const EdgeIndex edge : tunnel.indexed_edges) {
    if (std::ranges::count(edges, edge) == 0) {
      tunnels_by_edge_[edge].erase(tunnel.id);
    }
  }
  for (const EdgeIndex edge : edges) {
    if (std::ranges::count(tunnel.indexed_edges, edge) == 0) {
      tunnels_by_edge_[edge].insert(tunnel.id);
    }
  }
  tunnel.indexed_edges = std::move(edges);
}

std::vector<TunnelId> TunnelTable::list_tunnels_on(std::span<const EdgeIndex> edges) const {
  std::vector<TunnelId> ids;
  for (const EdgeIndex edge : edges) {
    if (const auto users = tunnels_by_edge_.find(edge); users != tunnels_by_edge_.end()) {
      ids.insert(ids.end(), users->second.begin(), users->second.end());
    }
  }
  for (const TunnelId id : unindexed_tunnels_) {
    find(id)->for_each_lsp([&](const Lsp& lsp, LspRole /*role*/) {
      if (std::ranges::find_first_of(lsp.edges, edges) != lsp.edges.end()) {
        ids.push_back(id);
      }
    });
  }
  std::ranges::sort(ids);
  ids.erase(std::ranges::unique(ids).begin(), ids.end());
  return ids;
}

void TunnelTable::remove_named_partners(TunnelId tunnel) {
  while (const auto pair = named_partners_.extract(tunnel)) {
    const auto naming = naming_partners_.find(pair.mapped());
    naming->second.erase(tunnel);
    if (naming->second.empty()) {
      naming_partners_.erase(naming);
    }
  }
}

void TunnelTable::update_diversity(const Tunnel& tunnel) {
  remove_named_partners(tunnel.id);
  const auto add_demand = [&](const Demand& demand) {
    if (demand.diverse_from && naming_partners_[*demand.diverse_from].insert(tunnel.id).second) {
      named_partners_.emplace(tunnel.id, *demand.diverse_from);
    }
  };
  if (tunnel.saved) {
    add_demand(*tunnel.saved);
  }
  if (tunnel.change) {
    add_demand(*tunnel.change->demand);
  }
  tunnel.for_each_lsp([&](const Lsp& lsp, LspRole /*role*/) { add_demand(*lsp.demand); });
}

bool TunnelTable::has_partner(TunnelId tunnel, const Demand& demand) const {
  return naming_partners_.contains(tunnel) ||
         (demand.diverse_from && tunnels_by_id_.contains(*demand.diverse_from));
}

std::vector<Tunnel*> TunnelTable::find_partners(TunnelId tunnel, std::optional<TunnelId> named) const {
  std::vector<Tunnel*> partners;
  if (const auto naming = naming_partners_.find(tunnel); naming != naming_partners_.end()) {
    std::ranges::transform(naming->second, std::back_inserter(partners),
                           [this](TunnelId id) { return find(id); });
  }
  const auto add_named_partner = [&](TunnelId id) {
    if (Tunnel* partner = find(id); partner != nullptr && std::ranges::count(partners, partner) == 0) {
      partners.push_back(partner);
    }
  };
  for (auto [pair, end] = named_partners_.equal_range(tunnel); pair != end; ++pair) {
    add_named_partner(pair->second);
  }
  if (named) {
    add_named_partner(*named);
  }
  return partners;
}

void TunnelTable::record_transition(Tunnel& tunnel, TunnelTransition transition, const SetupTrace& trace) {
  publish_event(tunnel, transition.cause, trace);
  if (tunnel.transitions.size() == kMaxHistorySize) {
    tunnel.transitions.erase(tunnel.transitions.begin());
  }
  tunnel.transitions.push_back(std::move(transition));
}

void TunnelTable::publish_event(const Tunnel& tunnel, ChangeCause cause, const SetupTrace& trace) {
  if (records_changes_) {
    changes_.push_back(tunnel.id);
  }
  if (!is_publishing_) {
    return;
  }
  const std::optional<Reason> reason = tunnel.state.make_reason();
  const TunnelState state = tunnel.is_up() ? TunnelState::kUp
                            : reason       ? TunnelState::kDown
                                           : TunnelState::kDeleted;
  context_.output.events.emplace_back(TunnelEvent{.name = tunnel.name,
                                                  .state = state,
                                                  .cause = cause,
                                                  .bandwidth_mbps = tunnel.saved->spec.bandwidth_mbps,
                                                  .priority = tunnel.saved->spec.priority,
                                                  .revision = tunnel.revision,
                                                  .path = state == TunnelState::kUp
                                                              ? ted_.get_link_names(tunnel.active->edges)
                                                              : std::vector<std::string>{},
                                                  .setup = trace,
                                                  .preemptor = reason ? reason->preemptor : std::nullopt});
  if (const Lsp* standby = tunnel.find_ready_standby()) {
    std::get<TunnelEvent>(context_.output.events.back()).standby_path = ted_.get_link_names(standby->edges);
  }
}

TunnelView TunnelTable::make_view(const Tunnel& tunnel, bool includes_history) const {
  TunnelView view{.name = tunnel.name,
                  .head_end = settings_.name,
                  .spec = tunnel.saved->spec,
                  .revision = tunnel.revision,
                  .is_up = tunnel.is_up(),
                  .path_changed = tunnel.path_changed,
                  .reason = tunnel.state.make_reason()};
  if (tunnel.is_up()) {
    view.path = ted_.get_link_names(tunnel.active->edges);
    view.path_delay = ted_.measure_path(tunnel.active->edges).delay;
  } else if (tunnel.active) {
    view.last_path = ted_.find_route_names(tunnel.active->route);
  } else {
    const LastPath& path = tunnel.state.find<tunnel_state::Down>()->last_path;
    view.last_path = path.link_names.empty() ? ted_.find_route_names(path.route) : path.link_names;
  }
  if (const Lsp* standby = tunnel.find_ready_standby()) {
    view.standby_path = ted_.get_link_names(standby->edges);
    view.standby_delay = ted_.measure_path(standby->edges).delay;
  }
  view.standby_reason = tunnel.make_standby_reason();
  if (const Tunnel* partner = tunnel.saved->diverse_from ? find(*tunnel.saved->diverse_from) : nullptr;
      partner != nullptr && partner->is_up() && tunnel.is_up()) {
    view.achieved_diversity = assess_least_diversity(ted_.get_graph(), tunnel, *partner);
  }
  if (includes_history) {
    view.history = make_history(tunnel.transitions);
  }
  return view;
}

std::vector<TunnelView> TunnelTable::make_sorted_views(std::string_view after_name,
                                                       std::size_t max_count) const {
  std::vector<TunnelView> views;
  for (auto entry = tunnels_by_name_.upper_bound(after_name);
       entry != tunnels_by_name_.end() && views.size() < max_count; ++entry) {
    if (entry->second->saved) {
      views.push_back(make_view(*entry->second, false));
    }
  }
  return views;
}

}  // namespace pomona
