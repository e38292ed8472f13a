// A queue from one thread to one other, without a lock. Only the producer allocates and frees, so the
// consumer never waits for the producer's allocator either. It holds what was pushed since the consumer last
// emptied it.
#pragma once

#include <array>
#include <atomic>
#include <utility>

namespace pomona {

template <typename Value>
class SpscQueue {
 public:
  SpscQueue() = default;
  ~SpscQueue() { delete_blocks_before(nullptr); }
  SpscQueue(const SpscQueue&) = delete;
  SpscQueue& operator=(const SpscQueue&) = delete;

  void push_value(const Value& value) {
    const std::size_t count = pushed_count_.load(std::memory_order_relaxed);
    if (count % kBlockSize == 0 && count > 0) {
      delete_blocks_before(consumed_block_.load(std::memory_order_acquire));
      newest_block_->next = new Block;
      newest_block_ = newest_block_->next;
    }
    newest_block_->values[count % kBlockSize] = value;
    pushed_count_.store(count + 1, std::memory_order_release);
  }

  // Orders all calls of push_value before the producer's next sequentially consistent load. In push_value,
  // that would wait for each cache miss of the caller's stores.
  void flush_values() { pushed_count_.store(pushed_count_.load(std::memory_order_relaxed)); }

  // For the consumer. The result is valid until the next call, and nullptr if the queue is empty.
  const Value* pop_value() {
    if (popped_count_ == pushed_count_.load()) {
      return nullptr;
    }
    Block* block = consumed_block_.load(std::memory_order_relaxed);
    if (popped_count_ % kBlockSize == 0 && popped_count_ > 0) {
      block = block->next;
      consumed_block_.store(block, std::memory_order_release);
    }
    return &block->values[popped_count_++ % kBlockSize];
  }

 private:
  static constexpr std::size_t kBlockSize = 15;  // A block of Listings fits glibc's thread cache.

  struct Block {
    Block* next = nullptr;
    std::array<Value, kBlockSize> values{};
  };

  void delete_blocks_before(const Block* end) {
    while (oldest_block_ != end) {
      delete std::exchange(oldest_block_, oldest_block_->next);
    }
  }

  Block* oldest_block_ = new Block;
  Block* newest_block_ = oldest_block_;
  std::atomic<Block*> consumed_block_ = oldest_block_;
  std::atomic<std::size_t> pushed_count_ = 0;
  std::size_t popped_count_ = 0;
};

}  // namespace pomona
