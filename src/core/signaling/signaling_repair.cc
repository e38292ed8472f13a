// Segment repair: an LSP keeps its hops before and after a failure, and a bypass joins them.
//
//   head-end ... branch point ... x ... merge point ... tail-end
//                              Splice -->
//   <-------- RepairResv (reserves the bypass) -----
//
// Every hop stays bound to its adjacencies. The two hops beside the failure keep kLostLink in place of
// theirs, and core/restoration ends their wait. So a lost or outdated message costs time, and leaks nothing.
#include <algorithm>

#include "core/signaling/message_codec.h"
#include "core/signaling/signaling.h"

namespace pomona {
namespace {

std::span<const LinkId> get_upstream_route(const PathMessage& path) {
  return std::span(path.explicit_route).first(path.hop_index);
}

std::span<const LinkId> get_downstream_route(const PathMessage& path) {
  return std::span(path.explicit_route).subspan(path.hop_index);
}

// Another repair has arrived first, and avoids the failure too. It may also have bypassed this one's merge
// point.
bool is_superseded(const Hop& branch_hop, const wire::RepairResv& resv) {
  return branch_hop.is_repaired && branch_hop.out_link != kLostLink &&
         std::ranges::count(get_downstream_route(branch_hop.path), LinkId{resv.lost_link()}) == 0;
}

// A limit that is too high by less than this is not worth a LimitUpdate.
constexpr Duration kAgeLimitTolerance = kMaxWakeupDelay / 2;

}  // namespace

bool Signaling::is_repairable(const Hop& hop) const {
  return hop.phase == HopPhase::kEstablished && !hop.path.is_head_end_routed &&
         settings_.restoration.repairs_segments() && hop.in_link != kLostLink && hop.out_link != kLostLink;
}

void Signaling::break_hop(Hop& hop) {
  release_out_link(hop);
  hop.out_link = kLostLink;
  repairs_.broken_lsps.push_back(hop.path.lsp);
}

void Signaling::detach_hop(Hop& hop, DetachedHop detached) {
  evidence_.stop_listing(hop.in_label, hop.in_link);
  hop.in_link = kLostLink;
  hop.has_queued_repair = false;
  if (!detached.refusal) {
    hop.lost_link = detached.lost_link;
  }
  detached.label = hop.in_label;
  detached.lsp = hop.path.lsp;
  repairs_.detached_hops.push_back(detached);
}

Hop* Signaling::find_detached_hop(const DetachedHop& detached) {
  Hop* hop = hops_.find_by_label(detached.label);
  return hop != nullptr && hop->in_link == kLostLink && hop->path.lsp == detached.lsp ? hop : nullptr;
}

Hop* Signaling::find_broken_hop(LspId lsp) {
  return find_hop_by_out_link(lsp, kLostLink);
}

void Signaling::abandon_hop(Hop& hop) {
  tear_down_hop(hop);
  resume_waiting_hops();
}

void Signaling::handle_message(SpliceMessage splice, LinkId link) {
  if (Hop* hop = find_hop_by_in_link(splice.lsp, link, splice.label)) {
    splice_hop(*hop, std::move(splice));
  }
}

void Signaling::splice_hop(Hop& hop, SpliceMessage splice) {
  if (hop.in_link == kLostLink) {
    splice.lost_link = hop.lost_link;
  }
  const auto kept_route = std::span(splice.route).subspan(splice.merge_index);
  const auto own_route = get_downstream_route(hop.path);
  const bool is_before_merge = own_route.size() > kept_route.size();
  // Another repair may have changed the route.
  if (hop.phase != HopPhase::kEstablished || hop.out_link == kLostLink ||
      (!is_before_merge && !std::ranges::equal(own_route, kept_route))) {
    abandon_hop(hop);
  } else if (is_before_merge) {
    splice.label = hop.out_label;
    outboxes_.at(hop.out_link).add(std::move(splice));
    release_hop(hop);
    resume_waiting_hops();
  } else {
    if (!hop.merge) {
      hop.merge =
          std::make_unique<MergeState>(MergeState{std::move(hop.path.explicit_route), hop.path.hop_index,
                                                  std::min(splice.lost_index, hop.path.hop_index - 1)});
      repairs_.merged_lsps.push_back(hop.path.lsp);
    }
    ++hop.merge->attempt_count;
    evidence_.stop_listing(hop.in_label, hop.in_link);
    hop.in_link = splice.route[splice.merge_index - 1];
    hop.path.explicit_route = std::move(splice.route);
    hop.path.hop_index = splice.merge_index;
    const Duration old_age_limit = evidence_.get_limit(hop.in_label).age;
    evidence_.set_limit(hop.in_label, splice.age_limit);
    // The RouteUpdate suffices if the evidence meets the new limit until then.
    const Duration max_age = splice.age_limit.age + kAgeLimitTolerance;
    if (max_age < old_age_limit &&
        !evidence_.has_evidence_since(hop.in_label, context_.now.monotonic + 2 * kMaxWakeupDelay - max_age)) {
      send_limit_update(hop);
    }
    hop.branch_index = static_cast<std::uint8_t>(splice.branch_index);
    hop.is_planned = splice.is_planned;
    hop.lost_link = splice.lost_link;
    hop.has_queued_repair = false;
    if (outboxes_.contains(hop.in_link)) {
      send_repair_resv(hop);
      resend_notice(hop);
    } else {
      handle_message(
          RepairErrMessage{hop.path.lsp, hop.in_label, ReasonCode::kLinkDown, own_id_, hop.in_link},
          hop.in_link);
    }
  }
}

// The hop is not listed until its RepairResv has left, so no evidence for the new route confirms the old one.
void Signaling::send_repair_resv(Hop& hop) {
  if (hop.in_link == kNoLink) {
    if (const auto evidence_time = evidence_.take_repair(hop.in_label, context_.now.monotonic)) {
      report_repair(hop, *evidence_time);
    }
  } else if (hop.in_link != kLostLink && !std::exchange(hop.has_queued_repair, true)) {
    outboxes_.at(hop.in_link).add_repair_resv(hop);
  }
}

void Signaling::report_repair(const Hop& hop, TimePoint evidence_time) {
  head_end_messages_.emplace_back(
      RepairedMessage{hop.path.lsp, hop.path.explicit_route, hop.is_planned, evidence_time});
}

void Signaling::renew_evidence(const Hop& hop, const wire::RepairResv& resv) {
  if (hop.in_link != kNoLink) {
    evidence_.stop_listing(hop.in_label, hop.in_link);
  }
  evidence_.confirm_hop(hop.in_label, hop.out_link, resv.label(), resv.age_ms(), decode_age_limit(resv));
  correct_age_limits(hop, decode_age_limit(resv));
}

void Signaling::handle_repair_resv(const wire::RepairResv& resv, LinkId link) {
  if (resv.has_path()) {
    evidence_.unbind_label(link, resv.label());
    resv.path().hop_index() == resv.branch_index() ? join_bypass(resv, link) : extend_bypass(resv, link);
    return;
  }
  Hop* hop = find_hop_by_out_link(decode_lsp(resv), link);
  if (hop == nullptr || hop->out_label != resv.label()) {
    return;
  }
  Route& route = hop->path.explicit_route;
  if (hop->phase != HopPhase::kEstablished ||
      hop->path.hop_index + 1 + resv.downstream_route_size() > kMaxHopCount) {
    outboxes_.at(link).add(PathTearMessage{hop->path.lsp, hop->out_label});
    fail_hop(*hop);
    return;
  }
  hop->is_repaired = true;
  route.resize(hop->path.hop_index + 1);
  for (const std::uint64_t id : resv.downstream_route()) {
    route.push_back(LinkId{id});
  }
  renew_evidence(*hop, resv);
  // A RepairResv that is still queued for a bypass carries the new route too.
  if (!hop->has_queued_repair) {
    hop->branch_index = static_cast<std::uint8_t>(hop->path.hop_index);
    hop->is_planned = resv.is_planned();
  }
  send_repair_resv(*hop);
}

void Signaling::extend_bypass(const wire::RepairResv& resv, LinkId link) {
  PathMessage path = decode_message(resv.path());
  path.lsp.lsp_id = resv.lsp_id();
  --path.hop_index;
  const LinkId in_link = path.explicit_route[path.hop_index - 1];
  if (path.lsp != decode_lsp(resv) || hops_.find(path.lsp) != nullptr ||
      hops_.size() == HopTable::kMaxHopStates) {
    refuse_repair(resv, link, ReasonCode::kUnreachable);
  } else if (!outboxes_.contains(in_link)) {
    refuse_repair(resv, link, ReasonCode::kLinkDown, in_link);
  } else if (admit_repair(path, resv, link)) {
    Hop& hop = hops_.insert(std::move(path), in_link, link);
    hop.phase = HopPhase::kEstablished;
    hop.out_label = resv.label();
    hop.branch_index = static_cast<std::uint8_t>(resv.branch_index());
    hop.is_planned = resv.is_planned();
    hop.lost_link = LinkId{resv.lost_link()};
    hop.is_repaired = true;
    evidence_.confirm_hop(hop.in_label, link, resv.label(), resv.age_ms(), decode_age_limit(resv));
    send_repair_resv(hop);
  }
}

// Equal routes up to here show that this hop lies before the failure, so the bypass closes no loop.
void Signaling::join_bypass(const wire::RepairResv& resv, LinkId link) {
  Hop* hop = hops_.find(decode_lsp(resv));
  Route route = decode_ids<Route>(resv.path().explicit_route());
  if (hop == nullptr || hop->phase != HopPhase::kEstablished || hop->out_link == kNoLink ||
      hop->out_link == link || is_superseded(*hop, resv) ||
      !std::ranges::equal(get_upstream_route(hop->path), std::span(route).first(resv.branch_index()))) {
    refuse_repair(resv, link, ReasonCode::kUnreachable);
    return;
  }
  if (!admit_repair(hop->path, resv, link)) {
    return;
  }
  if (hop->has_next_hop()) {
    outboxes_.at(hop->out_link).add(PathTearMessage{hop->path.lsp, hop->out_label});
  }
  release_out_link(*hop);
  hop->is_repaired = true;
  hop->out_link = link;
  hop->out_label = resv.label();
  hop->path.explicit_route = std::move(route);
  if (!hop->has_queued_repair) {
    hop->branch_index = static_cast<std::uint8_t>(hop->path.hop_index);
    hop->is_planned = resv.is_planned();
  }
  renew_evidence(*hop, resv);
  send_repair_resv(*hop);
}

// A repair never preempts.
bool Signaling::admit_repair(const PathMessage& path, const wire::RepairResv& resv, LinkId link) {
  ReserveRequest request = make_reserve_request(path, 0);
  request.mode = ReserveMode::kUnreservedOnly;
  const bool is_admitted = ledger_.reserve(link, request).has_value();
  if (!is_admitted) {
    record_refusal(link);
    refuse_repair(resv, link, ReasonCode::kInsufficientBandwidth, link);
  }
  return is_admitted;
}

void Signaling::refuse_repair(const wire::RepairResv& resv, LinkId link, ReasonCode reason,
                              LinkId refusing_link) {
  ++refused_repair_count_;
  outboxes_.at(link).add(RepairErrMessage{decode_lsp(resv), resv.label(), reason, own_id_, refusing_link,
                                          ledger_.get_link(link).get_free_mbps()});
}

void Signaling::handle_message(const RepairErrMessage& error, LinkId link) {
  Hop* hop = find_hop_by_in_link(error.lsp, link, error.label);
  if (hop == nullptr) {
    return;
  }
  if (hop->merge && hop->out_link != kLostLink) {
    // The hops downstream may have been repaired meanwhile.
    Route route(hop->merge->old_route.begin(), hop->merge->old_route.begin() + hop->merge->old_hop_index);
    std::ranges::copy(get_downstream_route(hop->path), std::back_inserter(route));
    hop->path.explicit_route = std::move(route);
    hop->path.hop_index = hop->merge->old_hop_index;
    detach_hop(*hop, {.refusal = error});
    return;
  }
  if (hop->has_next_hop()) {
    RepairErrMessage forwarded = error;
    forwarded.label = hop->out_label;
    outboxes_.at(hop->out_link).add(forwarded);
  }
  release_hop(*hop);
}

void Signaling::finish_merge(LspId lsp) {
  if (Hop* hop = hops_.find(lsp); hop != nullptr && hop->merge) {
    hop->merge.reset();
    if (hop->in_link != kLostLink) {
      send_route_update(*hop);
    }
  }
}

void Signaling::handle_message(RouteUpdateMessage update, LinkId link) {
  Hop* hop = find_hop_by_in_link(update.lsp, link, update.label);
  if (hop == nullptr || hop->phase != HopPhase::kEstablished ||
      update.upstream_route.size() + get_downstream_route(hop->path).size() > kMaxHopCount) {
    return;
  }
  const auto hop_index = static_cast<std::uint32_t>(update.upstream_route.size());
  std::ranges::copy(get_downstream_route(hop->path), std::back_inserter(update.upstream_route));
  hop->path.explicit_route = std::move(update.upstream_route);
  hop->path.hop_index = hop_index;
  hop->branch_index = static_cast<std::uint8_t>(hop_index);
  evidence_.update_limit(hop->in_label, link, update.age_limit, context_.now.monotonic);
  send_route_update(*hop);
}

void Signaling::send_route_update(const Hop& hop) {
  if (hop.has_next_hop()) {
    const auto route = std::span(hop.path.explicit_route).first(hop.path.hop_index + 1);
    outboxes_.at(hop.out_link)
        .add(RouteUpdateMessage{hop.path.lsp, hop.out_label, Route(route.begin(), route.end()),
                                compute_next_limit(hop)});
  }
}

// A merge point knows only the declared delays of its bypass. If the measured ones are longer, the limits
// that a RepairResv adds up exceed the target, and the head-end assigns them again from there.
void Signaling::correct_age_limits(const Hop& hop, const AgeLimit& next_limit) {
  if (hop.in_link == kNoLink &&
      (next_limit.age >= kTargetEvidenceAge ||
       next_limit.age + next_limit.hop_allowance + evidence_.get_round_trip(hop.out_link) >
           kTargetEvidenceAge + kAgeLimitTolerance)) {
    send_limit_update(hop);
  }
}

void Signaling::assign_age_limits(LspId lsp, Duration round_trip) {
  if (const Hop* hop = find_hop_by_in_link(lsp, kNoLink);
      hop != nullptr && hop->phase == HopPhase::kEstablished) {
    const AgeLimit tail_limit = AgeLimit::compute_for_tail_end(hop->path.explicit_route.size(), round_trip);
    evidence_.set_limit(hop->in_label, {kTargetEvidenceAge, tail_limit.hop_allowance});
    send_limit_update(*hop);
  }
}

void Signaling::handle_message(const LimitUpdateMessage& update, LinkId link) {
  if (const Hop* hop = find_hop_by_in_link(update.lsp, link, update.label);
      hop != nullptr && hop->phase == HopPhase::kEstablished) {
    evidence_.update_limit(hop->in_label, link, update.age_limit, context_.now.monotonic);
    send_limit_update(*hop);
  }
}

void Signaling::send_limit_update(const Hop& hop) {
  if (hop.has_next_hop()) {
    outboxes_.at(hop.out_link).add(LimitUpdateMessage{hop.path.lsp, hop.out_label, compute_next_limit(hop)});
  }
}

// The allowance shrinks if the remaining links would leave the tail-end less than a keepalive interval.
AgeLimit Signaling::compute_next_limit(const Hop& hop) const {
  AgeLimit limit = evidence_.get_limit(hop.in_label);
  const Duration round_trip = evidence_.get_round_trip(hop.out_link);
  const Duration budget = limit.age - round_trip - (kTargetEvidenceAge - kPathAgeBudget);
  limit.hop_allowance =
      std::clamp(budget / std::ssize(get_downstream_route(hop.path)), kMinHopAllowance, limit.hop_allowance);
  return limit.extend(-round_trip, -1);
}

}  // namespace pomona
