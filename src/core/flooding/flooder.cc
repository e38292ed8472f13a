#include "core/flooding/flooder.h"

#include <algorithm>

namespace pomona {
namespace {

// Both ends keep buffers as large as the largest frame. One record may exceed this by
// kMaxTopologyRecordBytes.
constexpr std::ptrdiff_t kFrameBudgetBytes = std::ptrdiff_t{32} * 1024;

// What copying one entry into a batch costs.
constexpr WorkUnits kEntryUnits = 1;

bool has_bandwidth_work(const FloodingNeighbor& neighbor) {
  const SendQueue& queue = neighbor.queues.bandwidth;
  return neighbor.role == FloodingRole::kNone ? queue.has_synchronization() : queue.has_work();
}

// Until then digests are expected to differ, on a slow link for a long time.
bool has_exchanged_all_records(const FloodingNeighbor& neighbor) {
  return neighbor.is_writable && !neighbor.queues.topology.has_work() && !has_bandwidth_work(neighbor) &&
         neighbor.backlog.empty();
}

}  // namespace

Flooder::Flooder(Context& context, Database& database, const RouterSettings& settings)
    : context_(context), database_(database), synchronizer_(context, database), tracker_(context, database) {
  reconfigure(settings);
}

void Flooder::reconfigure(const RouterSettings& settings) {
  synchronizer_.set_record_max_age(settings.timers.record_max_age);
  timers_ = settings.timers;
  tracker_.reconfigure(settings);
}

tl::expected<void, std::string> Flooder::handle_message(LinkId link, const wire::FloodingBatch& message) {
  FloodingNeighbor& neighbor = *synchronizer_.find_neighbor(link);
  if (message.has_digests()) {
    handle_digests(link, message.digests());
  }
  tl::expected<void, std::string> result;
  if (message.has_topology()) {
    result = synchronizer_.handle_batch(neighbor, RecordKind::kTopology, message.topology());
  }
  if (result && message.has_bandwidth()) {
    result = synchronizer_.handle_batch(neighbor, RecordKind::kBandwidth, message.bandwidth());
    if (!message.bandwidth().requested_origins().empty()) {
      neighbor.delivery_check.handle_request(context_.now.monotonic, timers_);
    }
  }
  return result;
}

void Flooder::handle_digests(LinkId link, const wire::Digests& digests) {
  FloodingNeighbor& neighbor = *synchronizer_.find_neighbor(link);
  neighbor.digest_monitors.topology.record_peer_digest(digests.topology());
  neighbor.digest_monitors.bandwidth.record_peer_digest(digests.bandwidth());
}

void Flooder::compare_digests() {
  digests_ = database_.get_digests();
  if (context_.overload.allows_retransmission()) {
    synchronizer_.repeat_requests_before(context_.now.monotonic - get_delivery_timeout(timers_));
  }
  for (FloodingNeighbor& neighbor : synchronizer_.get_neighbors()) {
    check_delivery(neighbor);
    neighbor.is_digest_due = has_exchanged_all_records(neighbor);
    if (!neighbor.is_digest_due) {
      continue;
    }
    for (const RecordKind kind : kRecordKinds) {
      if (neighbor.digest_monitors[kind].compare_digests(digests_[kind], context_.now.monotonic,
                                                         get_digest_persistence_time(timers_))) {
        synchronizer_.start_summary_exchange(neighbor, kind);
        ++counters_.summary_exchange_count;
      }
    }
  }
}

// On a machine without a spare core, records are late for lack of CPU time, and more copies would add to
// that.
void Flooder::check_delivery(FloodingNeighbor& neighbor) {
  update_role(neighbor);
  if (neighbor.role != FloodingRole::kNone) {
    return;
  }
  if (neighbor.digest_monitors.bandwidth.get_peer_digest() == digests_.bandwidth) {
    neighbor.delivery_check.handle_equal_digests(database_, neighbor.queues.bandwidth);
  } else if (context_.overload.allows_retransmission()) {
    neighbor.delivery_check.handle_different_digests(database_, neighbor.queues.bandwidth,
                                                     context_.now.monotonic, timers_);
  }
}

void Flooder::set_writable(LinkId link, bool is_writable) {
  if (FloodingNeighbor* neighbor = synchronizer_.find_neighbor(link)) {
    neighbor->is_writable = is_writable;
  }
}

void Flooder::run_timers(bool is_keepalive_tick) {
  const TimePoint now = context_.now.monotonic;
  const Synchronizer::Activity activity = synchronizer_.take_activity();
  if (tracker_.update_topology(activity.has_withdrawal) || activity.has_new_neighbor) {
    for (FloodingNeighbor& neighbor : synchronizer_.get_neighbors()) {
      update_role(neighbor);
    }
  }
  if (is_keepalive_tick && database_.get_tree().is_current()) {
    compare_digests();
    for (const auto [kind, origin] : database_.age_records(now, timers_.record_max_age)) {
      synchronizer_.flood_record(kind, {.origin = origin});
    }
  }
  // Pauses are kWithdrawalPriorityTime apart, so a series of failures cannot stop the other records.
  if (activity.has_withdrawal && now >= restoration_ends_at_ + kWithdrawalPriorityTime) {
    restoration_ends_at_ = now + kWithdrawalPriorityTime;
    topology_throttle_.record_first_withdrawal(now);
  }
  schedule_topology();
  // A batch that takes several slices is relayed as one.
  schedule_bandwidth(activity.has_bandwidth_from_parent && !synchronizer_.has_backlog());
}

bool Flooder::needs_frame(LinkId link) const {
  const auto neighbors = synchronizer_.get_neighbors();
  const auto match = std::ranges::find(neighbors, link, &FloodingNeighbor::link);
  return match != neighbors.end() && match->is_writable &&
         (match->is_flush_due.topology || match->is_flush_due.bandwidth);
}

bool Flooder::fill_frame(LinkId link, wire::Frame& frame, std::ptrdiff_t max_bytes) {
  FloodingNeighbor* neighbor = synchronizer_.find_neighbor(link);
  if (neighbor == nullptr || !neighbor->is_writable) {
    return false;
  }
  if (std::exchange(neighbor->is_digest_due, false)) {
    wire::Digests& digests = *frame.mutable_flooding()->mutable_digests();
    digests.set_topology(digests_.topology);
    digests.set_bandwidth(digests_.bandwidth);
  }
  const bool has_records = fill_records(*neighbor, frame, std::min(max_bytes, kFrameBudgetBytes)) ||
                           neighbor->delivery_check.fill_frame(frame, context_.now.monotonic, max_bytes);
  counters_.frame_count += has_records ? 1 : 0;
  return has_records;
}

TimePoint Flooder::get_next_deadline() const {
  TimePoint deadline = tracker_.get_next_deadline();
  for (const FloodingNeighbor& neighbor : synchronizer_.get_neighbors()) {
    if ((neighbor.is_writable && neighbor.is_flush_due.topology) || !neighbor.backlog.empty()) {
      return context_.now.monotonic;
    }
    if (neighbor.is_writable) {
      deadline = std::min({deadline, get_topology_flush_time(neighbor), get_bandwidth_flush_time(neighbor)});
    }
  }
  return deadline;
}

// One timer serves all links, so that their frames share a wake-up.
void Flooder::schedule_topology() {
  const TimePoint now = context_.now.monotonic;
  bool starts_flush = false;
  for (FloodingNeighbor& neighbor : synchronizer_.get_neighbors()) {
    const bool is_due = get_topology_flush_time(neighbor) <= now;
    // The remainder of a queue that did not fit in one frame stays due.
    neighbor.is_flush_due.topology =
        is_due || (neighbor.is_flush_due.topology && neighbor.queues.topology.has_work());
    starts_flush |= is_due;
  }
  if (starts_flush) {
    topology_throttle_.record_flush(now);
  }
}

void Flooder::schedule_bandwidth(bool has_records_from_parent) {
  const TimePoint now = context_.now.monotonic;
  for (FloodingNeighbor& neighbor : synchronizer_.get_neighbors()) {
    TimePoint& flush_at = neighbor.bandwidth_flush_at;
    if (!has_bandwidth_work(neighbor)) {
      flush_at = kNever;
    } else if (neighbor.queues.bandwidth.has_synchronization() ||
               (has_records_from_parent && neighbor.role == FloodingRole::kChild)) {
      flush_at = now;
    } else if (flush_at == kNever) {
      flush_at = compute_bandwidth_flush_time(context_.now, get_round_interval(timers_),
                                              tracker_.get_topology(), neighbor.role);
    }
    neighbor.is_flush_due.bandwidth = get_bandwidth_flush_time(neighbor) <= now;
  }
}

void Flooder::update_role(FloodingNeighbor& neighbor) const {
  const FloodingRole computed_role = tracker_.get_topology().get_role(neighbor.link);
  const bool is_fallback = computed_role == FloodingRole::kNone &&
                           neighbor.delivery_check.is_fallback_active(context_.now.monotonic);
  const FloodingRole old_role =
      std::exchange(neighbor.role, is_fallback ? FloodingRole::kPeer : computed_role);
  if (old_role != FloodingRole::kNone || neighbor.role == FloodingRole::kNone) {
    return;
  }
  neighbor.delivery_check.cancel_sample(neighbor.queues.bandwidth);
  // The neighbor has received most of this link's backlog on other links.
  if (neighbor.queues.bandwidth.get_pending_count() > SendQueue::kMaxUnannouncedCount) {
    neighbor.queues.bandwidth.start_announcing();
  }
}

TimePoint Flooder::get_topology_flush_time(const FloodingNeighbor& neighbor) const {
  const SendQueue& queue = neighbor.queues.topology;
  if (!neighbor.is_writable || !queue.has_work()) {
    return kNever;
  }
  const bool is_restoring = context_.now.monotonic < restoration_ends_at_;
  const TimePoint flush_time = topology_throttle_.get_next_flush_time(is_restoring);
  if (queue.has_synchronization() && is_restoring) {
    return flush_time;
  }
  return std::max({flush_time, restoration_ends_at_, context_.overload.get_flush_time()});
}

TimePoint Flooder::get_bandwidth_flush_time(const FloodingNeighbor& neighbor) const {
  return std::max(neighbor.bandwidth_flush_at, context_.overload.get_flush_time());
}

// Returns whether it added any.
bool Flooder::fill_records(FloodingNeighbor& neighbor, wire::Frame& frame, std::ptrdiff_t remaining_bytes) {
  // The kinds take turns on a link that topology records keep full.
  const bool is_bandwidth_first =
      neighbor.has_skipped_bandwidth && fill_bandwidth(neighbor, frame, remaining_bytes);
  // Topology records join any frame, whether or not they are due.
  SendQueue& topology_queue = neighbor.queues.topology;
  const bool has_topology = topology_queue.has_work() && remaining_bytes > 0;
  if (has_topology) {
    if (topology_queue.get_pending_count() > SendQueue::kMaxUnannouncedCount) {
      topology_queue.start_announcing();
    }
    fill_batch(neighbor, RecordKind::kTopology, *frame.mutable_flooding()->mutable_topology(),
               remaining_bytes);
  }
  neighbor.has_skipped_bandwidth =
      !is_bandwidth_first && neighbor.is_flush_due.bandwidth && remaining_bytes <= 0;
  return is_bandwidth_first || fill_bandwidth(neighbor, frame, remaining_bytes) || has_topology;
}

// Returns whether it added any.
bool Flooder::fill_bandwidth(FloodingNeighbor& neighbor, wire::Frame& frame,
                             std::ptrdiff_t& remaining_bytes) {
  const bool has_bandwidth = neighbor.is_flush_due.bandwidth && remaining_bytes > 0;
  if (has_bandwidth) {
    if (neighbor.role == FloodingRole::kNone) {
      neighbor.queues.bandwidth.start_announcing();
    }
    fill_batch(neighbor, RecordKind::kBandwidth, *frame.mutable_flooding()->mutable_bandwidth(),
               remaining_bytes);
    neighbor.bandwidth_flush_at = neighbor.is_flush_due.bandwidth ? context_.now.monotonic : kNever;
  }
  return has_bandwidth;
}

void Flooder::fill_batch(FloodingNeighbor& neighbor, RecordKind kind, wire::RecordBatch& batch,
                         std::ptrdiff_t& remaining_bytes) {
  neighbor.queues[kind].fill_batch(database_, kind, batch, remaining_bytes);
  neighbor.is_flush_due[kind] = neighbor.queues[kind].has_work();
  counters_.copy_counts[kind] += batch.body_sizes_size();
  context_.budget.charge(kEntryUnits * (batch.body_sizes_size() + batch.content_hashes_size()));
  counters_.announcement_count += batch.content_hashes_size();
}

}  // namespace pomona
