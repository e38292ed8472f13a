#include "core/restoration/restoration.h"

#include <algorithm>

#include "core/datagram/datagram_forwarder.h"
#include "core/model/invariant.h"
#include "core/placement/placement.h"
#include "core/signaling/message_codec.h"

namespace pomona {
namespace {

// Most repairs are over by then, and the record still floods ahead of the work that has waited for them.
constexpr Duration kWithdrawalDelay = kRepairWindow - std::chrono::milliseconds(30);
constexpr std::uint32_t kMaxRepairAttemptCount = 4;
// A search looks near the failure first, which is faster and keeps more of the path.
constexpr std::array kSearchWindows{BypassWindow{3, 3}, BypassWindow{}};
constexpr WorkUnits kPlannedRepairUnits = 2;

LinkId get_lost_link(const Hop& hop) {
  const auto* detached = hop.find_state<upstream::Detached>();
  POMONA_CHECK(detached != nullptr && hop.path.hop_index > 0, "hop {} of {}/{} needs no bypass",
               hop.path.hop_index, hop.path.name.head_end, hop.path.name.name);
  return detached->lost_link;
}

// Returns the index of the link that has failed, in the route that `hop` had before its first bypass.
std::uint32_t get_lost_index(const Hop& hop) {
  return hop.find_merge() != nullptr ? hop.find_merge()->lost_index : hop.path.hop_index - 1;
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
      notifier_(ted) {
  datagrams.add_handler(wire::DatagramPayload::kAbandoned, [this](const auto& payload, auto&& /*bytes*/) {
    for (const wire::AbandonedLsps::Lsp& lsp : payload.abandoned().lsps()) {
      repair_.handle_abandoned_lsp(decode_lsp(lsp), decode_planned_route(lsp));
    }
  });
}

void Restoration::handle_adjacency_down(LinkId link, bool is_silent) {
  if (is_silent) {
    silence_ends_at_ = context_.now.monotonic + settings_.timers.keepalive_interval;
    // The lease at the other end of the link may expire that much later.
    repair_.postpone_timeouts(silence_ends_at_);
  }
  if (settings_.restoration.repairs_segments()) {
    notifier_.handle_adjacency_down(link);
  }
}

Duration Restoration::get_withdrawal_delay() const {
  return settings_.restoration.repairs_segments() && signaling_.get_evidence().has_entries()
             ? kWithdrawalDelay
             : Duration{};
}

void Restoration::run_due_work() {
  repair_.run_due_work();
  take_detached_hops();
  if (!detached_hops_.empty() || !unplanned_hops_.empty()) {
    repair_detached_hops();
    signaling_.resume_waiting_hops();
    take_detached_hops();
  }
}

TimePoint Restoration::get_next_deadline() const {
  if (!unplanned_hops_.empty()) {
    return context_.now.monotonic;
  }
  return std::min(repair_.get_next_deadline(), detached_hops_.empty() ? kNever : get_diagnosis_deadline());
}

TimePoint Restoration::get_diagnosis_deadline() const {
  return std::min(diagnosis_deadline_, ted_.get_diagnosis().evidence_deadline);
}

void Restoration::fill_status(StatusView& status) const {
  status.has_pending_work |= get_next_deadline() != kNever;
  status.counters["repairs_planned"] = planned_repair_count_;
  status.counters["repairs_searched"] = searched_repair_count_;
  status.counters["repairs_abandoned"] = abandoned_count_;
}

void Restoration::take_detached_hops() {
  const bool was_waiting = !detached_hops_.empty();
  for (const DetachedHop& detached : repair_.take_detached_hops()) {
    if (detached.refusal) {
      learn_from_refusal(*detached.refusal);
    }
    (detached.refusal ? unplanned_hops_ : detached_hops_).push_back(detached);
  }
  if (!was_waiting && !detached_hops_.empty()) {
    diagnosis_deadline_ = ted_.get_diagnosis().evidence_deadline;
  }
}

// Planned repairs go first, since their plan has counted their bandwidth.
void Restoration::repair_detached_hops() {
  const bool is_diagnosed = get_diagnosis_deadline() <= context_.now.monotonic;
  if (!is_diagnosed && unplanned_hops_.empty()) {
    return;
  }
  excluded_edges_ = list_excluded_edges();
  const std::uint64_t earlier_repair_count = planned_repair_count_;
  for (WorkShare share(context_.budget, kPlannedRepairUnits);
       is_diagnosed && !detached_hops_.empty() && share.take_step(); detached_hops_.pop_front()) {
    const DetachedHop& detached = detached_hops_.front();
    if (Hop* hop = repair_.find_detached_hop(detached); hop != nullptr && !follow_plan(*hop)) {
      unplanned_hops_.push_back(detached);
    }
  }
  for (const LinkPlan* plan : std::exchange(used_plans_, {})) {
    for (const LinkPlan::Residual& residual :
         unplanned_hops_.empty() ? std::span<const LinkPlan::Residual>() : plan->residuals) {
      ted_.record_report(residual.owner, residual.link, residual.free_mbps);
    }
  }
  // The planned repairs leave before the first search.
  const bool has_sent_repairs = planned_repair_count_ > earlier_repair_count;
  for (WorkShare share(context_.budget); !has_sent_repairs && !unplanned_hops_.empty() && share.take_step();
       unplanned_hops_.pop_front()) {
    if (Hop* hop = repair_.find_detached_hop(unplanned_hops_.front())) {
      search_bypass(*hop, unplanned_hops_.front());
    }
  }
  for (const auto& [router, payload] : std::exchange(abandoned_lsps_, {})) {
    ted_.send_datagram(router, payload);
  }
}

// A link of a conduit that has failed silently may be down although its lease has not expired yet.
std::vector<EdgeIndex> Restoration::list_excluded_edges() {
  const auto failed_edges = ted_.get_failed_edges();
  std::vector<EdgeIndex> edges(failed_edges.begin(), failed_edges.end());
  if (context_.now.monotonic < silence_ends_at_) {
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
  const bool is_guess = diagnosis.suspects.empty() && context_.now.monotonic < silence_ends_at_;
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
      abandon_lsp(hop, ted_.make_route(bypass.edges));
      return true;
    }
    if (bypass.merge_index >= hop.path.hop_index && bypass.merge_index <= route.size()) {
      start_repair(hop, bypass, entry->delays, true);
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

void Restoration::search_bypass(Hop& hop, const DetachedHop& detached) {
  const PathMessage& path = hop.path;
  const EdgeList edges = ted_.resolve_route(path.head_end, path.explicit_route);
  const bool is_retry_exhausted =
      (detached.refusal && detached.refusal->reason == ReasonCode::kUnreachable) ||
      (hop.find_merge() != nullptr && hop.find_merge()->attempt_count >= kMaxRepairAttemptCount);
  if (!settings_.restoration.detours || edges.size() != path.explicit_route.size() || is_retry_exhausted) {
    abandon_lsp(hop, std::nullopt);
    return;
  }
  const auto suffix = std::span(edges).subspan(path.hop_index);
  if (std::ranges::any_of(suffix, [this](EdgeIndex edge) { return ted_.has_failed(edge); })) {
    repair_.abandon_hop(hop);  // The router beyond that failure repairs the LSP.
    return;
  }
  const BandwidthView& bandwidth = ted_.get_bandwidth();
  LostRange lost = find_lost_range(bandwidth, excluded_edges_, edges);
  // A merge point that no notification has reached knows only that the hops before it are gone.
  const std::uint32_t lost_index = detached.refusal ? get_lost_index(hop) : path.hop_index - 1;
  lost = {lost.end > 0 ? std::min(lost.begin, lost_index) : lost_index, std::max(lost.end, path.hop_index)};
  const PathQuery query{.bandwidth_mbps = path.bandwidth_mbps,
                        .priority = path.priority,
                        .constraints = path.constraints.get(),
                        .excluded_edges = excluded_edges_};
  for (const BypassWindow window : kSearchWindows) {
    if (const std::optional<Bypass> bypass =
            find_bypass(ted_.get_finder(), bandwidth, query, edges, lost, window)) {
      ted_.assume_reserved(bypass->edges, path.bandwidth_mbps);
      start_repair(hop, *bypass, measure_repair(ted_, edges, *bypass), false);
      return;
    }
  }
  abandon_lsp(hop, std::nullopt);
}

void Restoration::learn_from_refusal(const RepairErrMessage& refusal) {
  const Graph& graph = ted_.get_graph();
  if (refusal.reason == ReasonCode::kInsufficientBandwidth) {
    ted_.record_report(refusal.router, refusal.link, refusal.free_mbps);
  } else if (const EdgeIndex edge = graph.find_edge(graph.find_node(refusal.router), refusal.link);
             edge != kNoEdge) {
    ted_.record_failure(edge);
  }
}

// The age limit of a hop reflects the measured round trip from the head-end, until a splice replaces it.
Duration Restoration::compute_undeclared_round_trip(const Hop& hop) const {
  const PathMessage& path = hop.path;
  const EdgeList edges = ted_.resolve_route(path.head_end, path.explicit_route);
  if (hop.find_merge() != nullptr || edges.size() < path.hop_index) {
    return {};
  }
  const Duration declared_delay = ted_.measure_path(std::span(edges).first(path.hop_index)).delay;
  return kTargetEvidenceAge -
         signaling_.get_evidence().get_limit(hop.in_label).extend(2 * declared_delay, path.hop_index).age;
}

void Restoration::start_repair(Hop& hop, const Bypass& bypass, RepairDelays delays, bool is_planned) {
  const Route& old_route = hop.path.explicit_route;
  const auto suffix_size = static_cast<std::ptrdiff_t>(old_route.size() - bypass.merge_index);
  SpliceMessage splice{.lsp = hop.path.lsp,
                       .branch_index = bypass.branch_index,
                       .merge_index = static_cast<std::uint32_t>(bypass.branch_index + bypass.edges.size()),
                       .is_planned = is_planned,
                       .lost_index = get_lost_index(hop),
                       .lost_link = get_lost_link(hop)};
  if (splice.merge_index + suffix_size > kMaxHopCount) {
    abandon_lsp(hop, std::nullopt);
    return;
  }
  splice.route.reserve(splice.merge_index + suffix_size);
  splice.route.assign(old_route.begin(), old_route.begin() + bypass.branch_index);
  for (const EdgeIndex edge : bypass.edges) {
    splice.route.push_back(ted_.get_graph().get_details(edge).link);
  }
  splice.route.insert(splice.route.end(), old_route.end() - suffix_size, old_route.end());
  splice.age_limit = AgeLimit::compute_for_tail_end(splice.route.size(),
                                                    2 * delays.total + compute_undeclared_round_trip(hop))
                         .extend(2 * delays.suffix, suffix_size);
  ++(is_planned ? planned_repair_count_ : searched_repair_count_);
  repair_.splice_hop(hop, std::move(splice));
}

// A merge point does not know whether its RepairResv has arrived, so the router before the failure of either
// route may be waiting.
void Restoration::abandon_lsp(Hop& hop, const PlannedRoute& planned_route) {
  ++abandoned_count_;
  const Graph& graph = ted_.get_graph();
  const auto notify_waiting_router = [&](const Route& route, std::size_t lost_index) {
    const EdgeList edges = ted_.resolve_route(hop.path.head_end, route);
    const LostRange lost = find_lost_range(ted_.get_bandwidth(), excluded_edges_, edges);
    const std::size_t index = std::min<std::size_t>(lost.end > 0 ? lost.begin : SIZE_MAX, lost_index);
    if (index < edges.size()) {
      const RouterId router = graph.get_node(graph.get_edge(edges[index]).from).id;
      wire::AbandonedLsps::Lsp& entry = *abandoned_lsps_[router].mutable_abandoned()->add_lsps();
      encode_lsp(hop.path.lsp, entry);
      encode_planned_route(planned_route, entry);
    }
  };
  const Merge* merge = hop.find_merge();
  if (merge != nullptr) {
    notify_waiting_router(merge->old_route, merge->lost_index);
  }
  if (merge == nullptr || merge->old_route != hop.path.explicit_route) {
    notify_waiting_router(hop.path.explicit_route, hop.path.hop_index - 1);
  }
  repair_.abandon_hop(hop);
}

}  // namespace pomona
