// Dense arrays whose unused indexes are kept in a free list.
#pragma once

#include <algorithm>
#include <cstdint>
#include <utility>
#include <vector>

namespace pomona {

// Returns a free index, or `size` if the arrays must grow.
inline std::uint32_t take_index(std::vector<std::uint32_t>& free_indexes, std::size_t size) {
  if (free_indexes.empty()) {
    return static_cast<std::uint32_t>(size);
  }
  const std::uint32_t index = free_indexes.back();
  free_indexes.pop_back();
  return index;
}

// Stores `element` at an index that take_index returned.
template <typename Element>
void reset_element(std::vector<Element>& elements, std::size_t index, Element element) {
  // Moving an array of 32,768 edges takes milliseconds, while unused capacity is only address space.
  constexpr std::size_t kMinLargeSize = 1024;
  constexpr std::size_t kLargeGrowthFactor = 8;
  if (index == elements.capacity() && index >= kMinLargeSize) {
    elements.reserve(kLargeGrowthFactor * index);
  }
  elements.resize(std::max(elements.size(), index + 1));
  elements[index] = std::move(element);
}

}  // namespace pomona
