#include "core/forwarding/label_range.h"

#include <gtest/gtest.h>

namespace pomona {
namespace {

TEST(LabelRange, NextBootUsesNoLabelOfThePreviousOne) {
  StoredState disk;
  std::vector<bool> previous_labels(kLabelSpaceSize);
  // Equal boot IDs leave only the stored end to keep the ranges apart. The ranges wrap around.
  for (const int label_count : {1, 4000, 5000, 300'000, 500'000, 1, 400'000, 400'000, 1}) {
    Context context;
    LabelAllocator allocator;
    LabelRange range(context, disk, 0, allocator);
    EXPECT_EQ(allocator.is_in_range(), !disk.empty());
    allocator.enter_range();
    std::vector<bool> labels(kLabelSpaceSize);
    for (int index = 0; index < label_count; ++index) {
      const Label label = allocator.allocate_label();
      ASSERT_FALSE(previous_labels[label]) << label;
      labels[label] = true;
      range.update_stored_end();
    }
    EXPECT_LE(context.output.storage_writes.size(), 1 + (label_count / 4000));
    for (const StorageWrite& write : context.output.storage_writes) {
      apply_storage_write(disk, write);
    }
    previous_labels = labels;
  }
}

TEST(LabelRange, RouterWithoutPacketsStoresNothing) {
  Context context;
  LabelAllocator allocator;
  LabelRange range(context, {}, 7, allocator);
  EXPECT_EQ(allocator.allocate_label(), kMinLabel);
  range.update_stored_end();
  EXPECT_TRUE(context.output.storage_writes.empty());
}

}  // namespace
}  // namespace pomona
