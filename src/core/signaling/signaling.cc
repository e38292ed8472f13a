// Setup, teardown and failure of hops. Preemption is in signaling_preemption.cc, repairs are in
// signaling_repair.cc, and notices and probes in signaling_notices.cc.
#include "core/signaling/signaling.h"

#include <algorithm>

#include "core/signaling/message_codec.h"

namespace pomona {
namespace {

bool refuses_drain(const PathMessage& path, LinkId link) {
  return path.refuses_drained && std::ranges::count(path.known_drained_links, link) == 0;
}

Route get_recorded_route(const PathMessage& path) {
  return path.crankback_count > 0 ? path.explicit_route : Route{};
}

}  // namespace

Signaling::Signaling(const Context& context, const RouterSettings& settings, Ledger& ledger,
                     TransitRouter& transit_router)
    : context_(context),
      settings_(settings),
      own_id_(make_router_id(settings.name)),
      ledger_(ledger),
      transit_router_(transit_router) {}

void Signaling::start_setup(PathMessage path) {
  handle_path(std::move(path), kNoLink);
}

void Signaling::tear_down(LspId lsp) {
  if (Hop* hop = find_hop_by_in_link(lsp, kNoLink)) {
    tear_down_hop(*hop);
    resume_waiting_hops();
  }
}

std::vector<UpstreamMessage> Signaling::take_head_end_messages() {
  return std::exchange(head_end_messages_, {});
}

void Signaling::set_drains(bool is_router_drained, std::set<LinkId> drained_links) {
  is_router_drained_ = is_router_drained;
  drained_links_ = std::move(drained_links);
}

void Signaling::handle_adjacency_up(LinkId link) {
  if (std::ranges::count(lost_hops_, link, &std::pair<LinkId, LspId>::first) > 0) {
    release_lost_hops(lost_hops_.size());
  }
  evidence_.set_timing(link, {});
  outboxes_.try_emplace(link, link);
}

void Signaling::handle_adjacency_down(LinkId link) {
  if (!outboxes_.contains(link)) {
    return;
  }
  std::size_t established_count = 0;
  for (Hop& hop : hops_.get_slots()) {
    if (hop.out_link == link && hop.phase == HopPhase::kEstablished && hop.in_link != kLostLink &&
        ++established_count > kMaxLostHopsPerSlice) {
      if (is_repairable(hop)) {
        repairs_.broken_lsps.push_back(hop.path.lsp);
      }
      evidence_.unbind_hop(hop.in_label, link, hop.out_label);
      hop.out_link = kLostLink;
      lost_hops_.emplace_back(link, hop.path.lsp);
    } else if (hop.out_link == link) {
      is_repairable(hop) ? break_hop(hop) : fail_hop(hop);
    } else if (hop.in_link == link) {
      is_repairable(hop) ? detach_hop(hop, {.lost_link = link}) : tear_down_hop(hop);
    }
  }
  outboxes_.erase(link);
  evidence_.remove_link(link);
  claim_lists_.erase(link);
  resume_waiting_hops();
}

void Signaling::release_lost_hops(std::size_t max_count) {
  for (std::size_t count = 0; count < max_count && !lost_hops_.empty(); ++count) {
    const auto [link, lsp] = lost_hops_.front();
    lost_hops_.pop_front();
    ledger_.release(link, lsp);
    if (Hop* hop = find_broken_hop(lsp);
        hop != nullptr && (hop->path.is_head_end_routed || !settings_.restoration.repairs_segments())) {
      fail_hop(*hop);
    }
  }
}

void Signaling::handle_batch(LinkId link, const wire::SignalingBatch& batch) {
  const auto handle_each = [&](const auto& messages) {
    for (const auto& message : messages) {
      handle_message(decode_message(message), link);
    }
  };
  for (int index = 0; index < batch.path_tears_size(); index += 3) {
    const LspId lsp{TunnelId{batch.path_tears(index)}, batch.path_tears(index + 1)};
    if (Hop* hop = find_hop_by_in_link(lsp, link, static_cast<Label>(batch.path_tears(index + 2)))) {
      tear_down_hop(*hop);
    }
  }
  handle_each(batch.splices());
  handle_each(batch.repair_errors());
  handle_each(batch.path_errors());
  resume_waiting_hops();
  handle_each(batch.victim_lists());
  handle_each(batch.resvs());
  for (const wire::RepairResv& resv : batch.repair_resvs()) {
    handle_repair_resv(resv, link);
  }
  handle_each(batch.route_updates());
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

bool Signaling::has_messages_for(LinkId link) const {
  const auto outbox = outboxes_.find(link);
  return outbox != outboxes_.end() && !outbox->second.empty();
}

void Signaling::fill_batch(LinkId link, wire::SignalingBatch& batch, std::size_t max_bytes) {
  sent_message_count_ +=
      outboxes_.at(link).fill_batch(hops_, evidence_, context_.now.monotonic, batch, max_bytes);
}

void Signaling::report_evidence_changes() {
  for (const auto& [label, evidence_time] : evidence_.take_repairs(context_.now.monotonic)) {
    report_repair(*hops_.find_by_label(label), evidence_time);
  }
  for (const auto [label, is_confirmed] : evidence_.take_changes(context_.now.monotonic)) {
    head_end_messages_.emplace_back(EvidenceMessage{hops_.find_by_label(label)->path.lsp, is_confirmed});
  }
}

void Signaling::fill_status(StatusView& status) const {
  status.counters["signaling_messages_sent"] = sent_message_count_;
  status.counters["paths_refused"] = refused_path_count_;
  status.counters["overdue_age_lists"] = evidence_.get_overdue_list_count();
  status.counters["repairs_refused"] = refused_repair_count_;
  status.counters["detours"] = detour_count_;
}

void Signaling::handle_path(PathMessage path, LinkId in_link) {
  if (hops_.find(path.lsp) != nullptr) {
    refuse_path(path, in_link, ReasonCode::kUnreachable);  // The route has a loop.
    return;
  }
  if (hops_.size() == HopTable::kMaxHopStates) {
    refuse_path(path, in_link, ReasonCode::kInsufficientBandwidth);
    return;
  }
  if (const std::optional<ReasonCode> reason = find_in_link_refusal(path, in_link)) {
    ++refused_path_count_;
    send_upstream(in_link, PathErrMessage{.lsp = path.lsp,
                                          .reason = *reason,
                                          .hop_index = path.hop_index - 1,
                                          .recorded_route = get_recorded_route(path)});
    return;
  }
  if (path.hop_index == path.explicit_route.size()) {
    terminate_path(std::move(path), in_link);
    return;
  }

  tl::expected<Admission, ReasonCode> admission = reserve_next_link(path);
  if (!admission && path.crankback_budget > 0 && in_link != kNoLink && transit_router_.route_detour(path)) {
    --path.crankback_budget;
    ++path.crankback_count;
    ++detour_count_;
    admission = reserve_next_link(path);
  }
  const LinkId out_link = path.explicit_route[path.hop_index];
  if (!admission) {
    if (must_wait(path)) {
      contention_.add_waiting(out_link, path);
      hops_.insert(std::move(path), in_link, out_link).phase = HopPhase::kPathWaiting;
    } else {
      refuse_path(path, in_link, admission.error());
    }
    return;
  }
  contention_.add_unconfirmed(out_link, path);
  outboxes_.at(out_link).add_path(path.lsp);
  Hop& hop = hops_.insert(std::move(path), in_link, out_link);
  if (*admission == Admission::kClaimed) {
    record_claim(hop);
  }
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

ReserveRequest Signaling::make_reserve_request(const PathMessage& path, std::size_t upstream_victim_count) {
  return {.lsp = path.lsp,
          .head_end = path.name.head_end,
          .name = path.name.name,
          .bandwidth_mbps = path.bandwidth_mbps,
          .priority = path.priority,
          .mode = path.admission,
          .upstream_victims = std::span(path.victims).first(upstream_victim_count)};
}

bool Signaling::must_wait(const PathMessage& path) const {
  const LinkId link = path.explicit_route[path.hop_index];
  if (!path.may_wait || !outboxes_.contains(link)) {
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
  ResvMessage resv{
      .lsp = path.lsp, .crankback_count = path.crankback_count, .recorded_route = get_recorded_route(path)};
  const AgeLimit limit = AgeLimit::compute_for_tail_end(path.explicit_route.size(), path.round_trip);
  Hop& hop = hops_.insert(std::move(path), in_link, kNoLink);
  evidence_.confirm_tail_end(hop.in_label, limit);
  confirm_hop(hop, std::move(resv));
}

void Signaling::refuse_path(const PathMessage& path, LinkId in_link, ReasonCode reason) {
  ++refused_path_count_;
  PathErrMessage error{.lsp = path.lsp,
                       .reason = reason,
                       .hop_index = path.hop_index,
                       .recorded_route = get_recorded_route(path)};
  if (reason != ReasonCode::kLinkDown && path.hop_index < path.explicit_route.size() &&
      outboxes_.contains(path.explicit_route[path.hop_index])) {
    append_sample(error.samples, path.explicit_route[path.hop_index]);
  }
  send_upstream(in_link, std::move(error));
}

tl::expected<Admission, ReasonCode> Signaling::reserve_next_link(const PathMessage& path) {
  const LinkId link = path.explicit_route[path.hop_index];
  if (!outboxes_.contains(link)) {
    return tl::unexpected(ReasonCode::kLinkDown);
  }
  if (drained_links_.contains(link) && refuses_drain(path, link)) {
    return tl::unexpected(ReasonCode::kDrained);
  }
  auto admission = ledger_.reserve(link, make_reserve_request(path, path.victims.size()));
  if (!admission) {
    record_refusal(link);
  }
  return admission;
}

void Signaling::record_refusal(LinkId link) {
  if (std::ranges::count(refusing_links_, link) == 0) {
    refusing_links_.push_back(link);
  }
}

void Signaling::handle_message(ResvMessage resv, LinkId link) {
  Hop* hop = find_hop_by_out_link(resv.lsp, link);
  if (hop == nullptr || hop->phase != HopPhase::kPathSent) {
    evidence_.unbind_label(link, resv.label);
    return;
  }
  hop->out_label = resv.label;
  evidence_.confirm_hop(hop->in_label, link, resv.label, resv.age_ms, resv.age_limit);
  if (resv.recorded_route.size() > hop->path.hop_index) {
    hop->path.explicit_route = resv.recorded_route;
  }
  if (!hop->preemption) {
    confirm_hop(*hop, std::move(resv));
    return;
  }
  hop->phase = HopPhase::kResvHeld;
  hop->preemption->held_resv = std::move(resv);
  if (hop->claim_state == ClaimState::kOpen) {
    decide_claim(*hop);
  } else if (hop->claim_state == ClaimState::kNone) {
    finish_claim(*hop);
  }
}

void Signaling::confirm_hop(Hop& hop, ResvMessage resv) {
  hop.phase = HopPhase::kEstablished;
  hop.path.victims = std::vector<TunnelId>();
  resv.label = hop.in_label;
  if (hop.out_link != kNoLink) {
    contention_.remove(hop.out_link, hop.path);
    append_sample(resv.samples, hop.out_link);
  }
  if (hop.in_link == kNoLink && !evidence_.start_watching(hop.in_label, context_.now.monotonic)) {
    head_end_messages_.emplace_back(EvidenceMessage{hop.path.lsp, false});
  }
  send_upstream(hop.in_link, std::move(resv));
}

void Signaling::resume_waiting_hops() {
  for (const GrantedClaim& claim : ledger_.take_granted_claims()) {
    if (Hop* hop = find_hop_by_out_link(claim.lsp, claim.link)) {
      finish_claim(*hop);
    }
  }
  review_deferred_claims();
  // The highest rank gets what is free. If the lowest may go on waiting, so may all between.
  for (auto links = contention_.take_changed_links(); !links.empty();
       links = contention_.take_changed_links()) {
    for (const LinkId link : links) {
      for (const LspId lsp : contention_.get_outermost_waiting(link)) {
        if (Hop& hop = *hops_.find(lsp); !must_wait(hop.path)) {
          PathMessage path = hop.path;
          const LinkId in_link = hop.in_link;
          release_hop(hop);
          handle_path(std::move(path), in_link);
          break;
        }
      }
    }
  }
}

void Signaling::handle_message(PathErrMessage error, LinkId link) {
  Hop* hop = find_hop_by_out_link(error.lsp, link);
  if (hop == nullptr) {
    return;
  }
  const LinkId in_link = hop->in_link;
  error.evidence_time = find_evidence_time(*hop);
  release_hop(*hop);
  if (!error.samples.empty()) {
    append_sample(error.samples, link);
  }
  send_upstream(in_link, std::move(error));
}

TimePoint Signaling::find_evidence_time(const Hop& hop) const {
  return hop.phase == HopPhase::kEstablished ? evidence_.get_evidence_time(hop.in_label) : TimePoint::min();
}

void Signaling::fail_hop(Hop& hop, PlannedRoute planned_route) {
  // After a detour or a repair, the head-end's route may differ from this hop's.
  send_upstream(hop.in_link, PathErrMessage{.lsp = hop.path.lsp,
                                            .reason = ReasonCode::kLinkDown,
                                            .hop_index = hop.path.hop_index,
                                            .recorded_route = hop.path.explicit_route,
                                            .planned_route = std::move(planned_route),
                                            .evidence_time = find_evidence_time(hop)});
  release_hop(hop);
}

void Signaling::tear_down_hop(Hop& hop) {
  if (hop.has_next_hop() && hop.phase >= HopPhase::kPathSent) {
    outboxes_.at(hop.out_link).add(PathTearMessage{hop.path.lsp, hop.out_label});
  }
  release_hop(hop);
}

void Signaling::release_hop(Hop& hop) {
  release_out_link(hop);
  evidence_.stop_listing(hop.in_label, hop.in_link);
  hops_.erase(hop);
}

void Signaling::release_out_link(Hop& hop) {
  if (hop.has_next_hop()) {
    ledger_.release(hop.out_link, hop.path.lsp);
    contention_.remove(hop.out_link, hop.path);
    evidence_.unbind_hop(hop.in_label, hop.out_link, hop.out_label);
    if (const auto claims = deferred_claims_.extract(hop.out_link)) {
      std::ranges::copy(claims.mapped(), std::back_inserter(due_claims_));
    }
  }
}

Hop* Signaling::find_hop_by_out_link(LspId lsp, LinkId link) {
  Hop* hop = hops_.find(lsp);
  return hop != nullptr && hop->out_link == link ? hop : nullptr;
}

Hop* Signaling::find_hop_by_in_link(LspId lsp, LinkId link, Label label) {
  Hop* hop = hops_.find(lsp);
  return hop != nullptr && hop->in_link == link && (label == 0 || label == hop->in_label) ? hop : nullptr;
}

void Signaling::append_sample(BandwidthSamples& samples, LinkId link) const {
  if (samples.size() < kMaxHopCount) {
    samples.push_back(static_cast<std::uint32_t>(ledger_.get_link(link).get_free_mbps()));
  }
}

}  // namespace pomona
