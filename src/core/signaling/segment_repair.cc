#include "core/signaling/segment_repair.h"

#include <algorithm>

#include "core/signaling/message_codec.h"
#include "core/signaling/repair_codec.h"

namespace pomona {
namespace {

// Timers are rounded up to this, so that the messages of one failure's timeouts share wake-ups and frames.
using TimerInterval = std::chrono::duration<Duration::rep, std::centi>;
// The router before a failure does not know the bypass. Its timeout covers a traversal of twice as many links
// as the old route has, plus twice this number.
constexpr std::size_t kBypassHopAllowance = 4;
// On a shorter path, a head-end's query costs little, and its reply shows what other abandoned LSPs have
// released.
constexpr Duration kLongRoundTrip = std::chrono::milliseconds(100);
constexpr WorkUnits kHopStepUnits = 1;
// A tunnel reads up until its PathErr has arrived, so the timers may spend the budget of this many slices.
constexpr WorkUnits kTimerBudgetMultiple = 8;

// Only a hop before a failure has its link in the route. It no longer has once another repair has arrived.
std::optional<std::uint32_t> find_lost_index(const Hop& hop, std::span<const LinkId> lost_links) {
  const auto route = hop.get_downstream_route();
  const auto link = std::ranges::find_first_of(route, lost_links);
  return link == route.end() ? std::nullopt
                             : std::optional<std::uint32_t>(hop.path.hop_index + (link - route.begin()));
}

void replace_route_from(Hop& hop, std::size_t index, std::span<const LinkId> links) {
  hop.path.explicit_route.resize(index);
  hop.path.explicit_route.insert(hop.path.explicit_route.end(), links.begin(), links.end());
}

void replace_upstream_route(Hop& hop, Route route) {
  const auto hop_index = static_cast<std::uint32_t>(route.size());
  std::ranges::copy(hop.get_downstream_route(), std::back_inserter(route));
  hop.path.explicit_route = std::move(route);
  hop.path.hop_index = hop_index;
}

// Returns null unless `hop` is Merging. The caller changes its upstream state.
std::unique_ptr<RepairContext> take_context(Hop& hop) {
  auto* merging = hop.find_state<upstream::Merging>();
  return merging != nullptr ? std::move(merging->context) : nullptr;
}

}  // namespace

RepairContext make_repair_context(const Hop& hop) {
  const auto& detached = *hop.find_state<upstream::Detached>();
  if (detached.lost_link == kNoLink) {
    return *detached.context;
  }
  const auto route = hop.get_upstream_route();
  return {.old_route = {route.begin(), route.end()},
          .earlier_lost_link = detached.context ? detached.context->old_route.back() : kNoLink};
}

SegmentRepair::SegmentRepair(Context& context, const RouterSettings& settings, const Ledger& ledger,
                             HopTable& hops, EvidenceTable& evidence, HopLifecycle& lifecycle,
                             const TransitRouter& transit_router)
    : context_(context),
      settings_(settings),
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
  std::erase_if(held_tears_, [link](const auto& entry) { return entry.first == link; });
  for (const Label label : hops_.list_labels(link)) {
    Hop& hop = *hops_.find_by_label(label);
    if (hop.get_out_link() != link) {
      is_repairable(hop) && !hop.has_state<downstream::Broken>()
          ? detach_hop(hop, {DetachCause::kLinkFailure, link, take_context(hop)})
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

void SegmentRepair::detach_hop(Hop& hop, upstream::Detached state, LinkSample full_link) {
  evidence_.stop_listing(hop.in_label, hop.get_in_link());
  hops_.set_upstream(hop, std::move(state));
  detached_hops_.push_back({hop.in_label, hop.path.lsp, full_link});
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

void SegmentRepair::record_path_error(const Hop& hop) {
  if (hop.has_state<upstream::Detached>()) {
    ended_repairs_.push_back({hop.path.lsp, hop.path.head_end, make_repair_context(hop)});
  }
}

// Each Broken hop has a timer.
void SegmentRepair::fail_broken_hops(const std::function<bool(const Hop&)>& is_lost) {
  context_.budget.charge(kHopStepUnits * timers_.size());
  for (const HopTimer& timer : timers_) {
    if (Hop* hop = hops_.find_by_label(timer.label);
        hop != nullptr && hop->has_state<downstream::Broken>() && is_lost(*hop)) {
      lifecycle_.fail_hop(*hop);
    }
  }
}

bool SegmentRepair::handle_abandoned_lsp(LspId lsp, std::span<const LinkId> lost_links,
                                         PlannedRoute planned_route) {
  Hop* hop = hops_.find(lsp);
  if (hop == nullptr || hop->has_state<upstream::Detached>()) {
    return false;
  }
  const std::optional<std::uint32_t> lost_index = find_lost_index(*hop, lost_links);
  if (!lost_index || !hop->is_established()) {
    return true;
  }
  const bool is_broken = hop->has_state<downstream::Broken>();
  // A hop that another failure has broken may belong to an old segment, whose PathErr ends at its branch
  // point.
  const bool reaches_head_end = !is_broken || hop->get_downstream_route().front() == lost_links.front();
  PathErrMessage error{.lsp = lsp,
                       .hop_index = is_broken ? hop->path.hop_index : *lost_index,
                       .recorded_route = hop->path.explicit_route,
                       .planned_route = std::move(planned_route)};
  // After a silent cut, the lease at this end of the link may expire later than the other end's.
  if (error.hop_index == hop->path.hop_index && hop->path.round_trip >= kLongRoundTrip) {
    error.full_links = lifecycle_.list_full_links(hop->path.bandwidth_mbps);
    // The head-end would first try the planned route without preemption.
    if (error.planned_route && std::ranges::find_first_of(*error.planned_route, error.full_links, {}, {},
                                                          &LinkSample::link) != error.planned_route->end()) {
      error.planned_route.reset();
    }
  }
  record_progress(*hop);
  lifecycle_.send_downstream(*hop, PathTearMessage{lsp});
  lifecycle_.forward_error(*hop, std::move(error));
  return reaches_head_end;
}

void SegmentRepair::handle_releases(const wire::SignalingBatch& batch, LinkId link, TimePoint arrival_time) {
  const auto& tears = batch.segment_tears();
  for (int index = 0; index < tears.size(); index += 4) {
    handle_message(SegmentTearMessage{{TunnelId{tears[index]}, tears[index + 1]},
                                      static_cast<Label>(tears[index + 2]),
                                      LinkId{tears[index + 3]}},
                   link);
  }
  for (const wire::Splice& splice : batch.splices()) {
    handle_message(decode_message(splice, batch, arrival_time), link);
  }
  for (const wire::RepairErr& error : batch.repair_errors()) {
    handle_message(decode_message(error), link);
  }
}

void SegmentRepair::handle_message(SpliceMessage splice, LinkId link) {
  if (Hop* hop = hops_.find_by_in_link(splice.lsp, link, splice.label)) {
    splice_hop(*hop, std::move(splice));
  } else if (hops_.find(splice.lsp) == nullptr) {
    ended_repairs_.push_back({splice.lsp, splice.head_end, std::move(splice.context)});
  }
}

void SegmentRepair::splice_hop(Hop& hop, SpliceMessage splice) {
  const auto route = hop.get_downstream_route();
  const auto kept_route = std::span(splice.route).subspan(splice.merge_index);
  // Another repair may have changed the route.
  const bool has_kept_route =
      route.size() >= kept_route.size() && std::ranges::equal(route.last(kept_route.size()), kept_route);
  if (!hop.has_state<downstream::Bound, downstream::TailEnd>()) {
    abandon_hop(hop);
  } else if (has_kept_route && route.size() > kept_route.size()) {
    splice.head_end = hop.path.head_end;
    lifecycle_.send_downstream(hop, std::move(splice));
    lifecycle_.release_hop(hop);
  } else if (has_kept_route && !splice.needs_search) {
    merge_hop(hop, std::move(splice));
  } else {
    detach_hop(hop,
               {DetachCause::kSplice, kNoLink, std::make_unique<RepairContext>(std::move(splice.context))});
  }
}

void SegmentRepair::merge_hop(Hop& hop, SpliceMessage splice) {
  auto context = std::make_unique<RepairContext>(std::move(splice.context));
  const LinkId link = splice.route[splice.merge_index - 1];
  if (const auto full_link = check_incoming_link(
          link, link == hop.get_in_link() ? 0 : hop.path.bandwidth_mbps, hop.path.priority)) {
    detach_hop(hop, {DetachCause::kBypassBlocked, kNoLink, std::move(context)}, *full_link);
    return;
  }
  evidence_.stop_listing(hop.in_label, hop.get_in_link());
  hops_.set_upstream(hop, upstream::Merging{{link}, std::move(context)});
  hop.path.explicit_route = std::move(splice.route);
  hop.path.hop_index = splice.merge_index;

  // The age limit leaves out the round trip from the head-end, which includes that of the bypass.
  const Duration round_trip = kTargetEvidenceAge - splice.age_limit.extend({}, splice.merge_index).age;
  const TimePoint update_time = context_.now.monotonic +
                                context_.overload.get_path_timeout(splice.merge_index, round_trip) +
                                kMaxWakeupDelay;
  const Duration old_age_limit = evidence_.get_limit(hop.in_label).age;
  evidence_.set_limit(hop.in_label, splice.age_limit);
  // The RouteUpdate suffices if it is in time, and the evidence meets the new limit until then.
  if (const Duration max_age = splice.age_limit.age + kAgeLimitTolerance; max_age < old_age_limit) {
    if (evidence_.has_evidence_since(hop.in_label, update_time - max_age)) {
      start_timer(hop, update_time);
    } else {
      lifecycle_.send_limit_update(hop);
    }
  }
  queue_repair_resv(hop, {splice.is_planned, /*extends_bypass=*/true, splice.due_time});
  // The failure may have lost the notice.
  if (hop.open_notice && std::ranges::count(hop.get_downstream_route(), hop.open_notice->link) > 0) {
    lifecycle_.send_upstream(hop, *hop.open_notice);
  }
}

Mbps SegmentRepair::estimate_incoming_free_mbps(LinkId link, Priority priority) const {
  const Mbps held_mbps = hops_.get_incoming_mbps(link) -
                         lifecycle_.get_contention().get_displaceable_incoming_mbps(link, priority);
  return lifecycle_.has_adjacency(link)
             ? std::max<Mbps>(transit_router_.get_incoming_reservable_mbps(link) - held_mbps, 0)
             : 0;
}

std::optional<LinkSample> SegmentRepair::check_incoming_link(LinkId link, Mbps bandwidth_mbps,
                                                             Priority priority) const {
  const Mbps free_mbps = estimate_incoming_free_mbps(link, priority);
  return free_mbps < bandwidth_mbps ? std::optional(LinkSample{link, free_mbps}) : std::nullopt;
}

void SegmentRepair::handle_message(const RepairErrMessage& error, LinkId link) {
  Hop* hop = hops_.find_by_in_link(error.lsp, link, error.label);
  if (hop == nullptr) {
    return;
  }
  if (!hop->has_state<upstream::Merging>() || hop->has_state<downstream::Broken>()) {
    abandon_hop(*hop);
  } else if (error.reason == ReasonCode::kInsufficientBandwidth) {
    detach_hop(*hop, {DetachCause::kBypassBlocked, kNoLink, take_context(*hop)}, {link, error.free_mbps});
  } else if (error.reason == ReasonCode::kLinkDown) {
    detach_hop(*hop, {DetachCause::kBypassBlocked, kNoLink, take_context(*hop)});
  } else {
    detach_hop(*hop, {DetachCause::kPrefixLost, kNoLink, take_context(*hop)});
  }
}

// The route of a RepairResv is only a guess upstream of its sender. It joins the first hop that it meets.
void SegmentRepair::handle_routes(const wire::SignalingBatch& batch, LinkId link, TimePoint arrival_time) {
  for (const wire::RepairResv& encoded : batch.repair_resvs()) {
    const RepairResvMessage resv = decode_message(encoded, batch, arrival_time);
    if (!encoded.has_path()) {
      update_prefix(resv, link);
      continue;
    }
    evidence_.unbind_label(link, encoded.label());
    Hop* hop = hops_.find(resv.lsp);
    hop != nullptr ? join_bypass(*hop, resv, link) : extend_bypass(resv, batch, link);
  }
  for (const wire::RouteUpdate& update : batch.route_updates()) {
    handle_message(decode_message(update, batch), link);
  }
}

void SegmentRepair::extend_bypass(const RepairResvMessage& resv, const wire::SignalingBatch& batch,
                                  LinkId link) {
  PathMessage path = decode_message(resv.fields.path());
  path.lsp.lsp_id = resv.lsp.lsp_id;
  path.explicit_route.assign(resv.route.begin(), resv.route.end());
  --path.hop_index;
  if (path.lsp != resv.lsp || path.hop_index == 0 || hops_.is_full()) {
    refuse_repair(resv.fields, link, ReasonCode::kUnreachable);
    return;
  }
  if (!admit_repair(path, resv.fields, link)) {
    return;
  }
  auto context = std::make_unique<RepairContext>(decode_repair_context(resv, batch));
  const LinkId in_link = path.explicit_route[path.hop_index - 1];
  const std::optional<LinkSample> full_link =
      check_incoming_link(in_link, path.bandwidth_mbps, path.priority);
  Upstream upstream;
  if (full_link) {
    upstream = upstream::Detached{DetachCause::kBypassBlocked, kNoLink, std::move(context)};
  } else {
    upstream = upstream::Merging{{in_link}, std::move(context)};
  }
  Hop& hop = hops_.insert(std::move(path), std::move(upstream), downstream::Bound{{link}});
  accept_repair(hop, resv.fields, link, /*needs_route_update=*/false);
  if (full_link) {
    detached_hops_.push_back({hop.in_label, hop.path.lsp, *full_link});
  }
  queue_repair_resv(hop, {resv.fields.is_planned(), /*extends_bypass=*/true, resv.due_time});
}

void SegmentRepair::join_bypass(Hop& hop, const RepairResvMessage& resv, LinkId link) {
  const auto links = std::span(resv.route).subspan(resv.fields.path().hop_index());
  // A bypass that joins a hop before the failure closes no loop.
  const std::optional<std::uint32_t> lost_index = find_lost_index(hop, resv.lost_links);
  if (!hop.has_state<downstream::Bound, downstream::Broken>() || hop.get_out_link() == link || !lost_index ||
      hop.path.hop_index + links.size() > kMaxHopCount) {
    refuse_repair(resv.fields, link, ReasonCode::kUnreachable);
  } else if (admit_repair(hop.path, resv.fields, link)) {
    record_progress(hop);
    release_old_segment(hop, hop.path.explicit_route[*lost_index], resv.fields.is_planned());
    replace_route_from(hop, hop.path.hop_index, links);
    accept_repair(hop, resv.fields, link, /*needs_route_update=*/true);
    start_timer(hop, context_.now.monotonic + context_.overload.get_path_timeout(0, {}));
    queue_repair_resv(hop, {.is_planned = resv.fields.is_planned(), .due_time = resv.due_time});
  }
}

// No planned bypass counts on a release, so those tears wait until the repairs have probably ended.
void SegmentRepair::release_old_segment(const Hop& hop, LinkId lost_link, bool is_planned) {
  const SegmentTearMessage tear{hop.path.lsp, hop.get_out_label(), lost_link};
  const TimePoint time = context_.overload.get_withdrawal_time();
  if (is_planned && hop.get_out_link() != kNoLink && context_.now.monotonic < time) {
    held_tears_.emplace_back(hop.get_out_link(), tear);
    tear_time_ = std::min(tear_time_, time);
  } else {
    lifecycle_.send_downstream(hop, tear);
  }
  lifecycle_.release_out_link(hop);
}

void SegmentRepair::send_held_tears() {
  for (const auto& [link, tear] : std::exchange(held_tears_, {})) {
    lifecycle_.get_outbox(link).add(tear);
  }
  tear_time_ = kNever;
}

void SegmentRepair::handle_message(SegmentTearMessage tear, LinkId link) {
  Hop* hop = hops_.find_by_in_link(tear.lsp, link, tear.label);
  if (hop == nullptr) {
    return;
  }
  record_progress(*hop);
  // The repair of another failure has joined the old segment. It must go on to the present route.
  if (const auto* bound = hop->find_state<downstream::Bound>();
      bound != nullptr && bound->needs_route_update && !find_lost_index(*hop, {&tear.lost_link, 1})) {
    lifecycle_.send_downstream(*hop, RepairErrMessage{.lsp = tear.lsp, .reason = ReasonCode::kLinkDown});
  } else {
    lifecycle_.send_downstream(*hop, tear);
  }
  lifecycle_.release_hop(*hop);
}

void SegmentRepair::update_prefix(const RepairResvMessage& resv, LinkId link) {
  Hop* hop = hops_.find_by_out_link(resv.lsp, link);
  if (hop == nullptr || hop->get_out_label() != resv.fields.label()) {
    return;
  }
  if (!hop->is_established() || hop->path.hop_index + 1 + resv.route.size() > kMaxHopCount) {
    lifecycle_.send_downstream(*hop, PathTearMessage{hop->path.lsp});
    lifecycle_.fail_hop(*hop);
    return;
  }
  replace_route_from(*hop, hop->path.hop_index + 1, resv.route);
  accept_repair(*hop, resv.fields, link, hop->find_state<downstream::Bound>()->needs_route_update);
  queue_repair_resv(*hop, {.is_planned = resv.fields.is_planned(), .due_time = resv.due_time});
}

// A repair never preempts.
bool SegmentRepair::admit_repair(const PathMessage& path, const wire::RepairResv& resv, LinkId link) {
  lifecycle_.displace_setups(link, path);
  const bool is_admitted = lifecycle_.reserve_link(link, path, ReserveMode::kUnreservedOnly).has_value();
  if (!is_admitted) {
    // The ledger may have another reason than its free bandwidth.
    refuse_repair(resv, link, ReasonCode::kInsufficientBandwidth,
                  std::min(ledger_.get_link(link).get_free_mbps(), path.bandwidth_mbps - 1));
  }
  return is_admitted;
}

void SegmentRepair::refuse_repair(const wire::RepairResv& resv, LinkId link, ReasonCode reason,
                                  Mbps free_mbps) {
  ++refusal_count_;
  lifecycle_.get_outbox(link).add(RepairErrMessage{decode_lsp(resv), resv.label(), reason, free_mbps});
}

void SegmentRepair::accept_repair(Hop& hop, const wire::RepairResv& resv, LinkId link,
                                  bool needs_route_update) {
  lifecycle_.bind_downstream(hop, {{link}, resv.label(), needs_route_update});
  const bool is_head_end = hop.has_state<upstream::HeadEnd>();
  // The hop is not listed until its RepairResv has left, so no evidence for the new route confirms the old
  // one.
  if (!is_head_end) {
    evidence_.stop_listing(hop.in_label, hop.get_in_link());
  }
  const AgeLimit limit = decode_age_limit(resv);
  evidence_.confirm_hop(hop.in_label, link, resv.label(), resv.age_ms(), limit,
                        static_cast<LabelTag>(resv.tag()));
  // A merge point knows only the declared delays of its bypass. If the measured ones are longer, the limits
  // that a RepairResv adds up exceed the target, and the head-end assigns them again from there.
  if (is_head_end &&
      (limit.age >= kTargetEvidenceAge || limit.age + limit.hop_allowance + evidence_.get_round_trip(link) >
                                              kTargetEvidenceAge + kAgeLimitTolerance)) {
    lifecycle_.send_limit_update(hop);
  }
}

// A RepairResv that is already queued carries the new route too, and a Detached hop's next one will.
void SegmentRepair::queue_repair_resv(Hop& hop, const QueuedRepair& repair) {
  if (auto* head_end = hop.find_state<upstream::HeadEnd>()) {
    head_end->is_repair_planned = repair.is_planned;
    if (const auto evidence_time = evidence_.take_repair(hop.in_label, context_.now.monotonic)) {
      report_repair(hop, *evidence_time);
    }
  } else if (auto* bound = hop.find_state<upstream::Bound>(); bound != nullptr && !bound->queued_repair) {
    bound->queued_repair = repair;
    lifecycle_.get_outbox(bound->link).add(QueuedRepairResv{hop.in_label, repair.due_time});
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
  if (const auto* merging = hop->find_state<upstream::Merging>()) {
    if (merging->queued_repair && merging->queued_repair->extends_bypass) {
      return;  // A Splice has overtaken the update.
    }
    hops_.set_upstream(*hop, upstream::Bound{link, merging->queued_repair});
  }
  replace_upstream_route(*hop, std::move(update.upstream_route));
  hops_.count_change(*hop);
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
  timers_.insert({std::chrono::ceil<TimerInterval>(time), hop.in_label, hop.path.lsp.tunnel});
}

void SegmentRepair::run_due_work() {
  if (tear_time_ <= context_.now.monotonic) {
    send_held_tears();
  }
  while (!timers_.empty() && timers_.begin()->time <= context_.now.monotonic) {
    const HopTimer timer = timers_.extract(timers_.begin()).value();
    if (Hop* hop = hops_.find_by_label(timer.label); hop != nullptr && hop->path.lsp.tunnel == timer.tunnel) {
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
  if (auto* bound = hop.find_state<downstream::Bound>();
      bound != nullptr && std::exchange(bound->needs_route_update, false)) {
    send_route_update(hop);
  }
  if (hop.has_state<upstream::Merging>()) {
    lifecycle_.send_limit_update(hop);  // The RouteUpdate is late.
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
  if (!detached_hops_.empty() || !ended_repairs_.empty() || lifecycle_.has_lost_reservations()) {
    return context_.now.monotonic;
  }
  return std::max(std::min(timers_.empty() ? kNever : timers_.begin()->time, tear_time_),
                  context_.now.monotonic);
}

void SegmentRepair::fill_status(StatusView& status) const {
  status.counters["setups_displaced"] = lifecycle_.get_displaced_count();
  status.counters["repairs_refused"] = refusal_count_;
  status.counters["repair_timeouts"] = timeout_count_;
}

}  // namespace pomona
