#include "core/link_state/link_state.h"

#include <algorithm>
#include <utility>

#include "core/database/routes.h"
#include "core/flooding/flooder.h"
#include "core/link_state/originator.h"
#include "core/model/invariant.h"

namespace pomona {

struct LinkState::Modules {
  Modules(Context& router_context, const RouterSettings& settings, const StoredState& stored_state,
          LocalLinkSource source)
      : context(router_context),
        adjacencies(context, settings),
        database(make_router_id(settings.name)),
        flooder(context, database, settings),
        originator(context, stored_state, std::move(source), adjacencies, database,
                   flooder.get_synchronizer()) {
    context.overload.reconfigure(settings);
    originator.reconfigure(settings);
    own_node = database.get_graph().find_node(database.get_own_router());
  }

  // Runs after every call that may change an adjacency.
  void apply_adjacency_changes() {
    for (const AdjacencyChange change : adjacencies.take_changes()) {
      if (change.is_up) {
        flooder.get_synchronizer().add_neighbor(change.link);
        update_flooder(change.link);
      } else {
        flooder.get_synchronizer().remove_neighbor(change.link);
      }
      if (!change.is_restart) {
        originator.handle_adjacency_change(change);
        adjacency_changes.push_back(change);
      }
    }
  }

  // Runs after every call that may change the send budgets of `link`.
  void update_flooder(LinkId link) {
    flooder.set_writable(link, adjacencies.find_adjacency(link)->get_send_budgets().flooding_bytes > 0);
  }

