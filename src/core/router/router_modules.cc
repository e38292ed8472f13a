#include "core/router/router_modules.h"

#include <algorithm>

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

// Returns whether every router that a record names as a neighbor has a record too.
bool has_all_records(const Graph& graph) {
  return std::ranges::all_of(graph.get_nodes(), [&](const Node& node) {
    return std::ranges::none_of(node.out_edges, [&](EdgeIndex edge) {
      return graph.get_node(graph.get_edge(edge).to).out_edges.empty();
    });
  });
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
      network(context, settings, link_state.get_graph(), ledger, datagrams),
      reports(context, settings, network),
      transit_router(network),
      signaling(context, settings, ledger, transit_router),
      log(context, settings, stored_state),
      drains(context, settings, log),
      planning(context, settings, network, signaling.get_hops(), datagrams),
      restoration(context, settings, network, signaling, planning.get_plans(), datagrams),
      head_end(context, settings, network, signaling, log, boot_id),
      congestion(context, ledger),
      disk_fallback_time(now.monotonic + kDiskFallbackDelay) {
  network.get_ledger_queries().set_adjacency_source(
      [this](LinkId link) { return link_state.is_adjacency_up(link); });
  propagate_log_changes();
  apply_drains();
}

Router::Modules& Router::Modules::begin_input() {
  if (!std::exchange(has_work, true)) {
    network.expire_feedback();
    link_state.expire_leases();
    propagate_changes();
  }
  return *this;
}

void Router::Modules::propagate_changes() {
  propagate_adjacency_changes();
  if (link_state.take_drain_change()) {
    apply_drains();
  }
  const GraphChanges changes = link_state.take_graph_changes();
  network.handle_graph_changes(changes);
  head_end.handle_graph_changes(changes);
  planning.handle_graph_changes(changes);
  if (changes.has_external_trigger()) {
    congestion.handle_external_trigger(/*has_link_returned=*/!changes.gained_edges.empty());
  }
  head_end.handle_messages();
}

void Router::Modules::propagate_adjacency_changes() {
  for (const auto [link, is_up, is_silent] : link_state.take_adjacency_changes()) {
    if (is_up) {
      signaling.handle_adjacency_up(link);
      datagrams.handle_adjacency_up(link);
    } else {
      signaling.handle_adjacency_down(link);
      restoration.handle_adjacency_down(link, is_silent);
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
  if (std::exchange(drains_digest, digest) != digest) {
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
  network.get_ledger_queries().set_drains_known(drains_digest.has_value());
  signaling.set_drains(drains.is_router_drained() || !drains_digest, drains.get_drained_links());
  link_state.set_drain_state(drains.is_router_drained() || !drains_digest, drains.get_drained_links(),
                             drains.list_advertised_drains());
}

void Router::Modules::run_congestion_control() {
  propagate_ledger_changes();
  for (const LinkMoveRequest& request : congestion.run_timers()) {
    signaling.request_move(request.link, request.tunnel, request.cause);
  }
  if (auto result = congestion.take_capacity_result()) {
    finish_reconfiguration(std::move(*result));
  }
  head_end.handle_messages();
}

void Router::Modules::run_deferrable_work() {
  signaling.notify_further_victims(context.budget);
  head_end.run_due_work();
  head_end.handle_messages();
  run_congestion_control();
  // Some steps of a plan take over 10 ms, for which a router on a saturated machine would lose its leases.
  if (context.overload.is_admitted(WorkClass::kPlanning)) {
    planning.run_due_work();
  }
}

// Runs after the frames of a slice, whose ages may renew evidence, and before each report of a tunnel.
// A check that is due within `lookahead` runs now, which usually saves its wake-up.
void Router::Modules::report_evidence(Duration lookahead) {
  if (signaling.get_evidence().get_change_time() <= context.now.monotonic + lookahead) {
    begin_input().signaling.report_evidence_changes();
    head_end.handle_messages();
  }
}

void Router::Modules::run_timers() {
  report_evidence(context.overload.get_batching_delay());
  restoration.run_due_work();
  propagate_log_changes();
  link_state.run_timers();
  propagate_changes();
  // A rebuild takes all of a slice.
  if (!network.rebuild_index_if_due()) {
    run_deferrable_work();
  }
  // The second run schedules the advertisement of what this slice reserved and released.
  propagate_ledger_changes();
  link_state.run_timers();
  propagate_changes();
  for (const auto& [owner, notice] : link_state.take_replica_set_notices()) {
    log.handle_replica_set_notice(owner, notice);
  }
  if (log.is_waiting_for_topology() && has_all_records(link_state.get_graph())) {
    log.handle_topology_loaded();
  }
  drains.update_former_neighbors(link_state.get_generations());
  log.flush();
  signaling.get_evidence().set_overload_limits(context.overload.get_age_limit_reduction(),
                                               context.overload.get_batching_delay());
  for (const LinkId link : signaling.get_evidence().take_due_links(context.now.monotonic)) {
    link_state.request_keepalive(link);
  }
}

void Router::Modules::update_deadline() {
  link_state.set_withdrawal_delay(restoration.get_withdrawal_delay());
  EvidenceTable& evidence = signaling.get_evidence();
  for (const LinkLedger& link : ledger.get_links()) {
    if (link_state.is_keepalive_due(link.get_id())) {
      evidence.record_postponement(link.get_id(), context.now.monotonic);
    }
  }
  read_deadline =
      std::min({link_state.get_liveness_deadline(), evidence.get_tick_time(), evidence.get_change_time()});
  next_deadline = std::min({read_deadline, restoration.get_next_deadline(), log.get_next_deadline(),
                            drains.get_next_deadline(), disk_fallback_time, network.get_next_deadline(),
                            head_end.get_next_deadline(), congestion.get_next_deadline()});
  if (context.overload.is_admitted(WorkClass::kPlanning)) {
    next_deadline = std::min(next_deadline, planning.get_next_deadline());
  }
  if (signaling.has_unnotified_victims()) {
    next_deadline = context.now.monotonic;
  }
  for (const LinkLedger& link : ledger.get_links()) {
    next_deadline = std::min(next_deadline, get_payload_time(link.get_id()));
  }
  // Work that remains goes on at once, since it has timeouts. Every other timer joins the inputs, unless
  // liveness depends on it. Remaining records wait half as long: all routers have them at the same time, and
  // would fill the run queue, in which every keepalive waits.
  const TimePoint now = context.now.monotonic;
  const TimePoint link_state_deadline = link_state.get_next_deadline();
  // Catch-up has about ten consecutive steps, and a first start awaits records, so it would add up the waits.
  constexpr Duration kMaxStartingDelay = std::chrono::milliseconds(20);
  const Duration max_delay = log.is_starting() ? kMaxStartingDelay : Duration::max();
  const Duration delay =
      std::min(context.overload.get_batching_delay(), max_delay) / (link_state_deadline <= now ? 2 : 1);
  batching_end = next_deadline <= now ? now : std::min(now + delay, read_deadline);
  next_deadline = std::min(next_deadline, link_state_deadline);
  next_deadline = std::max(next_deadline, batching_end);
}

}  // namespace pomona
