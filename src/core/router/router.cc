#include "core/router/router.h"

#include <fmt/core.h>

#include "core/adjacency/adjacency_table.h"
#include "core/router/router_modules.h"

namespace pomona {
namespace {

template <typename Element>
void recycle_vector(std::vector<Element> used, std::vector<Element>& next) {
  constexpr std::size_t kMaxRecycledCapacity = 64;  // A burst must not leave its own behind.
  if (next.capacity() == 0 && used.capacity() <= kMaxRecycledCapacity) {
    used.clear();
    next = std::move(used);
  }
}

}  // namespace

Router::Router(RouterSettings settings, const StoredState& stored_state, std::uint64_t seed, Instant now)
    : modules_(std::make_unique<Modules>(std::move(settings), stored_state, seed, now)) {}

Router::~Router() = default;

void Router::preview_link_frame(Instant now, LinkId link, std::string_view bytes) {
  modules_->preview_frame(link, bytes, now.monotonic);
}

void Router::begin_slice(Instant now) {
  modules_->context.now = now;
  modules_->context.budget.begin_slice();
  if (const TimePoint due_time = modules_->slice_times.next_deadline; now.monotonic >= due_time) {
    modules_->context.overload.record_slice(due_time, now.monotonic);
    modules_->begin_work();
  } else if (modules_->liveness.has_notification()) {
    modules_->begin_work();
  }
}

Output Router::finish_slice() {
  if (modules_->has_work) {
    modules_->scheduler.run_ready_tasks();
  }
  const bool is_flushing = modules_->context.overload.get_flush_time() <= modules_->context.now.monotonic;
  if (modules_->has_work) {
    modules_->send_frames();
    modules_->forwarding.finish_slice();
    modules_->plan_next_slice(is_flushing);
    modules_->has_work = false;
  }
  return modules_->take_output(is_flushing);
}

void Router::recycle_output(Output output) {
  recycle_vector(std::move(output.events), modules_->context.output.events);
  recycle_vector(std::move(output.link_frames), modules_->context.output.link_frames);
}

void Router::handle_link_connected(LinkId link) {
  modules_->begin_input().link_state.handle_connected(link);
  modules_->propagate_changes();
}

void Router::handle_link_closed(LinkId link, std::string_view cause) {
  modules_->begin_input().liveness.update_links();  // The loss is dated by the last echo.
  modules_->link_state.handle_closed(link, cause);
  modules_->restart.handle_link_closed(link);
  modules_->propagate_changes();
}

void Router::handle_link_frame(LinkId link, std::string_view bytes, TimePoint arrival_time) {
  modules_->receive_frame(link, bytes, arrival_time);
  modules_->restart.detect_peer_restart(link);
}

void Router::handle_link_datagram(LinkId link, std::string_view bytes, TimePoint arrival_time) {
  modules_->receive_datagram(link, bytes, arrival_time);
}

void Router::set_link_writable(LinkId link, bool is_writable) {
  modules_->begin_input().link_state.set_writable(link, is_writable);
}

void Router::handle_session_connected(const SessionId& session) {
  modules_->begin_input().log.handle_session_connected(session);
  modules_->propagate_log_changes();
}

void Router::handle_session_closed(const SessionId& session) {
  modules_->begin_input().log.handle_session_closed(session);
  modules_->propagate_log_changes();
}

void Router::handle_session_frame(const SessionId& session, std::string_view bytes) {
  modules_->report_evidence();
  modules_->begin_input().log.handle_session_frame(session, bytes);
  modules_->propagate_log_changes();
}

std::vector<std::string> Router::get_replica_names() const {
  return modules_->log.get_replica_names();
}

void Router::handle_storage_synced(std::uint64_t sequence) {
  modules_->report_evidence();
  modules_->begin_input().log.handle_storage_synced(sequence);
  modules_->restart.handle_storage_synced(sequence);
  modules_->propagate_log_changes();
}

void Router::handle_storage_failed(std::string_view message) {
  modules_->begin_input().log.handle_storage_failed(message);
}

void Router::set_abandonment_check(std::function<bool(RequestId)> is_abandoned) {
  modules_->context.is_request_abandoned = std::move(is_abandoned);
}

void Router::submit_command(RequestId request, Command command) {
  modules_->report_evidence();
  modules_->begin_input().execute_command(request, std::move(command));
}

tl::expected<std::vector<TunnelView>, CommandError> Router::get_tunnels() {
  return get_tunnel_page({}, SIZE_MAX);
}

tl::expected<std::vector<TunnelView>, CommandError> Router::get_tunnel_page(std::string_view after_name,
                                                                            std::size_t max_count) {
  modules_->report_evidence();
  if (auto error = modules_->find_read_error()) {
    return tl::unexpected(std::move(*error));
  }
  return modules_->head_end.get_tunnels(after_name, max_count);
}

tl::expected<TunnelView, CommandError> Router::get_tunnel(std::string_view name) {
  modules_->report_evidence();
  if (auto error = modules_->find_read_error()) {
    return tl::unexpected(std::move(*error));
  }
  return modules_->head_end.get_tunnel(name);
}

std::vector<LinkView> Router::get_links() const {
  std::vector<LinkView> views;
  for (LinkSummary& summary : get_link_summaries()) {
    LinkView& view = views.emplace_back(std::move(summary.link));
    const LinkLedger& ledger = modules_->ledger.get_link(make_link_id(view.name));
    view.reservations = ledger.list_reservations();
    if (std::vector<ReservationView> claims = ledger.list_claims(); !claims.empty()) {
      view.claims = std::move(claims);
    }
  }
  return views;
}

std::vector<LinkSummary> Router::get_link_summaries() const {
  const std::set<LinkId> drained_links = modules_->drains.get_drained_links();
  std::vector<LinkSummary> summaries;
  for (const LinkSettings& link : modules_->settings.links) {
    const LinkId id = make_link_id(link.name);
    const LinkLedger& ledger = modules_->ledger.get_link(id);
    LinkView view = ledger.get_view();
    view.neighbor = link.neighbor;
    view.srlgs = link.srlgs;
    view.admin_groups = link.admin_groups;
    view.metric = link.metric;
    view.delay = link.delay;
    view.timers = link.timers;
    view.measured_delay = modules_->link_state.get_measured_delay(id);
    view.is_up = modules_->link_state.is_adjacency_up(id);
    view.is_unstable = modules_->link_state.is_link_unstable(id);
    view.load_age = modules_->congestion.get_load_age(id);
    view.is_drained = drained_links.contains(id);
    summaries.push_back({std::move(view), ledger.count_reservations()});
  }
  return summaries;
}

DatabaseView Router::get_database() {
  return modules_->link_state.get_database();
}

std::vector<RouteView> Router::get_routes() {
  return modules_->link_state.get_routes();
}

ForwardingView Router::get_forwarding_table() {
  return modules_->forwarding.get_view();
}

void Router::start_label_quarantine() {
  modules_->begin_input().forwarding.start_label_quarantine();
}

StatusView Router::get_status() {
  modules_->report_evidence();
  const std::optional<CommandError> write_error =
      modules_->head_end.is_loading() ? modules_->find_read_error() : modules_->log.find_write_error();
  const std::set<Drain>& drains = modules_->drains.get_drains();
  StatusView status{.name = modules_->settings.name,
                    .version = POMONA_VERSION,
                    .boot_id = modules_->boot_id,
                    .is_ready = !write_error,
                    .not_ready_reason = write_error ? write_error->message : "",
                    .drains = {drains.begin(), drains.end()}};
  modules_->link_state.fill_status(status);
  modules_->signaling.fill_status(status);
  modules_->log.fill_status(status);
  modules_->planning.fill_status(status);
  modules_->restoration.fill_status(status);
  modules_->head_end.fill_status(status);
  modules_->congestion.fill_status(status);
  modules_->forwarding.fill_status(status);
  modules_->restart.fill_status(status);
  status.counters["relayed_links"] = modules_->liveness.count_relayed_links();
  status.counters["path_searches"] = modules_->ted.get_finder().get_search_count();
  for (std::size_t index = 0; index < kWorkClassCount; ++index) {
    status.counters[fmt::format("work_units_{}", get_enum_names(WorkClass{})[index])] =
        modules_->context.budget.get_total_units(static_cast<WorkClass>(index));
  }
  return status;
}

std::optional<Duration> Router::get_stall_timeout() const {
  const AdjacencyTable& adjacencies = modules_->link_state.get_adjacencies();
  return adjacencies.needs_stall_notices() ? std::optional(adjacencies.get_stall_timeout()) : std::nullopt;
}

LivenessChannel& Router::enable_liveness_thread() {
  return modules_->liveness.enable_thread();
}

const RouterSettings& Router::get_settings() const {
  return modules_->settings;
}

std::uint64_t Router::get_boot_id() const {
  return modules_->boot_id;
}

}  // namespace pomona
