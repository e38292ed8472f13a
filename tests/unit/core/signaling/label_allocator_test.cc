#include "core/signaling/label_allocator.h"

#include <gtest/gtest.h>

namespace pomona {
namespace {

using namespace std::chrono_literals;

TEST(LabelAllocator, WrapsAroundAndSkipsReservedLabels) {
  LabelAllocator allocator;
  allocator.set_range_start(kLabelSpaceSize - 1);
  allocator.enter_range();
  EXPECT_EQ(allocator.allocate_label(), kLabelSpaceSize - 1);
  EXPECT_EQ(allocator.allocate_label(), kMinLabel);
}

TEST(LabelAllocator, ReusesSmallLabelsOnlyBeforeItsRange) {
  LabelAllocator allocator;
  allocator.set_range_start(1000);
  allocator.release_label(allocator.allocate_label());
  EXPECT_EQ(allocator.allocate_label(), kMinLabel);
  allocator.release_label(allocator.allocate_label());
  allocator.enter_range();
  allocator.release_label(kMinLabel);
  allocator.update_quarantine(TimePoint(1s));
  allocator.update_quarantine(TimePoint(1h));
  EXPECT_EQ(allocator.allocate_label(), 1000);
}

TEST(LabelAllocator, ExhaustionEndsWithTheQuarantine) {
  LabelAllocator allocator;
  allocator.set_range_start(kMinLabel);
  allocator.enter_range();
  const TimePoint start(100s);
  while (!allocator.is_exhausted()) {
    allocator.release_label(allocator.allocate_label());
  }
  allocator.update_quarantine(start);
  allocator.update_quarantine(start + kLabelQuarantineTime - 1us);
  EXPECT_TRUE(allocator.is_exhausted());
  allocator.update_quarantine(start + kLabelQuarantineTime);
  EXPECT_EQ(allocator.allocate_label(), kMinLabel);
}

}  // namespace
}  // namespace pomona