  Context& context;
  AdjacencyTable adjacencies;
  Database database;
  Flooder flooder;
  Originator originator;
  NodeIndex own_node = kNoNode;
  std::vector<AdjacencyChange> adjacency_changes;
  bool has_unhandled_tick = false;
  std::uint64_t keepalive_count = 0;
};

LinkState::LinkState(Context& context, const RouterSettings& settings, const StoredState& stored_state,
                     LocalLinkSource source)
    : modules_(std::make_unique<Modules>(context, settings, stored_state, std::move(source))) {}

LinkState::~LinkState() = default;

void LinkState::reconfigure(const RouterSettings& settings) {
  POMONA_CHECK(make_router_id(settings.name) == modules_->database.get_own_router(),
               "a running router cannot take the name {}", settings.name);
  modules_->context.overload.reconfigure(settings);
  modules_->adjacencies.reconfigure(settings);
  modules_->flooder.reconfigure(settings);
  modules_->originator.reconfigure(settings);
  modules_->apply_adjacency_changes();
}

void LinkState::set_drain_state(bool is_router_drained, const std::set<LinkId>& drained_links,
                                const std::vector<DrainId>& saved_drains) {
  modules_->originator.set_drain_state(is_router_drained, drained_links, saved_drains);
}

std::vector<RouterId> LinkState::list_drain_advertisers(DrainId drain) {
  return modules_->database.list_drain_advertisers(drain);
}

bool LinkState::take_drain_change() {
  return modules_->database.take_drain_change();
}

const std::map<std::string, std::uint64_t>& LinkState::get_generations() const {
  return modules_->database.get_generations();
}

void LinkState::set_switch_gap(const std::optional<SwitchGap>& gap) {
  modules_->originator.set_switch_gap(gap);
}

const SwitchGaps& LinkState::get_switch_gaps() const {
  return modules_->database.get_switch_gaps();
}

void LinkState::set_replica_set_notice(std::string notice) {
  modules_->originator.set_replica_set_notice(std::move(notice));
}

std::map<std::string, std::string> LinkState::take_replica_set_notices() {
  return modules_->database.take_replica_set_notices();
}

void LinkState::record_signal_loss(LinkId link, TimePoint time) {
  modules_->adjacencies.record_signal_loss(link, time);
}

const std::string& LinkState::get_topology_body(RouterId router) const {
  return modules_->database.get_record(RecordKind::kTopology, modules_->database.find_origin(router)).body;
}

void LinkState::set_withdrawal_delay(Duration delay) {
  modules_->originator.set_withdrawal_delay(delay);
}

void LinkState::set_contention_end_time(TimePoint time) {
  modules_->originator.set_contention_end_time(time);
}

void LinkState::set_needed_bandwidth(Mbps needed_mbps) {
  modules_->originator.set_needed_bandwidth(needed_mbps);
}

void LinkState::handle_bandwidth_changed() {
  modules_->originator.handle_bandwidth_changed();
}

bool LinkState::is_lease_expiring(LinkId link, TimePoint now) const {
  const Adjacency* adjacency = modules_->adjacencies.find_adjacency(link);
  return adjacency != nullptr && adjacency->is_connected() && adjacency->get_loop_expiry() <= now;
}

void LinkState::extend_lease(LinkId link, const wire::Lease& message, TimePoint now) {
  modules_->adjacencies.find_adjacency(link)->extend_lease(message, now);
}

bool LinkState::expire_leases() {
  modules_->adjacencies.expire_leases();
  modules_->apply_adjacency_changes();
  return !modules_->adjacency_changes.empty();
}

void LinkState::handle_connected(LinkId link) {
  modules_->adjacencies.handle_connected(link);
  modules_->apply_adjacency_changes();
}

void LinkState::handle_closed(LinkId link, std::string_view cause) {
  modules_->adjacencies.handle_closed(link, cause);
  modules_->apply_adjacency_changes();
}

void LinkState::close_link(LinkId link, std::string_view cause) {
  modules_->adjacencies.handle_protocol_error(link, cause);
  modules_->apply_adjacency_changes();
}

bool LinkState::handle_frame(LinkId link, wire::Frame& frame, TimePoint arrival_time) {
  const std::ptrdiff_t network_link_count = std::ssize(modules_->database.get_graph().get_edges()) / 2;
  const bool is_up = modules_->adjacencies.handle_frame(link, frame, arrival_time, network_link_count);
  modules_->apply_adjacency_changes();
  if (!is_up) {
    return false;
  }
  modules_->update_flooder(link);
  if (!frame.has_flooding()) {
    return true;
  }
  const auto result = modules_->flooder.handle_message(link, frame.flooding());
  if (!result) {
    close_link(link, result.error());
  }
  return result.has_value();
}

bool LinkState::handle_datagram(LinkId link, wire::Frame& frame, TimePoint arrival_time) {
  const std::ptrdiff_t network_link_count = std::ssize(modules_->database.get_graph().get_edges()) / 2;
  if (!modules_->adjacencies.handle_datagram(link, frame, arrival_time, network_link_count)) {
    modules_->apply_adjacency_changes();
    return false;
  }
  modules_->update_flooder(link);
  if (frame.flooding().has_digests()) {
    modules_->flooder.handle_digests(link, frame.flooding().digests());
  }
  return true;
}

AgeOrigin LinkState::get_age_origin(LinkId link, const wire::Frame& frame) const {
  return modules_->adjacencies.find_adjacency(link)->get_age_origin(frame.lease());
}

std::vector<EarlyAges> LinkState::take_early_ages(LinkId link) {
  Adjacency& adjacency = *modules_->adjacencies.find_adjacency(link);
  return adjacency.is_connected() ? adjacency.take_early_ages() : std::vector<EarlyAges>();
}

std::vector<AdjacencyChange> LinkState::take_adjacency_changes() {
  return std::exchange(modules_->adjacency_changes, {});
}

bool LinkState::is_adjacency_up(LinkId link) const {
  return get_adjacency_id(link) != 0;
}

bool LinkState::is_adjacency_coming_up(LinkId link) const {
  const Adjacency* adjacency = std::as_const(modules_->adjacencies).find_adjacency(link);
  return adjacency != nullptr && adjacency->is_coming_up() && !is_adjacency_up(link);
}

std::uint64_t LinkState::get_adjacency_id(LinkId link) const {
  return modules_->adjacencies.get_adjacency_id(link);
}

bool LinkState::run_keepalive_timer(bool may_advance) {
  modules_->has_unhandled_tick |= modules_->adjacencies.run_timers(may_advance);
  return modules_->has_unhandled_tick;
}

bool LinkState::has_record_backlog() const {
  return modules_->flooder.get_synchronizer().has_backlog();
}

void LinkState::apply_record_backlog() {
  if (const auto result = modules_->flooder.get_synchronizer().process_backlog(); !result) {
    close_link(result.error().link, result.error().message);
  }
}

bool LinkState::run_flooding_timers() {
  const GraphVersions old_versions = get_graph().get_versions();
  const std::uint64_t old_record_count = modules_->originator.get_record_count();
  for (const RecordKind kind : kRecordKinds) {
    if (const auto version = modules_->flooder.get_synchronizer().take_conflicting_version(kind)) {
      modules_->originator.handle_conflicting_version(kind, *version);
    }
  }
  if (modules_->adjacencies.take_delay_change()) {
    modules_->originator.handle_delay_changed();
  }
  modules_->originator.run_timers();
  const bool is_tick = std::exchange(modules_->has_unhandled_tick, false);
  modules_->flooder.run_timers(is_tick);
  for (const FloodingNeighbor& neighbor : modules_->flooder.get_synchronizer().get_neighbors()) {
    if (is_tick && modules_->flooder.needs_keepalive(neighbor)) {
      request_keepalive(neighbor.link);
    }
  }
  return get_graph().get_versions() != old_versions ||
         modules_->originator.get_record_count() != old_record_count;
}

void LinkState::set_writable(LinkId link, bool is_writable) {
  if (Adjacency* adjacency = modules_->adjacencies.find_adjacency(link)) {
    adjacency->set_writable(is_writable);
    modules_->update_flooder(link);
  }
}

SendBudgets LinkState::get_send_budgets(LinkId link) const {
  const Adjacency* adjacency = modules_->adjacencies.find_adjacency(link);
  return adjacency == nullptr ? SendBudgets{} : adjacency->get_send_budgets();
}

LinkTiming LinkState::get_timing(LinkId link) const {
  return modules_->adjacencies.find_adjacency(link)->get_timing();
}

void LinkState::request_keepalive(LinkId link) {
  modules_->adjacencies.find_adjacency(link)->request_keepalive();
}

bool LinkState::is_keepalive_due(LinkId link) const {
  const Adjacency* adjacency = modules_->adjacencies.find_adjacency(link);
  return adjacency != nullptr && adjacency->is_keepalive_due();
}

TimePoint LinkState::get_liveness_deadline() const {
  return modules_->adjacencies.get_next_deadline();
}

bool LinkState::needs_frame(LinkId link) const {
  const Adjacency* adjacency = modules_->adjacencies.find_adjacency(link);
  return adjacency != nullptr &&
         (adjacency->needs_frame(modules_->context.now.monotonic) || modules_->flooder.needs_frame(link));
}

bool LinkState::fill_frame(LinkId link, wire::Frame& frame, bool is_shared) {
  const TimePoint now = modules_->context.now.monotonic;
  Adjacency* adjacency = modules_->adjacencies.find_adjacency(link);
  POMONA_CHECK(adjacency != nullptr && adjacency->is_connected(), "link {:x} has no connection",
               to_integer(link));
  const bool is_due = adjacency->needs_frame(now);
  const bool is_lease_only = adjacency->fill_frame(frame, now);
  const SendBudgets budgets = adjacency->get_send_budgets();
  const std::ptrdiff_t window_bytes =
      std::max(budgets.signaling_bytes - measure_age_bytes(frame), 2 * budgets.share_bytes);
  const std::ptrdiff_t max_bytes = std::min(budgets.flooding_bytes, window_bytes) / (is_shared ? 2 : 1);
  const bool is_keepalive = !modules_->flooder.fill_frame(link, frame, max_bytes) && is_lease_only;
  modules_->keepalive_count += is_keepalive && is_due ? 1 : 0;
  return is_keepalive;
}

void LinkState::finish_frame(LinkId link, wire::Frame& frame) {
  Context& context = modules_->context;
  Adjacency& adjacency = *modules_->adjacencies.find_adjacency(link);
  adjacency.finish_frame(frame, context.now.monotonic);
  adjacency.add_due_datagram(context.now.monotonic, context.output.link_datagrams);
  modules_->update_flooder(link);
}

bool LinkState::send_as_datagrams(LinkId link, wire::Frame& frame) {
  Context& context = modules_->context;
  Adjacency& adjacency = *modules_->adjacencies.find_adjacency(link);
  const bool is_sent =
      adjacency.send_as_datagrams(frame, context.now.monotonic, context.output.link_datagrams);
  modules_->update_flooder(link);
  return is_sent;
}

TimePoint LinkState::get_flooding_deadline() const {
  return std::min(modules_->originator.get_next_deadline(), modules_->flooder.get_next_deadline());
}

bool LinkState::is_link_unstable(LinkId link) const {
  const EdgeIndex edge = get_graph().find_edge(get_own_node(), link);
  return edge != kNoEdge && get_graph().get_edge(edge).is_unstable;
}

bool LinkState::is_in_flooding_topology(LinkId link) const {
  return modules_->flooder.is_in_flooding_topology(link);
}

std::optional<Duration> LinkState::get_measured_delay(LinkId link) const {
  const Duration delay = modules_->adjacencies.find_adjacency(link)->get_delay_monitor().get_measured_delay();
  return delay > Duration{} ? std::optional(delay) : std::nullopt;
}

AdjacencyTable& LinkState::get_adjacencies() {
  return modules_->adjacencies;
}

Database& LinkState::get_records() {
  return modules_->database;
}

const Graph& LinkState::get_graph() const {
  return modules_->database.get_graph();
}

NodeIndex LinkState::get_own_node() const {
  return modules_->own_node;
}

bool LinkState::is_reachable(NodeIndex node) {
  return modules_->database.is_reachable(node);
}

GraphChanges LinkState::take_graph_changes() {
  return modules_->database.take_graph_changes();
}

DatabaseView LinkState::get_database() {
  return modules_->database.make_view();
}

std::vector<RouteView> LinkState::get_routes() const {
  return compute_routes(get_graph(), get_own_node());
}

void LinkState::fill_status(StatusView& status) {
  Database& database = modules_->database;
  status.database_digest = database.get_combined_digest();
  status.topology_digest = database.get_digests().topology;
  status.routes_changed = database.get_routing_change_time();
  status.database_changed = database.get_change_time();
  status.link_count = modules_->adjacencies.get_link_count();
  status.up_link_count = modules_->adjacencies.get_up_link_count();
  status.reachable_router_count = database.get_reachable_count();
  status.has_unadvertised_changes = modules_->originator.has_unadvertised_changes();

  const FloodingCounters& flooding = modules_->flooder.get_counters();
  status.counters.merge(Counters{
      {"adjacency_losses", modules_->adjacencies.get_loss_count()},
      {"keepalives_sent", modules_->keepalive_count},
      {"records_originated", modules_->originator.get_record_count()},
      {"version_jumps", modules_->originator.get_jump_count()},
      {"flood_frames", flooding.frame_count},
      {"record_copies", flooding.copy_counts.topology + flooding.copy_counts.bandwidth},
      {"topology_copies", flooding.copy_counts.topology},
      {"bandwidth_copies", flooding.copy_counts.bandwidth},
      {"record_announcements", flooding.announcement_count},
      {"resynchronizations", flooding.summary_exchange_count},
  });
}

}  // namespace pomona
