#include "core/liveness/listing_table.h"

#include <gtest/gtest.h>

#include <map>
#include <random>

namespace pomona {
namespace {

using namespace std::chrono_literals;

TEST(ListingTableTest, MatchesAMapThroughRandomChanges) {
  ListingTable table;
  std::map<Label, Listing> expected;
  std::minstd_rand random(1);
  for (std::uint32_t step = 0; step < 5000; ++step) {
    const auto label = static_cast<Label>(random() % 30);
    if (random() % 3 == 0) {
      table.remove_entry(label);
      expected.erase(label);
    } else {
      // Sessions end and start, so groups become empty.
      expected[label] = {
          .label = label,
          .tag = static_cast<LabelTag>(step),
          .in_session = LivenessSessionId{(step / 100) + static_cast<std::uint32_t>(random() % 3)},
          .listed_evidence = TimePoint(random() % 1000 * 1ms)};
      table.set_entry({expected[label]});
    }
    std::size_t entry_count = 0;
    for (const ListingGroup& group : table.get_groups()) {
      for (const ListingEntry& entry : group.entries) {
        ++entry_count;
        ASSERT_EQ(table.find_entry(entry.label), &entry);
        ASSERT_EQ(entry.tag, expected.at(entry.label).tag);
        ASSERT_EQ(entry.in_session, group.in_session);
        ASSERT_LE(group.due_time, entry.get_due_time());
      }
    }
    ASSERT_EQ(entry_count, expected.size());
  }
  EXPECT_LE(table.get_groups().size(), 8);
}

TEST(ListingTableTest, EntryReadsNoEvidenceOfARemovedSource) {
  constexpr LivenessSessionId kSource{1};
  ReceivedEvidence evidence;
  ListingTable table;
  table.set_entry({{.label = 20, .source = {kSource, 30, 1}}, &evidence.get_or_add_word(30, 1)});
  const std::span<ListingGroup> groups = table.get_groups();
  ListingEntry& entry = groups.front().entries.front();
  evidence.record_evidence(30, 1, TimePoint(2s), /*may_replace_tag=*/true);
  entry.update_evidence();
  EXPECT_EQ(entry.confirmed_at, TimePoint(2s));

  table.remove_source(kSource);
  evidence.record_evidence(30, 1, TimePoint(3s), /*may_replace_tag=*/true);
  entry.update_evidence();
  EXPECT_EQ(entry.confirmed_at, TimePoint(2s));
}

}  // namespace
}  // namespace pomona
