// What a router does after the inputs of a slice: its tasks, in their order.
#include <algorithm>

#include "core/router/router_modules.h"

namespace pomona {
namespace {

// Catch-up has about ten consecutive steps, and a first start awaits records, so it would add up the waits.
constexpr Duration kMaxStartingBatchingDelay = std::chrono::milliseconds(20);

// The deadline of work that has no timer.
TimePoint get_work_deadline(bool has_work) {
  return has_work ? TimePoint::min() : kNever;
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

void Router::Modules::add_tasks() {
  scheduler.add_task({.work_class = WorkClass::kLiveness,
                      .trigger = TaskTrigger::kEverySlice,
                      .get_deadline = [this] { return get_liveness_deadline(); },
                      .run = [this] { run_liveness(); }});
  scheduler.add_task({.work_class = WorkClass::kRepair,
                      .get_deadline = [this] { return restoration.get_next_deadline(); },
                      .run = [this] { context.budget.run_first([this] { restoration.run_due_work(); }); }});
  scheduler.add_task(
      {.work_class = WorkClass::kRequest,
       .trigger = TaskTrigger::kChange,
       .get_deadline = [this] { return std::min(drains.get_next_deadline(), disk_fallback_time); },
       .run = [this] { apply_commits(); }});
  // The searches below need the graph that these two bring up to date.
  scheduler.add_task({.work_class = WorkClass::kFlooding,
                      .get_deadline = [this] { return get_work_deadline(link_state.has_record_backlog()); },
                      .run = [this] { apply_record_backlog(); }});
  scheduler.add_task({.work_class = WorkClass::kFlooding,
                      .is_deferrable = true,
                      .get_deadline = [this] { return ted.get_next_deadline(); },
                      .run = [this] { rebuild_search_index(); }});
  scheduler.add_task(
      {.work_class = WorkClass::kRequest,
       .get_deadline = [this] { return get_work_deadline(signaling.has_unnotified_victims()); },
       .run = [this] { signaling.notify_further_victims(context.budget); }});
  scheduler.add_task({.work_class = WorkClass::kRequest,
                      .get_deadline = [this] { return forwarding.get_next_deadline(); },
                      .run = [this] { forwarding.run_due_work(); }});
  scheduler.add_task({.work_class = WorkClass::kRequest,
                      .trigger = TaskTrigger::kChange,
                      .get_deadline = [this] { return head_end.get_next_deadline(); },
                      .run = [this] { run_head_end(); }});
  scheduler.add_task({.work_class = WorkClass::kRequest,
                      .is_deferrable = true,
                      .get_deadline = [this] { return ted.get_topology_poll().get_next_deadline(); },
                      .run = [this] { ted.get_topology_poll().start_poll(); }});
  scheduler.add_task({.work_class = WorkClass::kMove,
                      .trigger = TaskTrigger::kChange,
                      .get_deadline = [this] { return congestion.get_next_deadline(); },
                      .run = [this] { run_congestion_control(); }});
  planning_task = scheduler.add_task({.work_class = WorkClass::kPlanning,
                                      .is_deferrable = true,
                                      .get_deadline = [this] { return planning.get_next_deadline(); },
                                      .run = [this] { run_planning(); }});
  scheduler.add_task({.work_class = WorkClass::kRequest,
                      .get_deadline = [this] { return restart.get_next_deadline(); },
                      .run = [this] { restart.run_due_work(); }});
  // These two publish what the tasks above have reserved, released and appended.
  flooding_task = scheduler.add_task({.work_class = WorkClass::kFlooding,
                                      .trigger = TaskTrigger::kChange,
                                      .get_deadline = [this] { return link_state.get_flooding_deadline(); },
                                      .run = [this] { run_flooding(); }});
  scheduler.add_task({.work_class = WorkClass::kRequest,
                      .trigger = TaskTrigger::kChange,
                      .is_deferrable = true,
                      .get_deadline =
                          [this] {
                            return std::min({log.get_next_deadline(), census.get_next_deadline(),
                                             drains.get_save_deadline()});
                          },
                      .run = [this] { flush_request_log(); }});
}

TimePoint Router::Modules::get_liveness_deadline() {
  const EvidenceTable& evidence = signaling.get_evidence();
  return std::min({link_state.get_liveness_deadline(), evidence.get_tick_time(), evidence.get_change_time()});
}

void Router::Modules::run_liveness() {
  const Duration batching_delay = context.overload.get_batching_delay();
  report_evidence(batching_delay);
  // Digests and the drift of plans are checked on ticks, so that they need no wake-up of their own.
  EvidenceTable& evidence = signaling.get_evidence();
  if (link_state.run_keepalive_timer(/*may_advance=*/evidence.get_tick_time() <= context.now.monotonic)) {
    liveness.update_links();
    evidence.update_change_time(context.now.monotonic + get_lease_timers(settings.timers).keepalive_interval);
    context.overload.set_batch_end(context.now.monotonic);  // The batch shares the wake-up of the tick.
    scheduler.wake_task(flooding_task);
    scheduler.wake_task(planning_task);
  }
  evidence.set_batching_delay(batching_delay);
  for (const LinkId link : evidence.take_due_links(context.now.monotonic)) {
    link_state.request_keepalive(link);
  }
}

void Router::Modules::apply_commits() {
  resume_reconfiguration();
  propagate_log_changes();
  propagate_changes();
}

void Router::Modules::apply_record_backlog() {
  link_state.apply_record_backlog();
  propagate_changes();
}

// A rebuild takes all of a slice.
void Router::Modules::rebuild_search_index() {
  if (ted.rebuild_index_if_due()) {
    context.budget.charge(WorkBudget::kSliceUnits);
  }
}

void Router::Modules::run_head_end() {
  head_end.run_due_work();
  head_end.handle_messages();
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
  propagate_ledger_changes();
}

void Router::Modules::run_planning() {
  const WorkUnits earlier_units = context.budget.get_spent_units();
  planning.run_due_work();
  if (context.budget.get_spent_units() > earlier_units) {
    context.overload.record_planning(context.now.monotonic);
  }
}

void Router::Modules::run_flooding() {
  link_state.set_switch_gap(forwarding.get_switch_gap());
  link_state.set_needed_bandwidth(head_end.find_needed_mbps());
  if (link_state.run_flooding_timers()) {
    scheduler.record_change();
    propagate_changes();
  }
  link_state.set_withdrawal_delay(restoration.get_withdrawal_delay());
}

void Router::Modules::flush_request_log() {
  for (const auto& [owner, notice] : link_state.take_replica_set_notices()) {
    log.handle_replica_set_notice(owner, notice);
  }
  if (log.is_waiting_for_topology() && has_all_records(link_state.get_graph())) {
    log.handle_topology_loaded();
  }
  census.advance_census();
  const auto is_reachable = [this](RouterId router) {
    const NodeIndex node = link_state.get_graph().find_node(router);
    return node != kNoNode && link_state.is_reachable(node);
  };
  drains.save_topology_changes(
      link_state.get_generations(),
      {[this](DrainId drain) { return link_state.list_drain_advertisers(drain); }, is_reachable});
  log.flush();
}

bool Router::Modules::has_log_output() const {
  const Output& output = context.output;
  return !output.storage_writes.empty() || !output.session_frames.empty() || !output.session_closes.empty();
}

Output Router::Modules::take_output(bool is_flushing) {
  Output output = std::exchange(context.output, {});
  if (!is_flushing) {
    output.storage_writes.swap(context.output.storage_writes);
    output.session_frames.swap(context.output.session_frames);
    output.session_closes.swap(context.output.session_closes);
  }
  output.wakes_liveness_thread = liveness.take_wakeup();
  output.next_deadline = slice_times.next_deadline;
  output.read_deadline = slice_times.read_deadline;
  output.batching_end = slice_times.batching_end;
  output.timeout_grace = context.overload.get_timeout_grace();
  output.is_shedding_load = context.overload.is_shedding_load();
  output.is_repairing = context.now.monotonic < context.overload.get_repair_window_end();
  output.work_units = context.budget.get_spent_units();
  return output;
}

void Router::Modules::plan_next_slice(bool is_flushing) {
  const Duration batching_delay = std::min(context.overload.get_batching_delay(),
                                           log.is_starting() ? kMaxStartingBatchingDelay : Duration::max());
  if (is_flushing) {
    context.overload.set_batch_end(context.now.monotonic + batching_delay);
  }
  repair_notices.record_slice();
  TimePoint output_time = !is_flushing && has_log_output() ? context.overload.get_flush_time() : kNever;
  for (const LinkLedger& link : ledger.get_links()) {
    output_time = std::min(output_time, get_payload_time(link.get_id()));
    if (link_state.is_keepalive_due(link.get_id())) {
      signaling.get_evidence().record_postponement(link.get_id(), context.now.monotonic);
    }
  }
  slice_times = scheduler.plan_next_slice(output_time, batching_delay);
}

}  // namespace pomona
