#include "core/signaling/contention_table.h"

#include <algorithm>
#include <numeric>

namespace pomona {

void ContentionTable::add_unconfirmed(LinkId link, const PathMessage& path) {
  LinkContention& contention = links_[link];
  // A Path waits only for the reservations that preceded the link's waiting Paths, so that later ones cannot
  // prolong its wait.
  if (contention.waiting.empty()) {
    contention.unconfirmed.emplace(path.priority, path.lsp);
    contention.unconfirmed_mbps += path.bandwidth_mbps;
  }
  // A setup that preempts may already have taken its victims down.
  if (!path.is_restoration && path.admission != ReserveMode::kPreempt) {
    contention.displaceable.emplace(path.priority, path.lsp);
    add_incoming(path, path.bandwidth_mbps);
  }
}

void ContentionTable::add_incoming(const PathMessage& path, Mbps delta_mbps) {
  if (path.hop_index > 0) {
    links_[path.explicit_route[path.hop_index - 1]].displaceable_incoming_mbps.at(path.priority) +=
        delta_mbps;
  }
}

std::vector<LspId> ContentionTable::list_displaceable(LinkId link, Priority priority) const {
  std::vector<LspId> lsps;
  if (const auto contention = links_.find(link); contention != links_.end()) {
    const absl::btree_set<Rank>& ranks = contention->second.displaceable;
    for (auto rank = ranks.rbegin(); rank != ranks.rend() && rank->first >= priority; ++rank) {
      lsps.push_back(rank->second);
    }
  }
  return lsps;
}

Mbps ContentionTable::get_displaceable_incoming_mbps(LinkId in_link, Priority priority) const {
  const auto contention = links_.find(in_link);
  if (contention == links_.end()) {
    return 0;
  }
  const auto sums = std::span(contention->second.displaceable_incoming_mbps).subspan(priority);
  return std::accumulate(sums.begin(), sums.end(), Mbps{0});
}

void ContentionTable::add_waiting(LinkId link, const PathMessage& path) {
  links_[link].waiting.emplace(path.priority, path.lsp);
}

void ContentionTable::remove(LinkId link, const PathMessage& path) {
  LinkContention& contention = links_[link];
  const Rank rank{path.priority, path.lsp};
  if (contention.unconfirmed.erase(rank) > 0) {
    contention.unconfirmed_mbps -= path.bandwidth_mbps;
  }
  contention.waiting.erase(rank);
  if (!contention.waiting.empty() && std::ranges::count(changed_links_, link) == 0) {
    changed_links_.push_back(link);
  }
  if (contention.displaceable.erase(rank) > 0) {
    add_incoming(path, -path.bandwidth_mbps);
  }
}

void ContentionTable::handle_release(LinkId link, const PathMessage& path) {
  remove(link, path);
  std::ranges::copy(std::exchange(links_[link].deferred_claims, {}), std::back_inserter(due_claims_));
}

bool ContentionTable::can_wait(LinkId link, const PathMessage& path, Mbps missing_mbps) const {
  const auto contention = links_.find(link);
  return missing_mbps > 0 && contention != links_.end() &&
         contention->second.unconfirmed_mbps >= missing_mbps &&
         Rank{path.priority, path.lsp} < *contention->second.unconfirmed.rbegin();
}

absl::InlinedVector<LspId, 2> ContentionTable::get_outermost_waiting(LinkId link) const {
  const absl::btree_set<Rank>& waiting = links_.at(link).waiting;
  if (waiting.empty()) {
    return {};
  }
  return {waiting.begin()->second, waiting.rbegin()->second};
}

}  // namespace pomona
