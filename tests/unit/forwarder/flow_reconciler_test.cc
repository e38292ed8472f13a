#include "forwarder/flow_reconciler.h"

#include <gmock/gmock.h>

#include <random>
#include <ranges>

namespace pomona {
namespace {

using openflow::FlowChange;
using openflow::FlowKey;
using openflow::Instructions;
using testing::ElementsAre;
using testing::IsEmpty;

class FlowReconcilerTest : public testing::Test {
 protected:
  static FlowChange make_prefix_flow(Ipv4Prefix prefix, std::uint64_t tunnel) {
    const auto [table, priority, match] = make_prefix_key(1, prefix);
    return {table, priority, match, Instructions{.metadata = tunnel, .next_table = kTunnelTable}};
  }
  static FlowChange make_label_flow(Label label) {
    return {kLabelTable, 0, {.label = label}, Instructions{.swapped_label = 16, .out_port = 2}};
  }
  static FlowChange make_deletion(FlowChange flow) {
    flow.instructions.reset();
    return flow;
  }
  static openflow::FlowUpdate make_update(const FlowChange& flow) {
    return {flow.make_key(), openflow::encode_instructions(flow.instructions.value())};
  }

  // Returns the index of the change that exceeds `flow_limit`, as a switch does.
  std::optional<std::size_t> apply_bundle(const Bundle& bundle) {
    std::map<FlowKey, Instructions> new_flows = switch_flows;
    for (std::size_t index = 0; index < bundle.size(); ++index) {
      if (const FlowChange& change = bundle[index]; change.instructions) {
        new_flows[change.make_key()] = *change.instructions;
      } else {
        new_flows.erase(change.make_key());
      }
      if (new_flows.size() > flow_limit) {
        return index;
      }
    }
    switch_flows = std::move(new_flows);
    return std::nullopt;
  }

  // Returns the changes that the switch has applied.
  Bundle program_switch(const Bundle& changes = {}) {
    reconciler.expect_changes(changes, false);
    Bundle applied_changes;
    for (std::deque<Bundle> bundles = reconciler.plan_bundles(); !bundles.empty();) {
      if (const std::optional<std::size_t> index = apply_bundle(bundles.front())) {
        reconciler.record_full_table(bundles, *index);
        bundles = reconciler.plan_bundles();
      } else {
        reconciler.record_commit(bundles.front());
        std::ranges::copy(bundles.front(), std::back_inserter(applied_changes));
        bundles.pop_front();
      }
    }
    return applied_changes;
  }

  static std::optional<std::uint64_t> find_tunnel(const std::map<FlowKey, Instructions>& flows,
                                                  std::uint32_t address) {
    for (const auto& [key, instructions] : std::views::reverse(flows)) {
      if (const Ipv4Prefix prefix = key.match.destination.value();
          (address & prefix.get_mask()) == prefix.address) {
        return instructions.metadata;
      }
    }
    return std::nullopt;
  }

