#include "daemon/pomonad/router_host.h"

#include <random>
#include <thread>

#include "core/model/invariant.h"
#include "daemon/transport/clock.h"

namespace pomona {
namespace {

std::uint64_t draw_seed() {
  std::random_device device;
  return std::uniform_int_distribution<std::uint64_t>()(device);
}

}  // namespace

RouterHost::RouterHost(Poller& poller, Transport& transport, const RouterSettings& settings, Store store,
                       const StoredState& stored_state, EventHandler publish_events)
    : poller_(poller),
      transport_(transport),
      publish_events_(std::move(publish_events)),
      router_(settings, stored_state, draw_seed(), read_clocks()),
      liveness_(poller, router_.enable_liveness_thread(), transport.get_liveness_socket()),
      storage_(std::move(store), make_storage_callbacks()) {
  router_.set_abandonment_check([this](RequestId request) {
    const auto& is_abandoned = reply_handlers_.at(request).is_abandoned;
    return is_abandoned && is_abandoned();
  });
}

StorageCallbacks RouterHost::make_storage_callbacks() {
  return {
      .on_synced = [this](std::uint64_t sequence) { storage_results_.post_value(sequence); },
      .on_failed =
          [this](std::string message) { storage_results_.post_value(tl::unexpected(std::move(message))); }};
}

void RouterHost::submit_command(Command command, ReplyHandler handle_reply,
                                std::function<bool()> is_abandoned) {
  const RequestId request{++last_request_number_};
  commands_.emplace_back(request, std::move(command));
  reply_handlers_[request] = {std::move(handle_reply), std::move(is_abandoned)};
}

// Linux shares a core by time, so a router that has repaired for 1 ms would wait while each other one runs as
// long, in many short slices. A yield forfeits the remaining time slice, which makes each turn cost the same.
// The routers then run in their order of arrival. See journal/repair-cost.md.
void RouterHost::run_ready_work() {
  while (run_due_slice() && is_repairing_) {
    if (const TimePoint deadline = get_next_deadline(); deadline > read_monotonic_clock()) {
      std::this_thread::yield();
      if (deadline > read_monotonic_clock()) {
        return;
      }
    }
    poller_.run_ready_handlers();
  }
}

bool RouterHost::run_due_slice() {
  const TimePoint now = read_monotonic_clock();
  transport_.run_timers(now);
  transport_.run_dialers(now);
  if (!has_inputs() && now < next_deadline_) {
    return false;
  }
  begin_slice();
  finish_slice();
  // On a saturated machine the turns must always be equal, or evidence expires behind the busiest routers.
  if (is_late_ && !is_repairing_) {
    std::this_thread::yield();
  }
  return true;
}

TimePoint RouterHost::get_next_deadline() const {
  return has_inputs()
             ? TimePoint()
             : std::min({next_deadline_, transport_.get_next_deadline(), transport_.get_dial_deadline()});
}

TransportCounters RouterHost::get_transport_counters() const {
  TransportCounters counters = transport_.get_counters();
  liveness_.add_counters(counters);
  return counters;
}

bool RouterHost::has_inputs() const {
  return transport_.has_events() || liveness_.has_woken_loop() || !commands_.empty() ||
         storage_results_.has_values();
}

void RouterHost::begin_slice() {
  ++slice_count_;
  Instant now = read_clocks();
  if (liveness_.take_loop_wakeup() || now.monotonic >= read_deadline_) {
    transport_.read_datagrams();
    transport_.run_timers(read_monotonic_clock());
    now = read_clocks();
  }
  const std::vector<StreamEvent> events = transport_.take_events();
  for (const StreamEvent& event : events) {
    const auto* link = std::get_if<LinkId>(&event.stream);
    if (link != nullptr &&
        (event.kind == StreamEvent::Kind::kFrame || event.kind == StreamEvent::Kind::kDatagram)) {
      router_.preview_link_frame(now, *link, event.data);
    }
  }
  router_.begin_slice(now);
  slice_start_ = now.monotonic;
  for (const StreamEvent& event : events) {
    if (const auto* link = std::get_if<LinkId>(&event.stream)) {
      deliver_link_event(*link, event);
    }
  }
  // A session's frame may cause a reply, which must see the evidence that the links have brought.
  for (const StreamEvent& event : events) {
    if (const auto* session = std::get_if<SessionId>(&event.stream)) {
      deliver_session_event(*session, event);
    }
  }
  for (const StorageResult& result : storage_results_.take_values()) {
    if (result) {
      router_.handle_storage_synced(*result);
    } else {
      router_.handle_storage_failed(result.error());
    }
  }
  for (std::size_t count = 0; count < kMaxCommandsPerSlice && !commands_.empty(); ++count) {
    router_.submit_command(commands_.front().first, std::move(commands_.front().second));
    commands_.pop_front();
  }
}

void RouterHost::deliver_link_event(LinkId link, const StreamEvent& event) {
  switch (event.kind) {
    case StreamEvent::Kind::kConnected:
      return router_.handle_link_connected(link);
    case StreamEvent::Kind::kFrame:
      return router_.handle_link_frame(link, event.data, event.arrival_time);
    case StreamEvent::Kind::kDatagram:
      return router_.handle_link_datagram(link, event.data, event.arrival_time);
    case StreamEvent::Kind::kRestartDatagram:
      return router_.handle_restart_datagram(link, event.data);
    case StreamEvent::Kind::kBlocked:
    case StreamEvent::Kind::kWritable:
      return router_.set_link_writable(link, event.kind == StreamEvent::Kind::kWritable);
    case StreamEvent::Kind::kClosed:
      if (event.arrival_time != kNever) {
        router_.record_signal_loss(link, event.arrival_time);
      }
      return router_.handle_link_closed(link, event.data);
  }
}

void RouterHost::send_session_frame(const SessionId& session, std::string_view frame) {
  transport_.queue_frame(session, frame);
  transport_.flush_frames();
}

void RouterHost::deliver_session_event(const SessionId& session, const StreamEvent& event) {
  if (session_observer_ != nullptr &&
      session_observer_->handle_session_event(session, event.kind, event.data)) {
    return;
  }
  switch (event.kind) {
    case StreamEvent::Kind::kConnected:
      return router_.handle_session_connected(session);
    case StreamEvent::Kind::kFrame:
      return router_.handle_session_frame(session, event.data);
    case StreamEvent::Kind::kBlocked:
    case StreamEvent::Kind::kWritable:
    case StreamEvent::Kind::kDatagram:
    case StreamEvent::Kind::kRestartDatagram:
      return;
    case StreamEvent::Kind::kClosed:
      return router_.handle_session_closed(session);
  }
}

void RouterHost::finish_slice() {
  Output output = router_.finish_slice();
  next_deadline_ = output.next_deadline;
  read_deadline_ = output.read_deadline;
  batching_end_ = output.batching_end;
  is_repairing_ = output.is_repairing;
  is_late_ = output.timeout_grace > Duration{};
  is_shedding_load_ = output.is_shedding_load;
  transport_.set_handshake_grace(output.timeout_grace);
  // Read before any frame leaves, so that no event of a neighbor precedes the event that caused it.
  const UnixTime end_time = read_wall_clock();
  // Frames go first: everything below then runs during their propagation delay.
  send_frames(output);
  transport_.set_keepalive_deadline(std::max(read_deadline_, slice_start_), router_.get_stall_timeout());
  if (output.has_new_replica_names) {
    const std::vector<std::string> names = router_.get_replica_names();
    transport_.select_replicas(names);
    if (session_observer_ != nullptr) {
      session_observer_->handle_replica_names(names);
    }
  }
  storage_.submit_writes(std::move(output.storage_writes));
  if (!output.events.empty()) {
    publish_events_(output.events, end_time);
  }
  for (auto& [request, reply] : output.replies) {
    const auto entry = reply_handlers_.extract(request);
    POMONA_CHECK(!entry.empty(), "request {} is not pending", to_integer(request));
    entry.mapped().handle_reply(std::move(reply));
  }
  router_.recycle_output(std::move(output));
}

void RouterHost::send_frames(const Output& output) {
  for (LinkId previous_link = kNoLink; const LinkFrame& frame : output.link_frames) {
    // Each frame of a probe gets its own TLS record, so that the peer reads it before the next has arrived.
    if (std::exchange(previous_link, frame.link) == frame.link) {
      transport_.flush_frames();
    }
    transport_.queue_frame(frame.link, frame.bytes);
  }
  for (const SessionFrame& frame : output.session_frames) {
    transport_.queue_frame(frame.session, frame.bytes);
  }
  transport_.flush_frames();
  transport_.send_datagrams(output.link_datagrams);
  for (const auto& [link, session] : output.liveness_sessions) {
    if (std::shared_ptr<LivenessPath> path = transport_.open_liveness_path(link, session)) {
      liveness_.add_path(std::move(path));
    }
  }
  if (output.wakes_liveness_thread || !output.liveness_sessions.empty()) {
    liveness_.wake_thread();
  }
  transport_.prepare_restart_paths(output.restarting_links);
  transport_.send_restart_datagrams(output.restart_datagrams);
  for (const LinkId link : output.link_closes) {
    transport_.close_stream(link);
  }
  for (const SessionId& session : output.session_closes) {
    transport_.close_stream(session);
    if (session_observer_ != nullptr) {
      session_observer_->handle_session_event(session, StreamEvent::Kind::kClosed, {});
    }
  }
}

}  // namespace pomona
