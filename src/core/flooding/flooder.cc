#include "core/flooding/flooder.h"

#include <algorithm>

namespace pomona {
namespace {

// Both ends keep buffers as large as the largest frame. One record may exceed this by
// kMaxTopologyRecordBytes.
constexpr std::ptrdiff_t kFrameBudgetBytes = std::ptrdiff_t{32} * 1024;

// What copying one entry into a batch costs.
constexpr WorkUnits kEntryUnits = 1;

// On the tree of a large network, this many topology records fill a frame, and so wait for no others.
constexpr std::size_t kMaxHeldTopologyCount = 64;
// There a neighbor rarely has a pending record already, unless it is loading the database.
constexpr std::size_t kMaxUnannouncedCountOnTree = 256;

}  // namespace

Flooder::Flooder(Context& context, Database& database, const RouterSettings& settings)
    : context_(context), database_(database), synchronizer_(context, database), tracker_(context, database) {
  reconfigure(settings);
}

void Flooder::reconfigure(const RouterSettings& settings) {
  synchronizer_.reconfigure(settings);
  timers_ = settings.timers;
  tracker_.reconfigure(settings);
  has_empty_queues_ = false;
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
  if (!carries_topology(neighbor) &&
      neighbor.digest_monitors.topology.get_peer_digest() == digests_.topology) {
    neighbor.queues.topology.keep_only_pending(database_.get_unreachable_origins());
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
  if (is_idle() && !is_keepalive_tick && now < get_next_deadline()) {
    return;
  }
  synchronizer_.get_mass_change().run_timer(now);
  synchronizer_.update_network_size();
  const Synchronizer::Activity activity = synchronizer_.take_activity();
  if (tracker_.update_topology(activity.has_withdrawal,
                               /*may_defer=*/!synchronizer_.get_mass_change().is_active()) ||
      activity.has_neighbor_change) {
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
  schedule_topology(take_parent_batch(RecordKind::kTopology));
  schedule_bandwidth(take_parent_batch(RecordKind::kBandwidth));
  has_empty_queues_ =
      !synchronizer_.has_backlog() &&
      std::ranges::none_of(synchronizer_.get_neighbors(), [this](const FloodingNeighbor& neighbor) {
        return has_work(neighbor, RecordKind::kTopology) || has_work(neighbor, RecordKind::kBandwidth);
      });
}

bool Flooder::needs_frame(LinkId link) const {
  if (is_idle()) {
    return false;
  }
  const auto neighbors = synchronizer_.get_neighbors();
  const auto match = std::ranges::find(neighbors, link, &FloodingNeighbor::link);
  return match != neighbors.end() && match->is_writable &&
         (match->is_flush_due.topology || match->is_flush_due.bandwidth);
}

bool Flooder::needs_keepalive(const FloodingNeighbor& neighbor) const {
  return !neighbor.is_digest_due || neighbor.sent_digests.topology != digests_.topology ||
         neighbor.sent_digests.bandwidth != digests_.bandwidth;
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
    neighbor->sent_digests = digests_;
  }
  const bool has_records =
      (!is_idle() && fill_records(*neighbor, frame, std::min(max_bytes, kFrameBudgetBytes))) ||
      neighbor->delivery_check.fill_frame(frame, context_.now.monotonic, max_bytes);
  counters_.frame_count += has_records ? 1 : 0;
  return has_records;
}

TimePoint Flooder::get_next_deadline() const {
  TimePoint deadline =
      std::min(tracker_.get_next_deadline(), synchronizer_.get_mass_change().get_next_deadline());
  if (is_idle()) {
    return deadline;
  }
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

// A batch that takes several slices is relayed as one.
bool Flooder::take_parent_batch(RecordKind kind) {
  if (synchronizer_.has_backlog()) {
    return false;
  }
  bool has_batch = false;
  for (FloodingNeighbor& neighbor : synchronizer_.get_neighbors()) {
    has_batch |=
        std::exchange(neighbor.has_sent_new_records[kind], false) && neighbor.role == FloodingRole::kParent;
  }
  return has_batch;
}

// One timer serves all links, so that their frames share a wake-up.
void Flooder::schedule_topology(bool has_records_from_parent) {
  const TimePoint now = context_.now.monotonic;
  bool starts_flush = false;
  for (FloodingNeighbor& neighbor : synchronizer_.get_neighbors()) {
    if (synchronizer_.is_topology_on_tree()) {
      schedule_topology_on_tree(neighbor, has_records_from_parent);
    }
    const bool is_due = get_topology_flush_time(neighbor) <= now;
    // The remainder of a queue that did not fit in one frame stays due.
    neighbor.is_flush_due.topology =
        is_due || (neighbor.is_flush_due.topology && has_work(neighbor, RecordKind::kTopology));
    neighbor.topology_flush_at = is_due ? kNever : neighbor.topology_flush_at;
    starts_flush |= is_due;
  }
  if (starts_flush) {
    topology_throttle_.record_flush(now);
  }
}

// Records go up at once, and down in the root's batch. They cost one frame for each router, and the tree has
// long paths, so they wait for no repair window or batch of the overload policy.
void Flooder::schedule_topology_on_tree(FloodingNeighbor& neighbor, bool has_records_from_parent) {
  const TimePoint now = context_.now.monotonic;
  const SendQueue& queue = neighbor.queues.topology;
  TimePoint& flush_at = neighbor.topology_flush_at;
  if (!has_work(neighbor, RecordKind::kTopology) || neighbor.is_flush_due.topology) {
    flush_at = kNever;
  } else if (neighbor.role == FloodingRole::kChild && has_records_from_parent) {
    flush_at = now;
  } else if (neighbor.role == FloodingRole::kChild && !queue.has_synchronization() &&
             queue.get_pending_count() < kMaxHeldTopologyCount && !tracker_.is_update_deferred()) {
    flush_at = std::min(flush_at,
                        now + get_downward_hold_time(get_round_interval(timers_), tracker_.get_topology()));
  } else {
    flush_at = std::min(flush_at, topology_throttle_.get_next_flush_time(now < restoration_ends_at_));
  }
}

void Flooder::schedule_bandwidth(bool has_records_from_parent) {
  const TimePoint now = context_.now.monotonic;
  for (FloodingNeighbor& neighbor : synchronizer_.get_neighbors()) {
    TimePoint& flush_at = neighbor.bandwidth_flush_at;
    if (!has_work(neighbor, RecordKind::kBandwidth)) {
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
  if (neighbor.is_loading) {
    const Graph& graph = database_.get_graph();
    const EdgeIndex edge = graph.find_edge(graph.find_node(database_.get_own_router()), neighbor.link);
    neighbor.is_loading =
        synchronizer_.is_network_large() && edge != kNoEdge && !graph.get_edge(edge).is_usable;
  }
  const FloodingRole computed_role = tracker_.get_topology().get_role(neighbor.link);
  const bool is_added =
      computed_role == FloodingRole::kNone &&
      (neighbor.is_loading || neighbor.delivery_check.is_fallback_active(context_.now.monotonic));
  const FloodingRole old_role = std::exchange(neighbor.role, is_added ? FloodingRole::kPeer : computed_role);
  if (old_role != FloodingRole::kNone || neighbor.role == FloodingRole::kNone) {
    return;
  }
  neighbor.delivery_check.cancel_sample(neighbor.queues.bandwidth);
  // The neighbor has received most of this link's backlog on other links.
  for (const RecordKind kind : kRecordKinds) {
    if (neighbor.queues[kind].get_pending_count() > SendQueue::kMaxUnannouncedCount &&
        (kind == RecordKind::kBandwidth || synchronizer_.is_network_large())) {
      neighbor.queues[kind].start_announcing();
    }
  }
}

bool Flooder::carries_topology(const FloodingNeighbor& neighbor) const {
  return !synchronizer_.is_topology_on_tree() || neighbor.role != FloodingRole::kNone ||
         tracker_.is_update_deferred();
}

bool Flooder::has_work(const FloodingNeighbor& neighbor, RecordKind kind) const {
  const bool is_carried =
      kind == RecordKind::kTopology ? carries_topology(neighbor) : neighbor.role != FloodingRole::kNone;
  return is_carried ? neighbor.queues[kind].has_work() : neighbor.queues[kind].has_synchronization();
}

// Until then digests are expected to differ, on a slow link for a long time. So they are on the other links
// of a router that loads the database from one neighbor.
bool Flooder::has_exchanged_all_records(const FloodingNeighbor& neighbor) const {
  return neighbor.is_writable && !has_work(neighbor, RecordKind::kTopology) &&
         !has_work(neighbor, RecordKind::kBandwidth) && neighbor.backlog.empty() &&
         (!synchronizer_.is_network_large() || database_.has_own_adjacency());
}

TimePoint Flooder::get_topology_flush_time(const FloodingNeighbor& neighbor) const {
  const SendQueue& queue = neighbor.queues.topology;
  if (!neighbor.is_writable || !has_work(neighbor, RecordKind::kTopology)) {
    return kNever;
  }
  if (synchronizer_.is_topology_on_tree()) {
    return neighbor.topology_flush_at;
  }
  const bool is_restoring = context_.now.monotonic < restoration_ends_at_;
  const TimePoint flush_time = topology_throttle_.get_next_flush_time(is_restoring);
  if (queue.has_synchronization() && is_restoring) {
    return std::max(flush_time, context_.overload.get_withdrawal_time());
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
  // In a small network, topology records join any frame, whether or not they are due.
  const bool uses_tree = synchronizer_.is_topology_on_tree();
  SendQueue& topology_queue = neighbor.queues.topology;
  const bool has_topology = has_work(neighbor, RecordKind::kTopology) && remaining_bytes > 0 &&
                            (!uses_tree || neighbor.is_flush_due.topology);
  if (has_topology) {
    const bool is_on_tree =
        uses_tree && (neighbor.role == FloodingRole::kParent || neighbor.role == FloodingRole::kChild);
    if (carries_topology(neighbor) &&
        topology_queue.get_pending_count() >
            (is_on_tree ? kMaxUnannouncedCountOnTree : SendQueue::kMaxUnannouncedCount)) {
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
  neighbor.queues[kind].fill_batch(
      database_, kind, batch, remaining_bytes,
      /*includes_pending=*/kind == RecordKind::kBandwidth || carries_topology(neighbor));
  neighbor.is_flush_due[kind] = has_work(neighbor, kind);
  counters_.copy_counts[kind] += batch.body_sizes_size();
  context_.budget.charge(kEntryUnits * (batch.body_sizes_size() + batch.content_hashes_size()));
  counters_.announcement_count += batch.content_hashes_size();
}

}  // namespace pomona