  FlowReconciler reconciler;
  std::map<FlowKey, Instructions> switch_flows;
  std::size_t flow_limit = SIZE_MAX;
};

TEST_F(FlowReconcilerTest, CorrectsOnlyTheFlowsThatDiffer) {
  const Bundle flows{make_label_flow(16), make_label_flow(17), make_label_flow(18), make_label_flow(19)};
  program_switch(flows);
  EXPECT_FALSE(reconciler.record_update(make_update(flows[0])));
  EXPECT_TRUE(reconciler.record_update({flows[1].make_key(), std::nullopt}));
  EXPECT_TRUE(reconciler.record_update({flows[2].make_key(), ""}));
  openflow::FlowUpdate expiring_flow = make_update(flows[3]);
  expiring_flow.has_timeout = true;
  EXPECT_TRUE(reconciler.record_update(expiring_flow));
  EXPECT_TRUE(reconciler.record_update(make_update(make_label_flow(20))));
  EXPECT_THAT(program_switch(),
              ElementsAre(make_deletion(make_label_flow(20)), flows[1], flows[2], flows[3]));

  reconciler.expect_changes(flows, /*replaces_all=*/true);
  EXPECT_THAT(program_switch(), IsEmpty());
  EXPECT_THAT(reconciler.get_actual_counts().counts, ElementsAre(0, 0, 0, 4));
}

TEST_F(FlowReconcilerTest, KeepsAProbeOnlyIfItExpires) {
  const FlowKey key{kPrefixTable, UINT16_MAX, {.foreign_fields = "fields"}};
  EXPECT_FALSE(reconciler.record_update({key, "", kProbeCookie, /*has_timeout=*/true}));
  EXPECT_THAT(program_switch(), IsEmpty());
  EXPECT_TRUE(reconciler.record_update({key, "", kProbeCookie, /*has_timeout=*/false}));
  EXPECT_THAT(program_switch(), ElementsAre(FlowChange{key.table, key.priority, key.match}));
}

TEST_F(FlowReconcilerTest, SplitsLabelsButNotPrefixesIntoBundles) {
  constexpr std::uint32_t kCount = 3 * FlowReconciler::kMaxBundleSize;
  Bundle changes;
  for (std::uint32_t index = 0; index < kCount; ++index) {
    changes.push_back(make_label_flow(kMinLabel + index));
    changes.push_back(make_prefix_flow({index, 32}, index));
    changes.push_back({kTunnelTable, 0, {.metadata = index}, Instructions{.out_port = 2}});
  }
  reconciler.expect_changes(changes, false);
  const auto has_max_size = testing::SizeIs(FlowReconciler::kMaxBundleSize);
  EXPECT_THAT(reconciler.plan_bundles(),
              ElementsAre(testing::SizeIs(2 * kCount), has_max_size, has_max_size, has_max_size));
}

TEST_F(FlowReconcilerTest, FullTableKeepsTheFlowsThatFit) {
  flow_limit = 2;
  program_switch({make_label_flow(16), make_label_flow(17), make_label_flow(18)});
  EXPECT_EQ(switch_flows.size(), 2);
  EXPECT_TRUE(reconciler.has_deferred_flows());
  EXPECT_THAT(program_switch({make_deletion(make_label_flow(16))}),
              ElementsAre(make_deletion(make_label_flow(16)), make_label_flow(18)));
  EXPECT_FALSE(reconciler.has_deferred_flows());
}

TEST_F(FlowReconcilerTest, FullTableSendsNoPacketIntoTheTunnelOfAShorterPrefix) {
  constexpr std::uint32_t kBitCount = 4;
  std::mt19937 random(1);
  std::map<FlowKey, Instructions> expected_flows;
  flow_limit = 6;
  for (std::uint64_t step = 1; step <= 2000; ++step) {
    Bundle changes;
    for (std::size_t count = 1 + (random() % 3); count > 0; --count) {
      Ipv4Prefix prefix{.length = static_cast<std::uint32_t>(random() % (kBitCount + 1))};
      prefix.address = static_cast<std::uint32_t>(random()) & prefix.get_mask();
      const FlowChange flow = make_prefix_flow(prefix, step);
      const bool is_deletion = random() % 3 > 0;
      changes.push_back(is_deletion ? make_deletion(flow) : flow);
      expected_flows.erase(flow.make_key());
      if (!is_deletion) {
        expected_flows.emplace(flow.make_key(), flow.instructions.value());
      }
    }
    if (step % 5 == 0) {
      reconciler.clear_limits();
    }
    program_switch(changes);
    ASSERT_EQ(switch_flows == expected_flows, expected_flows.size() <= flow_limit) << step;
    ASSERT_EQ(reconciler.has_deferred_flows(), expected_flows.size() > flow_limit) << step;
    for (std::uint32_t bits = 0; bits < 1U << kBitCount; ++bits) {
      const std::uint32_t address = bits << (32 - kBitCount);
      ASSERT_THAT(find_tunnel(switch_flows, address),
                  testing::AnyOf(std::nullopt, find_tunnel(expected_flows, address)))
          << step;
    }
  }
}

}  // namespace
}  // namespace pomona
