// Notices and probes: the messages that follow an LSP without changing its state.
#include <algorithm>

#include <set>

#include "core/signaling/signaling.h"

namespace pomona {

void Signaling::request_move(LinkId link, TunnelId tunnel, MoveCause cause) {
  if (!outboxes_.contains(link)) {
    return;  // Its reservations are being released.
  }
  const NoticeKind kind = kMoveNoticeKinds.at(static_cast<std::size_t>(cause));
  for (const LspId lsp : ledger_.get_link(link).get_lsps(tunnel)) {
    send_notice(*hops_.find(lsp), {lsp, kind, link, {}});
  }
}

std::vector<TunnelName> Signaling::list_incoming_tunnels(LinkId link) const {
  std::vector<TunnelName> names;
  for (const Hop& hop : hops_.get_slots()) {
    if (hop.in_link == link) {
      names.push_back(hop.path.name);
    }
  }
  return names;
}

// Each head-end first learns of the `links` that it does not use, so that it need not try them one by one.
void Signaling::request_incoming_moves(std::span<const LinkId> links) {
  closing_links_.assign(links.begin(), links.end());
  std::set<std::pair<RouterId, LinkId>> informed_head_ends;
  for (const Hop& hop : hops_.get_slots()) {
    if (std::ranges::count(links, hop.in_link) == 0) {
      continue;
    }
    const auto send_request = [&](LinkId link) {
      send_upstream(hop.in_link, NoticeMessage{hop.path.lsp, NoticeKind::kCapacityChangeMove, link, {}});
    };
    if (informed_head_ends.emplace(hop.path.head_end, hop.in_link).second) {
      for (const LinkId link : links) {
        if (link != hop.in_link) {
          send_request(link);
        }
      }
    }
    send_request(hop.in_link);
  }
}

void Signaling::decline_move(LspId lsp, LinkId link) {
  if (Hop* hop = find_hop_by_in_link(lsp, kNoLink)) {
    forward_decline(*hop, {lsp, NoticeKind::kMoveDeclined, link, {}});
  }
}

std::vector<MoveDecline> Signaling::take_move_declines() {
  return std::exchange(move_declines_, {});
}

void Signaling::handle_message(NoticeMessage notice, LinkId link) {
  if (notice.kind != NoticeKind::kMoveDeclined) {
    if (Hop* hop = find_hop_by_out_link(notice.lsp, link)) {
      send_notice(*hop, std::move(notice));
    }
  } else if (Hop* hop = find_hop_by_in_link(notice.lsp, link)) {
    forward_decline(*hop, std::move(notice));
  }
}

// A failure upstream may lose the notice while the LSP survives, so each hop keeps it for resend_notice.
void Signaling::send_notice(Hop& hop, NoticeMessage notice) {
  if (!hop.open_notice || hop.open_notice->kind != NoticeKind::kPreempted) {
    hop.open_notice = std::make_unique<NoticeMessage>(notice);
  }
  send_upstream(hop.in_link, std::move(notice));
}

void Signaling::resend_notice(const Hop& hop) {
  const auto downstream_route = std::span(hop.path.explicit_route).subspan(hop.path.hop_index);
  if (hop.open_notice && std::ranges::count(downstream_route, hop.open_notice->link) > 0) {
    send_upstream(hop.in_link, *hop.open_notice);
  }
}

void Signaling::forward_decline(Hop& hop, NoticeMessage notice) {
  if (hop.open_notice && hop.open_notice->kind != NoticeKind::kPreempted &&
      hop.open_notice->link == notice.link) {
    hop.open_notice.reset();
  }
  if (!hop.has_next_hop()) {
    return;
  }
  if (hop.out_link == notice.link) {
    move_declines_.push_back({notice.link, notice.lsp.tunnel});
  } else {
    outboxes_.at(hop.out_link).add(std::move(notice));
  }
}

void Signaling::send_probe(LspId lsp, std::uint64_t probe_id) {
  if (const Hop* hop = find_hop_by_in_link(lsp, kNoLink)) {
    forward_probe(*hop, {.lsp = lsp, .probe_id = probe_id});
  }
}

void Signaling::handle_message(ProbeMessage probe, LinkId link) {
  if (probe.is_returning) {
    if (const Hop* hop = find_hop_by_out_link(probe.lsp, link)) {
      send_upstream(hop->in_link, std::move(probe));
    }
    return;
  }
  // Like a packet, the probe is forwarded by its label alone. The LSP only verifies the result.
  const Hop* hop = hops_.find_by_label(probe.label);
  if (hop == nullptr || hop->in_link != link || hop->path.lsp != probe.lsp ||
      probe.hops.size() > kMaxHopCount) {
    probe.is_returning = true;
    send_upstream(link, std::move(probe));
    return;
  }
  forward_probe(*hop, std::move(probe));
}

void Signaling::forward_probe(const Hop& hop, ProbeMessage probe) {
  probe.hops.push_back({settings_.name, probe.label, hop.out_link, hop.out_label});
  if (!hop.has_next_hop()) {
    probe.is_returning = true;
    probe.is_complete = hop.out_link == kNoLink;
    send_upstream(hop.in_link, std::move(probe));
  } else {
    probe.label = hop.out_label;
    outboxes_.at(hop.out_link).add(std::move(probe));
  }
}

}  // namespace pomona
