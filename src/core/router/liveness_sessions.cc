#include "core/router/liveness_sessions.h"

namespace pomona {

LivenessChannel& LivenessSessions::enable_thread() {
  has_thread_ = true;
  evidence_.set_liveness_channel(channel_);
  return channel_;
}

void LivenessSessions::update_link(LinkId link) {
  Adjacency* adjacency = adjacencies_.find_adjacency(link);
  if (!has_thread_ || adjacency == nullptr || !adjacency->is_up() ||
      adjacency->get_protocol_version() < wire::PROTOCOL_VERSION_0_4) {
    return;
  }
  if (adjacency->get_liveness_session() == LivenessSessionId{}) {
    open_session(*adjacency);
  }
  // The table learns of an adjacency only with its change, which may have been pending at the first call.
  evidence_.set_session(link, adjacency->get_liveness_session());
  exchange_state(*adjacency, *sessions_.at(link));
}

void LivenessSessions::open_session(Adjacency& adjacency) {
  const LinkId link = adjacency.get_link();
  const Timers timers = adjacency.get_negotiated_timers();
  // The timestamps of the loop and of the thread count from the same time.
  LivenessSession& session =
      channel_.open_session(adjacency.get_connection_time(), timers.keepalive_interval, timers.hold_time);
  adjacency.set_liveness_session(session.id);
  evidence_.set_session(link, session.id);
  if (const LivenessSession* old_session = std::exchange(sessions_[link], &session)) {
    channel_.close_session(old_session->id);
  }
  context_.output.liveness_sessions.emplace_back(link, session.id);
}

LinkRate LivenessSessions::get_link_rate(const Adjacency& adjacency) const {
  if (adjacency.are_datagrams_blocked()) {
    return LinkRate::kBlocked;
  }
  const LinkRate unproven_rate = context_.overload.is_batching() ? LinkRate::kUnknown : LinkRate::kSlow;
  return adjacency.is_link_fast() ? LinkRate::kFast : unproven_rate;
}

void LivenessSessions::exchange_state(Adjacency& adjacency, LivenessSession& session) {
  const Timers timers = adjacency.get_negotiated_timers();
  session.keepalive_interval.store(timers.keepalive_interval, std::memory_order_relaxed);
  session.hold_time.store(timers.hold_time, std::memory_order_relaxed);
  session.announced_hold_time.store(adjacency.choose_announced_timers().hold_time, std::memory_order_relaxed);
  session.link_rate.store(get_link_rate(adjacency), std::memory_order_relaxed);
  // A renewal echoes a datagram of the thread, so no unread one can extend its lease beyond this term. The
  // loop may be the first to run after a pause of the process, and then applies its own lease and grace.
  const Timers lease_timers = get_lease_timers(timers);
  const bool is_thread_stalled =
      context_.now.monotonic - channel_.get_pass_time() >=
      lease_timers.keepalive_interval + lease_timers.hold_time + session.round_trip.load();
  // The thread writes the flags last.
  const ThreadLease lease{
      .is_held = !is_thread_stalled && session.holds_lease,
      .is_relayed = session.relays_ages && !adjacency.needs_own_ages(context_.now.monotonic),
      .max_grace = is_thread_stalled ? Duration::max() : session.max_grace.load(),
      .round_trip = session.round_trip,
      .expiry = session.expiry,
      .silence_expiry = session.silence_expiry,
      .echo_time = session.echo_time,
      .peer_timestamp_us = session.peer_timestamp_us,
      .arrival_time = session.arrival_time};
  adjacencies_.set_thread_lease(adjacency, lease);
  evidence_.set_relayed(adjacency.get_link(), lease.is_relayed);
}

void LivenessSessions::update_links() {
  absl::erase_if(sessions_, [this](const auto& entry) {
    const auto [link, session] = entry;
    Adjacency* adjacency = adjacencies_.find_adjacency(link);
    if (adjacency != nullptr && adjacency->get_liveness_session() == session->id) {
      exchange_state(*adjacency, *session);
      return false;
    }
    evidence_.set_session(link, {});
    channel_.close_session(session->id);
    return true;
  });
}

void LivenessSessions::apply_notification() {
  if (channel_.take_notification()) {
    update_links();
    evidence_.handle_thread_notification();
  } else if (context_.now.monotonic - channel_.get_pass_time() >= Timers{}.hold_time) {
    update_links();  // A stalled thread sends no notification.
  }
}

bool LivenessSessions::take_wakeup() {
  channel_.set_report_deadline(std::max(evidence_.get_change_time(), context_.now.monotonic));
  // The thread would take the core from the repairs, and its next tick is soon enough for them.
  return context_.now.monotonic >= context_.overload.get_repair_window_end() && channel_.take_wakeup();
}

std::size_t LivenessSessions::count_relayed_links() const {
  return std::ranges::count_if(sessions_, [](const auto& entry) { return entry.second->relays_ages.load(); });
}

}  // namespace pomona
