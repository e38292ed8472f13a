// Notices, LimitUpdates and probes: the messages that follow an LSP without changing its state.
#include <algorithm>

#include "core/signaling/signaling.h"

namespace pomona {

void Signaling::request_move(LinkId link, TunnelId tunnel, MoveCause cause) {
  if (!lifecycle_.has_adjacency(link)) {
    return;  // Its reservations are being released.
  }
  const NoticeKind kind = kMoveNoticeKinds.at(static_cast<std::size_t>(cause));
  for (const LspId lsp : ledger_.get_link(link).get_lsps(tunnel)) {
    send_notice(*hops_.find(lsp), {lsp, kind, link, {}});
  }
}

std::vector<TunnelName> Signaling::list_incoming_tunnels(LinkId link) const {
  std::vector<TunnelName> names;
  for (const Hop* hop : hops_.list_incoming_hops(link)) {
    names.push_back(hop->path.name);
  }
  return names;
}

// Each head-end first learns of the `links` that it does not use, so that it need not try them one by one.
void Signaling::request_incoming_moves(std::span<const LinkId> links) {
  closing_links_.assign(links.begin(), links.end());
  for (const LinkId in_link : links) {
    std::set<RouterId> informed_head_ends;
    for (const Hop* hop : hops_.list_incoming_hops(in_link)) {
      const auto send_request = [&](LinkId link) {
        lifecycle_.send_upstream(*hop,
                                 NoticeMessage{hop->path.lsp, NoticeKind::kCapacityChangeMove, link, {}});
      };
      if (informed_head_ends.insert(hop->path.head_end).second) {
        for (const LinkId link : links) {
          if (link != in_link) {
            send_request(link);
          }
        }
      }
      send_request(in_link);
    }
  }
}

void Signaling::decline_move(LspId lsp, LinkId link) {
  if (Hop* hop = hops_.find_at_head_end(lsp)) {
    forward_decline(*hop, {lsp, NoticeKind::kMoveDeclined, link, {}});
  }
}

void Signaling::handle_message(NoticeMessage notice, LinkId link) {
  if (notice.kind != NoticeKind::kMoveDeclined) {
    if (Hop* hop = hops_.find_by_out_link(notice.lsp, link)) {
      send_notice(*hop, std::move(notice));
    }
  } else if (Hop* hop = hops_.find_by_in_link(notice.lsp, link)) {
    forward_decline(*hop, std::move(notice));
  }
}

// A failure upstream may lose the notice while the LSP survives, so each hop keeps it for a repair.
void Signaling::send_notice(Hop& hop, NoticeMessage notice) {
  if (!hop.open_notice || hop.open_notice->kind != NoticeKind::kPreempted) {
    hop.open_notice = std::make_unique<NoticeMessage>(notice);
    hop.open_notice->full_links = {};  // They would be outdated in a repetition.
  }
  lifecycle_.send_upstream(hop, std::move(notice));
}

void Signaling::forward_decline(Hop& hop, NoticeMessage notice) {
  if (hop.open_notice && hop.open_notice->kind != NoticeKind::kPreempted &&
      hop.open_notice->link == notice.link) {
    hop.open_notice.reset();
  }
  if (hop.get_out_link() == kNoLink) {
    return;
  }
  if (hop.get_out_link() == notice.link) {
    move_declines_.push_back({notice.link, notice.lsp.tunnel});
  } else {
    lifecycle_.get_outbox(hop.get_out_link()).add(std::move(notice));
  }
}

void Signaling::assign_age_limits(LspId lsp, Duration round_trip) {
  if (const Hop* hop = hops_.find_at_head_end(lsp); hop != nullptr && hop->is_established()) {
    const AgeLimit tail_limit = AgeLimit::compute_for_tail_end(hop->path.explicit_route.size(), round_trip);
    evidence_.set_limit(hop->in_label, {kTargetEvidenceAge, tail_limit.hop_allowance});
    lifecycle_.send_limit_update(*hop);
  }
}

void Signaling::handle_message(const LimitUpdateMessage& update, LinkId link) {
  if (const Hop* hop = hops_.find_by_in_link(update.lsp, link, update.label);
      hop != nullptr && hop->is_established()) {
    evidence_.update_limit(hop->in_label, link, update.age_limit, context_.now.monotonic);
    lifecycle_.send_limit_update(*hop);
  }
}

void Signaling::send_probe(LspId lsp, std::uint64_t probe_id) {
  if (const Hop* hop = hops_.find_at_head_end(lsp)) {
    forward_probe(*hop, {.lsp = lsp, .probe_id = probe_id});
  }
}

void Signaling::handle_message(ProbeMessage probe, LinkId link) {
  if (probe.is_returning) {
    if (const Hop* hop = hops_.find_by_out_link(probe.lsp, link)) {
      lifecycle_.send_upstream(*hop, std::move(probe));
    }
    return;
  }
  // Like a packet, the probe is forwarded by its label alone. The LSP only verifies the result.
  const Hop* hop = hops_.find_by_label(probe.label);
  if (hop == nullptr || hop->get_in_link() != link || hop->path.lsp != probe.lsp ||
      probe.hops.size() > kMaxHopCount) {
    probe.is_returning = true;
    lifecycle_.send_upstream(link, std::move(probe));
    return;
  }
  forward_probe(*hop, std::move(probe));
}

void Signaling::forward_probe(const Hop& hop, ProbeMessage probe) {
  probe.hops.push_back({settings_.name, probe.label, hop.get_out_link(), hop.get_out_label()});
  if (hop.get_out_link() == kNoLink) {
    probe.is_returning = true;
    probe.is_complete = hop.has_state<downstream::TailEnd>();
    lifecycle_.send_upstream(hop, std::move(probe));
  } else {
    lifecycle_.send_downstream(hop, std::move(probe));
  }
}

}  // namespace pomona
