// Holds the flows that a switch should have and those that it has, and plans the bundles between the two. Its
// work grows with the number of changed flows.
#pragma once

#include "forwarder/flow_table.h"

namespace pomona {

using Bundle = std::vector<openflow::FlowChange>;

class FlowReconciler {
 public:
  // A switch forwards nothing while it commits a bundle. Only a bundle with changes of prefixes is larger.
  static constexpr std::size_t kMaxBundleSize = 500;

  // With `replaces_all`, no other flow is expected.
  void expect_changes(std::span<const openflow::FlowChange> changes, bool replaces_all);

  // The switch has no flow until record_update says so.
  void clear_actual_flows();
  // The next bundle clears `table` and adds its flows again. That also removes a flow whose match
  // OpenFlow 1.4 cannot express.
  void rewrite_table(std::uint8_t table);
  // Returns whether the switch now differs in that flow.
  bool record_update(const openflow::FlowUpdate& update);
  void record_commit(const Bundle& bundle);
  // `bundles` were not applied, because the change `change_index` of the first found its table full. No later
  // plan exceeds that table's size, until clear_limits.
  void record_full_table(const std::deque<Bundle>& bundles, std::size_t change_index);
  void clear_limits();

  // After each of these bundles, every packet enters a tunnel of its longest prefix, or none. The caller
  // records their outcome before the next call. The lease flow is never planned.
  [[nodiscard]] std::deque<Bundle> plan_bundles();

  [[nodiscard]] bool has_flow(const openflow::FlowKey& key) const;
  [[nodiscard]] const openflow::FlowCounts& get_actual_counts() const { return actual_counts_; }
  // Whether the latest plan has left out a flow for lack of room.
  [[nodiscard]] bool has_deferred_flows() const { return !deferred_keys_.empty(); }

 private:
  struct ActualFlow {
    std::string instructions;  // Encoded.
    bool has_timeout = false;
    bool is_probe = false;
  };
  struct Flow {
    std::optional<openflow::Instructions> expected;
    std::optional<ActualFlow> actual;
  };

  void clear_actual_table(std::uint8_t table);
  void set_actual_flow(const openflow::FlowKey& key, std::optional<ActualFlow> actual);
  // Returns nullopt if the switch needs no change to have `instructions` under `key`.
  [[nodiscard]] std::optional<openflow::FlowChange> find_change(
      const openflow::FlowKey& key, const std::optional<openflow::Instructions>& instructions) const;
  [[nodiscard]] Bundle list_changes(const std::set<openflow::FlowKey>& keys);
  void defer_excess_flows(Bundle& changes);
  void block_covering_prefixes(Bundle& changes);
  // Returns by how much `change` alters the number of flows in its table.
  [[nodiscard]] int get_count_change(const openflow::FlowChange& change) const;

  std::map<openflow::FlowKey, Flow> flows_;
  std::set<openflow::FlowKey> changed_keys_;
  std::set<openflow::FlowKey> deferred_keys_;  // Those without room, and the prefixes that cover them.
  std::set<std::uint8_t> rewritten_tables_;
  openflow::FlowCounts actual_counts_;
  std::map<std::uint8_t, std::int64_t> limits_;  // The number of flows at which a table was full.
};

}  // namespace pomona
