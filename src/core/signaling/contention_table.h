// Decides between setups that compete for a link, by wait-die.
//
// Two Paths that need two links in opposite order would each hold one and be refused at the other, for as
// long as they retry in step. So a Path may wait at a full link for the unconfirmed reservations of
// lower-ranked LSPs, which are soon confirmed or released. A Path never waits for a higher rank, so no waits
// form a cycle.
//
// A tunnel that is down goes before a request or a move of the same or a lower priority, so its repair or
// restoration may displace their unconfirmed reservations.
#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>

#include "core/signaling/messages.h"

namespace pomona {

class ContentionTable {
 public:
  // `path` is admitted on `link`, and has no Resv yet.
  void add_unconfirmed(LinkId link, const PathMessage& path);
  void add_waiting(LinkId link, const PathMessage& path);
  // Ends either state of `path`. Does nothing if it has neither.
  void remove(LinkId link, const PathMessage& path);
  // The claim of `lsp` is ClaimState::kDeferred until the next handle_release of `link`.
  void add_deferred_claim(LinkId link, LspId lsp) { links_[link].deferred_claims.push_back(lsp); }
  // Like remove, for an LSP that has left `link`.
  void handle_release(LinkId link, const PathMessage& path);
  [[nodiscard]] std::vector<LspId> take_due_claims() { return std::exchange(due_claims_, {}); }

  // Whether `path` outranks an unconfirmed LSP of `link`, and all of them hold at least `missing_mbps`.
  [[nodiscard]] bool can_wait(LinkId link, const PathMessage& path, Mbps missing_mbps) const;

  // The LSPs of `link` that a tunnel of `priority` may displace, the lowest rank first.
  [[nodiscard]] std::vector<LspId> list_displaceable(LinkId link, Priority priority) const;
  // The bandwidth of such LSPs that arrive on `in_link`.
  [[nodiscard]] Mbps get_displaceable_incoming_mbps(LinkId in_link, Priority priority) const;

  // The links with a waiting Path from which an LSP was removed since the last call.
  [[nodiscard]] std::vector<LinkId> take_changed_links() { return std::exchange(changed_links_, {}); }
  // The waiting LSPs of the highest and of the lowest rank, or none.
  [[nodiscard]] absl::InlinedVector<LspId, 2> get_outermost_waiting(LinkId link) const;

 private:
  using Rank = std::pair<Priority, LspId>;  // The least value is the highest rank.

  struct LinkContention {
    absl::btree_set<Rank> unconfirmed;
    Mbps unconfirmed_mbps = 0;
    absl::btree_set<Rank> waiting;
    absl::btree_set<Rank> displaceable;
    std::array<Mbps, kPriorityCount> displaceable_incoming_mbps{};
    std::vector<LspId> deferred_claims;
  };

  void add_incoming(const PathMessage& path, Mbps delta_mbps);

  absl::flat_hash_map<LinkId, LinkContention> links_;
  std::vector<LinkId> changed_links_;
  std::vector<LspId> due_claims_;
};

}  // namespace pomona
