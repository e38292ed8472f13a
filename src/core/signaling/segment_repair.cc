#include "core/signaling/segment_repair.h"

#include <algorithm>

#include "core/signaling/message_codec.h"

namespace pomona {
namespace {

// A limit that is too high by less than this is not worth a LimitUpdate.
constexpr Duration kAgeLimitTolerance = kMaxWakeupDelay / 2;
// Timers are rounded up to this, so that the messages of one failure's timeouts share wake-ups and frames.
using TimerInterval = std::chrono::duration<Duration::rep, std::centi>;
// The router before a failure does not know the bypass. Its timeout covers a traversal of twice as many links
// as the old route has, plus twice this number.
constexpr std::size_t kBypassHopAllowance = 4;
constexpr WorkUnits kHopStepUnits = 1;
// A tunnel reads up until its PathErr has arrived, so the timers may spend the budget of this many slices.
constexpr WorkUnits kTimerBudgetMultiple = 8;

// Another repair has arrived first, and avoids the failure too. It may also have bypassed this one's merge
// point.
bool is_superseded(const Hop& branch_hop, const wire::RepairResv& resv) {
  const auto* bound = branch_hop.find_state<downstream::Bound>();
  return bound != nullptr && bound->is_repaired &&
         std::ranges::count(branch_hop.get_downstream_route(), LinkId{resv.lost_link()}) == 0;
}

void replace_upstream_route(Hop& hop, Route route) {
  const auto hop_index = static_cast<std::uint32_t>(route.size());
  std::ranges::copy(hop.get_downstream_route(), std::back_inserter(route));
  hop.path.explicit_route = std::move(route);
  hop.path.hop_index = hop_index;
}

// Returns null unless `hop` has a Merge. The caller changes its upstream state.
std::unique_ptr<Merge> take_merge(Hop& hop) {
  if (auto* merging = hop.find_state<upstream::Merging>()) {
    return std::move(merging->merge);
  }
  auto* detached = hop.find_state<upstream::Detached>();
  return detached != nullptr ? std::move(detached->merge) : nullptr;
}

}  // namespace

SegmentRepair::SegmentRepair(Context& context, const RouterSettings& settings, const Ledger& ledger,
                             HopTable& hops, EvidenceTable& evidence, HopLifecycle& lifecycle,
                             const TransitRouter& transit_router)
    : context_(context),
      settings_(settings),
      own_id_(make_router_id(settings.name)),
      ledger_(ledger),
      hops_(hops),
      evidence_(evidence),
      lifecycle_(lifecycle),
      transit_router_(transit_router) {}

bool SegmentRepair::is_repairable(const Hop& hop) const {
  return hop.is_established() && !hop.path.is_head_end_routed && settings_.restoration.repairs_segments();
}

void SegmentRepair::handle_adjacency_down(LinkId link) {
  const TimePoint now = context_.now.monotonic;
  for (const Label label : hops_.list_labels(link)) {
    Hop& hop = *hops_.find_by_label(label);
    if (hop.get_out_link() != link) {
      is_repairable(hop) && !hop.has_state<downstream::Broken>() ? detach_hop(hop, link)
                                                                 : lifecycle_.tear_down_hop(hop);
    } else if (!hop.is_established() || hop.has_state<upstream::Detached>() || hop.get_in_link() == link) {
      lifecycle_.fail_hop(hop);
    } else {
      lifecycle_.break_hop(hop, now);
      // Most repairs are over within the least timeout, so only the others pay for measuring their routes.
      start_timer(hop, is_repairable(hop) ? now + context_.overload.get_path_timeout(0, {}) : TimePoint());
    }
  }
}

void SegmentRepair::detach_hop(Hop& hop, LinkId lost_link, std::optional<RepairErrMessage> refusal) {
  evidence_.stop_listing(hop.in_label, hop.get_in_link());
  hops_.set_upstream(hop, upstream::Detached{lost_link, take_merge(hop)});
  detached_hops_.push_back({hop.in_label, hop.path.lsp, refusal});
}

Hop* SegmentRepair::find_detached_hop(const DetachedHop& detached) {
  Hop* hop = hops_.find_by_label(detached.label);
  return hop != nullptr && hop->has_state<upstream::Detached>() && hop->path.lsp == detached.lsp ? hop
                                                                                                 : nullptr;
}

void SegmentRepair::record_progress(const Hop& hop) {
  if (hop.has_state<downstream::Broken>()) {
    postpone_timeouts(context_.now.monotonic);
  }
}

void SegmentRepair::handle_abandoned_lsp(LspId lsp, PlannedRoute planned_route) {
  if (Hop* hop = hops_.find(lsp); hop != nullptr && hop->has_state<downstream::Broken>()) {
    record_progress(*hop);
    lifecycle_.fail_hop(*hop, std::move(planned_route));
  }
}

void SegmentRepair::handle_message(SpliceMessage splice, LinkId link) {
  if (Hop* hop = hops_.find_by_in_link(splice.lsp, link, splice.label)) {
    splice_hop(*hop, std::move(splice));
  }
}

void SegmentRepair::splice_hop(Hop& hop, SpliceMessage splice) {
  const auto kept_route = std::span(splice.route).subspan(splice.merge_index);
  const bool is_before_merge = hop.get_downstream_route().size() > kept_route.size();
  // Another repair may have changed the route.
  if (!hop.has_state<downstream::Bound, downstream::TailEnd>() ||
      (!is_before_merge && !std::ranges::equal(hop.get_downstream_route(), kept_route))) {
    abandon_hop(hop);
  } else if (is_before_merge) {
    lifecycle_.send_downstream(hop, std::move(splice));
    lifecycle_.release_hop(hop);
  } else {
    merge_hop(hop, std::move(splice));
  }
}

void SegmentRepair::merge_hop(Hop& hop, SpliceMessage splice) {
  // The age limit leaves out the round trip from the head-end, which includes that of the bypass.
  const Duration round_trip = kTargetEvidenceAge - splice.age_limit.extend({}, splice.merge_index).age;
  const TimePoint deadline =
      context_.now.monotonic +
      context_.overload.get_path_timeout(splice.merge_index - splice.branch_index, round_trip);
  start_timer(hop, deadline);
  std::unique_ptr<Merge> merge = take_merge(hop);
  if (!merge) {
    merge = std::make_unique<Merge>(Merge{std::move(hop.path.explicit_route), hop.path.hop_index,
                                          std::min(splice.lost_index, hop.path.hop_index - 1)});
  }
  merge->lost_link = splice.lost_link;
  merge->deadline = deadline;
  ++merge->attempt_count;
  const LinkId link = splice.route[splice.merge_index - 1];
  evidence_.stop_listing(hop.in_label, hop.get_in_link());
  hops_.set_upstream(hop, upstream::Merging{{link}, std::move(merge)});
  hop.path.explicit_route = std::move(splice.route);
  hop.path.hop_index = splice.merge_index;

  const Duration old_age_limit = evidence_.get_limit(hop.in_label).age;
  evidence_.set_limit(hop.in_label, splice.age_limit);
  // The RouteUpdate suffices if the evidence meets the new limit until then.
  const Duration max_age = splice.age_limit.age + kAgeLimitTolerance;
  if (max_age < old_age_limit && !evidence_.has_evidence_since(hop.in_label, deadline - max_age)) {
    lifecycle_.send_limit_update(hop);
  }
  if (!lifecycle_.has_adjacency(link)) {
    retry_merge(hop, {hop.path.lsp, hop.in_label, ReasonCode::kLinkDown, own_id_, link});
    return;
  }
  send_repair_resv(hop, {splice.lost_link, splice.branch_index, splice.is_planned});
  // The failure may have lost the notice.
  if (hop.open_notice && std::ranges::count(hop.get_downstream_route(), hop.open_notice->link) > 0) {
    lifecycle_.send_upstream(hop, *hop.open_notice);
  }
}

void SegmentRepair::handle_message(const RepairErrMessage& error, LinkId link) {
  Hop* hop = hops_.find_by_in_link(error.lsp, link, error.label);
  if (hop == nullptr) {
    return;
  }
  if (hop->has_state<upstream::Merging>() && !hop->has_state<downstream::Broken>()) {
    retry_merge(*hop, error);
  } else {
    lifecycle_.send_downstream(*hop, error);
    lifecycle_.release_hop(*hop);
  }
}

// The route downstream stays, since those hops may have been repaired meanwhile.
void SegmentRepair::retry_merge(Hop& hop, const RepairErrMessage& refusal) {
  const Merge& merge = *hop.find_merge();
  replace_upstream_route(hop, {merge.old_route.begin(), merge.old_route.begin() + merge.old_hop_index});
  detach_hop(hop, merge.lost_link, refusal);
}

void SegmentRepair::handle_message(const wire::RepairResv& resv, LinkId link) {
  if (!resv.has_path()) {
    update_prefix(resv, link);
    return;
  }
  evidence_.unbind_label(link, resv.label());
  resv.path().hop_index() == resv.branch_index() ? join_bypass(resv, link) : extend_bypass(resv, link);
}

void SegmentRepair::extend_bypass(const wire::RepairResv& resv, LinkId link) {
  PathMessage path = decode_message(resv.path());
  path.lsp.lsp_id = resv.lsp_id();
  --path.hop_index;
  const LinkId in_link = path.explicit_route[path.hop_index - 1];
  if (path.lsp != decode_lsp(resv) || hops_.find(path.lsp) != nullptr || hops_.is_full()) {
    refuse_repair(resv, link, ReasonCode::kUnreachable);
  } else if (!lifecycle_.has_adjacency(in_link)) {
    refuse_repair(resv, link, ReasonCode::kLinkDown, in_link);
  } else if (admit_repair(path, resv, link)) {
    accept_repair(hops_.insert(std::move(path), upstream::Bound{in_link}, downstream::Bound{{link}}), resv,
                  link, resv.branch_index());
  }
}

// Equal routes up to here show that this hop lies before the failure, so the bypass closes no loop.
void SegmentRepair::join_bypass(const wire::RepairResv& resv, LinkId link) {
  Hop* hop = hops_.find(decode_lsp(resv));
  Route route = decode_ids<Route>(resv.path().explicit_route());
  if (hop == nullptr || !hop->has_state<downstream::Bound, downstream::Broken>() ||
      hop->get_out_link() == link || is_superseded(*hop, resv) ||
      !std::ranges::equal(hop->get_upstream_route(), std::span(route).first(resv.branch_index()))) {
    refuse_repair(resv, link, ReasonCode::kUnreachable);
  } else if (admit_repair(hop->path, resv, link)) {
    record_progress(*hop);
    lifecycle_.send_downstream(*hop, PathTearMessage{hop->path.lsp});
    lifecycle_.release_out_link(*hop);
    hop->path.explicit_route = std::move(route);
    accept_repair(*hop, resv, link, hop->path.hop_index);
  }
}

void SegmentRepair::update_prefix(const wire::RepairResv& resv, LinkId link) {
  Hop* hop = hops_.find_by_out_link(decode_lsp(resv), link);
  if (hop == nullptr || hop->get_out_label() != resv.label()) {
    return;
  }
  if (!hop->is_established() || hop->path.hop_index + 1 + resv.downstream_route_size() > kMaxHopCount) {
    lifecycle_.send_downstream(*hop, PathTearMessage{hop->path.lsp});
    lifecycle_.fail_hop(*hop);
    return;
  }
  hop->path.explicit_route.resize(hop->path.hop_index + 1);
  for (const std::uint64_t id : resv.downstream_route()) {
    hop->path.explicit_route.push_back(LinkId{id});
  }
  accept_repair(*hop, resv, link, hop->path.hop_index);
}

// A repair never preempts.
bool SegmentRepair::admit_repair(const PathMessage& path, const wire::RepairResv& resv, LinkId link) {
  const bool is_admitted = lifecycle_.reserve_link(link, path, ReserveMode::kUnreservedOnly).has_value();
  if (!is_admitted) {
    refuse_repair(resv, link, ReasonCode::kInsufficientBandwidth, link);
  }
  return is_admitted;
}

void SegmentRepair::refuse_repair(const wire::RepairResv& resv, LinkId link, ReasonCode reason,
                                  LinkId refusing_link) {
  ++refusal_count_;
  lifecycle_.get_outbox(link).add(RepairErrMessage{decode_lsp(resv), resv.label(), reason, own_id_,
                                                   refusing_link, ledger_.get_link(link).get_free_mbps()});
}

void SegmentRepair::accept_repair(Hop& hop, const wire::RepairResv& resv, LinkId link,
                                  std::uint32_t branch_index) {
  lifecycle_.bind_downstream(hop, {{link}, resv.label(), /*is_repaired=*/true});
  const bool is_head_end = hop.has_state<upstream::HeadEnd>();
  // The hop is not listed until its RepairResv has left, so no evidence for the new route confirms the old
  // one.
  if (!is_head_end) {
    evidence_.stop_listing(hop.in_label, hop.get_in_link());
  }
  const AgeLimit limit = decode_age_limit(resv);
  evidence_.confirm_hop(hop.in_label, link, resv.label(), resv.age_ms(), limit);
  // A merge point knows only the declared delays of its bypass. If the measured ones are longer, the limits
  // that a RepairResv adds up exceed the target, and the head-end assigns them again from there.
  if (is_head_end &&
      (limit.age >= kTargetEvidenceAge || limit.age + limit.hop_allowance + evidence_.get_round_trip(link) >
                                              kTargetEvidenceAge + kAgeLimitTolerance)) {
    lifecycle_.send_limit_update(hop);
  }
  send_repair_resv(hop, {LinkId{resv.lost_link()}, branch_index, resv.is_planned()});
}

// A RepairResv that is already queued carries the new route too, and a Detached hop's next one will.
void SegmentRepair::send_repair_resv(Hop& hop, const QueuedRepair& repair) {
  if (auto* head_end = hop.find_state<upstream::HeadEnd>()) {
    head_end->is_repair_planned = repair.is_planned;
    if (const auto evidence_time = evidence_.take_repair(hop.in_label, context_.now.monotonic)) {
      report_repair(hop, *evidence_time);
    }
  } else if (auto* bound = hop.find_state<upstream::Bound>(); bound != nullptr && !bound->queued_repair) {
    bound->queued_repair = repair;
    lifecycle_.get_outbox(bound->link).add(QueuedRepairResv{hop.in_label});
  }
}

void SegmentRepair::report_repairs() {
  for (const auto& [label, evidence_time] : evidence_.take_repairs(context_.now.monotonic)) {
    report_repair(*hops_.find_by_label(label), evidence_time);
  }
}

void SegmentRepair::report_repair(const Hop& hop, TimePoint evidence_time) {
  lifecycle_.send_to_head_end(RepairedMessage{hop.path.lsp, hop.path.explicit_route,
                                              hop.find_state<upstream::HeadEnd>()->is_repair_planned,
                                              evidence_time});
}

void SegmentRepair::handle_message(RouteUpdateMessage update, LinkId link) {
  Hop* hop = hops_.find_by_in_link(update.lsp, link, update.label);
  if (hop == nullptr || !hop->is_established() ||
      update.upstream_route.size() + hop->get_downstream_route().size() > kMaxHopCount) {
    return;
  }
  replace_upstream_route(*hop, std::move(update.upstream_route));
  hops_.count_change(*hop);
  if (std::optional<QueuedRepair>& repair = hop->find_state<upstream::Bound>()->queued_repair) {
    repair->branch_index = hop->path.hop_index;
  }
  evidence_.update_limit(hop->in_label, link, update.age_limit, context_.now.monotonic);
  send_route_update(*hop);
}

void SegmentRepair::send_route_update(const Hop& hop) {
  if (hop.has_state<downstream::Bound>()) {
    const auto route = std::span(hop.path.explicit_route).first(hop.path.hop_index + 1);
    const AgeLimit limit =
        evidence_.compute_next_limit(hop.in_label, hop.get_out_link(), hop.get_downstream_route().size());
    lifecycle_.send_downstream(
        hop, RouteUpdateMessage{
                 .lsp = hop.path.lsp, .upstream_route = {route.begin(), route.end()}, .age_limit = limit});
  }
}

void SegmentRepair::start_timer(const Hop& hop, TimePoint time) {
  timers_.emplace(std::chrono::ceil<TimerInterval>(time), hop.in_label);
}

void SegmentRepair::run_due_work() {
  while (!timers_.empty() && timers_.begin()->first <= context_.now.monotonic) {
    if (Hop* hop = hops_.find_by_label(timers_.extract(timers_.begin()).value().second)) {
      expire_timeouts(*hop);
    }
    context_.budget.charge(kHopStepUnits);
    if (context_.budget.is_exhausted(kTimerBudgetMultiple)) {
      break;
    }
  }
  for (WorkShare share(context_.budget, kHopStepUnits);
       lifecycle_.has_lost_reservations() && share.take_step();) {
    lifecycle_.release_lost_reservation();
  }
}

void SegmentRepair::expire_timeouts(Hop& hop) {
  const TimePoint now = context_.now.monotonic;
  if (const auto* merging = hop.find_state<upstream::Merging>();
      merging != nullptr && merging->merge->deadline <= now) {
    hops_.set_upstream(hop, upstream::Bound{merging->link, merging->queued_repair});
    send_route_update(hop);
  }
  const auto* broken = hop.find_state<downstream::Broken>();
  if (broken == nullptr) {
    return;
  }
  if (is_repairable(hop)) {
    if (const TimePoint deadline = std::max(broken->since, wait_start_) + compute_repair_timeout(hop);
        now < deadline) {
      start_timer(hop, deadline);
      return;
    }
    ++timeout_count_;
  }
  lifecycle_.fail_hop(hop);
}

// After kMaxEvidenceAge, the head-end no longer waits for the repair either.
Duration SegmentRepair::compute_repair_timeout(const Hop& hop) const {
  return std::min(kMaxEvidenceAge,
                  context_.overload.get_path_timeout(hop.path.explicit_route.size() + kBypassHopAllowance,
                                                     transit_router_.estimate_round_trip(hop.path)));
}

TimePoint SegmentRepair::get_next_deadline() const {
  if (!detached_hops_.empty() || lifecycle_.has_lost_reservations()) {
    return context_.now.monotonic;
  }
  return timers_.empty() ? kNever : std::max(timers_.begin()->first, context_.now.monotonic);
}

void SegmentRepair::fill_status(StatusView& status) const {
  status.counters["repairs_refused"] = refusal_count_;
  status.counters["repair_timeouts"] = timeout_count_;
}

}  // namespace pomona
