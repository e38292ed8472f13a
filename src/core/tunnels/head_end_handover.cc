// The tunnels of a head-end that restarts. The loader of the request log then finds every request unchanged.
// See docs/protocol/restart.md.
#include <fmt/core.h>

#include "core/tunnels/handover_codec.h"
#include "core/tunnels/head_end.h"
#include "core/tunnels/saved_tunnel.h"

namespace pomona {
namespace {

void export_restoration(const Tunnel& tunnel, wire::HandoverRestoration& encoded) {
  const auto& down = *tunnel.state.find<tunnel_state::Down>();
  encode_reason(down.reason, *encoded.mutable_reason());
  encode_route(down.last_path.route, *encoded.mutable_last_route());
  encoded.mutable_last_link_names()->Add(down.last_path.link_names.begin(), down.last_path.link_names.end());
  const Setup& setup = *tunnel.reroute;
  if (!setup.has_tried_suggestion) {
    encode_route(setup.suggested_route, *encoded.mutable_suggested_route());
  }
  encoded.set_route_source(static_cast<std::uint32_t>(setup.route_source));
  encoded.set_follows_start(setup.kind == SetupKind::kStart);
  encoded.set_was_blocked(setup.was_blocked);
  encoded.set_start_time(encode_time(setup.started));
  encoded.set_search_time(encode_time(setup.search_from));
  encoded.set_preemption_time(encode_time(setup.preempt_from));
}

void export_standby(const Tunnel& tunnel, wire::HandoverTunnel& encoded) {
  const Standby& standby = *tunnel.standby;
  if (const auto* missing = std::get_if<standby_state::Missing>(&standby.state)) {
    encode_reason(missing->reason, *encoded.mutable_missing_standby()->mutable_reason());
    // A build that has failed is repeated, and then finds what it must wait for.
    encoded.mutable_missing_standby()->set_build_time(
        encode_time(missing->build_time == kNever ? TimePoint::min() : missing->build_time));
  } else {
    encoded.set_standby_lsp_id(tunnel.find_standby()->id.lsp_id);
  }
  encoded.set_is_pinned(standby.is_pinned);
  if (!standby.suggested_route.empty()) {
    encode_route(standby.suggested_route, *encoded.mutable_suggested_standby_route());
  }
}

void import_standby(const wire::HandoverTunnel& encoded, Standby& standby) {
  if (const wire::HandoverMissingStandby& missing = encoded.missing_standby();
      encoded.has_missing_standby()) {
    standby.state =
        standby_state::Missing{decode_reason(missing.reason()), decode_time(missing.build_time())};
  }
  standby.is_pinned = encoded.is_pinned();
  if (encoded.has_suggested_standby_route()) {
    standby.suggested_route = decode_route(encoded.suggested_standby_route());
  }
}

// Most tunnels have nothing to export.
void export_moves(const Tunnel& tunnel, wire::HandoverTunnel& encoded) {
  if (tunnel.congestion_move_times.back() == TimePoint::min() && tunnel.reoptimization_time == kNever &&
      tunnel.earliest_drain_move == TimePoint::min()) {
    return;
  }
  wire::HandoverTunnelMoves& moves = *encoded.mutable_moves();
  for (const TimePoint time : tunnel.congestion_move_times) {
    moves.add_congestion_move_times(encode_time(time));
  }
  encode_penalty(tunnel.congestion_move_penalty, *moves.mutable_congestion_penalty());
  moves.set_reoptimization_time(encode_time(tunnel.reoptimization_time));
  moves.set_reoptimization_gain_percent(tunnel.reoptimization_gain_percent);
  moves.set_earliest_drain_move_time(encode_time(tunnel.earliest_drain_move));
}

void import_moves(const wire::HandoverTunnelMoves& moves, Tunnel& tunnel, ReviewQueue& reviews) {
  tunnel.congestion_move_times = {decode_time(moves.congestion_move_times().at(0)),
                                  decode_time(moves.congestion_move_times().at(1))};
  tunnel.congestion_move_penalty = decode_penalty(moves.congestion_penalty());
  tunnel.reoptimization_time = decode_time(moves.reoptimization_time());
  tunnel.reoptimization_gain_percent = moves.reoptimization_gain_percent();
  tunnel.earliest_drain_move = decode_time(moves.earliest_drain_move_time());
  if (tunnel.reoptimization_time != kNever) {
    reviews.deferred.emplace(tunnel.reoptimization_time, tunnel.id);
  }
}

// Whether `tunnel` is up with no LSP but the active one and a ready standby, or down without one.
bool is_at_rest(const Tunnel& tunnel, const HopTable& hops) {
  if (!tunnel.active) {
    return !tunnel.reroute || !tunnel.reroute->lsp;
  }
  const Hop* hop = hops.find(tunnel.active->id);
  return tunnel.state.get_kind() == tunnel_state::Kind::kUp && !tunnel.reroute &&
         tunnel.find_standby() == tunnel.find_ready_standby() && tunnel.move_requests.empty() &&
         hop != nullptr && hop->path.explicit_route == tunnel.active->route;
}

}  // namespace

std::optional<std::string> HeadEnd::find_handover_obstacle() const {
  if (requests_.has_pending_work()) {
    return "a write is unfinished";
  }
  for (const auto& [id, tunnel] : table_.get_all()) {
    if (!is_at_rest(*tunnel, signaling_.get_hops())) {
      return fmt::format("its tunnel {} is being restored or moved", tunnel->name);
    }
  }
  return std::nullopt;
}

void HeadEnd::export_tunnels(wire::Handover& handover) const {
  handover.set_has_pending_moves(moves_.get_reoptimizer().has_pending_work());
  moves_.get_reoptimizer().export_state(*handover.mutable_reoptimization());
  moves_.get_rollback().export_state(*handover.mutable_reoptimization());
  hold_down_.export_state(*handover.mutable_reoptimization());
  handover.mutable_reoptimization()->set_recovery_end_time(encode_time(recovery_.get_end_time()));
  for (const auto& [id, tunnel] : table_.get_all()) {
    // A tunnel with neither an LSP nor a restoration has an invalid request, which the loader reports again.
    if (tunnel->saved && (tunnel->active || tunnel->reroute)) {
      export_tunnel(*tunnel, *handover.add_tunnels());
    }
  }
}

void HeadEnd::export_tunnel(const Tunnel& tunnel, wire::HandoverTunnel& encoded) const {
  encoded.set_name(tunnel.name);
  encoded.set_request(encode_saved_tunnel(tunnel.saved->spec));
  encoded.set_revision(tunnel.revision);
  encoded.set_creation_time(encode_time(tunnel.creation_time));
  if (tunnel.active) {
    encoded.set_lsp_id(tunnel.active->id.lsp_id);
    encoded.set_up_time(encode_time(lifecycle_.get_outages().get_up_time(tunnel.id)));
  } else {
    export_restoration(tunnel, *encoded.mutable_restoration());
  }
  if (tunnel.standby) {
    export_standby(tunnel, encoded);
  }
  export_moves(tunnel, encoded);
  for (const Route& route : tunnel.earlier_paths.routes) {
    encode_route(route, *encoded.add_earlier_routes());
  }
  encoded.set_earlier_routes_change_time(encode_time(tunnel.earlier_paths.change_time));
  if (const auto lost = reviews_.lost.find(tunnel.id); lost != reviews_.lost.end()) {
    encoded.set_recovery_start_time(encode_time(lost->second));
  }
  encoded.set_path_changed_unix_us(encode_time(tunnel.path_changed));
  for (const TunnelTransition& transition : tunnel.transitions) {
    encode_transition(transition, *encoded.add_transitions());
  }
}

tl::expected<void, std::string> HeadEnd::import_tunnels(const wire::Handover& handover) {
  for (const wire::HandoverTunnel& encoded : handover.tunnels()) {
    std::optional<TunnelSpec> spec = decode_saved_tunnel(encoded.request());
    if (const auto error =
            spec ? find_spec_error(settings_.name, encoded.name(), *spec) : "it does not decode") {
      return tl::unexpected(fmt::format("the saved tunnel {} is invalid: {}", encoded.name(), *error));
    }
    import_tunnel(encoded, std::move(*spec));
  }
  // Every imported request is committed.
  table_.start_publishing();
  // A link may have failed before the import, when no tunnel was on it.
  std::vector<EdgeIndex> lost_edges;
  for (EdgeIndex edge = 0; edge < ted_.get_graph().get_edges().size(); ++edge) {
    if (!ted_.get_graph().get_edge(edge).is_usable) {
      lost_edges.push_back(edge);
    }
  }
  handle_lost_edges(std::move(lost_edges));
  has_imported_tunnels_ = true;
  recovery_.set_end_time(decode_time(handover.reoptimization().recovery_end_time()));
  if (handover.has_reoptimization()) {
    moves_.get_reoptimizer().import_state(handover.reoptimization());
    moves_.get_rollback().import_state(handover.reoptimization());
    hold_down_.import_state(handover.reoptimization());
  } else if (handover.has_pending_moves()) {
    moves_.schedule_reoptimization();
  }
  return {};
}

// The caller sets the demand.
std::optional<Lsp> HeadEnd::import_lsp(LspId id) const {
  const Hop* hop = signaling_.get_hops().find(id);
  const EdgeList edges =
      hop != nullptr ? ted_.resolve_route(table_.get_own_id(), hop->path.explicit_route) : EdgeList();
  if (hop == nullptr || edges.size() != hop->path.explicit_route.size()) {
    return std::nullopt;
  }
  return Lsp{.id = id,
             .edges = edges,
             .route = hop->path.explicit_route,
             .is_repairable = !hop->path.is_head_end_routed,
             .delay_digest = ted_.compute_delay_digest(edges)};
}

void HeadEnd::import_tunnel(const wire::HandoverTunnel& encoded, TunnelSpec spec) {
  Tunnel& tunnel = table_.find_or_insert(encoded.name());
  const LspId id{tunnel.id, encoded.lsp_id()};
  const LspId standby_id{tunnel.id, encoded.standby_lsp_id()};
  std::optional<Lsp> active = encoded.has_lsp_id() ? import_lsp(id) : std::nullopt;
  std::optional<Lsp> standby = active && encoded.has_standby_lsp_id() ? import_lsp(standby_id) : std::nullopt;
  if (!standby) {
    signaling_.tear_down(standby_id);
  }
  tunnel.revision = encoded.revision();
  if (active || encoded.has_restoration()) {
    tunnel.saved = make_demand(table_.get_own_id(), std::move(spec));
    active ? import_active_lsp(tunnel, encoded, std::move(*active), std::move(standby))
           : import_restoration(tunnel, encoded);
    tunnel.earlier_paths = {.change_time = decode_time(encoded.earlier_routes_change_time())};
    std::ranges::transform(encoded.earlier_routes(), std::back_inserter(tunnel.earlier_paths.routes),
                           decode_route);
  } else {
    signaling_.tear_down(id);
    lifecycle_.load_saved_tunnel(encoded.name(), std::move(spec), encoded.revision());
  }
  if (tunnel.is_protected()) {
    import_standby(encoded, tunnel.get_or_add_standby());
  }
  if (encoded.has_moves()) {
    import_moves(encoded.moves(), tunnel, reviews_);
  }
  if (encoded.has_recovery_start_time()) {
    reviews_.lost[tunnel.id] = decode_time(encoded.recovery_start_time());
  }
  tunnel.creation_time = decode_time(encoded.creation_time());
  if (tunnel.is_up() == encoded.has_lsp_id()) {
    tunnel.path_changed = decode_unix_time(encoded.path_changed_unix_us());
    tunnel.transitions = decode_transitions(encoded);
  }
}

void HeadEnd::import_active_lsp(Tunnel& tunnel, const wire::HandoverTunnel& encoded, Lsp active,
                                std::optional<Lsp> standby) {
  active.demand = tunnel.saved;
  if (standby) {
    standby->demand = tunnel.saved;
  }
  lifecycle_.activate_lsp(tunnel, std::move(active), ChangeCause::kStart, {}, std::move(standby));
  const Duration path_age = context_.now.wall - decode_unix_time(encoded.path_changed_unix_us());
  lifecycle_.get_outages().set_up_time(
      tunnel.id, encoded.has_up_time() ? decode_time(encoded.up_time())
                                       : context_.now.monotonic - std::max(path_age, Duration{}));
}

void HeadEnd::import_restoration(Tunnel& tunnel, const wire::HandoverTunnel& encoded) {
  const wire::HandoverRestoration& restoration = encoded.restoration();
  const std::vector<TunnelTransition> transitions = decode_transitions(encoded);
  const std::optional<Outage> outage = transitions.empty() ? std::nullopt : transitions.back().outage;
  lifecycle_.import_down_tunnel(
      tunnel,
      {decode_reason(restoration.reason()),
       {decode_route(restoration.last_route()),
        {restoration.last_link_names().begin(), restoration.last_link_names().end()}}},
      {outage ? outage->link : std::nullopt, context_.now.monotonic,
       outage ? outage->detection_time : context_.now.wall},
      {.kind = restoration.follows_start() ? SetupKind::kStart : SetupKind::kRestoration,
       .preempt_from = decode_time(restoration.preemption_time()),
       .search_from = decode_time(restoration.search_time()),
       .suggested_route = decode_route(restoration.suggested_route()),
       .route_source = static_cast<RouteSource>(restoration.route_source())});
  Setup& setup = *tunnel.reroute;
  setup.started = decode_time(restoration.start_time());
  if (restoration.was_blocked()) {
    queue_.mark_blocked(setup);
    queue_.wake_setup(setup);
  }
}

}  // namespace pomona
