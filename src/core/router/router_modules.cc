#include "core/router/router_modules.h"

#include "core/adjacency/adjacency_table.h"

namespace pomona {
namespace {

constexpr Duration kDiskFallbackDelay = std::chrono::seconds(1);

Ledger make_ledger(Context& context, const RouterSettings& settings) {
  Ledger ledger(context);
  ledger.configure(settings.links);
  return ledger;
}

LocalLinkSource make_link_source(const Ledger& ledger) {
  return [&ledger](LinkId id) {
    const LinkLedger& link = ledger.get_link(id);
    return LocalLinkState{link.get_reservable_mbps(), link.get_unreserved(), link.get_load_mbps()};
  };
}

}  // namespace

Router::Modules::Modules(RouterSettings initial_settings, const StoredState& stored_state, std::uint64_t seed,
                         Instant now)
    : settings(std::move(initial_settings)),
      context{.now = now, .random = std::mt19937_64(seed)},
      boot_id(context.random()),
      ledger(make_ledger(context, settings)),
      link_state(context, settings, stored_state, make_link_source(ledger)),
      datagrams(context),
      ted(context, settings, link_state.get_graph(), ledger, datagrams),
      reports(context, settings, ted),
      transit_router(ted),
      signaling(context, settings, ledger, transit_router),
      log(context, settings, stored_state),
      drains(context, settings, stored_state, log),
      planning(context, settings, ted, signaling.get_hops(), datagrams),
      restoration(context, settings, ted, signaling, planning.get_plans(), datagrams),
      head_end(context, settings, ted, signaling, log, boot_id,
               std::bind_front(&LinkState::get_topology_body, &link_state)),
      congestion(context, ledger),
      forwarding(context, settings, stored_state, boot_id, ledger, signaling, head_end.get_table()),
      disk_fallback_time(now.monotonic + kDiskFallbackDelay) {
  ted.get_ledger_queries().set_adjacency_sources(
      std::bind_front(&LinkState::is_adjacency_up, &link_state),
      std::bind_front(&LinkState::is_adjacency_coming_up, &link_state));
  ted.get_finder().set_reachability_source(std::bind_front(&LinkState::is_reachable, &link_state));
  ted.get_topology_poll().set_record_source(std::bind_front(&LinkState::get_topology_body, &link_state));
  restoration.set_silence_source([this](LinkId link) {
    liveness.update_link(link);
    const Adjacency* adjacency = link_state.get_adjacencies().find_adjacency(link);
    return adjacency != nullptr && adjacency->is_up() &&
           context.now.monotonic - adjacency->get_last_arrival_time() >
               get_lease_timers(adjacency->get_negotiated_timers()).keepalive_interval * 5 / 2;
  });
  restoration.set_version_source([this](LinkId link) {
    const Adjacency* adjacency = link_state.get_adjacencies().find_adjacency(link);
    return adjacency != nullptr ? adjacency->get_protocol_version() : 0;
  });
  // A full disk keeps the log from becoming ready, but not from knowing the tunnels.
  forwarding.set_current_tunnels_check([this] {
    return log.has_read_quorum() && tunnels_digest && tunnels_digest == log.find_state_digest() &&
           !head_end.is_loading();
  });
  add_tasks();
  propagate_log_changes();
  apply_drains();
}

void Router::Modules::begin_work() {
  if (std::exchange(has_work, true)) {
    return;
  }
  ted.expire_feedback();
  liveness.apply_notification();
  if (link_state.expire_leases()) {
    scheduler.record_change();
    propagate_changes();
  }
}

Router::Modules& Router::Modules::begin_input() {
  begin_work();
  scheduler.record_change();
  context.budget.switch_class(WorkClass::kRequest);
  return *this;
}

void Router::Modules::propagate_changes() {
  propagate_adjacency_changes();
  propagate_graph_changes();
  head_end.handle_messages();
}

void Router::Modules::propagate_graph_changes() {
  if (link_state.take_drain_change()) {
    apply_drains();
  }
  const GraphChanges changes = link_state.take_graph_changes();
  ted.handle_graph_changes(changes);
  head_end.handle_graph_changes(changes);
  planning.handle_graph_changes(changes);
  if (changes.has_bandwidth_increase) {
    congestion.handle_bandwidth_increase();
  }
  if (changes.has_external_trigger()) {
    congestion.handle_external_trigger(/*has_link_returned=*/!changes.gained_edges.empty());
  }
}

void Router::Modules::handle_adjacency_up(LinkId link) {
  signaling.handle_adjacency_up(link);
  datagrams.handle_adjacency_up(link);
}

void Router::Modules::propagate_adjacency_changes() {
  for (const AdjacencyChange& change : link_state.take_adjacency_changes()) {
    const LinkId link = change.link;
    if (change.is_up) {
      handle_adjacency_up(link);
    } else {
      if (settings.restoration.repairs_segments() && !signaling.get_hops().list_labels(link).empty()) {
        repair_notices.handle_failure();
      }
      signaling.handle_adjacency_down(link);
      restoration.handle_adjacency_down(link, change.is_silent);
      datagrams.handle_adjacency_down(link);
    }
  }
}

void Router::Modules::propagate_ledger_changes() {
  for (const MoveDecline& decline : signaling.take_move_declines()) {
    congestion.handle_move_declined(decline.link, decline.tunnel);
  }
  for (const LinkId link : signaling.take_refusing_links()) {
    reports.handle_refusal(ledger.get_link(link));
  }
  link_state.set_contention_end_time(ted.get_contention_end_time());
  const std::vector<LinkId> changed_links = ledger.take_changed_links();
  for (const LinkId link : changed_links) {
    congestion.handle_link_changed(link);
    reports.handle_link_changed(ledger.get_link(link));
  }
  if (!changed_links.empty()) {
    link_state.handle_bandwidth_changed();
    head_end.handle_bandwidth_improved();
  }
}

// Until the log is ready, the router acts on the best state that catch-up has found.
void Router::Modules::follow_catch_up() {
  has_adopted_log = log.is_ready();
  if (has_adopted_log || disk_fallback_time <= context.now.monotonic) {
    disk_fallback_time = kNever;
  }
  const std::optional<std::uint64_t> digest = log.find_state_digest();
  if (has_adopted_log ||
      (disk_fallback_time == kNever && digest && digest != tunnels_digest && !log.is_fetching())) {
    tunnels_digest = digest;
    head_end.load_saved_tunnels();
  }
  if (std::exchange(drains_digest, digest) != digest || has_adopted_log) {
    drains.load_drains();
    apply_drains();
  }
}

void Router::Modules::propagate_log_changes() {
  if (!has_adopted_log) {
    follow_catch_up();
  }
  if (std::exchange(advertised_notice_version, log.get_notice_version()) != log.get_notice_version()) {
    link_state.set_replica_set_notice(log.make_replica_set_notice());
  }
  head_end.handle_messages();
  if (drains.finish_commands()) {
    apply_drains();
  }
}

void Router::Modules::apply_drains() {
  drains.adopt_drains([this](DrainId drain) { return link_state.is_drain_advertised(drain); });
  // A router without any copy of its log may have been drained.
  ted.get_ledger_queries().set_drains_known(drains_digest.has_value());
  signaling.set_drains(drains.is_router_drained() || !drains_digest, drains.get_drained_links());
  link_state.set_drain_state(drains.is_router_drained() || !drains_digest, drains.get_drained_links(),
                             drains.list_advertised_drains());
}

// Runs after the frames of a slice, whose ages may renew evidence, and before each report of a tunnel.
// A check that is due within `lookahead` runs now, which usually saves its wake-up.
void Router::Modules::report_evidence(Duration lookahead) {
  if (signaling.get_evidence().get_change_time() <= context.now.monotonic + lookahead) {
    begin_input().signaling.report_evidence_changes();
    head_end.handle_messages();
  }
}

}  // namespace pomona
