#include "core/tunnels/tunnel_table.h"

#include <fmt/core.h>

#include <algorithm>

namespace pomona {
namespace {

constexpr std::size_t kMaxHistorySize = 16;

TunnelState get_state(const Tunnel& tunnel) {
  return tunnel.is_up() ? TunnelState::kUp : TunnelState::kDown;
}

}  // namespace

TunnelTable::TunnelTable(Context& context, const RouterSettings& settings, const TeDatabase& ted)
    : context_(context), settings_(settings), ted_(ted), own_id_(make_router_id(settings.name)) {}

Tunnel* TunnelTable::find(TunnelId id) {
  const auto match = tunnels_by_id_.find(id);
  return match == tunnels_by_id_.end() ? nullptr : match->second;
}

const Tunnel* TunnelTable::find_saved(std::string_view name) const {
  const auto match = tunnels_.find(make_id(name));
  return match != tunnels_.end() && match->second.saved && match->second.name == name ? &match->second
                                                                                      : nullptr;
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
  const auto existing = tunnels_.find(make_id(name));
  if (existing != tunnels_.end() && existing->second.name != name) {
    return CommandError{
        ErrorCode::kInvalidRequest,
        fmt::format(R"(name "{}" has the same identifier as "{}")", name, existing->second.name)};
  }
  if (existing == tunnels_.end() && tunnels_.size() + assumed_count >= settings_.max_tunnels) {
    return CommandError{ErrorCode::kLimitExceeded,
                        fmt::format("{} has reached max_tunnels, {}", settings_.name, settings_.max_tunnels)};
  }
  return std::nullopt;
}

Tunnel& TunnelTable::find_or_insert(const std::string& name) {
  const TunnelId id = make_id(name);
  const auto [entry, is_new] = tunnels_.try_emplace(id);
  if (is_new) {
    entry->second.id = id;
    entry->second.name = name;
    entry->second.creation_time = context_.now.monotonic;
    tunnels_by_id_.emplace(id, &entry->second);
    tunnels_by_name_.emplace(entry->second.name, &entry->second);
  }
  return entry->second;
}

void TunnelTable::erase(TunnelId id) {
  if (const auto node = tunnels_.extract(id)) {
    tunnels_by_id_.erase(id);
    tunnels_by_name_.erase(node.mapped().name);
  }
  remove_named_partners(id);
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
         (demand.diverse_from && tunnels_.contains(*demand.diverse_from));
}

std::vector<Tunnel*> TunnelTable::find_partners(TunnelId tunnel, std::optional<TunnelId> named) {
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

void TunnelTable::record_change(Tunnel& tunnel, ChangeCause cause, std::string message,
                                const SetupTrace& trace) {
  add_history_entry(tunnel, tunnel.is_up(), cause, std::move(message));
  publish_event(tunnel, get_state(tunnel), cause, trace);
}

void TunnelTable::add_history_entry(Tunnel& tunnel, bool is_up, ChangeCause cause,
                                    std::string message) const {
  if (tunnel.history.size() == kMaxHistorySize) {
    tunnel.history.erase(tunnel.history.begin());
  }
  tunnel.history.push_back({context_.now.wall, is_up, cause, std::move(message)});
}

void TunnelTable::record_deletion(const Tunnel& tunnel) {
  publish_event(tunnel, TunnelState::kDeleted, ChangeCause::kRequest, {});
}

void TunnelTable::publish_state(const Tunnel& tunnel) {
  publish_event(tunnel, get_state(tunnel), ChangeCause::kStart, {});
}

void TunnelTable::publish_event(const Tunnel& tunnel, TunnelState state, ChangeCause cause,
                                const SetupTrace& trace) {
  if (!is_publishing_) {
    return;
  }
  context_.output.events.emplace_back(
      TunnelEvent{.name = tunnel.name,
                  .state = state,
                  .cause = cause,
                  .bandwidth_mbps = tunnel.saved->spec.bandwidth_mbps,
                  .priority = tunnel.saved->spec.priority,
                  .revision = tunnel.revision,
                  .path = state == TunnelState::kUp ? ted_.get_link_names(tunnel.active->edges)
                                                    : std::vector<std::string>{},
                  .setup = trace,
                  .preemptor = tunnel.reason ? tunnel.reason->preemptor : std::nullopt});
}

TunnelView TunnelTable::make_view(const Tunnel& tunnel, bool includes_history) const {
  TunnelView view{.name = tunnel.name,
                  .head_end = settings_.name,
                  .spec = tunnel.saved->spec,
                  .revision = tunnel.revision,
                  .is_up = tunnel.is_up(),
                  .path_changed = tunnel.path_changed,
                  .reason = tunnel.reason};
  if (tunnel.is_up()) {
    view.path = ted_.get_link_names(tunnel.active->edges);
    view.path_delay = ted_.measure_path(tunnel.active->edges).delay;
  } else if (tunnel.last_path.link_names.empty()) {
    view.last_path = ted_.find_route_names(tunnel.active ? tunnel.active->route : tunnel.last_path.route);
  } else {
    view.last_path = tunnel.last_path.link_names;
  }
  if (includes_history) {
    view.history = tunnel.history;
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
