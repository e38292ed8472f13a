// Setup, teardown and failure of hops. Preemption is in signaling_preemption.cc, and the messages that change
// no state are in signaling_notices.cc.
#include "core/signaling/signaling.h"

#include <algorithm>

#include "core/signaling/batch_prefetch.h"
#include "core/signaling/message_codec.h"

namespace pomona {
namespace {

bool refuses_drain(const PathMessage& path, LinkId link) {
  return path.refuses_drained && std::ranges::count(path.known_drained_links, link) == 0;
}

Route get_recorded_route(const PathMessage& path) {
  return path.detour_count > 0 ? path.explicit_route : Route{};
}

Upstream make_upstream(LinkId in_link) {
  return in_link == kNoLink ? Upstream() : upstream::Bound{in_link};
}

}  // namespace

Signaling::Signaling(Context& context, const RouterSettings& settings, Ledger& ledger,
                     TransitRouter& transit_router)
    : context_(context),
      settings_(settings),
      own_id_(make_router_id(settings.name)),
      ledger_(ledger),
      transit_router_(transit_router),
      lifecycle_(ledger, hops_, evidence_, contention_),
      repair_(context, settings, ledger, hops_, evidence_, lifecycle_, transit_router) {}

void Signaling::start_setup(PathMessage path) {
  path.carries_packets = hops_.get_allocator().is_in_range();
  path.awaits_forwarder &= forwarder_state_ != ForwarderState::kAbsent;
  handle_path(std::move(path), kNoLink);
}

void Signaling::tear_down(LspId lsp) {
  if (Hop* hop = hops_.find_at_head_end(lsp)) {
    lifecycle_.tear_down_hop(*hop);
    resume_waiting_hops();
  }
}

void Signaling::set_drains(bool is_router_drained, std::set<LinkId> drained_links) {
  is_router_drained_ = is_router_drained;
  drained_links_ = std::move(drained_links);
}

void Signaling::handle_adjacency_down(LinkId link) {
  repair_.handle_adjacency_down(link);
  lifecycle_.remove_adjacency(link);
  claim_lists_.erase(link);
  resume_waiting_hops();
}

void Signaling::handle_batch(LinkId link, const wire::SignalingBatch& batch, Duration time_since_arrival) {
  const TimePoint arrival_time = context_.now.monotonic - time_since_arrival;
  const auto handle_each = [&](const auto& messages) {
    for (const auto& message : messages) {
      handle_message(decode_message(message), link);
    }
  };
  prefetch_batch(batch, link, hops_, ledger_, evidence_);
  for (int index = 0; index < batch.path_tears_size(); index += 3) {
    const LspId lsp{TunnelId{batch.path_tears(index)}, batch.path_tears(index + 1)};
    if (Hop* hop = hops_.find_by_in_link(lsp, link, static_cast<Label>(batch.path_tears(index + 2)))) {
      repair_.record_progress(*hop);
      lifecycle_.tear_down_hop(*hop);
    }
  }
  repair_.handle_releases(batch, link, arrival_time);
  handle_each(batch.path_errors());
  resume_waiting_hops();
  handle_each(batch.victim_lists());
  handle_each(batch.resvs());
  repair_.handle_routes(batch, link, arrival_time);
  handle_each(batch.limit_updates());
  resume_waiting_hops();
  ClaimListBuffer& claim_lists = claim_lists_[link];
  claim_lists.add_lists(batch);
  for (const wire::Path& path : batch.paths()) {
    if (wire::Admission_IsValid(path.admission())) {
      handle_path(claim_lists.complete_path(decode_message(path)), link);
    } else {
      refuse_path(decode_message(path), link, ReasonCode::kUnreachable);
    }
  }
  claim_lists.drop_abandoned_lists();
  for (const wire::Notice& notice : batch.notices()) {
    if (wire::NoticeKind_IsValid(notice.kind())) {
      handle_message(decode_message(notice), link);
    }
  }
  handle_each(batch.probes());
}

void Signaling::fill_batch(LinkId link, wire::SignalingBatch& batch, std::size_t max_bytes) {
  sent_message_count_ +=
      lifecycle_.get_outbox(link).fill_batch(hops_, evidence_, context_.now.monotonic, batch, max_bytes);
}

void Signaling::report_evidence_changes() {
  repair_.report_repairs();
  for (const auto [label, is_confirmed] : evidence_.take_changes(context_.now.monotonic)) {
    Hop& hop = *hops_.find_by_label(label);
    restart_stall(hop.path.lsp);
    if (const auto resv = std::move(hop.find_state<upstream::HeadEnd>()->unconfirmed_resv);
        resv && is_confirmed) {
      lifecycle_.send_to_head_end(std::move(*resv));
    } else {
      lifecycle_.send_to_head_end(
          EvidenceMessage{hop.path.lsp, is_confirmed, evidence_.get_evidence_time(label)});
    }
  }
}

TimePoint Signaling::update_stall_start(LspId lsp) {
  Hop* hop = hops_.find_at_head_end(lsp);
  if (hop == nullptr) {
    return context_.now.monotonic;  // Its PathErr is queued.
  }
  const auto& state = *hop->find_state<upstream::HeadEnd>();
  // The same evidence is listed again and again, each time with another rounding error.
  if (const TimePoint evidence = evidence_.get_evidence_time(hop->in_label);
      evidence < state.stalled_evidence || evidence > state.stalled_evidence + kAgeRoundingError) {
    restart_stall(lsp);
  }
  return state.stall_start;
}

void Signaling::restart_stall(LspId lsp) {
  if (Hop* hop = hops_.find_at_head_end(lsp)) {
    auto& state = *hop->find_state<upstream::HeadEnd>();
    state.stalled_evidence = evidence_.get_evidence_time(hop->in_label);
    state.stall_start = context_.now.monotonic;
  }
}

bool Signaling::awaits_evidence(LspId lsp) const {
  const Hop* hop = hops_.find(lsp);
  const auto* state = hop == nullptr ? nullptr : hop->find_state<upstream::HeadEnd>();
  return state != nullptr && hop->has_state<downstream::Bound>() &&
         (state->unconfirmed_resv != nullptr || evidence_.has_unreported_repair(hop->in_label));
}

void Signaling::fill_status(StatusView& status) const {
  status.counters["signaling_messages_sent"] = sent_message_count_;
  status.counters["paths_refused"] = refused_path_count_;
  status.counters["overdue_age_lists"] = evidence_.get_overdue_list_count();
  status.counters["detours"] = detour_count_;
  repair_.fill_status(status);
}

void Signaling::handle_path(PathMessage path, LinkId in_link) {
  if (hops_.find(path.lsp) != nullptr) {
    refuse_path(path, in_link, ReasonCode::kUnreachable);  // The route has a loop.
    return;
  }
  const bool lacks_label = path.is_restoration ? hops_.is_full() : hops_.get_allocator().has_only_reserve();
  if (lacks_label && in_link == kNoLink) {
    refuse_path(path, in_link, ReasonCode::kInsufficientBandwidth, RouterLimit::kOwnerLabels);
    return;
  }
  if (const std::optional<ReasonCode> reason =
          lacks_label ? ReasonCode::kInsufficientBandwidth : find_in_link_refusal(path, in_link)) {
    ++refused_path_count_;
    lifecycle_.send_upstream(
        in_link, PathErrMessage{.lsp = path.lsp,
                                .reason = *reason,
                                .hop_index = path.hop_index - 1,
                                .recorded_route = get_recorded_route(path),
                                .limit = lacks_label ? RouterLimit::kFarEndLabels : RouterLimit::kNone});
    return;
  }
  if (path.hop_index == path.explicit_route.size()) {
    terminate_path(std::move(path), in_link);
    return;
  }

  tl::expected<Admission, ReasonCode> admission = reserve_next_link(path);
  if (!admission && path.detour_budget > 0 && in_link != kNoLink && transit_router_.route_detour(path)) {
    --path.detour_budget;
    ++path.detour_count;
    ++detour_count_;
    admission = reserve_next_link(path);
  }
  const LinkId out_link = path.explicit_route[path.hop_index];
  if (!admission) {
    if (must_wait(path)) {
      contention_.add_waiting(out_link, path);
      hops_.insert(std::move(path), make_upstream(in_link), downstream::Waiting{{out_link}});
    } else {
      refuse_path(path, in_link, admission.error(),
                  exceeds_victim_limit(path) ? RouterLimit::kVictims : RouterLimit::kNone);
    }
    return;
  }
  contention_.add_unconfirmed(out_link, path);
  lifecycle_.get_outbox(out_link).add(QueuedPath{path.lsp, path.is_restoration});
  downstream::PathQueued state{
      {{out_link}, *admission == Admission::kClaimed ? record_claim(path) : nullptr}};
  hops_.insert(std::move(path), make_upstream(in_link), std::move(state));
}

std::optional<ReasonCode> Signaling::find_in_link_refusal(const PathMessage& path, LinkId in_link) const {
  if (path.hop_index == 0) {
    return std::nullopt;
  }
  if (std::ranges::count(closing_links_, in_link) > 0) {
    return ReasonCode::kInsufficientBandwidth;
  }
  const bool is_transit = path.hop_index < path.explicit_route.size();
  if ((is_router_drained_ && is_transit && path.refuses_drained &&
       std::ranges::count(path.known_drained_routers, own_id_) == 0) ||
      (drained_links_.contains(in_link) && refuses_drain(path, in_link))) {
    return ReasonCode::kDrained;
  }
  return std::nullopt;
}

bool Signaling::must_wait(const PathMessage& path) const {
  const LinkId link = path.explicit_route[path.hop_index];
  if (!path.may_wait || !lifecycle_.has_adjacency(link)) {
    return false;
  }
  const LinkLedger* ledger = ledger_.find_link(link);
  const Mbps missing_mbps =
      ledger == nullptr ? 0 : ledger->compute_missing_mbps(make_reserve_request(path, 0));
  // A claim holds whole victims, which may be more than the bandwidth of its Path.
  return missing_mbps > 0 &&
         contention_.can_wait(link, path, std::max<Mbps>(missing_mbps - ledger->get_claimed_mbps(), 1));
}

void Signaling::terminate_path(PathMessage path, LinkId in_link) {
  if (path.tail_end != own_id_) {
    refuse_path(path, in_link, ReasonCode::kUnreachable);
    return;
  }
  const LspId lsp = path.lsp;
  const bool awaits_sibling =
      path.sibling_lsp_id && hops_.find({lsp.tunnel, *path.sibling_lsp_id}) == nullptr;
  const bool may_have_sibling = path.is_head_end_routed;
  const AgeLimit limit = AgeLimit::compute_for_tail_end(path.explicit_route.size(), path.round_trip);
  Hop& hop = hops_.insert(std::move(path), make_upstream(in_link), downstream::TailEnd{awaits_sibling});
  evidence_.confirm_tail_end(hop.in_label, limit);
  if (!awaits_sibling) {
    confirm_tail_end(hop);
  }
  // A router of an earlier release drops sibling_lsp_id, so only the waiting Path may have it.
  for (const std::uint64_t lsp_id : {lsp.lsp_id - 1, lsp.lsp_id + 1}) {
    Hop* sibling = may_have_sibling ? hops_.find({lsp.tunnel, lsp_id}) : nullptr;
    auto* state = sibling != nullptr ? sibling->find_state<downstream::TailEnd>() : nullptr;
    if (state != nullptr && sibling->path.sibling_lsp_id == lsp.lsp_id && sibling->get_in_link() != kNoLink &&
        std::exchange(state->awaits_sibling, false)) {
      confirm_tail_end(*sibling);
    }
  }
}

void Signaling::confirm_tail_end(Hop& hop) {
  confirm_hop(hop, {.lsp = hop.path.lsp,
                    .detour_count = hop.path.detour_count,
                    .recorded_route = get_recorded_route(hop.path)});
}

bool Signaling::exceeds_victim_limit(const PathMessage& path) const {
  const LinkLedger* link = ledger_.find_link(path.explicit_route[path.hop_index]);
  return path.admission == ReserveMode::kPreempt && link != nullptr &&
         link->compute_missing_mbps(make_reserve_request(path, 0)) <= 0 &&
         link->count_reservations() > kMaxVictimCount;
}

void Signaling::refuse_path(const PathMessage& path, LinkId in_link, ReasonCode reason, RouterLimit limit) {
  ++refused_path_count_;
  PathErrMessage error{.lsp = path.lsp,
                       .reason = reason,
                       .hop_index = path.hop_index,
                       .recorded_route = get_recorded_route(path),
                       .limit = limit};
  if (reason != ReasonCode::kLinkDown && path.hop_index < path.explicit_route.size() &&
      lifecycle_.has_adjacency(path.explicit_route[path.hop_index])) {
    lifecycle_.append_sample(error.samples, path.explicit_route[path.hop_index]);
  }
  lifecycle_.send_upstream(in_link, std::move(error));
}

tl::expected<Admission, ReasonCode> Signaling::reserve_next_link(const PathMessage& path) {
  const LinkId link = path.explicit_route[path.hop_index];
  if (!lifecycle_.has_adjacency(link)) {
    return tl::unexpected(ReasonCode::kLinkDown);
  }
  if (drained_links_.contains(link) && refuses_drain(path, link)) {
    return tl::unexpected(ReasonCode::kDrained);
  }
  return lifecycle_.reserve_link(link, path, path.admission);
}

void Signaling::handle_message(ResvMessage resv, LinkId link) {
  Hop* hop = hops_.find_by_out_link(resv.lsp, link);
  if (hop == nullptr || !hop->has_state<downstream::PathSent>()) {
    evidence_.unbind_label(link, resv.label);
    return;
  }
  evidence_.confirm_hop(hop->in_label, link, resv.label, resv.age_ms, resv.age_limit, resv.tag);
  // A detour changes only the links that follow this hop's.
  const auto get_prefix = [&](const Route& route) {
    return std::span(route).first(std::min<std::size_t>(route.size(), hop->path.hop_index + 1));
  };
  if (std::ranges::equal(get_prefix(resv.recorded_route), get_prefix(hop->path.explicit_route))) {
    hop->path.explicit_route = resv.recorded_route;
  } else if (!resv.recorded_route.empty()) {
    resv.recorded_route = hop->path.explicit_route;
  }
  const Claim* claim = hop->find_claim();
  if (claim == nullptr) {
    confirm_hop(*hop, std::move(resv));
    return;
  }
  hops_.set_downstream(*hop, downstream::ResvHeld{std::move(*hop->find_state<downstream::Unconfirmed>()),
                                                  std::make_unique<ResvMessage>(std::move(resv))});
  if (claim->state == ClaimState::kOpen) {
    decide_claim(*hop);
  } else if (claim->state == ClaimState::kNone) {
    finish_claim(*hop);
  }
}

void Signaling::confirm_hop(Hop& hop, ResvMessage resv) {
  if (forwarder_state_ != ForwarderState::kCurrent || !hop.path.awaits_forwarder ||
      hop.has_state<upstream::HeadEnd>()) {
    pass_resv(hop, std::move(resv));
    return;
  }
  if (auto* sent = hop.find_state<downstream::PathSent>()) {
    hops_.set_downstream(hop, downstream::ResvHeld{std::move(*sent), std::make_unique<ResvMessage>(resv)});
  }
  held_resvs_.push_back({hop.get_in_link(), hop.in_label, std::move(resv)});
}

void Signaling::release_resv(HeldResv resv) {
  if (Hop* hop = hops_.find_by_in_link(resv.message.lsp, resv.in_link, resv.in_label)) {
    pass_resv(*hop, std::move(resv.message));
  }
}

void Signaling::pass_resv(Hop& hop, ResvMessage resv) {
  if (const LinkId link = hop.get_out_link(); link != kNoLink) {
    lifecycle_.bind_downstream(hop, {{link}, resv.label});
    contention_.remove(link, hop.path);
    lifecycle_.append_sample(resv.samples, link);
  }
  hop.path.victims = std::vector<TunnelId>();
  resv.label = hop.in_label;
  resv.is_restoration = hop.path.is_restoration;
  auto* head_end = hop.find_state<upstream::HeadEnd>();
  if (head_end != nullptr && !evidence_.start_watching(hop.in_label, context_.now.monotonic)) {
    head_end->unconfirmed_resv = std::make_unique<ResvMessage>(std::move(resv));
  } else {
    lifecycle_.send_upstream(hop, std::move(resv));
  }
}

void Signaling::resume_waiting_hops() {
  for (const GrantedClaim& claim : ledger_.take_granted_claims()) {
    if (Hop* hop = hops_.find_by_out_link(claim.lsp, claim.link);
        hop != nullptr && hop->get_claim_state() != ClaimState::kNone) {
      finish_claim(*hop);
    }
  }
  for (const LspId lsp : contention_.take_due_claims()) {
    if (Hop* hop = hops_.find(lsp); hop != nullptr && hop->get_claim_state() == ClaimState::kDeferred) {
      decide_claim(*hop);
    }
  }
  // The highest rank gets what is free. If the lowest may go on waiting, so may all between.
  for (auto links = contention_.take_changed_links(); !links.empty();
       links = contention_.take_changed_links()) {
    for (const LinkId link : links) {
      for (const LspId lsp : contention_.get_outermost_waiting(link)) {
        if (Hop& hop = *hops_.find(lsp); !must_wait(hop.path)) {
          PathMessage path = hop.path;
          const LinkId in_link = hop.get_in_link();
          lifecycle_.release_hop(hop);
          handle_path(std::move(path), in_link);
          break;
        }
      }
    }
  }
}

void Signaling::handle_message(PathErrMessage error, LinkId link) {
  if (Hop* hop = hops_.find_by_out_link(error.lsp, link)) {
    repair_.record_path_error(*hop);
    lifecycle_.forward_error(*hop, std::move(error));
  }
}

}  // namespace pomona
