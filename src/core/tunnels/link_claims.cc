#include "core/tunnels/link_claims.h"

#include "core/datagram/datagram_forwarder.h"

namespace pomona {
namespace {

constexpr Duration kClaimRepeatInterval = std::chrono::milliseconds(500);
// Each relay visits all hops.
constexpr Duration kMinRelayInterval = std::chrono::milliseconds(50);
// Two tunnels that hold each other's earlier paths would renew each other's claims.
constexpr std::uint32_t kMaxClaimDepth = 8;

// Only the releases of the highest priority add up, and those that are useful go first.
void merge_claim(LinkClaim& merged, const LinkClaim& claim) {
  const auto get_rank = [](const LinkClaim& other) {
    return std::pair(!other.is_release_useful, other.release_priority);
  };
  merged.depth = claim.expiry > merged.expiry ? claim.depth : merged.depth;
  merged.expiry = std::max(merged.expiry, claim.expiry);
  merged.priority = std::min(merged.priority, claim.priority);
  merged.covered_until = std::max(merged.covered_until, claim.covered_until);
  if (claim.missing_mbps > 0 && (merged.missing_mbps == 0 || claim.missing_mbps < merged.missing_mbps)) {
    merged.missing_mbps = claim.missing_mbps;
  }
  if (claim.release_mbps > 0 && get_rank(claim) <= get_rank(merged)) {
    merged.release_mbps = std::min(
        (get_rank(claim) == get_rank(merged) ? merged.release_mbps : 0) + claim.release_mbps, kMaxMbps);
    merged.release_priority = claim.release_priority;
    merged.is_release_useful = claim.is_release_useful;
  }
}

// The same for a later claim of the same sender, whose release replaces the earlier one.
void renew_claim(LinkClaim& merged, const LinkClaim& claim) {
  merged.release_mbps = merged.missing_mbps = 0;
  merged.release_priority = kStandbyClaimPriority;
  merged.is_release_useful = false;
  merged.assured_mbps = claim.assured_mbps;
  merge_claim(merged, claim);
}

// Whether `claim` must be sent, although `last` was sent for the same link.
bool is_news(const LinkClaim& claim, const LinkClaim& last, TimePoint now) {
  return claim.expiry >= last.expiry + kClaimRepeatInterval || claim.priority < last.priority ||
         (claim.release_mbps > 0 && last.release_mbps == 0) ||
         (claim.missing_mbps > 0 && last.missing_mbps == 0) ||
         (now < claim.covered_until && last.covered_until <= now) || claim.assured_mbps > last.assured_mbps ||
         (claim.is_release_useful && !last.is_release_useful);
}

}  // namespace

LinkClaims::LinkClaims(const HeadEndPart& part, const HopTable& hops) : HeadEndPart(part), hops_(hops) {
  ted_.get_datagrams().add_handler(
      wire::DatagramPayload::kLinkClaim,
      [this](const auto& payload, auto&& /*bytes*/) { handle_message(payload.link_claim()); });
}

LinkClaims::EdgeKey LinkClaims::make_key(EdgeIndex edge) const {
  const Graph& graph = ted_.get_graph();
  return {graph.get_node(graph.get_edge(edge).from).id, graph.get_details(edge).link};
}

EdgeIndex LinkClaims::find_edge(const EdgeKey& key) const {
  const NodeIndex owner = ted_.get_graph().find_node(key.first);
  return owner == kNoNode ? kNoEdge : ted_.get_graph().find_edge(owner, key.second);
}

std::vector<EdgeIndex> LinkClaims::list_claimed_edges() const {
  std::vector<EdgeIndex> edges;
  for (const auto& [key, claim] : received_) {
    if (const EdgeIndex edge = find_edge(key); edge != kNoEdge && get_now() < claim.expiry) {
      edges.push_back(edge);
    }
  }
  return edges;
}

void LinkClaims::send_claim(EdgeIndex edge, const LinkClaim& claim) {
  if (claim.depth <= kMaxClaimDepth) {
    merge_claim(unsent_[make_key(edge)], claim);
  }
}

void LinkClaims::send_offer(EdgeIndex edge, const LinkOffer& offer) {
  LinkClaim* claim = find_claim(edge);
  if (claim == nullptr || claim->missing_mbps == 0 || offer.offered_mbps == 0) {
    return;
  }
  if (offer.offered_mbps >= claim->missing_mbps) {
    claim->covered_until = claim->expiry;
  }
  const auto [owner, link] = make_key(edge);
  wire::DatagramPayload payload;
  wire::LinkClaim& message = *payload.mutable_link_claim();
  message.set_owner(to_integer(owner));
  message.set_link(to_integer(link));
  message.set_sender(to_integer(table_.get_own_id()));
  message.set_offered_mbps(static_cast<std::uint32_t>(std::min(offer.offered_mbps, kMaxMbps)));
  message.set_assured_mbps(static_cast<std::uint32_t>(std::min(offer.assured_mbps, kMaxMbps)));
  ted_.send_datagram(owner, payload);
}

void LinkClaims::handle_offer(const EdgeKey& key, const wire::LinkClaim& message) {
  const auto relayed = relayed_.find(key);
  if (relayed == relayed_.end()) {
    return;
  }
  Participant& participant = participants_[{key, RouterId{message.sender()}}];
  participant.offer = {message.offered_mbps(), message.assured_mbps()};
  participant.offer_expiry = get_now() + kLinkClaimLifetime;
  LinkClaim claim = relayed->second;
  apply_offers(key, claim);
  if (get_now() < claim.expiry && is_news(claim, relayed->second, get_now())) {
    unrelayed_.try_emplace(key, claim);
  }
}

void LinkClaims::apply_offers(const EdgeKey& key, LinkClaim& claim) const {
  LinkOffer total;
  for (auto entry = participants_.lower_bound({key, RouterId{}});
       entry != participants_.end() && entry->first.first == key; ++entry) {
    if (const Participant& participant = entry->second; get_now() < participant.offer_expiry) {
      total.offered_mbps += participant.offer.offered_mbps;
      total.assured_mbps += participant.offer.assured_mbps;
    }
  }
  const bool is_covered = claim.missing_mbps > 0 && total.offered_mbps >= claim.missing_mbps;
  claim.covered_until = is_covered ? claim.expiry : TimePoint::min();
  claim.assured_mbps = std::min(total.assured_mbps, kMaxMbps);
}

bool LinkClaims::has_sent_claim(EdgeIndex edge) const {
  const auto claim = sent_.find(make_key(edge));
  return claim != sent_.end() && get_now() < claim->second.expiry;
}

LinkClaim* LinkClaims::find_claim(EdgeIndex edge) {
  const auto claim = received_.empty() ? received_.end() : received_.find(make_key(edge));
  return claim != received_.end() && get_now() < claim->second.expiry ? &claim->second : nullptr;
}

void LinkClaims::handle_message(const wire::LinkClaim& message) {
  const EdgeKey key{RouterId{message.owner()}, LinkId{message.link()}};
  const EdgeIndex edge = find_edge(key);
  const RouterId sender{message.sender()};
  if (edge == kNoEdge || (!message.is_relayed() && (key.first != table_.get_own_id() ||
                                                    ted_.get_graph().find_node(sender) == kNoNode))) {
    return;
  }
  if (!message.is_relayed() && message.offered_mbps() > 0) {
    handle_offer(key, message);
    return;
  }
  LinkClaim claim{
      get_now() + std::min<Duration>(std::chrono::milliseconds(message.lifetime_ms()), kLinkClaimLifetime),
      std::min<Priority>(message.priority(), kStandbyClaimPriority),
      std::min(message.depth(), kMaxClaimDepth),
      message.release_mbps(),
      message.release_priority(),
      message.missing_mbps()};
  claim.is_release_useful = message.is_release_useful();
  if (!message.is_relayed()) {
    participants_[{key, sender}].claim_expiry = claim.expiry;
    merge_claim(unrelayed_[key], claim);
    return;
  }
  claim.covered_until = message.is_covered() ? claim.expiry : TimePoint::min();
  claim.assured_mbps = message.assured_mbps();
  LinkClaim& merged = received_[key];
  merged = get_now() < merged.expiry ? merged : LinkClaim();
  renew_claim(merged, claim);
  if (std::ranges::count(claimed_edges_, edge) == 0) {
    claimed_edges_.push_back(edge);
  }
}

LinkClaims::ClaimMap LinkClaims::select_news(ClaimMap claims, ClaimMap& sent) const {
  absl::erase_if(sent, [this](const auto& entry) { return entry.second.expiry <= get_now(); });
  absl::erase_if(claims, [&](const auto& entry) {
    const LinkClaim& claim = entry.second;
    const auto [last, is_new] = sent.insert(entry);
    const bool is_due = is_new || is_news(claim, last->second, get_now());
    if (is_due) {
      renew_claim(last->second, claim);
    }
    return !is_due;
  });
  return claims;
}

void LinkClaims::queue_relays() {
  next_relay_time_ = get_now() + kMinRelayInterval;
  absl::erase_if(participants_, [this](const auto& entry) {
    return std::max(entry.second.offer_expiry, entry.second.claim_expiry) <= get_now();
  });
  for (auto& [key, claim] : unrelayed_) {
    apply_offers(key, claim);
  }
  const ClaimMap claims = select_news(std::exchange(unrelayed_, {}), relayed_);
  if (claims.empty()) {
    return;
  }
  absl::btree_set<std::pair<RouterId, LinkId>> users;
  hops_.for_each_hop([&](const Hop& hop) {
    if (claims.contains({table_.get_own_id(), hop.get_out_link()})) {
      users.emplace(hop.path.head_end, hop.get_out_link());
    }
  });
  for (const auto& [key, participant] : participants_) {
    if (claims.contains(key.first) && get_now() < participant.claim_expiry) {
      users.emplace(key.second, key.first.second);
    }
  }
  context_.budget.charge(hops_.size() + participants_.size());
  for (const auto& [head_end, link] : users) {
    const EdgeKey key{table_.get_own_id(), link};
    outbox_.push_back({head_end, key, claims.at(key), /*is_relayed=*/true});
  }
}

void LinkClaims::run_due_work() {
  if (get_now() < get_next_deadline()) {
    return;
  }
  absl::erase_if(received_, [this](const auto& entry) { return entry.second.expiry <= get_now(); });
  if (outbox_.empty()) {
    for (const auto& [key, claim] : select_news(std::exchange(unsent_, {}), sent_)) {
      outbox_.push_back({key.first, key, claim});
    }
    if (!unrelayed_.empty() && next_relay_time_ <= get_now()) {
      queue_relays();
    }
  }
  for (WorkShare share(context_.budget); !outbox_.empty() && share.take_step(); outbox_.pop_front()) {
    const auto& [destination, key, claim, is_relayed] = outbox_.front();
    if (claim.expiry <= get_now()) {
      continue;
    }
    wire::DatagramPayload payload;
    wire::LinkClaim& message = *payload.mutable_link_claim();
    message.set_owner(to_integer(key.first));
    message.set_link(to_integer(key.second));
    message.set_is_relayed(is_relayed);
    message.set_lifetime_ms(
        static_cast<std::uint32_t>((claim.expiry - get_now()) / std::chrono::milliseconds(1)));
    message.set_priority(claim.priority);
    message.set_release_mbps(static_cast<std::uint32_t>(claim.release_mbps));
    message.set_release_priority(claim.release_priority);
    message.set_depth(claim.depth);
    message.set_missing_mbps(static_cast<std::uint32_t>(claim.missing_mbps));
    message.set_is_covered(get_now() < claim.covered_until);
    message.set_assured_mbps(static_cast<std::uint32_t>(claim.assured_mbps));
    message.set_is_release_useful(claim.is_release_useful);
    message.set_sender(is_relayed ? 0 : to_integer(table_.get_own_id()));
    ted_.send_datagram(destination, payload);
  }
}

TimePoint LinkClaims::get_next_deadline() const {
  if (!outbox_.empty() || !unsent_.empty()) {
    return get_now();
  }
  return unrelayed_.empty() ? kNever : next_relay_time_;
}

}  // namespace pomona
