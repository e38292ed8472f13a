#include "core/signaling/contention_table.h"

#include <algorithm>

namespace pomona {

void ContentionTable::add_unconfirmed(LinkId link, const PathMessage& path) {
  LinkContention& contention = links_[link];
  contention.unconfirmed.emplace(path.priority, path.lsp);
  contention.unconfirmed_mbps += path.bandwidth_mbps;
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
