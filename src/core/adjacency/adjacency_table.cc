#include "core/adjacency/adjacency_table.h"

#include <fmt/core.h>

#include <algorithm>
#include <utility>

namespace pomona {
namespace {

// Returns the time of the last keepalive in the direction that has fallen silent first. So the link has
// failed within one interval after it.
TimePoint find_last_working_time(const Adjacency& adjacency, TimePoint now) {
  const Duration delay = adjacency.get_delay_monitor().get_declared_delay();
  const TimePoint echo_time = adjacency.get_last_echo_time();
  const TimePoint peer_send_time = adjacency.get_last_arrival_time() - delay;
  const Timers timers = adjacency.get_negotiated_timers();
  // A frame of the peer's loop can follow the echo of its thread by one more interval.
  const bool has_peer_missed_keepalive = peer_send_time > echo_time + delay + (2 * timers.keepalive_interval);
  const bool was_paused = now > peer_send_time + delay + timers.hold_time + timers.keepalive_interval;
  return has_peer_missed_keepalive || was_paused
             ? echo_time
             : std::clamp(peer_send_time, echo_time, echo_time + delay + timers.keepalive_interval);
}

}  // namespace

AdjacencyTable::AdjacencyTable(Context& context, const RouterSettings& settings) : context_(context) {
  reconfigure(settings);
}

void AdjacencyTable::reconfigure(const RouterSettings& settings) {
  for (Adjacency& adjacency : adjacencies_) {
    const auto link = std::ranges::find(settings.links, adjacency.get_link_name(), &LinkSettings::name);
    if (link == settings.links.end() || link->neighbor != adjacency.get_neighbor()) {
      losses_.record_signal_loss(adjacency.get_link(), context_.now.monotonic);
      abort_connection(adjacency, "the link left the configuration");
    }
  }
  std::vector<Adjacency> adjacencies;
  adjacencies.reserve(settings.links.size());
  for (const LinkSettings& link : settings.links) {
    Adjacency* existing = find_adjacency(make_link_id(link.name));
    if (existing != nullptr && existing->get_neighbor() == link.neighbor) {
      adjacencies.emplace_back(std::move(*existing)).reconfigure(link, settings.timers);
    } else {
      adjacencies.emplace_back(settings.name, link, settings.timers);
    }
  }
  adjacencies_ = std::move(adjacencies);
  links_.clear();
  std::ranges::transform(adjacencies_, std::back_inserter(links_), &Adjacency::get_link);
  keepalive_interval_ = get_lease_timers(settings.timers).keepalive_interval;
  least_slack_ = kMaxHoldTime;
  for (const LinkSettings& link : settings.links) {
    const Timers timers = apply_link_timers(settings.timers, link.timers);
    keepalive_interval_ = std::min(keepalive_interval_, get_lease_timers(timers).keepalive_interval);
    least_slack_ = std::min(least_slack_, timers.hold_time - timers.keepalive_interval);
  }
  // A random phase keeps the routers of one machine from ticking together.
  next_tick_ = std::min(next_tick_, context_.now.monotonic + context_.draw_jitter(keepalive_interval_));
}

void AdjacencyTable::handle_connected(LinkId link) {
  if (Adjacency* adjacency = find_adjacency(link)) {
    release_connection(*adjacency, "a new connection replaced the old one");
    // A close that is still in the output would apply to the new connection.
    std::erase(context_.output.link_closes, link);
    const std::uint64_t nonce = context_.random();
    boot_id_ = boot_id_ == 0 ? nonce : boot_id_;
    adjacency->open_connection(context_.now.monotonic, nonce, boot_id_);
    earliest_expiry_ = std::min(earliest_expiry_, adjacency->get_expiry());
  }
}

void AdjacencyTable::handle_closed(LinkId link, std::string_view cause) {
  if (Adjacency* adjacency = find_adjacency(link)) {
    release_connection(*adjacency, cause);
  }
}

void AdjacencyTable::record_signal_loss(LinkId link, TimePoint time) {
  losses_.record_signal_loss(link, time);
  if (Adjacency* adjacency = find_adjacency(link);
      adjacency != nullptr && adjacency->is_peer_restarting() && time != TimePoint::min()) {
    end_connection(*adjacency, "loss of signal");
  }
}

void AdjacencyTable::handle_protocol_error(LinkId link, std::string_view cause) {
  if (Adjacency* adjacency = find_adjacency(link); adjacency != nullptr && adjacency->is_connected()) {
    context_.raise_alarm("protocol_error", fmt::format("link {}: {}", adjacency->get_link_name(), cause));
    abort_connection(*adjacency, cause);
  }
}

bool AdjacencyTable::handle_frame(LinkId link, wire::Frame& frame, TimePoint arrival_time,
                                  std::ptrdiff_t network_link_count) {
  Adjacency* adjacency = find_adjacency(link);
  if (adjacency == nullptr || !adjacency->is_connected()) {
    return false;
  }
  const bool was_up = adjacency->is_up();
  const Duration old_delay = adjacency->get_delay_monitor().get_measured_delay();
  if (const auto result = adjacency->handle_frame(frame, context_.now.monotonic, arrival_time,
                                                  std::max(network_link_count, std::ssize(links_)));
      !result) {
    if (adjacency->is_peer_incompatible()) {
      context_.raise_alarm("incompatible_version",
                           fmt::format("link {}: {}", adjacency->get_link_name(), result.error()));
    } else {
      handle_protocol_error(link, result.error());
    }
    return false;
  }
  earliest_expiry_ = std::min(earliest_expiry_, adjacency->get_expiry());
  report_delay_change(*adjacency, old_delay);
  if (adjacency->detect_duplicate_neighbor(frame, context_.now.monotonic)) {
    context_.raise_alarm(
        "duplicate_router_name",
        fmt::format("link {}: several running routers are named {}, and replace each other's "
                    "connection; stop all but one",
                    adjacency->get_link_name(), adjacency->get_neighbor()));
  }
  if (adjacency->is_resumption_refused()) {
    report_loss(*adjacency, "an end has lost its state during a restart");
    adjacency->set_retained(std::nullopt);
  }
  if (adjacency->is_up() && !was_up) {
    handle_adjacency_up(*adjacency);
  }
  return adjacency->is_up();
}

bool AdjacencyTable::handle_datagram(LinkId link, wire::Frame& frame, TimePoint arrival_time,
                                     std::ptrdiff_t network_link_count) {
  Adjacency* adjacency = find_adjacency(link);
  if (adjacency != nullptr && adjacency->is_connected() && !frame.has_lease()) {
    adjacency->handle_stall_notice(std::min(arrival_time, context_.now.monotonic));
    return adjacency->is_up();
  }
  // Only a peer that has resumed sends a datagram. Its lease must not wait for the stream to say so too.
  const bool is_resuming =
      adjacency != nullptr && adjacency->get_retained() && adjacency->get_protocol_version() != 0;
  if (adjacency == nullptr || !(adjacency->is_up() || is_resuming)) {
    return false;
  }
  const Duration old_delay = adjacency->get_delay_monitor().get_measured_delay();
  if (const auto result = adjacency->handle_datagram(frame, context_.now.monotonic, arrival_time,
                                                     std::max(network_link_count, std::ssize(links_)));
      !result) {
    handle_protocol_error(link, result.error());
    return false;
  }
  earliest_expiry_ = std::min(earliest_expiry_, adjacency->get_expiry());
  report_delay_change(*adjacency, old_delay);
  if (is_resuming) {
    handle_adjacency_up(*adjacency);
  }
  return !is_resuming;  // The caller then applies the change.
}

void AdjacencyTable::request_ages(LinkId link) {
  if (Adjacency* adjacency = find_adjacency(link)) {
    adjacency->request_ages();
  }
}

bool AdjacencyTable::needs_redundant_ages(LinkId link) const {
  return find_adjacency(link)->needs_redundant_ages(context_.now.monotonic);
}

void AdjacencyTable::set_thread_lease(Adjacency& adjacency, const ThreadLease& lease) {
  adjacency.set_thread_lease(lease, context_.now.monotonic);
  earliest_expiry_ = std::min(earliest_expiry_, adjacency.get_expiry());
}

void AdjacencyTable::handle_adjacency_up(Adjacency& adjacency) {
  needs_stall_notices_ |= adjacency.get_protocol_version() == wire::PROTOCOL_VERSION_0_3;
  if (adjacency.get_retained()) {
    adjacency.set_retained(std::nullopt);
    changes_.push_back({.link = adjacency.get_link(), .is_up = true, .is_restart = true});
    adjacency.request_keepalive();  // The evidence has aged meanwhile.
    return;
  }
  changes_.push_back({.link = adjacency.get_link(), .is_up = true});
  context_.output.events.emplace_back(AdjacencyEvent{.link = adjacency.get_link_name(), .is_up = true});
}

void AdjacencyTable::import_adjacency(LinkId link, const RetainedAdjacency& retained) {
  find_adjacency(link)->set_retained(retained);
  earliest_expiry_ = std::min(earliest_expiry_, retained.deadline);
}

void AdjacencyTable::report_delay_change(const Adjacency& adjacency, Duration old_delay) {
  const DelayMonitor& monitor = adjacency.get_delay_monitor();
  has_delay_change_ |= monitor.get_measured_delay() != old_delay;
  if (monitor.get_measured_delay() > old_delay) {
    context_.raise_alarm(
        "link_delay_exceeded",
        fmt::format("link {} has a measured one-way delay of {} us, but its delay_us is {}; paths "
                    "now count the measured delay: correct delay_us",
                    adjacency.get_link_name(), monitor.get_measured_delay().count(),
                    monitor.get_declared_delay().count()));
  }
}

void AdjacencyTable::measure_lag() {
  TimePoint due_time = next_tick_;
  for (const Adjacency& adjacency : adjacencies_) {
    due_time = std::min(due_time, adjacency.get_heartbeat_time());
  }
  if (due_time > context_.now.monotonic) {
    return;
  }
  lag_.record_wakeup(due_time, context_.now.monotonic);
  for (Adjacency& adjacency : adjacencies_) {
    adjacency.record_lag(due_time, lag_.get_grace());
  }
}

void AdjacencyTable::expire_leases() {
  measure_lag();
  if (context_.now.monotonic < earliest_expiry_) {
    return;
  }
  earliest_expiry_ = kNever;
  for (Adjacency& adjacency : adjacencies_) {
    // The lag may have risen since the last tick.
    adjacency.raise_max_renewal_grace(context_.overload.get_lease_grace().max_renewal_grace);
    const bool has_expired = adjacency.get_expiry() <= context_.now.monotonic;
    if (const auto& retained = adjacency.get_retained();
        has_expired &&
        (retained ? context_.now.monotonic < retained->deadline : adjacency.is_peer_restarting())) {
      // A handshake has timed out, or the old connection's close is late. Another may resume the adjacency.
      context_.output.link_closes.push_back(adjacency.get_link());
      release_connection(adjacency, "the lease expired");
    } else if (has_expired) {
      abort_connection(adjacency, adjacency.describe_expiry());
    }
    earliest_expiry_ = std::min(earliest_expiry_, adjacency.get_expiry());
  }
}

bool AdjacencyTable::run_timers(bool may_advance) {
  // A tick ends a batch, so a router that batches would otherwise send up to twice as many.
  const Duration max_advance = keepalive_interval_ / (context_.overload.is_batching() ? 4 : 2);
  if (context_.now.monotonic + (may_advance ? max_advance : Duration{}) < next_tick_) {
    return false;
  }
  context_.overload.record_tick(next_tick_, context_.now.monotonic);
  const LeaseGrace grace = context_.overload.get_lease_grace();
  next_tick_ = context_.now.monotonic + keepalive_interval_;
  needs_stall_notices_ = false;
  for (Adjacency& adjacency : adjacencies_) {
    const bool may_skip = adjacency.may_skip_keepalive(context_.now.monotonic);
    adjacency.handle_keepalive_tick(grace, context_.overload.is_batching());
    needs_stall_notices_ |= adjacency.get_protocol_version() == wire::PROTOCOL_VERSION_0_3;
    if (may_skip) {
      adjacency.skip_keepalive();
    }
    earliest_expiry_ = std::min(earliest_expiry_, adjacency.get_expiry());
  }
  return true;
}

TimePoint AdjacencyTable::get_next_deadline() const {
  TimePoint deadline = next_tick_;
  for (const Adjacency& adjacency : adjacencies_) {
    deadline = std::min(deadline, adjacency.get_next_deadline());
  }
  return deadline;
}

// The notice has two thirds of the slack to arrive. A late router has announced more slack, and needs fewer.
Duration AdjacencyTable::get_stall_timeout() const {
  constexpr Duration kDefaultSlack = Timers{}.hold_time - Timers{}.keepalive_interval;
  return std::clamp(kDefaultSlack, least_slack_, least_slack_ + lag_.get_grace() / 2) / 3;
}

std::vector<AdjacencyChange> AdjacencyTable::take_changes() {
  return std::exchange(changes_, {});
}

Adjacency* AdjacencyTable::find_adjacency(LinkId link) {
  return const_cast<Adjacency*>(std::as_const(*this).find_adjacency(link));
}

const Adjacency* AdjacencyTable::find_adjacency(LinkId link) const {
  const auto match = std::ranges::find(links_, link);
  return match == links_.end() ? nullptr : &adjacencies_[match - links_.begin()];
}

std::uint64_t AdjacencyTable::get_adjacency_id(LinkId link) const {
  const Adjacency* adjacency = find_adjacency(link);
  return adjacency == nullptr ? 0 : adjacency->get_id();
}

std::size_t AdjacencyTable::get_up_link_count() const {
  return std::ranges::count_if(adjacencies_,
                               [](const Adjacency& adjacency) { return adjacency.get_id() != 0; });
}

void AdjacencyTable::release_connection(Adjacency& adjacency, std::string_view cause) {
  if (!adjacency.is_peer_restarting()) {
    end_connection(adjacency, cause);
    return;
  }
  if (adjacency.is_up()) {
    changes_.push_back({.link = adjacency.get_link(), .is_restart = true});
  }
  adjacency.suspend_connection(context_.now.monotonic);
  earliest_expiry_ = std::min(earliest_expiry_, adjacency.get_expiry());
}

void AdjacencyTable::report_loss(const Adjacency& adjacency, std::string_view cause) {
  ++loss_count_;
  const std::optional<RetainedAdjacency>& retained = adjacency.get_retained();
  const TimePoint overdue_time = retained ? kNever : adjacency.get_overdue_time();
  losses_.record_loss(
      adjacency.get_link(),
      retained ? retained->echo_time : find_last_working_time(adjacency, context_.now.monotonic),
      overdue_time, context_.now);
  changes_.push_back({.link = adjacency.get_link(),
                      .is_up = false,
                      .is_silent = adjacency.get_expiry() <= context_.now.monotonic});
  context_.output.events.emplace_back(
      AdjacencyEvent{.link = adjacency.get_link_name(), .is_up = false, .message = std::string(cause)});
}

void AdjacencyTable::end_connection(Adjacency& adjacency, std::string_view cause) {
  if (adjacency.get_id() != 0) {
    report_loss(adjacency, cause);
    adjacency.set_retained(std::nullopt);
  }
  const TimePoint now = context_.now.monotonic;
  const bool was_stable = adjacency.get_stable_time() <= now;
  adjacency.close_connection(now);
  if (was_stable && adjacency.get_stable_time() > now) {
    context_.raise_alarm(
        "link_unstable",
        fmt::format("link {} keeps failing (last cause: {}); optional moves avoid it for at least {} s",
                    adjacency.get_link_name(), cause,
                    duration_cast<std::chrono::seconds>(adjacency.get_stable_time() - now).count()));
  }
}

void AdjacencyTable::abort_connection(Adjacency& adjacency, std::string_view cause) {
  if (adjacency.is_connected()) {
    context_.output.link_closes.push_back(adjacency.get_link());
  }
  end_connection(adjacency, cause);
}

}  // namespace pomona
