#include "core/tunnels/head_end.h"

#include <fmt/core.h>

#include <algorithm>

#include "core/tunnels/saved_tunnel.h"

namespace pomona {

HeadEnd::HeadEnd(Context& context, const RouterSettings& settings, TeDatabase& network, Signaling& signaling,
                 RequestLog& log, const PlanHints& hints, std::uint64_t boot_id)
    : context_(context),
      settings_(settings),
      network_(network),
      signaling_(signaling),
      log_(log),
      table_(context, settings, network),
      selector_(context, settings, network, table_, hints),
      engine_(context, settings, network, signaling, table_, selector_, *this, boot_id),
      lifecycle_(context, network, signaling, table_, engine_),
      moves_(context, network, signaling, table_, selector_, engine_, lifecycle_),
      requests_(context, settings, log, table_, engine_, lifecycle_),
      tracer_(context, network, signaling) {}

void HeadEnd::load_saved_tunnels() {
  const LogEntries& entries = log_.get_entries();
  for (auto next = table_.get_all().begin(); next != table_.get_all().end();) {
    Tunnel& tunnel = (next++)->second;
    if (!entries.contains(make_tunnel_key(tunnel.name))) {
      lifecycle_.remove_tunnel(tunnel);
    }
  }
  for (const auto& [key, entry] : entries) {
    if (!key.starts_with(kTunnelKeyPrefix)) {
      continue;
    }
    const std::string name = key.substr(kTunnelKeyPrefix.size());
    std::optional<TunnelSpec> spec = decode_saved_tunnel(entry.value);
    if (const auto error = spec ? find_spec_error(settings_.name, name, *spec) : "it does not decode") {
      context_.raise_alarm("invalid_saved_tunnel", fmt::format("saved tunnel \"{:.80}\": {}", name, *error));
    } else {
      lifecycle_.load_saved_tunnel(name, std::move(*spec), entry.index);
    }
  }
  if (log_.is_ready()) {
    table_.start_publishing();
    engine_.handle_topology_changed();  // Blocked setups may now preempt.
  }
}

void HeadEnd::trace_tunnel(RequestId request, const std::string& name) {
  if (const Tunnel* tunnel = table_.find_saved(name)) {
    tracer_.start_trace(request, *tunnel);
  } else {
    context_.send_reply(request, table_.make_not_found(name));
  }
}

Reply HeadEnd::preview_tunnel(const PreviewTunnel& command) {
  if (auto message = find_spec_error(settings_.name, command.name, command.spec)) {
    return make_error(ErrorCode::kInvalidRequest, std::move(*message));
  }
  const Tunnel unsaved{.id = table_.make_id(command.name), .name = command.name};
  const Tunnel* saved = table_.find_saved(command.name);
  const Tunnel& tunnel = saved != nullptr ? *saved : unsaved;
  Setup setup{.purpose = SetupPurpose::kRequest,
              .demand = make_demand(table_.get_own_id(), command.spec),
              .preempt_from = context_.now.monotonic};
  const Selection selection = selector_.select_path(tunnel, setup);
  const auto make_preview = [this](const EdgeList& edges, bool needs_preemption) {
    const PathCost cost = network_.measure_path(edges);
    return PathPreview{network_.get_link_names(edges), cost.metric, cost.delay, needs_preemption};
  };
  if (const auto* path = std::get_if<SelectedPath>(&selection)) {
    return make_preview(path->edges, path->admission == ReserveMode::kPreempt);
  }
  if (const auto* move = std::get_if<PartnerMove>(&selection)) {
    return make_preview(move->own_edges, false);
  }
  const Reason reason = selector_.explain_failure(tunnel, setup);
  return tl::unexpected(CommandError{ErrorCode::kRefused, reason.message, reason});
}

tl::expected<TunnelView, CommandError> HeadEnd::get_tunnel(std::string_view name) const {
  if (const Tunnel* tunnel = table_.find_saved(name)) {
    return table_.make_view(*tunnel, true);
  }
  return table_.make_not_found(name);
}

void HeadEnd::handle_graph_changes(const GraphChanges& changes) {
  if (!changes.lost_edges.empty()) {
    handle_lost_edges(changes.lost_edges);
  }
  if (!changes.gained_edges.empty() || changes.has_cleared_drain || changes.has_attribute_change) {
    engine_.handle_topology_changed();
  } else if (changes.has_bandwidth_increase) {
    engine_.handle_bandwidth_improved();
  }
  moves_.handle_graph_changes(changes);
}

void HeadEnd::handle_messages() {
  do {
    for (UpstreamMessage& message : signaling_.take_head_end_messages()) {
      std::visit([this](auto& content) { handle_message(std::move(content)); }, message);
    }
    requests_.finish_writes();
  } while (signaling_.has_head_end_messages());
}

void HeadEnd::run_due_work() {
  tracer_.expire_probes();
  if (network_.get_loading_end_time() <= context_.now.monotonic) {
    moves_.run_due_work();
    engine_.run_due_work();
  }
}

TimePoint HeadEnd::get_next_deadline() const {
  const TimePoint search_time = std::min(engine_.get_next_deadline(), moves_.get_next_deadline());
  return std::min({std::max(search_time, network_.get_loading_end_time()), tracer_.get_next_deadline(),
                   requests_.get_next_deadline()});
}

void HeadEnd::fill_status(StatusView& status) const {
  for (const auto& [id, tunnel] : table_.get_all()) {
    if (tunnel.saved) {
      ++(tunnel.active ? status.up_tunnel_count : status.down_tunnel_count);
    }
  }
  status.has_pending_work |=
      engine_.has_pending_work() || moves_.has_pending_work() || requests_.has_pending_work();
  engine_.fill_status(status);
}

void HeadEnd::handle_established(Tunnel& tunnel, SetupPurpose purpose) {
  if (purpose == SetupPurpose::kRequest) {
    requests_.handle_established(tunnel);
  } else {
    lifecycle_.finish_reroute(tunnel);
    requests_.handle_restored(tunnel);
  }
}

void HeadEnd::handle_no_path(Tunnel& tunnel, SetupPurpose purpose) {
  if (purpose == SetupPurpose::kRequest) {
    requests_.handle_refused(tunnel, selector_.explain_failure(tunnel, *tunnel.change));
  } else {
    moves_.handle_move_failed(tunnel);
  }
}

HeadEnd::LspOwner HeadEnd::find_owner(LspId lsp) {
  Tunnel* tunnel = table_.find(lsp.tunnel);
  if (tunnel == nullptr) {
    return {};
  }
  for (Setup* setup : {tunnel->reroute.get(), tunnel->change.get()}) {
    if (setup != nullptr && setup->lsp && setup->lsp->id == lsp) {
      return {tunnel, setup};
    }
  }
  return {tunnel->active && tunnel->active->id == lsp ? tunnel : nullptr, nullptr};
}

void HeadEnd::handle_message(ResvMessage resv) {
  if (const auto [tunnel, setup] = find_owner(resv.lsp); setup != nullptr) {
    engine_.handle_resv(*tunnel, *setup, std::move(resv));
  }
}

void HeadEnd::handle_message(const PathErrMessage& error) {
  const auto [tunnel, setup] = find_owner(error.lsp);
  if (setup != nullptr) {
    engine_.handle_path_error(*tunnel, *setup, error);
  } else if (tunnel != nullptr) {
    handle_link_failure(*tunnel, network_.record_path_error(tunnel->active->edges, error));
  }
}

void HeadEnd::handle_message(const NoticeMessage& notice) {
  const auto [tunnel, setup] = find_owner(notice.lsp);
  if (tunnel == nullptr) {
    return;
  }
  if (notice.kind != NoticeKind::kPreempted) {
    const auto cause =
        static_cast<MoveCause>(std::ranges::find(kMoveNoticeKinds, notice.kind) - kMoveNoticeKinds.begin());
    moves_.handle_move_request(*tunnel, {notice.link, cause});
  } else if (setup != nullptr) {
    engine_.handle_lsp_lost(*tunnel, *setup);
  } else {
    const Lsp& active = *tunnel->active;
    const auto hop_index =
        static_cast<std::size_t>(std::ranges::find(active.route, notice.link) - active.route.begin());
    const EdgeIndex edge = hop_index < active.edges.size() ? active.edges[hop_index] : kNoEdge;
    lifecycle_.take_down(
        *tunnel, ChangeCause::kPreemption,
        {ReasonCode::kPreempted, fmt::format("preempted by {}/{} on {}", notice.preemptor.head_end,
                                             notice.preemptor.name, network_.describe_link(edge))});
  }
}

// The flooded record of a failure may overtake its PathErr, and is all that arrives if the PathErr is lost
// too.
void HeadEnd::handle_lost_edges(std::vector<EdgeIndex> lost_edges) {
  std::ranges::sort(lost_edges);
  const auto find_lost_edge = [&](const Lsp& lsp) {
    const auto edge = std::ranges::find_if(
        lsp.edges, [&](EdgeIndex candidate) { return std::ranges::binary_search(lost_edges, candidate); });
    return edge == lsp.edges.end() ? kNoEdge : *edge;
  };
  for (auto& [id, tunnel] : table_.get_all()) {
    for (Setup* setup : {tunnel.reroute.get(), tunnel.change.get()}) {
      if (setup != nullptr && setup->lsp && find_lost_edge(*setup->lsp) != kNoEdge) {
        engine_.handle_lsp_lost(tunnel, *setup);
      }
    }
    if (const EdgeIndex edge = tunnel.active ? find_lost_edge(*tunnel.active) : kNoEdge; edge != kNoEdge) {
      handle_link_failure(tunnel, edge);
    }
  }
}

void HeadEnd::handle_link_failure(Tunnel& tunnel, EdgeIndex edge) {
  lifecycle_.take_down(tunnel, ChangeCause::kLinkFailure,
                       {ReasonCode::kLinkDown, network_.describe_link(edge) + " failed"});
}

}  // namespace pomona
