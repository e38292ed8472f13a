// The modules of one router, and the order in which changes pass between them. Private to this module.
#pragma once

#include "core/congestion/congestion_control.h"
#include "core/datagram/datagram_forwarder.h"
#include "core/drains/drain_table.h"
#include "core/feedback/scarcity_reports.h"
#include "core/forwarding/forwarding_table.h"
#include "core/link_state/link_state.h"
#include "core/restart/restart_control.h"
#include "core/restoration/restoration.h"
#include "core/restoration/srlg_planning.h"
#include "core/restoration/ted_transit_router.h"
#include "core/router/liveness_sessions.h"
#include "core/router/record_census.h"
#include "core/router/repair_notices.h"
#include "core/router/router.h"
#include "core/router/scheduler.h"
#include "core/tunnels/head_end.h"

namespace pomona {

struct Router::Modules {
  Modules(RouterSettings initial_settings, const StoredState& stored_state, std::uint64_t seed, Instant now);

  // Precedes all work of a slice. The first call applies the passage of time.
  void begin_work();
  // Precedes each input but a keepalive.
  Modules& begin_input();
  // Passes what an input changed from module to module: adjacencies, the graph, then the head-end's messages.
  void propagate_changes();
  void propagate_adjacency_changes();
  void handle_adjacency_up(LinkId link);
  void propagate_graph_changes();
  void propagate_ledger_changes();
  // Call after each input of the request log.
  void propagate_log_changes();
  void follow_catch_up();
  void apply_drains();
  void report_evidence(Duration lookahead = {});

  // In router_tasks.cc.
  void add_tasks();
  [[nodiscard]] TimePoint get_liveness_deadline();
  void run_liveness();
  void apply_commits();
  void apply_record_backlog();
  void rebuild_search_index();
  void run_head_end();
  void run_congestion_control();
  void run_planning();
  void run_flooding();
  void flush_request_log();
  [[nodiscard]] bool has_log_output() const;
  // Follows send_frames.
  void plan_next_slice(bool is_flushing);
  // Storage writes and the frames of replica sessions stay behind unless `is_flushing`.
  [[nodiscard]] Output take_output(bool is_flushing);

  // In router_frames.cc.
  void preview_frame(LinkId link, std::string_view bytes, TimePoint now);
  void receive_frame(LinkId link, std::string_view bytes, TimePoint arrival_time);
  void receive_datagram(LinkId link, std::string_view bytes, TimePoint arrival_time);
  // Precedes the signaling and the ages that arrive or leave on `link`, whose adjacency is up.
  void update_evidence_link(LinkId link);
  void receive_ages(LinkId link, const wire::Frame& frame);
  void fill_ages(LinkId link, wire::Frame& frame, std::size_t max_bytes);
  void send_frames();
  void send_frame(LinkId link, bool has_notifications);
  // When `link` next has signaling or datagrams to send.
  [[nodiscard]] TimePoint get_payload_time(LinkId link) const;

  // In router_commands.cc.
  [[nodiscard]] std::optional<CommandError> find_read_error() const;
  void execute_command(RequestId request, Command command);
  [[nodiscard]] std::optional<CommandError> find_reconfigure_error(const RouterSettings& new_settings) const;
  void begin_reconfiguration(RequestId request, RouterSettings new_settings);
  void resume_reconfiguration();
  void refuse_reconfiguration(RequestId request, CommandError error);
  void finish_reconfiguration(CapacityChangeResult result);

  // In router_restart.cc.
  [[nodiscard]] Reply begin_restart();

  RouterSettings settings;
  Context context;
  const std::uint64_t boot_id;
  Ledger ledger;
  LinkState link_state;
  DatagramForwarder datagrams;
  TeDatabase ted;
  ScarcityReports reports;
  TedTransitRouter transit_router;
  Signaling signaling;
  RequestLog log;
  DrainTable drains;
  SrlgPlanning planning;
  Restoration restoration;
  HeadEnd head_end;
  CongestionControl congestion;
  ForwardingTable forwarding;
  RestartControl restart{
      {context, settings, ledger, link_state, signaling, log, head_end, congestion, forwarding}};
  LivenessSessions liveness{context, link_state.get_adjacencies(), signaling.get_evidence()};
  RepairNotices repair_notices{context, ledger, link_state};
  RecordCensus census{context, link_state, ted.get_topology_poll(), log};

  // The settings that wait until the request log has stored their replica set.
  std::optional<std::pair<RequestId, RouterSettings>> unsynced_reconfiguration;
  // The settings that wait until the reservations fit them.
  std::optional<std::pair<RequestId, RouterSettings>> pending_reconfiguration;
  // Most slices of an idle router only receive keepalives. They touch no other module, whose memory is cold.
  bool has_work = false;
  TaskScheduler scheduler{context};
  TaskScheduler::TaskIndex planning_task = 0;
  TaskScheduler::TaskIndex flooding_task = 0;
  SliceTimes slice_times{.next_deadline = context.now.monotonic};
  bool has_adopted_log = false;
  TimePoint disk_fallback_time;  // When to signal the best known tunnels, if catch-up has not finished.
  // Of the states that catch-up has passed to `head_end` and to `drains`.
  std::optional<std::uint64_t> tunnels_digest;
  std::optional<std::uint64_t> drains_digest;
  NoticeVersion advertised_notice_version;
};

}  // namespace pomona
