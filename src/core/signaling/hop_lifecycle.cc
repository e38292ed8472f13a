#include "core/signaling/hop_lifecycle.h"

#include <algorithm>

#include "core/model/invariant.h"

namespace pomona {

ReserveRequest make_reserve_request(const PathMessage& path, std::size_t upstream_victim_count) {
  return {.lsp = path.lsp,
          .head_end = path.name.head_end,
          .name = path.name.name,
          .bandwidth_mbps = path.bandwidth_mbps,
          .priority = path.priority,
          .mode = path.admission,
          .upstream_victims = std::span(path.victims).first(upstream_victim_count)};
}

void HopLifecycle::add_adjacency(LinkId link) {
  if (const auto lsps = lost_reservations_.extract(link)) {
    std::ranges::for_each(lsps.mapped(), [&](LspId lsp) { ledger_.release(link, lsp); });
  }
  evidence_.set_timing(link, {});
  outboxes_.try_emplace(link, link);
}

void HopLifecycle::remove_adjacency(LinkId link) {
  POMONA_CHECK(hops_.list_labels(link).empty(), "{} hops outlast the adjacency on link {}",
               hops_.list_labels(link).size(), ledger_.get_link(link).get_name());
  outboxes_.erase(link);
  evidence_.remove_link(link);
}

bool HopLifecycle::has_messages_for(LinkId link) const {
  const auto outbox = outboxes_.find(link);
  return outbox != outboxes_.end() && !outbox->second.empty();
}

void HopLifecycle::send_limit_update(const Hop& hop) {
  if (hop.has_state<downstream::Bound>()) {
    const AgeLimit limit =
        evidence_.compute_next_limit(hop.in_label, hop.get_out_link(), hop.get_downstream_route().size());
    send_downstream(hop, LimitUpdateMessage{.lsp = hop.path.lsp, .age_limit = limit});
  }
}

tl::expected<Admission, ReasonCode> HopLifecycle::reserve_link(LinkId link, const PathMessage& path,
                                                               ReserveMode mode) {
  if (path.is_restoration) {
    displace_setups(link, path);
  }
  ReserveRequest request = make_reserve_request(path, path.victims.size());
  const std::vector<TunnelId> victims = list_lost_victims(link, path, path.victims);
  request.upstream_victims = victims;
  request.mode = mode;
  auto admission = ledger_.reserve(link, request);
  if (!admission && std::ranges::count(refusing_links_, link) == 0) {
    refusing_links_.push_back(link);
  }
  return admission;
}

std::vector<TunnelId> HopLifecycle::list_lost_victims(LinkId link, const PathMessage& path,
                                                      std::span<const TunnelId> victims) const {
  const LinkLedger* ledger = victims.empty() ? nullptr : ledger_.find_link(link);
  if (ledger == nullptr) {
    return {};
  }
  const auto is_other_link_of_path = [&](LinkId other) {
    return other != link && std::ranges::count(path.explicit_route, other) > 0;
  };
  const auto is_lost = [&](LspId lsp) {
    const Hop* hop = hops_.find(lsp);
    return hop == nullptr || !hop->path.is_head_end_routed ||
           std::ranges::any_of(hop->path.explicit_route, is_other_link_of_path);
  };
  std::vector<TunnelId> lost_victims;
  std::ranges::copy_if(victims, std::back_inserter(lost_victims), [&](TunnelId victim) {
    return std::ranges::any_of(ledger->get_lsps(victim), is_lost);
  });
  return lost_victims;
}

void HopLifecycle::displace_setups(LinkId link, const PathMessage& path) {
  const LinkLedger* ledger = ledger_.find_link(link);
  if (ledger == nullptr || ledger->get_free_mbps() >= path.bandwidth_mbps) {
    return;
  }
  Mbps missing_mbps = path.bandwidth_mbps - ledger->get_free_mbps() - ledger->get_share_mbps(path.lsp.tunnel);
  std::vector<Hop*> displaced_hops;
  for (const LspId lsp : contention_.list_displaceable(link, path.priority)) {
    // An LSP that shares its reservation with another one of its tunnel frees less than its bandwidth.
    if (missing_mbps > 0 && lsp.tunnel != path.lsp.tunnel && ledger->get_lsps(lsp.tunnel).size() == 1) {
      displaced_hops.push_back(hops_.find(lsp));
      missing_mbps -= displaced_hops.back()->path.bandwidth_mbps;
    }
  }
  if (missing_mbps > 0) {
    return;
  }
  displaced_count_ += displaced_hops.size();
  for (Hop* hop : displaced_hops) {
    send_upstream(*hop, PathErrMessage{.lsp = hop->path.lsp,
                                       .reason = ReasonCode::kInsufficientBandwidth,
                                       .hop_index = hop->path.hop_index,
                                       .samples = {0},
                                       .recorded_route = hop->path.explicit_route});
    tear_down_hop(*hop);
  }
}

void HopLifecycle::append_sample(BandwidthSamples& samples, LinkId link) const {
  if (samples.size() < kMaxHopCount) {
    samples.push_back(static_cast<std::uint32_t>(ledger_.get_link(link).get_free_mbps()));
  }
}

std::vector<LinkSample> HopLifecycle::list_full_links(Mbps bandwidth_mbps) const {
  std::vector<LinkSample> samples;
  for (const LinkLedger& link : ledger_.get_links()) {
    // The sample replaces a later ledger query, by which time the preemptions in progress may have left room.
    if (samples.size() < kMaxNoticeSampleCount && link.get_free_mbps() < bandwidth_mbps &&
        link.get_free_mbps() + link.compute_claim_gains()[kLowestPriority] < bandwidth_mbps) {
      samples.push_back({link.get_id(), link.get_free_mbps()});
    }
  }
  return samples;
}

void HopLifecycle::bind_downstream(Hop& hop, downstream::Bound state) {
  const LinkLedger& link = ledger_.get_link(state.link);
  POMONA_CHECK(link.has_reservation(hop.path.lsp), "link {} has not admitted LSP {} of {}/{}",
               link.get_name(), hop.path.lsp.lsp_id, hop.path.name.head_end, hop.path.name.name);
  hops_.set_downstream(hop, state);
}

void HopLifecycle::release_out_link(const Hop& hop) {
  if (const LinkId link = hop.get_out_link(); link != kNoLink) {
    ledger_.release(link, hop.path.lsp);
    contention_.handle_release(link, hop.path);
    evidence_.unbind_hop(hop.in_label, link, hop.get_out_label());
  }
}

void HopLifecycle::break_hop(Hop& hop, TimePoint now) {
  lost_reservations_[hop.get_out_link()].push_back(hop.path.lsp);
  hops_.set_downstream(hop, downstream::Broken{now});
}

void HopLifecycle::release_lost_reservation() {
  auto& [link, lsps] = *lost_reservations_.begin();
  ledger_.release(link, lsps.back());
  lsps.pop_back();
  if (lsps.empty()) {
    lost_reservations_.erase(lost_reservations_.begin());
  }
}

void HopLifecycle::release_hop(Hop& hop) {
  release_out_link(hop);
  erase_hop(hop);
}

void HopLifecycle::tear_down_hop(Hop& hop) {
  if (!hop.has_state<downstream::Waiting, downstream::PathQueued>()) {
    send_downstream(hop, PathTearMessage{hop.path.lsp});
  }
  release_hop(hop);
}

void HopLifecycle::forward_error(Hop& hop, PathErrMessage error) {
  release_out_link(hop);
  if (!error.samples.empty()) {
    append_sample(error.samples, hop.get_out_link());
  }
  if (hop.is_established()) {
    error.evidence_time = evidence_.get_evidence_time(hop.in_label);
  }
  send_upstream(hop, std::move(error));
  erase_hop(hop);
}

// After a detour or a repair, the head-end's route may differ from this hop's.
void HopLifecycle::fail_hop(Hop& hop, PlannedRoute planned_route) {
  forward_error(hop, {.lsp = hop.path.lsp,
                      .reason = ReasonCode::kLinkDown,
                      .hop_index = hop.path.hop_index,
                      .recorded_route = hop.path.explicit_route,
                      .planned_route = std::move(planned_route)});
}

void HopLifecycle::erase_hop(Hop& hop) {
  evidence_.stop_listing(hop.in_label, hop.get_in_link());
  hops_.erase(hop);
}

}  // namespace pomona
