// The tunnels of a head-end that restarts. They run before the request log has caught up, which then finds
// every request unchanged. See docs/protocol/restart.md.
#include <fmt/core.h>

#include "core/tunnels/head_end.h"
#include "core/tunnels/saved_tunnel.h"
#include "core/wire/handover.pb.h"

namespace pomona {
namespace {

UnixTime make_unix_time(std::int64_t unix_us) {
  return UnixTime(Duration(unix_us));
}

void encode_transition(const TunnelTransition& transition, wire::HandoverTransition& encoded) {
  encoded.set_time_unix_us(transition.time.time_since_epoch().count());
  encoded.set_from_state(static_cast<std::uint32_t>(transition.from));
  encoded.set_to_state(static_cast<std::uint32_t>(transition.to));
  encoded.set_cause(std::string(get_enum_names(ChangeCause{})[static_cast<std::size_t>(transition.cause)]));
  encoded.set_message(transition.message);
  if (const std::optional<Outage>& outage = transition.outage) {
    encoded.mutable_outage()->set_detection_unix_us(outage->detection_time.time_since_epoch().count());
    if (outage->link) {
      encoded.mutable_outage()->set_link(to_integer(*outage->link));
    }
  }
}

// Omits a transition whose cause only a later release knows.
std::vector<TunnelTransition> decode_transitions(const wire::HandoverTunnel& tunnel) {
  constexpr auto kCauses = get_enum_names(ChangeCause{});
  std::vector<TunnelTransition> transitions;
  for (const wire::HandoverTransition& encoded : tunnel.transitions()) {
    const auto* cause = std::ranges::find(kCauses, encoded.cause());
    if (cause == kCauses.end()) {
      continue;
    }
    transitions.push_back({.time = make_unix_time(encoded.time_unix_us()),
                           .from = static_cast<tunnel_state::Kind>(encoded.from_state()),
                           .to = static_cast<tunnel_state::Kind>(encoded.to_state()),
                           .cause = static_cast<ChangeCause>(cause - kCauses.begin()),
                           .message = encoded.message()});
    if (const wire::HandoverOutage& outage = encoded.outage(); encoded.has_outage()) {
      transitions.back().outage = {
          .link = outage.has_link() ? std::optional(LinkId{outage.link()}) : std::nullopt,
          .detection_time = make_unix_time(outage.detection_unix_us())};
    }
  }
  return transitions;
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
  handover.set_has_pending_moves(moves_.has_pending_work());
  for (const auto& [id, tunnel] : table_.get_all()) {
    if (handover.sample_size() != 0 && std::cmp_equal(handover.tunnels_size(), handover.sample_size())) {
      return;
    }
    // A tunnel with neither an LSP nor a restoration has an invalid request, which the loader reports again.
    if (!tunnel->saved || (!tunnel->active && !tunnel->reroute)) {
      continue;
    }
    wire::HandoverTunnel& encoded = *handover.add_tunnels();
    encoded.set_name(tunnel->name);
    encoded.set_request(encode_saved_tunnel(tunnel->saved->spec));
    encoded.set_revision(tunnel->revision);
    if (tunnel->active) {
      encoded.set_lsp_id(tunnel->active->id.lsp_id);
    }
    if (const Lsp* standby = tunnel->find_standby()) {
      encoded.set_standby_lsp_id(standby->id.lsp_id);
    }
    encoded.set_is_pinned(tunnel->standby && tunnel->standby->is_pinned);
    encoded.set_path_changed_unix_us(tunnel->path_changed.time_since_epoch().count());
    for (const TunnelTransition& transition : tunnel->transitions) {
      encode_transition(transition, *encoded.add_transitions());
    }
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
  if (handover.has_pending_moves()) {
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
  if (!active) {
    signaling_.tear_down(id);
    lifecycle_.load_saved_tunnel(encoded.name(), std::move(spec), encoded.revision());
  } else {
    active->demand = tunnel.saved = make_demand(table_.get_own_id(), std::move(spec));
    if (standby) {
      standby->demand = tunnel.saved;
    }
    tunnel.revision = encoded.revision();
    lifecycle_.activate_lsp(tunnel, std::move(*active), ChangeCause::kStart, {}, std::move(standby));
    if (tunnel.standby) {
      tunnel.standby->is_pinned = encoded.is_pinned();
    }
  }
  if (tunnel.is_up() == encoded.has_lsp_id()) {
    tunnel.path_changed = make_unix_time(encoded.path_changed_unix_us());
    tunnel.transitions = decode_transitions(encoded);
  }
}

}  // namespace pomona
