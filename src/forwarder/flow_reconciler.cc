#include "forwarder/flow_reconciler.h"

#include <algorithm>

namespace pomona {

using openflow::FlowChange;
using openflow::FlowKey;

void FlowReconciler::expect_changes(std::span<const FlowChange> changes, bool replaces_all) {
  if (replaces_all) {
    for (auto& [key, flow] : flows_) {
      flow.expected.reset();
      changed_keys_.insert(changed_keys_.end(), key);
    }
  }
  for (const FlowChange& change : changes) {
    flows_[*changed_keys_.insert(change.make_key()).first].expected = change.instructions;
  }
}

void FlowReconciler::clear_actual_flows() {
  for (std::uint8_t table = 0; table < openflow::kTableCount; ++table) {
    clear_actual_table(table);
  }
  clear_limits();
}

void FlowReconciler::clear_actual_table(std::uint8_t table) {
  for (auto flow = flows_.lower_bound({table}); flow != flows_.end() && flow->first.table == table; ++flow) {
    flow->second.actual.reset();
    changed_keys_.insert(changed_keys_.end(), flow->first);
  }
  actual_counts_.counts.at(table) = 0;
}

void FlowReconciler::rewrite_table(std::uint8_t table) {
  rewritten_tables_.insert(table);
}

bool FlowReconciler::record_update(const openflow::FlowUpdate& update) {
  const bool is_probe =
      update.key.table == kPrefixTable && update.cookie == kProbeCookie && update.has_timeout;
  set_actual_flow(update.key, update.instructions ? std::optional(ActualFlow{*update.instructions,
                                                                             update.has_timeout, is_probe})
                                                  : std::nullopt);
  const auto flow = flows_.find(update.key);
  const bool differs = flow != flows_.end() && find_change(update.key, flow->second.expected);
  if (differs) {
    changed_keys_.insert(update.key);
  }
  return differs;
}

void FlowReconciler::record_commit(const Bundle& bundle) {
  for (const FlowChange& change : bundle) {
    if (change.clears_table) {
      clear_actual_table(change.table);
      rewritten_tables_.erase(change.table);
      continue;
    }
    set_actual_flow(change.make_key(),
                    change.instructions
                        ? std::optional(ActualFlow{openflow::encode_instructions(*change.instructions)})
                        : std::nullopt);
  }
}

void FlowReconciler::set_actual_flow(const FlowKey& key, std::optional<ActualFlow> actual) {
  const auto flow = flows_.try_emplace(key).first;
  std::uint32_t& count = actual_counts_.counts.at(key.table);
  count = count + (actual ? 1 : 0) - (flow->second.actual ? 1 : 0);
  flow->second.actual = std::move(actual);
  if (!flow->second.actual && !flow->second.expected) {
    flows_.erase(flow);
  }
}

void FlowReconciler::record_full_table(const std::deque<Bundle>& bundles, std::size_t change_index) {
  const std::uint8_t table = bundles.front().at(change_index).table;
  std::int64_t& limit = limits_[table] = actual_counts_.counts.at(table);
  for (const FlowChange& change : std::span(bundles.front()).first(change_index)) {
    limit += change.table == table ? get_count_change(change) : 0;
  }
  for (const Bundle& bundle : bundles) {
    for (const FlowChange& change : bundle) {
      changed_keys_.insert(change.make_key());
    }
  }
}

void FlowReconciler::clear_limits() {
  limits_.clear();
  changed_keys_.insert(deferred_keys_.begin(), deferred_keys_.end());
}

// The prefix and the tunnel table change together, since a tunnel can get new prefixes and a new tail-end at
// once.
std::deque<Bundle> FlowReconciler::plan_bundles() {
  for (const std::uint8_t table : rewritten_tables_) {
    clear_actual_table(table);
  }
  if (changed_keys_.empty() && rewritten_tables_.empty()) {
    return {};
  }
  changed_keys_.merge(std::exchange(deferred_keys_, {}));
  Bundle changes = list_changes(std::exchange(changed_keys_, {}));
  defer_excess_flows(changes);
  block_covering_prefixes(changes);
  if (!rewritten_tables_.empty()) {
    for (const std::uint8_t table : rewritten_tables_) {
      changes.insert(changes.begin(), {.table = table, .clears_table = true});
    }
    return {std::move(changes)};
  }
  const bool changes_prefixes = std::ranges::count(changes, kPrefixTable, &FlowChange::table) > 0;
  const auto other_changes = std::ranges::stable_partition(
      changes, [&](const FlowChange& change) { return changes_prefixes && change.table != kLabelTable; });
  std::deque<Bundle> bundles;
  if (changes_prefixes) {
    bundles.emplace_back(changes.begin(), other_changes.begin());
  }
  for (FlowChange& change : other_changes) {
    if (bundles.empty() || bundles.back().size() >= kMaxBundleSize) {
      bundles.emplace_back();
    }
    bundles.back().push_back(std::move(change));
  }
  return bundles;
}

// In the order in which they get the room of a full table: deletions, flows without a prefix, long prefixes.
Bundle FlowReconciler::list_changes(const std::set<FlowKey>& keys) {
  Bundle changes;
  for (const FlowKey& key : keys) {
    const auto flow = flows_.find(key);
    if (flow == flows_.end()) {
      continue;
    }
    if (std::optional<FlowChange> change = find_change(key, flow->second.expected)) {
      changes.push_back(std::move(*change));
    } else if (!flow->second.expected && !flow->second.actual) {
      flows_.erase(flow);
    }
  }
  std::ranges::stable_sort(changes, {}, [](const FlowChange& change) {
    return std::tuple(change.instructions.has_value(), change.match.destination.has_value(),
                      -change.priority);
  });
  return changes;
}

std::optional<FlowChange> FlowReconciler::find_change(
    const FlowKey& key, const std::optional<openflow::Instructions>& instructions) const {
  const std::optional<ActualFlow>& actual = flows_.at(key).actual;
  const bool is_equal = instructions
                            ? actual && !actual->has_timeout &&
                                  actual->instructions == openflow::encode_instructions(*instructions)
                            : !actual || actual->is_probe || key == make_lease_flow({}).make_key();
  return is_equal ? std::nullopt
                  : std::optional(FlowChange{key.table, key.priority, key.match, instructions});
}

void FlowReconciler::defer_excess_flows(Bundle& changes) {
  for (const auto& [table, limit] : limits_) {
    std::int64_t count = actual_counts_.counts.at(table);
    Bundle fitting_changes;
    for (FlowChange& change : changes) {
      const int count_change = change.table == table ? get_count_change(change) : 0;
      if (count_change > 0 && count >= limit) {
        deferred_keys_.insert(change.make_key());
      } else {
        count += count_change;
        fitting_changes.push_back(std::move(change));
      }
    }
    changes = std::move(fitting_changes);
  }
}

// The packets of a prefix without a flow would follow a shorter prefix into another tunnel.
void FlowReconciler::block_covering_prefixes(Bundle& changes) {
  std::set<FlowKey> covering_keys;
  for (const FlowKey& key : deferred_keys_) {
    for (Ipv4Prefix prefix = key.match.destination.value_or(Ipv4Prefix()); prefix.length > 0;) {
      --prefix.length;
      prefix.address &= prefix.get_mask();
      if (!covering_keys.insert(make_prefix_key(key.match.in_port.value_or(0), prefix)).second) {
        break;
      }
    }
  }
  std::erase_if(covering_keys, [this](const FlowKey& key) {
    const auto flow = flows_.find(key);
    return flow == flows_.end() || !flow->second.expected || deferred_keys_.contains(key);
  });
  std::erase_if(changes, [&](const FlowChange& change) { return covering_keys.contains(change.make_key()); });
  for (const FlowKey& key : covering_keys) {
    if (std::optional<FlowChange> change = find_change(key, openflow::Instructions{})) {
      changes.push_back(std::move(*change));
    }
  }
  deferred_keys_.merge(covering_keys);
}

bool FlowReconciler::has_flow(const FlowKey& key) const {
  const auto flow = flows_.find(key);
  return flow != flows_.end() && flow->second.actual;
}

int FlowReconciler::get_count_change(const FlowChange& change) const {
  return (change.instructions ? 1 : 0) - (has_flow(change.make_key()) ? 1 : 0);
}

}  // namespace pomona
