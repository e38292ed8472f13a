// Tells the head-ends that use a link that a tunnel lacks its bandwidth on an earlier path.
//
// A claim goes to the link's owner, which relays it to the claimants and to the head-ends of the link's LSPs.
// It is a hint: it reserves nothing, and ends unless it is repeated. The head-ends answer with offers of the
// bandwidth that they could vacate, and vacate none unless those cover what is missing.
#pragma once

#include <absl/container/btree_map.h>

#include <deque>

#include "core/signaling/hop_table.h"
#include "core/tunnels/head_end_part.h"

namespace pomona {

namespace wire {
class LinkClaim;
}

// The priority of a claim for a standby path, which is lower than that of any tunnel.
inline constexpr Priority kStandbyClaimPriority = kPriorityCount;
inline constexpr Duration kLinkClaimLifetime = std::chrono::milliseconds(1200);

struct LinkClaim {
  TimePoint expiry = TimePoint::min();
  Priority priority = kStandbyClaimPriority;
  std::uint32_t depth = 0;  // The number of claims that have led to this one.
  Mbps release_mbps = 0;    // What must leave the link on any path, for tunnels of:
  Priority release_priority = kStandbyClaimPriority;
  Mbps missing_mbps = 0;  // The least that a claiming tunnel lacks, or 0 if none lacks any.
  TimePoint covered_until = TimePoint::min();  // Until then, the offers add up to `missing_mbps`.
  Mbps assured_mbps = 0;                       // Of a relay: the sum of LinkOffer::assured_mbps.
  // The assured offers cover all full links of the claiming tunnel, so standby paths give way.
  bool is_release_useful = false;
};

// The bandwidth of a head-end's LSPs on a claimed link.
struct LinkOffer {
  Mbps offered_mbps = 0;  // Of those that have left their earlier paths.
  Mbps assured_mbps = 0;  // Of those among them that are known to be able to leave the link.
};

class LinkClaims : HeadEndPart {
 public:
  LinkClaims(const HeadEndPart& part, const HopTable& hops);

  // The claims of one edge add up until the next run_due_work.
  void send_claim(EdgeIndex edge, const LinkClaim& claim);
  // Answers the received claim for `edge`.
  void send_offer(EdgeIndex edge, const LinkOffer& offer);
  // Whether a claim that this router has sent for `edge` is still in force.
  [[nodiscard]] bool has_sent_claim(EdgeIndex edge) const;
  // Returns the received claim for `edge` if it is in force, or else nullptr.
  [[nodiscard]] LinkClaim* find_claim(EdgeIndex edge);
  [[nodiscard]] std::vector<EdgeIndex> list_claimed_edges() const;
  // The edges for which claims have arrived since the last call.
  [[nodiscard]] std::vector<EdgeIndex> take_claimed_edges() { return std::exchange(claimed_edges_, {}); }
  [[nodiscard]] bool has_claimed_edges() const { return !claimed_edges_.empty(); }

  void run_due_work();
  [[nodiscard]] TimePoint get_next_deadline() const;

 private:
  using EdgeKey = std::pair<RouterId, LinkId>;
  using ClaimMap = absl::btree_map<EdgeKey, LinkClaim>;

  struct Message {
    RouterId destination{};
    EdgeKey edge;
    LinkClaim claim;
    bool is_relayed = false;
  };

  // A head-end that has sent a claim or an offer for an own link.
  struct Participant {
    LinkOffer offer;
    TimePoint offer_expiry = TimePoint::min();
    TimePoint claim_expiry = TimePoint::min();
  };

  [[nodiscard]] EdgeKey make_key(EdgeIndex edge) const;
  [[nodiscard]] EdgeIndex find_edge(const EdgeKey& key) const;
  void handle_message(const wire::LinkClaim& message);
  void handle_offer(const EdgeKey& key, const wire::LinkClaim& message);
  // Sets the fields of `claim` that follow from the offers for the own link `key`.
  void apply_offers(const EdgeKey& key, LinkClaim& claim) const;
  // Returns the elements of `claims` that add to those in `sent`, and updates `sent`.
  [[nodiscard]] ClaimMap select_news(ClaimMap claims, ClaimMap& sent) const;
  void queue_relays();

  const HopTable& hops_;
  ClaimMap unsent_;
  ClaimMap sent_;
  ClaimMap unrelayed_;
  ClaimMap relayed_;
  ClaimMap received_;
  absl::btree_map<std::pair<EdgeKey, RouterId>, Participant> participants_;
  std::vector<EdgeIndex> claimed_edges_;
  std::deque<Message> outbox_;  // It is refilled only when it is empty.
  TimePoint next_relay_time_ = TimePoint::min();
};

}  // namespace pomona
