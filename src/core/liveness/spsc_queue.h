// A queue from one thread to one other, without a lock. Only the producer allocates and frees, so the
// consumer never waits for the producer's allocator either. It holds what was pushed since the consumer last
// emptied it.
#pragma once

#include <atomic>
#include <utility>

namespace pomona {

template <typename Value>
class SpscQueue {
 public:
  SpscQueue() = default;
  ~SpscQueue() { delete_nodes_before(nullptr); }
  SpscQueue(const SpscQueue&) = delete;
  SpscQueue& operator=(const SpscQueue&) = delete;

  void push_value(const Value& value) {
    delete_nodes_before(consumed_.load(std::memory_order_acquire));
    auto* node = new Node{value};
    std::exchange(newest_, node)->next.store(node);
  }

  // For the consumer. The result is valid until the next call, and nullptr if the queue is empty.
  const Value* pop_value() {
    Node* node = consumed_.load(std::memory_order_relaxed)->next.load();
    if (node == nullptr) {
      return nullptr;
    }
    consumed_.store(node, std::memory_order_release);
    return &node->value;
  }

 private:
  struct Node {
    Value value{};
    std::atomic<Node*> next = nullptr;
  };

  void delete_nodes_before(const Node* end) {
    while (oldest_ != end) {
      delete std::exchange(oldest_, oldest_->next.load(std::memory_order_relaxed));
    }
  }

  Node* oldest_ = new Node;
  Node* newest_ = oldest_;
  std::atomic<Node*> consumed_ = oldest_;
};

}  // namespace pomona
