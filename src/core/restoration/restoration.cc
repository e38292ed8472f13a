#include "core/restoration/restoration.h"

#include <algorithm>

#include "core/datagram/datagram_forwarder.h"
#include "core/model/invariant.h"
#include "core/placement/placement.h"
#include "core/signaling/message_codec.h"

namespace pomona {
namespace {

constexpr WorkUnits kPlannedRepairUnits = 2;
// Bounds the time of a slice.
constexpr std::size_t kMaxRepairsPerSlice = 2000;
// The repairs of one slice travel as one batch, which each router handles whole before the next one can
// start. So a batch has about this many messages over all its hops, and the routers of a long path work in
// parallel.
constexpr std::size_t kBatchMessageCount = 3000;
// Batches are paced to about the time that a router needs for a repair, so that none catches up with another.
// A slice that waits for a core starts all that have become due, since further frames would add to the load.
constexpr Duration kRepairInterval = std::chrono::microseconds(8);
// Each further failure may extend the wait for the diagnosis, up to this time in all.
constexpr Duration kMaxDiagnosisTime = std::chrono::milliseconds(8);
// The repairs of a failure aim at the time that this share of them needs on the old routes, plus a detour.
constexpr std::ptrdiff_t kTargetPercent = 95;
constexpr Duration kDetourTime = std::chrono::milliseconds(4);
constexpr Duration kMaxTargetTime = std::chrono::milliseconds(20);

LinkId get_lost_link(const Hop& hop) {
  const auto* detached = hop.find_state<upstream::Detached>();
  POMONA_CHECK(detached != nullptr && hop.path.hop_index > 0, "hop {} of {}/{} needs no bypass",
               hop.path.hop_index, hop.path.name.head_end, hop.path.name.name);
  return detached->lost_link;
}

}  // namespace

Restoration::Restoration(Context& context, const RouterSettings& settings, TeDatabase& ted,
                         Signaling& signaling, const PlanTable& plans, DatagramForwarder& datagrams)
    : context_(context),
      settings_(settings),
      ted_(ted),
      signaling_(signaling),
      repair_(signaling.get_segment_repair()),
      plans_(plans),
      notifier_(context, ted),
      router_(context, settings, ted, signaling),
      region_(context, settings, ted, repair_, notifier_, router_) {
  datagrams.add_handler(wire::DatagramPayload::kAbandoned, [this](const auto& payload, auto&& /*bytes*/) {
    router_.handle_abandoned_lsps(payload.abandoned());
  });
}

void Restoration::handle_adjacency_down(LinkId link, bool is_silent) {
  if (is_silent) {
    const TimePoint end_time = context_.now.monotonic + settings_.timers.keepalive_interval;
    notifier_.extend_silence(end_time);
    // The lease at the other end of the link may expire that much later.
    repair_.postpone_timeouts(end_time);
  }
  if (settings_.restoration.repairs_segments()) {
    notifier_.handle_adjacency_down(link);
    region_.handle_adjacency_down();
  }
}

Duration Restoration::get_withdrawal_delay() const {
  return settings_.restoration.repairs_segments() && signaling_.get_evidence().has_entries()
             ? kRepairWindow - kWithdrawalLead
             : Duration{};
}

void Restoration::run_due_work() {
  region_.update_state();
  notifier_.run_due_work();
  repair_.run_due_work();
  take_detached_hops();
  if (region_.is_active()) {
    region_.run_due_work();
    signaling_.resume_waiting_hops();
  }
  if (!detached_hops_.empty() || router_.has_queued_hops()) {
    repair_detached_hops();
    signaling_.resume_waiting_hops();
    take_detached_hops();
  }
  for (const EndedRepair& ended : repair_.take_ended_repairs()) {
    router_.report_abandoned_lsp(ended.lsp, ended.head_end, ended.context, std::nullopt);
  }
  router_.send_abandoned_lsps();
}

TimePoint Restoration::get_next_deadline() const {
  if (router_.has_queued_hops() || router_.has_abandoned_lsps()) {
    return context_.now.monotonic;
  }
  return std::min({repair_.get_next_deadline(), notifier_.get_next_deadline(), region_.get_next_deadline(),
                   detached_hops_.empty() ? kNever : get_batch_time()});
}

TimePoint Restoration::get_batch_time() const {
  return next_batch_time_.value_or(std::min(diagnosis_deadline_, ted_.get_diagnosis().evidence_deadline));
}

void Restoration::fill_status(StatusView& status) const {
  status.has_pending_work |= get_next_deadline() != kNever;
  status.counters["repairs_planned"] = planned_repair_count_;
  router_.fill_status(status);
  region_.fill_status(status);
}

void Restoration::take_detached_hops() {
  if (region_.is_active()) {
    std::ranges::copy(repair_.take_detached_hops(), std::back_inserter(detached_hops_));
    for (const DetachedHop& detached : std::exchange(detached_hops_, {})) {
      region_.add_hop(detached);
    }
    next_batch_time_.reset();
    return;
  }
  const bool was_waiting = !detached_hops_.empty();
  std::vector<Duration> times;  // From here to the head-ends, on the old routes.
  for (const DetachedHop& detached : repair_.take_detached_hops()) {
    const Hop* hop = repair_.find_detached_hop(detached);
    if (hop != nullptr && hop->find_state<upstream::Detached>()->cause == DetachCause::kLinkFailure) {
      detached_hops_.push_back(detached);
      times.push_back((hop->path.round_trip / 2) + (kRepairHopTime * hop->path.hop_index));
    } else {
      router_.add_hop(detached);
    }
  }
  if (!was_waiting && !detached_hops_.empty()) {
    diagnosis_deadline_ = context_.now.monotonic + kMaxDiagnosisTime;
    const auto time = times.begin() + (std::ssize(times) * kTargetPercent / 100);
    std::ranges::nth_element(times, time);
    router_.set_target_time(context_.now.monotonic + std::min(*time + kDetourTime, kMaxTargetTime));
  }
}

// Planned repairs go first, since their plan has counted their bandwidth.
void Restoration::repair_detached_hops() {
  const bool is_batch_due = !detached_hops_.empty() && get_batch_time() <= context_.now.monotonic;
  if (!is_batch_due && !router_.has_queued_hops()) {
    return;
  }
  excluded_edges_ = list_excluded_edges();
  router_.set_excluded_edges(excluded_edges_);
  if (is_batch_due) {
    start_planned_batch();
  }
  for (const LinkPlan* plan : std::exchange(used_plans_, {})) {
    for (const LinkPlan::Residual& residual :
         !router_.has_queued_hops() ? std::span<const LinkPlan::Residual>() : plan->residuals) {
      ted_.record_report(residual.owner, residual.link, residual.free_mbps);
    }
  }
  if ((!is_batch_due || detached_hops_.empty()) && router_.has_queued_hops()) {
    router_.route_queued_hops(kBatchMessageCount);
  }
}

void Restoration::start_planned_batch() {
  const TimePoint now = context_.now.monotonic;
  auto overdue_count = (now - next_batch_time_.value_or(now)) / kRepairInterval;
  Duration batch_duration{};
  for (std::size_t count = 0, message_count = 0;
       !detached_hops_.empty() && count < kMaxRepairsPerSlice && message_count < kBatchMessageCount;
       ++count, detached_hops_.pop_front()) {
    Hop* hop = repair_.find_detached_hop(detached_hops_.front());
    if (hop == nullptr) {
      continue;
    }
    context_.budget.charge(kPlannedRepairUnits);
    const std::size_t earlier_count = router_.get_message_count();
    if (!follow_plan(*hop)) {
      router_.add_hop(detached_hops_.front());
    } else if (overdue_count-- <= 0) {
      message_count += router_.get_message_count() - earlier_count;
      batch_duration += kRepairInterval;
    }
  }
  next_batch_time_ = detached_hops_.empty() ? std::nullopt : std::optional(now + batch_duration);
}

void Restoration::handle_feedback(const wire::RepairFeedback& feedback) {
  router_.get_full_links().handle_feedback(feedback);
  const Duration silence = std::min(Duration(feedback.silence_us()), settings_.timers.keepalive_interval);
  notifier_.extend_silence(context_.now.monotonic + silence);
}

void Restoration::add_feedback(LinkId link, wire::Frame& frame, std::size_t max_bytes) {
  const wire::SignalingBatch& batch = frame.signaling();
  if (batch.splices().empty() && batch.repair_errors().empty() &&
      std::ranges::none_of(batch.repair_resvs(), &wire::RepairResv::has_path)) {
    return;
  }
  notifier_.add_known_failures(link, frame, max_bytes / 2);
  router_.get_full_links().fill_feedback(link, *frame.mutable_repair_feedback(), max_bytes / 2);
}

// A link of a conduit that has failed silently may be down although its lease has not expired yet.
std::vector<EdgeIndex> Restoration::list_excluded_edges() {
  const auto failed_edges = ted_.get_failed_edges();
  std::vector<EdgeIndex> edges(failed_edges.begin(), failed_edges.end());
  if (notifier_.is_silence_open()) {
    for (const GroupId srlg : ted_.get_diagnosis().unconfirmed_srlgs) {
      std::ranges::copy(ted_.get_srlg_index().find_edges(srlg), std::back_inserter(edges));
    }
  }
  std::ranges::sort(edges);
  return edges;
}

bool Restoration::follow_plan(Hop& hop) {
  const LinkId lost_link = get_lost_link(hop);
  const FailureDiagnosis& diagnosis = ted_.get_diagnosis();
  const bool is_guess = diagnosis.suspects.empty() && notifier_.is_silence_open();
  const Route& route = hop.path.explicit_route;
  for (const GroupId srlg : is_guess ? diagnosis.unconfirmed_srlgs : diagnosis.suspects) {
    const LinkPlan* plan = settings_.restoration.plans ? plans_.find_plan(lost_link, srlg) : nullptr;
    if (plan == nullptr) {
      continue;
    }
    if (std::ranges::count(used_plans_, plan) == 0) {
      used_plans_.push_back(plan);
    }
    const PlanEntry* entry = plans_.find_entry(*plan, hop.path);
    if (entry == nullptr) {
      continue;
    }
    const Bypass& bypass = entry->bypass;
    if (std::ranges::any_of(bypass.edges, [this](EdgeIndex edge) {
          return ted_.is_suspect(edge) || std::ranges::binary_search(excluded_edges_, edge);
        })) {
      continue;
    }
    if (!admit_planned_route(hop.path, *entry)) {
      continue;
    }
    if (bypass.merge_index == 0) {
      router_.abandon_lsp(hop, ted_.make_route(bypass.edges));
      return true;
    }
    if (bypass.merge_index >= hop.path.hop_index && bypass.merge_index <= route.size()) {
      ++planned_repair_count_;
      router_.start_planned_repair(hop, bypass, entry->delays);
      return true;
    }
  }
  return false;
}

// Refuses an entry that a drain or a load has made worse than the planner knew. A last resort stays valid,
// since searches for it would race.
bool Restoration::admit_planned_route(const PathMessage& path, const PlanEntry& entry) {
  const Graph& graph = ted_.get_graph();
  EdgeList restricted_edges;
  std::ranges::copy_if(entry.bypass.edges, std::back_inserter(restricted_edges), [&](EdgeIndex edge) {
    return get_preferred_mbps(graph, graph.get_edge(edge)) < graph.get_edge(edge).free_mbps;
  });
  const EdgeList edges =
      restricted_edges.empty() ? EdgeList() : ted_.resolve_route(path.head_end, path.explicit_route);
  if (edges.empty()) {
    return restricted_edges.empty();
  }
  const RoutePenalties penalties =
      assess_penalties(ted_.get_bandwidth(), restricted_edges, edges, path.bandwidth_mbps);
  if ((penalties.is_drained && !entry.penalties.is_drained) ||
      (penalties.is_congested && !entry.penalties.is_congested)) {
    return false;
  }
  // Tunnels that each fit beside a load may congest the link together.
  ted_.assume_reserved(restricted_edges, path.bandwidth_mbps);
  return true;
}

}  // namespace pomona
